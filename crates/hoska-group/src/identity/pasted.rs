//! Finds contacts, link requests and recovery keys in text as people paste and type it.
//!
//! Mail and chat programs add greetings, quotation marks and line breaks, and replace hyphens. Only
//! the checksum decides where a token ends and which reading of it is right, so nothing is guessed.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::props::{
    BinaryProperty, Dash, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory,
};
use zeroize::Zeroizing;

use super::log::MAX_LOG_SIZE;
use super::text::{CHECKSUM_CONTEXT, CHECKSUM_LENGTH, CONTACT_PREFIX};
use super::{Contact, ParseTextError};

const EN_DASH: char = '\u{2013}';
const EM_DASH: char = '\u{2014}';
/// How many hyphens an en dash and an em dash replace in word processors, keyboards and Markdown.
const DASH_WIDTHS: [(usize, usize); 4] = [(1, 2), (2, 3), (2, 2), (1, 1)];

/// Longer than the words of a message, and shorter than the lines of a wrapped token.
const MIN_ENCODED_WORD_LENGTH: usize = 16;
/// Longer than the IDs in a URL, and far shorter than a contact.
const MIN_ENCODED_RUN_LENGTH: usize = 64;

/// Above the Base64 length of a contact with the largest log. It bounds the search for a checksum.
const MAX_TOKEN_LENGTH: usize = 2 * MAX_LOG_SIZE;

const RECOVERY_KEY_DIGIT_COUNT: usize = 74;
/// Fits the whole output of the command that printed the key.
const MAX_RECOVERY_TEXT_LENGTH: usize = 16 << 10;

type Payload = Zeroizing<Vec<u8>>;

/// A character of the Base64 alphabet, or a dash.
#[derive(Clone, Copy)]
struct Symbol {
    character: char,
    /// Whether a token can end after this symbol.
    is_boundary: bool,
    /// Whether the next character is no symbol.
    is_word_end: bool,
}

/// Iterates over the characters of `text` in NFKC, without invisible ones, with every script's
/// digits as ASCII digits and every dash or minus sign as `-`. Superscripts, fractions and circled
/// numbers stay, because as digits they would change the number beside them.
pub fn normalize_characters(text: &str) -> impl Iterator<Item = char> {
    normalize_except_dashes(text).map(replace_dash)
}

/// Iterates over the contacts in `text`, damaged ones included. Base64 text outside every contact is
/// an error, because it may be a contact whose prefix is damaged.
pub fn find_contacts(text: &str) -> impl Iterator<Item = Result<Contact, ParseTextError>> + use<> {
    let symbols = extract_symbols(text);
    let starts = find_starts(CONTACT_PREFIX, &symbols);
    let check_rest = |rest: &[Symbol]| {
        has_encoded_run(rest).then_some(Err(ParseTextError::StrayToken(CONTACT_PREFIX)))
    };
    let leading_error = check_rest(&symbols[..starts[0]]);
    let contacts = (1..starts.len()).flat_map(move |index| {
        let token = &symbols[starts[index - 1] + CONTACT_PREFIX.len()..starts[index]];
        let Some((payload, length)) = decode_token(token) else {
            return [Some(Err(ParseTextError::Corrupt("contact"))), None];
        };
        let contact = format!("{CONTACT_PREFIX}{}", URL_SAFE_NO_PAD.encode(payload)).parse();
        [Some(contact), check_rest(&token[length..])]
    });
    leading_error.into_iter().chain(contacts.flatten())
}

/// Returns whether consecutive long words in mixed case have [`MIN_ENCODED_RUN_LENGTH`] symbols.
fn has_encoded_run(symbols: &[Symbol]) -> bool {
    let mut run_length = 0;
    symbols.split_inclusive(|symbol| symbol.is_word_end).any(|word| {
        let is_encoded = word.len() >= MIN_ENCODED_WORD_LENGTH
            && word.iter().any(|symbol| symbol.character.is_ascii_uppercase())
            && word.iter().any(|symbol| symbol.character.is_ascii_lowercase());
        run_length = if is_encoded { run_length + word.len() } else { 0 };
        run_length >= MIN_ENCODED_RUN_LENGTH
    })
}

/// Returns the payload of the token in `text`. A reply that quotes the token repeats it.
pub(super) fn find_single_payload(
    prefix: &'static str,
    kind: &'static str,
    text: &str,
) -> Result<Payload, ParseTextError> {
    let mut payloads =
        find_payloads(prefix, text).map(|payload| payload.ok_or(ParseTextError::Corrupt(kind)));
    let first = payloads.next().ok_or(ParseTextError::Prefix(prefix))??;
    for payload in payloads {
        if payload? != first {
            return Err(ParseTextError::Ambiguous(kind));
        }
    }
    Ok(first)
}

/// Returns the payload of the consecutive hexadecimal words in `text` that have a valid checksum.
pub(super) fn find_recovery_payload(text: &str) -> Result<Payload, ParseTextError> {
    let mut error = ParseTextError::RecoveryKeyLength;
    if text.len() > MAX_RECOVERY_TEXT_LENGTH {
        return Err(error);
    }
    // Handwriting does not distinguish these letters from digits.
    let read_digit = |character: char| match character.to_ascii_lowercase() {
        'o' => '0',
        'i' | 'l' => '1',
        other => other,
    };
    let text = Zeroizing::new(String::from_iter(normalize_characters(text).map(read_digit)));
    let words = text.split(|character: char| !character.is_ascii_alphanumeric());
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    for run in words.split(|word| !word.bytes().all(|byte| byte.is_ascii_hexdigit())) {
        for start in 0..run.len() {
            let mut digits = Zeroizing::new(String::with_capacity(2 * RECOVERY_KEY_DIGIT_COUNT));
            for word in &run[start..] {
                digits.push_str(word);
                if let Ok(bytes) = hex::decode(&*digits).map(Zeroizing::new)
                    && find_checksum_end(&bytes, [bytes.len()]).is_some()
                {
                    return Ok(bytes);
                }
                if digits.len() >= RECOVERY_KEY_DIGIT_COUNT {
                    error = ParseTextError::Corrupt("recovery key");
                    break;
                }
            }
        }
    }
    Err(error)
}

/// Yields one item for each occurrence of `prefix`: `None` if no reading has a valid checksum.
fn find_payloads(
    prefix: &'static str,
    text: &str,
) -> impl Iterator<Item = Option<Payload>> + use<> {
    let symbols = extract_symbols(text);
    let starts = find_starts(prefix, &symbols);
    (1..starts.len()).map(move |index| {
        let token = &symbols[starts[index - 1] + prefix.len()..starts[index]];
        decode_token(token).map(|(payload, _)| payload)
    })
}

/// Returns the index of each occurrence of `prefix`, and then the length of `symbols`.
fn find_starts(prefix: &str, symbols: &[Symbol]) -> Vec<usize> {
    let is_prefix = |window: &[Symbol]| {
        let characters = window.iter().map(|symbol| replace_dash(symbol.character));
        characters.map(|character| character.to_ascii_lowercase()).eq(prefix.chars())
    };
    let windows = symbols.windows(prefix.len()).enumerate();
    let starts = windows.filter(|(_, window)| is_prefix(window)).map(|(start, _)| start);
    starts.chain([symbols.len()]).collect()
}

/// Like [`decode_symbols`], with each reading of the dashes in `token`.
fn decode_token(token: &[Symbol]) -> Option<(Payload, usize)> {
    let token = &token[..token.len().min(MAX_TOKEN_LENGTH)];
    let has_dash = token.iter().any(|symbol| matches!(symbol.character, EN_DASH | EM_DASH));
    let readings = if has_dash { &DASH_WIDTHS } else { &DASH_WIDTHS[..1] };
    readings.iter().find_map(|&widths| decode_symbols(token, widths))
}

fn extract_symbols(text: &str) -> Vec<Symbol> {
    let mut symbols = Vec::<Symbol>::new();
    for character in normalize_except_dashes(text) {
        // An underscore or a dash can also be punctuation that follows the token.
        let is_alphanumeric = character.is_ascii_alphanumeric();
        let is_symbol = is_alphanumeric || matches!(replace_dash(character), '-' | '_');
        if let Some(previous) = symbols.last_mut() {
            previous.is_boundary |= !is_alphanumeric;
            previous.is_word_end |= !is_symbol;
        }
        if is_symbol {
            symbols.push(Symbol { character, is_boundary: false, is_word_end: false });
        }
    }
    symbols
}

/// Decodes the start of `symbols` that has a valid checksum, and returns its symbol count too.
fn decode_symbols(
    symbols: &[Symbol],
    (en_width, em_width): (usize, usize),
) -> Option<(Payload, usize)> {
    let (mut encoding, mut ends) = (String::new(), Vec::new());
    for (index, &Symbol { character, is_boundary, .. }) in symbols.iter().enumerate() {
        let width = match character {
            EN_DASH => en_width,
            EM_DASH => em_width,
            _ => 1,
        };
        encoding.extend(std::iter::repeat_n(replace_dash(character), width));
        if is_boundary || index + 1 == symbols.len() {
            ends.push((encoding.len() * 3 / 4, index + 1));
        }
    }
    encoding.extend(std::iter::repeat_n('A', encoding.len().wrapping_neg() % 4));
    let mut bytes = Zeroizing::new(URL_SAFE_NO_PAD.decode(encoding).ok()?);
    let end = find_checksum_end(&bytes, ends.iter().map(|&(end, _)| end))?;
    bytes.truncate(end);
    Some((bytes, ends.into_iter().find(|&(other, _)| other == end)?.1))
}

/// Returns the first of the ascending `ends` before which `bytes` has the checksum of all earlier
/// bytes. It hashes each byte once, so long text after a damaged token takes linear time.
fn find_checksum_end(bytes: &[u8], ends: impl IntoIterator<Item = usize>) -> Option<usize> {
    let (mut hasher, mut hashed_length) = (blake3::Hasher::new_derive_key(CHECKSUM_CONTEXT), 0);
    ends.into_iter().filter(|&end| end > CHECKSUM_LENGTH).find(|&end| {
        let start = end - CHECKSUM_LENGTH;
        hasher.update(&bytes[std::mem::replace(&mut hashed_length, start)..start]);
        hasher.finalize().as_bytes().starts_with(&bytes[start..end])
    })
}

fn normalize_except_dashes(text: &str) -> impl Iterator<Item = char> {
    let is_other_number = |character: char| {
        !character.is_ascii()
            && GeneralCategory::for_char(character) == GeneralCategory::OtherNumber
    };
    let characters = text.split_inclusive(is_other_number).flat_map(move |part| {
        let (start, number) = part.split_at(part.trim_end_matches(is_other_number).len());
        ComposingNormalizerBorrowed::new_nfkc().normalize_iter(start.chars()).chain(number.chars())
    });
    let is_visible =
        |&character: &char| character.is_ascii() || !DefaultIgnorableCodePoint::for_char(character);
    characters.filter(is_visible).map(replace_digit)
}

fn replace_dash(character: char) -> char {
    if !character.is_ascii() && Dash::for_char(character) { '-' } else { character }
}

/// Unicode guarantees that each script's decimal digits are ten consecutive code points from zero.
fn replace_digit(character: char) -> char {
    let is_digit =
        |&character: &char| GeneralCategory::for_char(character) == GeneralCategory::DecimalNumber;
    if character.is_ascii() || !is_digit(&character) {
        return character;
    }
    let value = ('\0'..character).rev().take_while(is_digit).count() % 10;
    char::from(b'0' + value as u8)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::RecoveryKey;

    const PREFIX: &str = "hoska-link-";

    /// Returns a token with single and double hyphens and an underscore, and its payload.
    fn build_token(variant: char) -> (String, Payload) {
        let body = format!("AQ-b--c_{}{variant}AAA", "dE9f".repeat(40));
        let mut bytes = URL_SAFE_NO_PAD.decode(body).unwrap();
        bytes.extend(&blake3::derive_key(CHECKSUM_CONTEXT, &bytes)[..CHECKSUM_LENGTH]);
        (format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(&bytes)), Zeroizing::new(bytes))
    }

    #[test]
    fn search_for_a_checksum_ends_after_the_longest_token() {
        let is_found = |size| {
            let mut bytes = vec![0; size];
            bytes.extend(&blake3::derive_key(CHECKSUM_CONTEXT, &bytes)[..CHECKSUM_LENGTH]);
            find(&format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))).is_ok()
        };
        assert!(is_found(MAX_LOG_SIZE + 4096));
        assert!(!is_found(2 * MAX_LOG_SIZE));
    }

    fn find(text: &str) -> Result<Payload, ParseTextError> {
        find_single_payload(PREFIX, "token", text)
    }

    #[test]
    fn token_is_found_in_pasted_text() {
        let (token, payload) = build_token('a');
        let (head, tail) = token.split_at(72);
        for text in [
            format!("Hi, here is mine: {token}. Thanks, Amina"),
            format!("\u{201c}{token}\u{201d}"),
            format!("> > {head}\r\n> > {tail}\r\n> > -- \r\n> > Sent from my phone"),
            format!("{head}=\n{tail}"),
            format!("_{token}_"),
            format!("{token}\u{2014}Amina"),
            format!("نص {token}، شكرا"),
            format!("\u{200f}{head}\u{200b}\u{ad}{tail}\u{feff}"),
            format!("{token}\n\n> {head}\n> {tail}"),
            token.replacen('h', "H", 1),
            token.replace('-', "\u{2013}"),
            token.replace('-', "\u{2011}"),
            token.replace("--", "\u{2013}"),
            token.replace("--", "\u{2014}"),
            token.replace('_', "\\_"),
            token.replace('9', "৯").replace('E', "Ｅ"),
        ] {
            assert_eq!(find(&text), Ok(payload.clone()), "{text}");
        }
    }

    #[test]
    fn damaged_or_second_token_is_an_error() {
        let [(first, _), (second, _)] = ['a', 'b'].map(build_token);
        assert_eq!(find(&format!("{first} or {second}")), Err(ParseTextError::Ambiguous("token")));
        assert_eq!(find("Hello"), Err(ParseTextError::Prefix(PREFIX)));
        for text in [
            format!("{}… Read more", &first[..100]),
            first.to_lowercase(),
            first.replace('_', ""),
            format!("{first} {}", &second[..100]),
            PREFIX.to_owned(),
        ] {
            assert_eq!(find(&text), Err(ParseTextError::Corrupt("token")), "{text}");
        }
    }

    #[test]
    fn recovery_key_is_found_in_pasted_and_handwritten_text() {
        let key = RecoveryKey::generate(&mut StdRng::seed_from_u64(1));
        let text = key.to_text();
        for text in [
            format!("User: {}\nRecovery key: {text}.\nA face", key.user_id()),
            format!("a \"{text}\" 2027"),
            format!("> {}", text.replace('-', "\u{2013}\n> ")),
            text.replace('0', "O").replace('1', "l"),
            text.replace('0', "০").replace('1', "١"),
            text.replace('-', "\u{200b}"),
        ] {
            assert_eq!(text.parse::<RecoveryKey>().unwrap().user_id(), key.user_id(), "{text}");
        }
    }
}
