//! Reads contacts from a CSV file as a spreadsheet saves it.
//!
//! Contacts have a checksum and a signature, so the separator and the column are those that yield
//! valid contacts. Every other row must be blank, a header or above the header: skipping a row
//! silently would leave a person out of the group.

use std::collections::BTreeSet;

use hoska_group::Contact;

/// The largest roster in bytes, far above that of the largest group.
pub const MAX_ROSTER_SIZE: usize = 4 << 20;

const SEPARATORS: [u8; 4] = [b',', b';', b'\t', b'|'];

/// A file that is not a roster.
#[derive(Debug, thiserror::Error)]
pub enum RosterError {
    /// The file exceeds [`MAX_ROSTER_SIZE`].
    #[error("roster exceeds the limit of {MAX_ROSTER_SIZE} bytes")]
    TooLarge,
    /// The CSV parser failed.
    #[error(transparent)]
    Csv(#[from] csv::Error),
    /// No cell is a valid contact.
    #[error("no cell is a valid contact; expected a CSV file with a column of contacts")]
    NoContacts,
    /// It is unclear which column lists the people to add.
    #[error("columns {0} and {1} both have contacts; keep only the one with the people to add")]
    AmbiguousColumn(usize, usize),
    /// A row has no valid contact.
    #[error(
        "line {line}, column {column} is neither a contact nor a header with the word \"contact\": \
         {reason}; correct or delete the row"
    )]
    InvalidRow {
        /// The line number, from 1.
        line: usize,
        /// The column number, from 1.
        column: usize,
        /// What is wrong with the cell.
        reason: String,
    },
}

/// The rows that are not blank, under one separator.
struct Table<'a> {
    text: &'a str,
    rows: Vec<csv::StringRecord>,
    /// The row and column index of every valid contact, in reading order.
    contact_cells: Vec<(usize, usize)>,
}

/// Returns the distinct contacts of a roster, in its order.
pub fn parse_roster(bytes: &[u8]) -> Result<Vec<String>, RosterError> {
    if bytes.len() > MAX_ROSTER_SIZE {
        return Err(RosterError::TooLarge);
    }
    // Contacts are ASCII, so replacement characters in other columns do no harm.
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    let mut tables = Vec::new();
    for separator in SEPARATORS {
        tables.push(Table::parse(&text, separator)?);
    }
    let table = tables.into_iter().rev().max_by_key(|table| table.contact_cells.len());
    table.ok_or(RosterError::NoContacts)?.extract_contacts()
}

impl<'a> Table<'a> {
    fn parse(text: &'a str, separator: u8) -> Result<Self, csv::Error> {
        let mut reader = (csv::ReaderBuilder::new())
            .delimiter(separator)
            .has_headers(false)
            .flexible(true)
            .trim(csv::Trim::All)
            .from_reader(text.as_bytes());
        let mut table = Self { text, rows: Vec::new(), contact_cells: Vec::new() };
        for record in reader.records() {
            let record = record?;
            if record.iter().all(str::is_empty) {
                continue;
            }
            let columns = record.iter().enumerate().filter(|(_, it)| it.parse::<Contact>().is_ok());
            table.contact_cells.extend(columns.map(|(column, _)| (table.rows.len(), column)));
            table.rows.push(record);
        }
        Ok(table)
    }

    fn extract_contacts(&self) -> Result<Vec<String>, RosterError> {
        let &(first_row, column) = self.contact_cells.first().ok_or(RosterError::NoContacts)?;
        if let Some((_, other)) = self.contact_cells.iter().find(|(_, other)| *other != column) {
            return Err(RosterError::AmbiguousColumn(column + 1, other + 1));
        }
        let get_cell = |row: usize| self.rows[row].get(column).unwrap_or_default();
        let header_row = (0..first_row).rfind(|&row| is_header(get_cell(row)));
        let (mut contacts, mut distinct) = (Vec::new(), BTreeSet::new());
        for row in header_row.unwrap_or(0)..self.rows.len() {
            let cell = get_cell(row);
            if header_row.is_some_and(|header_row| cell == get_cell(header_row)) {
                continue;
            }
            let contact = cell.parse::<Contact>().map_err(|error| RosterError::InvalidRow {
                line: self.get_line_number(row),
                column: column + 1,
                reason: if cell.is_empty() { "it is empty".to_owned() } else { error.to_string() },
            })?;
            let contact = contact.to_string();
            if distinct.insert(contact.clone()) {
                contacts.push(contact);
            }
        }
        Ok(contacts)
    }

    /// A record's position is the end of the previous record, before any line ends that follow it.
    fn get_line_number(&self, row: usize) -> usize {
        let offset = self.rows[row].position().map_or(0, |position| position.byte() as usize);
        let record = self.text[offset..].trim_start_matches(['\r', '\n']);
        let preceding = &self.text[..self.text.len() - record.len()];
        1 + preceding.replace("\r\n", "\n").matches(['\r', '\n']).count()
    }
}

/// A damaged contact also has the word, in its prefix.
fn is_header(cell: &str) -> bool {
    let cell = cell.to_lowercase();
    cell.contains("contact") && !cell.contains("-contact-")
}
