//! What the device learns about a message before that message arrives.

use hoska_base::Error;
use hoska_wire::ShortId;

use crate::transaction::Transaction;

/// The values are stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EarlyMark {
    /// The user has read it on another device.
    Read = 0,
    /// A retraction names it.
    Retracted = 1,
}

pub fn insert_early_mark(
    transaction: &mut Transaction,
    id: ShortId,
    mark: EarlyMark,
) -> Result<(), Error> {
    transaction.has_early_marks = Some(true);
    let insert = "INSERT OR IGNORE INTO early_marks VALUES (?, ?)";
    Ok(transaction.gate.execute(insert, (id.0, mark as u8)).map(drop)?)
}

/// Returns and deletes the marks of the message `id`, which is being applied.
pub fn take_early_marks(
    transaction: &mut Transaction,
    id: ShortId,
) -> Result<Vec<EarlyMark>, Error> {
    // The table is usually empty, and a catch-up then costs one query per transaction.
    let read_flag = || transaction.gate.has_row("SELECT 1 FROM early_marks", []);
    let has_rows = transaction.has_early_marks.map_or_else(read_flag, Ok)?;
    transaction.has_early_marks = Some(has_rows);
    if !has_rows
        || !transaction.gate.has_row("SELECT 1 FROM early_marks WHERE short_id = ?", [id.0])?
    {
        return Ok(Vec::new());
    }
    let delete = "DELETE FROM early_marks WHERE short_id = ? RETURNING mark";
    Ok(transaction.gate.query_all(delete, [id.0], |row| {
        Ok(if row.get(0)? { EarlyMark::Retracted } else { EarlyMark::Read })
    })?)
}
