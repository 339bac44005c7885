//! Compares the names of people and groups as their readers do.

use hoska_group::normalize_characters;
use icu_normalizer::DecomposingNormalizerBorrowed;
use icu_properties::props::{CanonicalCombiningClass, EnumeratedProperty, Script};

use hoska_base::Error;

/// Normalization can multiply the length of a text.
const MAX_LENGTH: usize = 16 * hoska_group::MAX_NAME_LENGTH;

/// Returns `name` without differences in letter case, white space, invisible characters, Unicode
/// normalization, and the form of digits, dashes and apostrophes.
pub fn fold_case(name: &str) -> String {
    // Upper case merges the two Greek sigmas, and ß with ss.
    let characters = normalize_characters(name).flat_map(char::to_uppercase);
    let text: String = characters.flat_map(char::to_lowercase).collect();
    // Persian and Arabic keyboards type different code points for the same letters.
    let text = text.replace(['ی', 'ى'], "ي").replace('ک', "ك");
    Vec::from_iter(text.replace(['’', '‘', 'ʼ', 'ʻ'], "'").split_whitespace()).join(" ")
}

/// Like [`fold_case`], and also without accents.
pub fn fold_name(name: &str) -> String {
    let mut folded = String::new();
    let name = fold_case(name);
    for character in DecomposingNormalizerBorrowed::new_nfd().normalize_iter(name.chars()) {
        match character {
            _ if character.is_ascii() => folded.push(character),
            // Letters such as ø, ł and ɗ have no decomposition.
            _ if Script::for_char(character) == Script::Latin => {
                folded.extend(deunicode::deunicode_char(character).map(str::to_lowercase));
            }
            _ if is_accent(character) => {}
            _ => folded.push(character),
        }
    }
    folded
}

/// Returns whether `query` is the whole of `name`. A word of `query` without accents matches that
/// word with any accents. Typed accents are deliberate, so a word that has some must have all.
pub fn is_name_match(query: &str, name: &str) -> bool {
    let is_word_match = |(typed, word): (&str, &str)| {
        typed == word
            || DecomposingNormalizerBorrowed::new_nfd().normalize(typed) == fold_name(word)
    };
    fold_name(query) == fold_name(name)
        && fold_case(query).split(' ').zip(fold_case(name).split(' ')).all(is_word_match)
}

/// Returns the indices of the `names` that contain `query`, compared by [`fold_name`].
pub fn match_names(query: &str, names: &[String]) -> Result<Vec<usize>, Error> {
    if names.iter().map(String::len).chain([query.len()]).any(|length| length > MAX_LENGTH) {
        let reason = format!("the query or a name exceeds the limit of {MAX_LENGTH} bytes");
        return Err(Error::from_argument("names", reason));
    }
    let query = fold_name(query);
    Ok((0..names.len()).filter(|&index| fold_name(&names[index]).contains(&query)).collect())
}

/// Marks that are part of a letter are no accents: the vowel signs of Indic scripts (class 0), kana
/// voicing marks (8), viramas (9), and Telugu, Thai, Lao and Tibetan signs (84 to 132).
fn is_accent(character: char) -> bool {
    use CanonicalCombiningClass as Class;
    let class = Class::for_char(character);
    !(matches!(class, Class::NotReordered | Class::KanaVoicing | Class::Virama)
        || (Class::CCC84..=Class::CCC132).contains(&class))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_name_are_equal() {
        for (typed, name) in [
            ("elodie", "Élodie"),
            ("E\u{301}LODIE ", "\u{200e}Élodie"),
            ("nguyen duc", "Nguyễn\u{a0} Đức"),
            ("lukasz strasse", "Łukasz Straße"),
            ("isik", "Işık"),
            ("ismail", "İsmail"),
            ("n'diaye-ba", "N’Diaye–Bâ"),
            ("ΝΙΚΟΣ", "Νίκος"),
            ("احمد علی", "أَحْمَد علي"),
            ("ward 12", "Ward ১২"),
        ] {
            assert_eq!(fold_name(typed), fold_name(name));
        }
    }

    #[test]
    fn typed_marks_never_match_other_marks() {
        for (typed, name) in [("Ha", "Hà"), ("josé garcia", "José García"), ("علی", "عَلي")]
        {
            assert!(is_name_match(typed, name), "{typed}");
        }
        for (typed, name) in [
            ("Hà", "Hạ"),
            ("Hà", "Ha"),
            ("Hà", "Hầ"),
            ("Đinh", "Dinh"),
            ("ジン", "シン"),
            ("シン", "ジン"),
            ("ปุ้ม", "ปู้ม"),
        ] {
            assert!(!is_name_match(typed, name), "{typed}");
        }
    }

    #[test]
    fn search_finds_parts_and_keeps_different_names_apart() {
        let names = ["Élodie Ba", "Melody", "রিনা", "রানা", "李", "黎"].map(String::from);
        assert_eq!(match_names("ELOD", &names).unwrap(), [0, 1]);
        assert_eq!(match_names("রিনা", &names).unwrap(), [2]);
        assert_eq!(match_names("李", &names).unwrap(), [4]);
    }
}
