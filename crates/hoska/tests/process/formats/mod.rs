//! Stored formats: later versions must read what this one writes, and it must refuse theirs.
//!
//! A set of fixtures is a directory with these entries. `docs/contributing.md` has the command
//! that writes one.
//!
//! | Entry | Contents |
//! |---|---|
//! | `device/` | Bao's store after SIGKILL, with events and operations in every state but `rejected` |
//! | `backup/` | A backup of that store |
//! | `reader/` | The store of a member who has received nothing yet |
//! | `unclean/` | That store with the export's events, the last of which is only in the redo log |
//! | `export.ndjson` | All events of the admin, including those that Bao waits for |
//! | `operator/` | The operator's directory, with the keys and configurations of two relays |
//! | `relay/` | The data directory of one of them |
//! | `guest.json` | A network file that the operator has issued |
//! | `expected.json` | What the version that wrote them showed for each, and a contact, link request, recovery key and cursor |

mod check;
mod copies;
mod queued_additions;
mod snapshot;
mod texts;
mod versions;
mod write;

use std::path::{Path, PathBuf};

use self::check::check_fixtures;
use self::write::write_fixtures;

fn get_fixture_root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

#[test]
fn new_fixtures_open_with_their_whole_content() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = match std::env::var_os("HOSKA_WRITE_FIXTURES") {
        Some(name) => get_fixture_root().join(name),
        None => temporary_directory.path().join("fixtures"),
    };
    write_fixtures(&directory);
    check_fixtures(&directory, true);
}

#[test]
fn fixtures_of_every_release_open_with_their_whole_content() {
    let entries = get_fixture_root().read_dir().unwrap().map(|entry| entry.unwrap().path());
    let directories = Vec::from_iter(entries.filter(|path| path.is_dir()));
    assert!(!directories.is_empty());
    for directory in directories {
        // A store records its file since version 4.
        let detects_copies = !["v1", "v2", "v3"].iter().any(|name| directory.ends_with(name));
        check_fixtures(&directory, detects_copies);
    }
}
