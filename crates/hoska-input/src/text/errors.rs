//! The wording of errors for people.

use std::fmt::Display;

const ID_LENGTH: usize = 64;
/// Commands accept this many digits in place of the whole ID.
const ABBREVIATED_ID_LENGTH: usize = 12;

/// Formats `error` with abbreviated IDs, and without the operating system's error numbers. Both
/// come from the `Display` of nested causes, which logs need in full.
pub fn describe_error(error: impl Display) -> String {
    let text = error.to_string();
    let mut parts = text.split(" (os error ");
    let first = parts.next();
    let rest = parts.map(|part| part.split_once(')').map_or(part, |(_number, rest)| rest));
    let text: String = first.into_iter().chain(rest).collect();
    // An ID inside a path or quotation marks is no word of its own, and stays.
    let abbreviate = |word: &str| match word.split_at_checked(ID_LENGTH) {
        Some((id, suffix))
            if id.bytes().all(|byte| byte.is_ascii_hexdigit())
                && suffix.trim_start_matches([':', ',', ';', '.', ')', ' ']).is_empty() =>
        {
            [&id[..ABBREVIATED_ID_LENGTH], suffix].concat()
        }
        _ => word.to_owned(),
    };
    text.split_inclusive(' ').map(abbreviate).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_has_no_error_number_and_no_whole_id_except_in_a_path() {
        let (id, cause) = ("ab".repeat(32), std::io::Error::from_raw_os_error(2));
        assert_eq!(
            describe_error(format_args!("relay {id}: {cause}; see /relays/{id} or {id}")),
            format!(
                "relay abababababab: No such file or directory; see /relays/{id} or abababababab"
            )
        );
    }
}
