//! Reads contacts from a CSV file as a spreadsheet saves it.
//!
//! Every row must have a contact, or be blank, a header or above the header. The result lists the
//! rows that were skipped, because a silent skip would leave a person out of the group.

mod header;

use std::cmp::Reverse;

use hoska_group::{Contact, ParseTextError, find_contacts};

use self::header::Header;
use super::is_blank;
use hoska_base::Error;
use hoska_base::model::{ContactList, ListedContact, SkippedRow};

/// The largest roster in bytes, far above that of the largest group.
pub const MAX_ROSTER_SIZE: usize = 4 << 20;
/// The most rows that are not blank.
const MAX_ROW_COUNT: usize = 10_000;
const MAX_COLUMN_COUNT: usize = 16_384;
/// Fits the longest contact.
const MAX_ROW_SIZE: usize = 1 << 20;
const MAX_REPORTED_ROW_COUNT: usize = 10;
const MAX_LABEL_LENGTH: usize = 60;
/// Longer than the words of a title, and shorter than the lines of a wrapped contact.
const MIN_WRAPPED_LINE_LENGTH: usize = 40;

const ENCODING_NOTE: &str = " [save the file as CSV UTF-8 to see all letters]";
const SEPARATORS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// The first bytes of XLSX, ODS and Numbers files, and of XLS files.
const WORKBOOK_SIGNATURES: [&[u8]; 2] = [b"PK\x03\x04", b"\xd0\xcf\x11\xe0"];

/// A row that is not blank.
struct Row {
    /// The number that a spreadsheet shows.
    number: u32,
    record: csv::StringRecord,
}

/// Returns the contacts of a roster in its order, with duplicates.
pub fn parse_roster(bytes: &[u8]) -> Result<ContactList, Error> {
    let parse = || {
        if bytes.len() > MAX_ROSTER_SIZE {
            return Err(format!("it exceeds the limit of {MAX_ROSTER_SIZE} bytes"));
        }
        if WORKBOOK_SIGNATURES.iter().any(|signature| bytes.starts_with(signature)) {
            return Err("it is a workbook; save the sheet as CSV".to_owned());
        }
        // Contacts are ASCII, so replacement characters in other columns do no harm.
        let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
        let mut list = extract_contacts(&read_rows(&text, detect_separator(&text))?)?;
        // The file does not name its code page, so any guess could show other letters.
        let labels = list.contacts.iter_mut().flat_map(|listed| &mut listed.label);
        labels
            .chain(list.skipped_rows.iter_mut().map(|row| &mut row.text))
            .filter(|text| has_errors && text.contains(char::REPLACEMENT_CHARACTER))
            .for_each(|text| text.push_str(ENCODING_NOTE));
        Ok(list)
    };
    parse().map_err(|reason| Error::from_argument("roster", reason))
}

/// Returns the separator that puts the most contacts into cells, and the least other text with them.
fn detect_separator(text: &str) -> u8 {
    let measure_contact_cells = |&separator: &u8| {
        let rows = read_rows(text, separator).unwrap_or_default();
        let cells = rows.iter().flat_map(|row| &row.record).filter(|cell| is_contact_like(cell));
        let lengths = Vec::from_iter(cells.map(str::len));
        (Reverse(lengths.len()), lengths.iter().sum::<usize>())
    };
    SEPARATORS.into_iter().min_by_key(measure_contact_cells).unwrap_or(b',')
}

/// Also true for a damaged contact. It reads only ASCII, because normalizing every cell is slow.
fn is_contact_like(cell: &str) -> bool {
    let characters = cell.chars().filter(char::is_ascii_alphanumeric);
    cell.split_whitespace().any(|word| word.len() >= MIN_WRAPPED_LINE_LENGTH)
        && String::from_iter(characters).to_ascii_lowercase().contains("hoskacontact")
}

fn read_rows(text: &str, separator: u8) -> Result<Vec<Row>, String> {
    let mut builder = csv::ReaderBuilder::new();
    let builder = builder.delimiter(separator).has_headers(false).flexible(true);
    let mut reader = builder.from_reader(text.as_bytes());
    let (mut rows, mut number, mut record) = (Vec::new(), 0, csv::StringRecord::new());
    while reader.read_record(&mut record).map_err(|error| error.to_string())? {
        number += 1 + count_empty_lines(text, record.position().map_or(0, |it| it.byte() as usize));
        if record.len() > MAX_COLUMN_COUNT {
            return Err(format!("row {number} has more than {MAX_COLUMN_COUNT} columns"));
        }
        if record.as_slice().len() > MAX_ROW_SIZE {
            return Err(format!("row {number} exceeds the limit of {MAX_ROW_SIZE} bytes"));
        }
        if is_blank(record.as_slice()) {
            continue;
        }
        if rows.len() == MAX_ROW_COUNT {
            return Err(format!("it has more than {MAX_ROW_COUNT} rows that are not blank"));
        }
        // A clone would copy the capacity that the widest row has needed.
        rows.push(Row { number, record: record.iter().collect() });
    }
    Ok(rows)
}

/// The CSV reader skips empty lines, which a spreadsheet shows as rows. A record's `offset` is the
/// end of the previous record, which can be between a carriage return and its line feed.
fn count_empty_lines(text: &str, offset: usize) -> u32 {
    let bytes = text.as_bytes();
    let line_ends =
        (offset..bytes.len()).take_while(|&index| matches!(bytes[index], b'\r' | b'\n'));
    line_ends.filter(|&index| !bytes[..=index].ends_with(b"\r\n")).count() as u32
}

fn extract_contacts(rows: &[Row]) -> Result<ContactList, String> {
    let (first_index, column) = (rows.iter().enumerate())
        .find_map(|(index, row)| Some((index, row.iter_contact_columns().next()?)))
        .ok_or("no cell is a valid contact; expected a CSV file with a column of contacts")?;
    let header = Header::find(&rows[..first_index], column);
    let name_columns = header.as_ref().map_or(&[][..], |header| &header.name_columns);
    let (mut list, mut problems) = (ContactList::default(), Vec::new());
    for row in rows {
        // A contact that is damaged belongs to a person, wherever its row is.
        let is_heading = |header: &Header| {
            (row.number <= header.row.number && !is_contact_like(row.get_cell(column)))
                || header.is_repeated_in(row)
        };
        if header.as_ref().is_some_and(is_heading) {
            let text = join_cells(row.iter_cells().map(|(_, cell)| cell));
            list.skipped_rows.push(SkippedRow { row: row.number, text });
            continue;
        }
        let label = row.find_label(name_columns, column);
        match row.parse_contact(column) {
            Ok(contact) => {
                list.contacts.push(ListedContact { contact, row: Some(row.number), label })
            }
            Err(problem) => {
                let person = label.map(|label| format!(" ({label})")).unwrap_or_default();
                problems.push(format!("row {}{person} {problem}", row.number));
            }
        }
    }
    if problems.is_empty() {
        return Ok(list);
    }
    if problems.len() > MAX_REPORTED_ROW_COUNT {
        let omitted_count = problems.drain(MAX_REPORTED_ROW_COUNT..).count();
        problems.push(format!("and {omitted_count} more"));
    }
    let needs_header = header.is_none() && first_index > 0;
    let advice = if needs_header { "; a title needs the header \"Contact\" below it" } else { "" };
    Err(format!("{}. Correct or delete these rows{advice}", problems.join("; ")))
}

impl Row {
    fn get_cell(&self, column: usize) -> &str {
        self.record.get(column).unwrap_or_default().trim()
    }

    /// Iterates over the cells that are not empty, with their columns.
    fn iter_cells(&self) -> impl Iterator<Item = (usize, &str)> {
        self.record.iter().map(str::trim).enumerate().filter(|(_, cell)| !cell.is_empty())
    }

    fn iter_contact_columns(&self) -> impl Iterator<Item = usize> {
        let cells = self.iter_cells().filter(|(_, cell)| is_contact_like(cell));
        cells.filter(|(_, cell)| cell.parse::<Contact>().is_ok()).map(|(column, _)| column)
    }

    /// The error continues a sentence about the row.
    fn parse_contact(&self, column: usize) -> Result<Contact, String> {
        let (cell, name) = (self.get_cell(column), format_column(column));
        let mut other_cells = self.iter_cells().filter(|(other, _)| *other != column);
        if let Some((other, _)) = other_cells.find(|(_, cell)| is_contact_like(cell)) {
            let other = format_column(other);
            return Err(format!("has a contact in column {other}, but only column {name} is read"));
        }
        let contact = cell.parse().map_err(|error| match error {
            _ if is_blank(cell) => format!("has no contact in column {name}"),
            ParseTextError::Prefix(_) => {
                format!("has \"{}\" instead of a contact in column {name}", join_cells([cell]))
            }
            _ => format!("is invalid in column {name}: {error}"),
        })?;
        // A second contact can have lost its prefix. The shorter codes of URLs are no such contact.
        for (index, text) in self.iter_cells().filter(|(_, text)| text.len() >= cell.len() / 2) {
            if let Some(error) = find_contacts(text).find_map(Result::err) {
                return Err(format!("is invalid in column {}: {error}", format_column(index)));
            }
        }
        Ok(contact)
    }

    /// Returns the person's name: the cells under a name's heading, or else the first with a letter.
    fn find_label(&self, name_columns: &[usize], contact_column: usize) -> Option<String> {
        let mut cells = self.iter_cells().filter(|(column, cell)| {
            *column != contact_column
                && cell.contains(char::is_alphabetic)
                && !is_contact_like(cell)
        });
        let label = match name_columns {
            [] => join_cells([cells.next()?.1]),
            _ => {
                let names = cells.filter(|(column, _)| name_columns.binary_search(column).is_ok());
                join_cells(names.map(|(_, cell)| cell))
            }
        };
        Some(label).filter(|label| !label.is_empty())
    }
}

/// Joins `cells` into one short line.
fn join_cells<'a>(cells: impl IntoIterator<Item = &'a str>) -> String {
    let words = cells.into_iter().flat_map(str::split_whitespace);
    words.flat_map(|word| " ".chars().chain(word.chars())).skip(1).take(MAX_LABEL_LENGTH).collect()
}

/// Returns the letters that a spreadsheet shows for the column with `index`.
fn format_column(index: usize) -> String {
    let prefix = (index / 26).checked_sub(1).map(format_column).unwrap_or_default();
    format!("{prefix}{}", char::from(b'A' + (index % 26) as u8))
}
