//! Sets of files in memory.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::Context;

/// Contents by relative URL.
pub type Files = BTreeMap<String, Vec<u8>>;

pub fn read_files(directory: &Path) -> anyhow::Result<Files> {
    let mut files = Files::new();
    for entry in directory.read_dir().with_context(|| directory.display().to_string())? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        if path.is_dir() {
            files.extend(add_prefix(&name, read_files(&path)?));
        } else if path.is_file() {
            files.insert(name, fs::read(path)?);
        }
    }
    Ok(files)
}

pub fn add_prefix(directory: &str, files: Files) -> impl Iterator<Item = (String, Vec<u8>)> {
    files.into_iter().map(move |(name, contents)| (format!("{directory}/{name}"), contents))
}

/// Replaces the file atomically, and creates its directory.
pub fn write_file(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    let temporary_path = path.with_added_extension("partial");
    (path.parent().map_or(Ok(()), fs::create_dir_all))
        .and_then(|()| fs::write(&temporary_path, contents))
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
