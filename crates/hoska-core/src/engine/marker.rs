//! The file that reveals an earlier state of the store in its directory.

use std::collections::BTreeMap;

use hoska_base::Error;
use hoska_base::model::DeviceId;
use hoska_store::DataDirectory;
use rusqlite::Connection;

use crate::copies::StoreFile;

const MARKER_PREFIX: &str = "open-count-";

/// An empty file with the device's ID and the store's `open_count` in its name. Each opening and each
/// cancellation raises that count. Copying earlier files over the directory leaves the later name in
/// place, or else replaces the file.
pub(crate) struct Marker {
    directory: DataDirectory,
    pub name: String,
    prefix: String,
    pub count: i64,
}

impl Marker {
    /// Opens the marker with the highest count, or creates one.
    pub fn open(directory: &DataDirectory, device: DeviceId) -> Result<Self, Error> {
        let prefix = format!("{MARKER_PREFIX}{device}-");
        let mut markers = list_markers(directory, &prefix)?;
        let (count, name) = markers.pop_last().unwrap_or_else(|| (0, format!("{prefix}0")));
        let remove = |name: &String| directory.remove_file(name);
        if let Err(error) = directory.create_file(&name).and(markers.values().try_for_each(remove))
        {
            tracing::warn!(%error, "cannot create the marker of the data directory");
        }
        Ok(Self { directory: directory.clone(), name, prefix, count })
    }

    /// Takes the store's count, which must be durable, so that a crash never leaves the marker ahead.
    pub fn update(&mut self, connection: &Connection) -> Result<(), Error> {
        let count = StoreFile::load(connection)?.open_count;
        if count > self.count {
            self.count = count;
            let name = format!("{}{count}", self.prefix);
            self.directory.rename_file(&self.name, &name)?;
            self.name = name;
        }
        Ok(())
    }
}

/// Returns the markers in `directory` whose names start with `prefix`, by their count.
fn list_markers(directory: &DataDirectory, prefix: &str) -> Result<BTreeMap<i64, String>, Error> {
    let parse_name = |name: String| Some((name.strip_prefix(prefix)?.parse().ok()?, name));
    Ok(directory.list_files()?.into_iter().filter_map(parse_name).collect())
}
