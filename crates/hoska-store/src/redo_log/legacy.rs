//! Reads the redo log of format versions up to 8, which was a second SQLite database.

use hoska_group::DeviceId;

use super::{LEGACY_FILE_NAMES, StoredRecord};
use crate::{DataDirectory, database};
use hoska_base::Error;
use hoska_base::model::Sequence;

/// Returns the records of `device` that follow the durable `sequence`, and removes a log that has none.
pub(super) fn load_records(
    directory: &DataDirectory,
    device: DeviceId,
    sequence: Sequence,
) -> Result<Vec<StoredRecord>, Error> {
    let mut records = Vec::new();
    // An empty file is left from an interrupted creation.
    if directory.read_metadata(LEGACY_FILE_NAMES[0]).is_ok_and(|file| file.length > 0) {
        let connection = database::open_file(directory, LEGACY_FILE_NAMES[0], "")?;
        database::ignore_full_disk(database::checkpoint(&connection))?;
        if connection.table_exists(None, "records")? {
            let query = "SELECT sequence, envelopes FROM records WHERE device = ? AND sequence > ?
                         ORDER BY slot";
            let mut statement = connection.prepare(query)?;
            let rows = statement.query_map((device.0, sequence), |row| row.try_into())?;
            records = rows.collect::<Result<_, _>>()?;
        }
    }
    if records.is_empty() {
        remove_files(directory)?;
    }
    Ok(records)
}

pub(super) fn remove_files(directory: &DataDirectory) -> Result<(), Error> {
    let mut names = LEGACY_FILE_NAMES.into_iter().filter(|name| directory.has_file(name));
    names.try_for_each(|name| directory.remove_file(name))
}
