//! Tells a roster's header from a person who has no contact yet.
//!
//! A note such as "no contact yet" has the word of a header, so every word of a cell must be known.

use super::Row;
use crate::text::fold_name;

const MAX_HEADING_LENGTH: usize = 100;
const CONTACT_WORDS: &str = "contact contacts hoska contacto contato contatto kontakt";
const NAME_WORDS: &str = "name names surname nom prenom nome nombre apellido nama jina isim \
                          имя الاسم اسم নাম नाम 姓名";
/// Words that may accompany those above, or head another column.
const OTHER_WORDS: &str = "id code string link key address of the de first last full family given \
                           complet completo member volunteer user phone email role team notes";

/// The row that names the columns.
pub(super) struct Header<'a> {
    pub row: &'a Row,
    /// The columns with the parts of a person's name.
    pub name_columns: Vec<usize>,
}

impl<'a> Header<'a> {
    /// Finds the header among the rows above the first contact, which is in `column`.
    pub fn find(rows: &'a [Row], column: usize) -> Option<Self> {
        let headers = rows.iter().filter_map(|row| {
            let names = row.iter_cells().filter(|(_, cell)| is_heading(cell, NAME_WORDS));
            let name_columns = Vec::from_iter(names.map(|it| it.0).filter(|&it| it != column));
            let has_contact_heading = is_heading(row.get_cell(column), CONTACT_WORDS);
            // Nobody is called "Name", so beside it the column of contacts may have any heading.
            let has_name_heading = !name_columns.is_empty() && !row.get_cell(column).is_empty();
            let score = u8::from(has_contact_heading) + 2 * u8::from(has_name_heading);
            (score > 0).then_some((score, Self { row, name_columns }))
        });
        // The first one wins a tie, because only the rows above the header are skipped.
        headers.rev().max_by_key(|(score, _)| *score).map(|(_, header)| header)
    }

    /// Returns whether `row` heads another section of the same table.
    pub fn is_repeated_in(&self, row: &Row) -> bool {
        let is_repetition = |(column, cell): (usize, &str)| {
            is_heading(cell, CONTACT_WORDS)
                || fold_name(cell) == fold_name(self.row.get_cell(column))
        };
        row.iter_cells().count() == self.row.iter_cells().count()
            && row.iter_cells().all(is_repetition)
    }
}

/// Returns whether `cell` has one of `keywords`, and no unknown word.
fn is_heading(cell: &str, keywords: &str) -> bool {
    if cell.len() > MAX_HEADING_LENGTH {
        return false;
    }
    let cell = fold_name(cell);
    let words = cell.split(|it: char| it.is_whitespace() || it.is_ascii_punctuation());
    let mut words = words.filter(|word| !word.is_empty());
    let contains = |list: &str, word| list.split(' ').any(|known| known == word);
    // A contact that was cut after its prefix has only known words too.
    !cell.contains("-contact-")
        && words.clone().any(|word| contains(keywords, word))
        && words.all(|word| contains(keywords, word) || contains(OTHER_WORDS, word))
}
