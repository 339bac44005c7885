//! Reads the files and secrets that commands take.

use std::fs::File;
use std::io::{self, BufRead, IsTerminal, Read};
use std::path::Path;

use hoska::Error;
use hoska_group::RecoveryKey;
use hoska_wire::Network;

use super::output::Output;

const MAX_NETWORK_FILE_SIZE: usize = 16 << 20;
const MAX_KEY_TEXT_SIZE: u64 = 4 << 10;

/// Reads and verifies a network file.
pub fn read_network_file(path: &Path) -> Result<Network, Error> {
    Network::from_json(&read_file(path, MAX_NETWORK_FILE_SIZE)?)
        .map_err(|error| Error::invalid_argument(error).add_context(path.display()))
}

/// Reads a file of at most `max_size` bytes.
pub fn read_file(path: &Path, max_size: usize) -> Result<Vec<u8>, Error> {
    let file = File::open(path).map_err(Error::for_path(path))?;
    read_bounded(file, max_size).map_err(|error| error.add_context(path.display()))
}

/// Reads all of `reader`, and fails as soon as it exceeds `max_size` bytes.
pub fn read_bounded(reader: impl Read, max_size: usize) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    if reader.take(max_size as u64 + 1).read_to_end(&mut bytes)? > max_size {
        return Err(Error::invalid_argument(format!(
            "input exceeds the limit of {max_size} bytes"
        )));
    }
    Ok(bytes)
}

/// Reads a recovery key from standard input. As an argument, it would stay in the shell's history
/// and be visible to other users.
pub fn read_recovery_key(output: Output) -> Result<String, Error> {
    let is_terminal = io::stdin().is_terminal();
    if is_terminal {
        output.print_note("Type the recovery key, then press Enter:");
    }
    let (mut input, mut text) = (io::stdin().lock().take(MAX_KEY_TEXT_SIZE), String::new());
    // In a file or a pipe, the key may follow other lines or be wrapped.
    while input.read_line(&mut text)? > 0 && !is_terminal && text.parse::<RecoveryKey>().is_err() {}
    Ok(text.trim().to_owned())
}
