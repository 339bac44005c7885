//! What the store records about its file, and about other copies of itself.

use hoska_base::Error;
use hoska_gate::Tables;
use rusqlite::Connection;

use crate::transaction::Transaction;

/// How long the device reports a rollback. It is a past event, which no call can undo.
const ROLLBACK_WARNING_SECONDS: u64 = 7 * 24 * 3600;
const WAS_ROLLED_BACK: &str = "this device was rolled back to a snapshot or copied from a disk \
    image, so it may have sent messages or added members that you had cancelled; check its recent \
    messages and the members of its groups";

/// The file in which the store was last opened.
pub struct StoreFile {
    pub inode: Option<i64>,
    pub created_ns: Option<i64>,
    pub marker_created_ns: Option<i64>,
    /// The number of openings and cancellations.
    pub open_count: i64,
    /// Whether the store is from a version that recorded no file.
    pub is_migrated: bool,
}

impl StoreFile {
    pub fn load(connection: &Connection) -> Result<Self, Error> {
        let query =
            "SELECT inode, created_ns, marker_created_ns, open_count, is_migrated FROM store_file";
        let (inode, created_ns, marker_created_ns, open_count, is_migrated) =
            connection.prepare_cached(query)?.query_row([], |row| row.try_into())?;
        Ok(Self { inode, created_ns, marker_created_ns, open_count, is_migrated })
    }

    pub fn store(&self, tables: &Tables<'_>) -> Result<(), Error> {
        let update = "UPDATE store_file
            SET inode = ?, created_ns = ?, marker_created_ns = ?, open_count = ?, is_migrated = ?";
        let Self { inode, created_ns, marker_created_ns, open_count, is_migrated } = self;
        let row = (inode, created_ns, marker_created_ns, open_count, is_migrated);
        Ok(tables.execute(update, row).map(drop)?)
    }
}

/// Returns true if another device may have the keys of this store.
pub fn is_copied_store(transaction: &Transaction) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM restorations", [])?)
}

pub fn record_copied_store(transaction: &Transaction) -> Result<(), Error> {
    transaction.gate.execute("INSERT OR IGNORE INTO restorations VALUES (1, NULL)", [])?;
    Ok(())
}

/// Returns a warning if [`crate::authoring::restored_drafts::receive_own_message`] has recently revealed a rollback or a disk image.
pub fn describe_rollback(transaction: &Transaction) -> Result<Option<String>, Error> {
    let query = "SELECT 1 FROM restorations WHERE abs(detection_seconds - ?) < ?";
    let parameters = (transaction.environment.get_unix_seconds(), ROLLBACK_WARNING_SECONDS);
    Ok(transaction.gate.has_row(query, parameters)?.then(|| WAS_ROLLED_BACK.to_owned()))
}

/// Records that another copy of this store has sealed a message.
pub fn record_rollback(transaction: &Transaction) -> Result<(), Error> {
    let now = transaction.environment.get_unix_seconds();
    transaction.gate.execute("INSERT OR IGNORE INTO restorations VALUES (1, ?)", [now])?;
    Ok(())
}

pub fn raise_open_count(transaction: &Transaction) -> Result<(), Error> {
    transaction.gate.execute("UPDATE store_file SET open_count = open_count + 1", [])?;
    Ok(())
}
