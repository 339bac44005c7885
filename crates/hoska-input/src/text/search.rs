//! Matches the words of a search against the text of messages.

use std::sync::LazyLock;

use hoska_base::Error;
use hoska_base::model::Excerpt;

use super::{fold_name, is_enclosing, is_trailing};

const MAX_QUERY_LENGTH: usize = 1024;
/// The characters of an excerpt on each side of its match.
const LEADING_CHARACTER_COUNT: usize = 24;
const TRAILING_CHARACTER_COUNT: usize = 120;
/// More characters without a space are a sentence of a script that has no spaces.
const MAX_WORD_LENGTH: usize = 20;

/// The result of [`fold_character`] for the scripts up to Tibetan. Computing one takes hundreds of
/// nanoseconds.
static FOLDED_CHARACTERS: LazyLock<Vec<Box<str>>> =
    LazyLock::new(|| Vec::from_iter(('\0'..'\u{1000}').map(|it| fold_character(it).into())));

/// The folded words of a query.
#[derive(Clone)]
pub struct SearchTerms(Vec<String>);

impl SearchTerms {
    /// Splits `query` at white space and hyphens, and drops the punctuation around each word.
    pub fn parse(query: &str) -> Result<Self, Error> {
        if query.len() > MAX_QUERY_LENGTH {
            let reason = format!("length {} exceeds the limit of {MAX_QUERY_LENGTH}", query.len());
            return Err(Error::from_argument("text", reason));
        }
        let terms = Vec::from_iter(fold_text(query).split_whitespace().flat_map(split_word));
        if terms.is_empty() {
            return Err(Error::from_argument("text", "it is blank; expected a word to search for"));
        }
        Ok(Self(terms))
    }

    /// Iterates over the words. There is at least one.
    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    /// Returns whether a result of [`fold_text`] contains every word.
    pub fn is_match(&self, folded_text: &str) -> bool {
        self.iter().all(|term| folded_text.contains(term))
    }

    /// Returns the first occurrence of any word in `text`, which is not folded.
    pub fn build_excerpt(&self, text: &str) -> Excerpt {
        // For each byte of `folded`, the offset of its character in `text`.
        let (mut folded, mut offsets) = (String::new(), Vec::new());
        for (offset, character) in text.char_indices() {
            push_folded(&mut folded, character);
            offsets.resize(folded.len(), offset);
        }
        let ranges = self.iter().filter_map(|term| Some((folded.find(term)?, term.len())));
        let Some((start, length)) = ranges.min() else { return Excerpt::default() };
        // The match includes all of its last character, and the marks after that.
        let mut later_offsets = offsets[start + length..].iter().copied();
        let end = later_offsets.find(|&it| it > offsets[start + length - 1]).unwrap_or(text.len());
        let (before, after) = (&text[..offsets[start]], &text[end..]);
        let leading_cut = before.char_indices().nth_back(LEADING_CHARACTER_COUNT);
        let trailing_cut = after.char_indices().nth(TRAILING_CHARACTER_COUNT);
        // A part of a word or number misleads, as "…50" does for "150".
        let is_word = |part: &str| part.chars().count() <= MAX_WORD_LENGTH;
        let shorten_before = |(cut, _): (usize, _)| {
            let kept = &before[cut..];
            let split = kept.split_once(char::is_whitespace).filter(|(part, _)| is_word(part));
            format!("…{}", split.map_or(kept, |(_, words)| words))
        };
        let shorten_after = |(cut, _): (usize, _)| {
            let kept = &after[..cut];
            let split = kept.rsplit_once(char::is_whitespace).filter(|(_, part)| is_word(part));
            format!("{}…", split.map_or(kept, |(words, _)| words))
        };
        Excerpt {
            before: leading_cut.map_or(before.into(), shorten_before),
            matched: text[offsets[start]..end].into(),
            after: trailing_cut.map_or(after.into(), shorten_after),
        }
    }
}

/// Returns the parts of `word` without their punctuation, or `word` if it has nothing else.
fn split_word(word: &str) -> Vec<String> {
    let is_leading = |character| is_enclosing(character) || "#@¿¡".contains(character);
    let is_punctuation = |character| is_trailing(character) || "?!؟؛".contains(character);
    let parts = word
        .split('-')
        .map(|it| it.trim_start_matches(is_leading).trim_end_matches(is_punctuation));
    let terms = Vec::from_iter(parts.filter(|it| !it.is_empty()).map(str::to_owned));
    if terms.is_empty() { vec![word.to_owned()] } else { terms }
}

/// Returns `text` without the differences that [`fold_name`] ignores, and without those between
/// common spellings of Arabic and Bengali letters. Each white space character becomes a space.
///
/// The search index stores hashes of the result, so a change needs a migration that empties it.
pub fn fold_text(text: &str) -> String {
    let mut folded = String::with_capacity(text.len());
    text.chars().for_each(|character| push_folded(&mut folded, character));
    folded
}

fn push_folded(folded: &mut String, character: char) {
    if matches!(character, ' '..='~') {
        folded.push(character.to_ascii_lowercase());
    } else if let Some(replacement) = FOLDED_CHARACTERS.get(character as usize) {
        folded.push_str(replacement);
    } else {
        folded.push_str(&fold_character(character));
    }
}

fn fold_character(character: char) -> String {
    if character.is_whitespace() {
        return " ".to_owned();
    }
    let mut folded = String::new();
    for character in fold_name(character.encode_utf8(&mut [0; 4])).chars() {
        match character {
            // Tatweel only stretches a word.
            'ـ' => {}
            'ٱ' => folded.push('ا'),
            'ة' => folded.push('ه'),
            // Before Unicode 4.1, khanda ta was ta, virama and a joiner.
            'ৎ' => folded.push_str("ত্"),
            _ => folded.push(character),
        }
    }
    folded
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_found(query: &str, text: &str) -> bool {
        SearchTerms::parse(query).unwrap().is_match(&fold_text(text))
    }

    #[test]
    fn spellings_of_a_word_match() {
        for (query, text) in [
            ("willow", "48 Willow Crescent"),
            ("“crescent” 48?", "48 Willow\nCrescent"),
            ("ecole", "L’ÉCOLE"),
            ("l'école", "L’E\u{301}COLE"),
            ("مدرسه", "نلتقي بالمَدْرَسَةِ غداً"),
            ("اسعاف", "سيارة الإسعـــاف"),
            ("مستشفي 41", "المستشفى رقم ٤١"),
            ("ماء", "ﺍﻟﻤﺎﺀ"),
            ("স্কুল ৪১", "41 নম্বর স্কুলের সামনে"),
            ("ন\u{9cc}কা", "ন\u{9c7}\u{9d7}কায়"),
            ("বা\u{9dc}ি", "বা\u{9a1}\u{9bc}িতে"),
            ("বিদ্যুৎ", "বিদ্যুত্\u{200d} নেই"),
            ("学校", "在学校门口"),
            ("?", "Where?"),
            ("الماء؛", "أين الماء"),
            ("saint-louis #flood", "Flood in Saint Louis"),
        ] {
            assert!(is_found(query, text), "{query}");
        }
        for (query, text) in [("willow road", "Willow Crescent"), ("রিনা", "রানা"), ("41", "14")]
        {
            assert!(!is_found(query, text), "{query}");
        }
    }

    #[test]
    fn blank_or_long_query_is_refused() {
        for query in ["", " \n", "\u{200f}", "ـ", &"x".repeat(MAX_QUERY_LENGTH + 1)] {
            assert!(SearchTerms::parse(query).is_err(), "{query}");
        }
    }

    #[test]
    fn excerpt_has_the_spelling_of_the_text() {
        let build = |query, text: &str| SearchTerms::parse(query).unwrap().build_excerpt(text);
        assert_eq!(build("مدرسه", "بالمَدْرَسَةِ غداً").matched, "مَدْرَسَةِ");
        assert_eq!(build("stras", "Straße").matched, "Straß");
        let excerpt = build("road école", &format!("{0} École Road {0}", "é".repeat(500)));
        assert_eq!(excerpt.matched, "École");
        assert!(excerpt.before.starts_with("…é") && excerpt.after.ends_with("é…"));
        let numbers = "1234567890 ".repeat(30);
        let excerpt =
            SearchTerms::parse("boat").unwrap().build_excerpt(&format!("{numbers}boat {numbers}"));
        assert!(
            excerpt.before.starts_with("…1234567890") && excerpt.after.ends_with("1234567890…")
        );
    }
}
