//! A log as a spreadsheet, as RFC 4180 specifies it.

use jiff::tz::Offset;

use super::rows::{Row, format_offset};

const HEADINGS: &str =
    "Kind,Author,Author ID,Text,File,Latitude,Longitude,Remarks,Event ID,Reply to";
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

pub(super) fn format_header(offset: Offset, notes: &[String]) -> String {
    // Without a byte order mark, Excel reads the file in a legacy encoding.
    let mut output = format!("\u{feff}Time ({}),{HEADINGS}\r\n", format_offset(offset));
    let build_row = |note: &String| Row { kind: "note", text: note.clone(), ..Row::default() };
    append_rows(&mut output, &Vec::from_iter(notes.iter().map(build_row)));
    output
}

pub(super) fn append_rows(output: &mut String, rows: &[Row]) {
    for row in rows {
        let coordinates =
            row.location.map(|it| [it.latitude, it.longitude].map(|it| it.to_string()));
        let [latitude, longitude] = coordinates.unwrap_or_default();
        let [event_id, parent] =
            [row.event_id, row.parent].map(|id| id.map(|id| id.to_string()).unwrap_or_default());
        let remarks = row.remarks.join(". ");
        let [name, id, text, file, remarks] =
            [&row.author_name, &row.author_id, &row.text, &row.file, &remarks]
                .map(|it| quote_text(it));
        let Row { time, kind, .. } = row;
        *output += &format!(
            "{time},{kind},{name},{id},{text},{file},{latitude},{longitude},{remarks},{event_id},{parent}\r\n"
        );
    }
}

/// Puts an apostrophe before what a spreadsheet would evaluate, or convert to a number or date.
///
/// A spreadsheet that expects semicolons or tabs ignores these quotation marks, so a formula can
/// also start after one of those or after a line break.
fn quote_text(text: &str) -> String {
    let is_number = text.contains(|it: char| it.is_numeric())
        && !text.contains(|it: char| it.is_alphabetic() && !"eE".contains(it));
    let mut cell = String::from('"');
    for (index, part) in text.split_inclusive([';', '\t', '\r', '\n']).enumerate() {
        let start =
            part.trim_start_matches(|it: char| it.is_whitespace() || it.is_control() || it == '"');
        if start.starts_with(FORMULA_PREFIXES) || (index == 0 && is_number) {
            cell.push('\'');
        }
        cell += &part.replace('"', "\"\"");
    }
    cell + "\""
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_never_a_formula_or_a_number() {
        for (text, expected) in [
            ("14 School Road, \"B\"", "14 School Road, \"\"B\"\""),
            ("=1+1", "'=1+1"),
            (" @SUM(A1)", "' @SUM(A1)"),
            ("a;=1\n-2\t\"+3", "a;'=1\n'-2\t'\"\"+3"),
            ("0171 555", "'0171 555"),
            ("3/4", "'3/4"),
            ("12e4", "'12e4"),
            ("", ""),
        ] {
            assert_eq!(quote_text(text), format!("\"{expected}\""));
        }
    }
}
