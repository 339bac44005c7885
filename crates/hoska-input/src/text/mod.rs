//! Text as people type, paste and read it. Every interface uses these functions.

mod errors;
mod location;
mod names;
mod roster;
mod search;

use std::cmp::Reverse;
use std::str::FromStr;

use hoska_group::{ParseTextError, find_contacts, normalize_characters};

pub use self::errors::describe_error;
pub use self::location::parse_location;
pub use self::names::{fold_case, fold_name, is_name_match, match_names};
pub use self::roster::{MAX_ROSTER_SIZE, parse_roster};
pub use self::search::{SearchTerms, fold_text};
use hoska_base::Error;
use hoska_base::model::{ContactList, ListedContact};

const ENCLOSING_CHARACTERS: &str = " \t\r\n\"'`“”‘’„«»<>()[]";
const TRAILING_PUNCTUATION: &str = ".,;:،।。";
/// The most characters that [`list_unquoted_forms`] removes from each end.
const MAX_QUOTATION_LENGTH: usize = 8;

/// Finds every contact in pasted text. Text that is not blank must have at least one.
pub fn parse_contacts(text: &str) -> Result<ContactList, Error> {
    let mut list = ContactList::default();
    for result in find_contacts(text) {
        let contact = result.map_err(|error| {
            let position = list.contacts.last().map_or("the first one".to_owned(), |previous| {
                format!("the one after {}", previous.contact.name)
            });
            Error::from_argument("contacts", format!("{position}: {error}"))
        })?;
        list.contacts.push(ListedContact { contact, row: None, label: None });
    }
    if list.contacts.is_empty() && !is_blank(text) {
        return Err(Error::from_argument("contacts", ParseTextError::Prefix("hoska-contact-")));
    }
    Ok(list)
}

/// Returns `text` with ASCII digits and hyphens, and without invisible characters.
pub fn normalize_text(text: &str) -> String {
    normalize_characters(text).collect()
}

/// Parses a number or an ID in any script's digits, without the punctuation around it.
pub fn parse_value<T: FromStr>(text: &str) -> Result<T, T::Err> {
    let text = normalize_text(text);
    text.trim_start_matches(is_enclosing).trim_end_matches(is_trailing).parse()
}

/// Lists what remains of `text` without any part of the punctuation around it, longest first.
/// No result is blank.
pub fn list_unquoted_forms(text: &str) -> Vec<String> {
    let characters = Vec::from_iter(normalize_text(text).trim().chars());
    let leading_count = characters.iter().take_while(|&&it| is_enclosing(it)).count();
    let trailing_count = characters.iter().rev().take_while(|&&it| is_trailing(it)).count();
    let mut forms = Vec::new();
    for start in 0..=leading_count.min(MAX_QUOTATION_LENGTH) {
        for removed_count in 0..=trailing_count.min(MAX_QUOTATION_LENGTH) {
            forms.extend(characters.get(start..characters.len() - removed_count));
        }
    }
    forms.sort_by_key(|form| Reverse(form.len()));
    forms.into_iter().map(String::from_iter).filter(|form| !is_blank(form)).collect()
}

fn is_enclosing(character: char) -> bool {
    ENCLOSING_CHARACTERS.contains(character)
}

fn is_trailing(character: char) -> bool {
    is_enclosing(character) || TRAILING_PUNCTUATION.contains(character)
}

/// Returns whether `text` has only white space and invisible characters.
pub fn is_blank(text: &str) -> bool {
    normalize_characters(text).all(char::is_whitespace)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_may_have_any_digits_and_surrounding_punctuation() {
        for text in ["5120", "৫১২০", "٥١٢٠", "５１２０", "\u{200f}5120.", " “5120”, "]
        {
            assert_eq!(parse_value::<u64>(text), Ok(5120), "{text}");
        }
        for text in ["-5", "−5", ".5", "5.120", "5,120", "5 120", "5²", "①", ""] {
            assert!(parse_value::<u64>(text).is_err(), "{text}");
        }
    }
}
