//! Keeps right-to-left text in reading order on terminals that implement Unicode's algorithm.

use std::borrow::Cow;

use unicode_bidi::{BidiClass, bidi_class};

/// An isolate with an override, without which Arabic-Indic groups of digits still run right to left.
const NUMBER_START: &str = "\u{2066}\u{202d}";
const NUMBER_END: &str = "\u{202c}\u{2069}";
const FIRST_STRONG_ISOLATE: char = '\u{2068}';
const POP_ISOLATE: char = '\u{2069}';
/// Fewer digits are more likely separate numbers, which follow the direction of the sentence.
const MIN_PHONE_DIGIT_COUNT: usize = 7;

/// Gives `line` its own direction after the indentation, and each phone number in it the direction
/// left to right. The algorithm would otherwise order a number's groups of digits like words.
pub fn isolate_directions(line: &str) -> Cow<'_, str> {
    if !line.contains(|character| matches!(bidi_class(character), BidiClass::R | BidiClass::AL)) {
        return line.into();
    }
    let (indentation, text) = line.split_at(line.len() - line.trim_start().len());
    let mut output = format!("{indentation}{FIRST_STRONG_ISOLATE}");
    let is_number_part =
        |character: char| character.is_numeric() || "+()-. \u{a0}".contains(character);
    let mut is_after_left_to_right = false;
    for piece in text.split_inclusive(|character| !is_number_part(character)) {
        let start =
            piece.find(|character: char| character.is_numeric() || "+(".contains(character));
        let (before, rest) = piece.split_at(start.unwrap_or(0));
        let number = rest.trim_end_matches(|character: char| !character.is_numeric());
        // ASCII digits continue the direction of such a letter, and an isolate would end that run.
        let continues_run = is_after_left_to_right && number.is_ascii();
        match piece.chars().next_back().map(bidi_class) {
            Some(BidiClass::L) => is_after_left_to_right = true,
            Some(BidiClass::R | BidiClass::AL) => is_after_left_to_right = false,
            _ => {}
        }
        if continues_run || number.matches(char::is_numeric).count() < MIN_PHONE_DIGIT_COUNT {
            output += piece;
            continue;
        }
        // A parenthesis that closes after the number belongs to the sentence.
        let digits = if number.contains(')') { number } else { number.trim_start_matches('(') };
        let (opening, after) = (&number[..number.len() - digits.len()], &rest[number.len()..]);
        output += &format!("{before}{opening}{NUMBER_START}{digits}{NUMBER_END}{after}");
    }
    output.push(POP_ISOLATE);
    output.into()
}

#[cfg(test)]
mod tests {
    use unicode_bidi::{Level, ParagraphBidiInfo};

    use super::*;

    /// Returns the characters as a terminal shows them from left to right.
    fn render_line(line: &str) -> String {
        let line = ParagraphBidiInfo::new(line, Some(Level::ltr())).reorder_line(0..line.len());
        line.replace(|character| matches!(character, '\u{202a}'..='\u{2069}'), "")
    }

    #[test]
    fn phone_number_in_right_to_left_text_keeps_its_order() {
        for number in ["+880 1711 234567", "(555) 010-0199", "٠١٠ ١٢٣٤ ٥٦٧٨", "2027-01-08"]
        {
            let line = format!("    اتصل على {number} الآن.");
            assert!(!render_line(&line).contains(number));
            let rendered = render_line(&isolate_directions(&line));
            assert_eq!(rendered, format!("    .نآلا {number} ىلع لصتا"));
        }
    }

    #[test]
    fn numbers_after_latin_letters_stay_in_their_run() {
        for text in ["N 33.51380 E 36.27650", "AB1234567"] {
            assert!(
                render_line(&isolate_directions(&format!("المصابون عند {text}"))).contains(text)
            );
        }
    }

    #[test]
    fn left_to_right_line_is_unchanged() {
        assert_eq!(isolate_directions("Call +880 1711 234567"), "Call +880 1711 234567");
    }
}
