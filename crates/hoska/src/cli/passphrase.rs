//! Reads the passphrase of a locked store. As an argument, it would be visible to other users.

use std::io::{self, IsTerminal};
use std::path::Path;

use hoska::{Error, ErrorCode};

use super::input::read_file;

/// Above every valid passphrase, so that a longer one is refused instead of being cut to a valid one.
const MAX_FILE_SIZE: usize = 64 << 10;

/// Reads `file`, or else asks on the terminal without an echo.
pub fn read_passphrase(file: Option<&Path>, prompt: &str, option: &str) -> Result<String, Error> {
    match file {
        Some(path) => {
            let text = String::from_utf8(read_file(path, MAX_FILE_SIZE)?)
                .map_err(|_| Error::invalid_argument(format!("{} is not UTF-8", path.display())))?;
            Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
        }
        None if io::stdin().is_terminal() => Ok(rpassword::prompt_password(prompt)?),
        None => {
            let message = format!(
                "the device store needs a passphrase; use a terminal, or pass {option} FILE"
            );
            Err(Error::new(ErrorCode::Locked, message))
        }
    }
}

/// Like [`read_passphrase`], and asks twice, because nothing recovers a mistyped one.
pub fn read_new_passphrase(file: Option<&Path>, option: &str) -> Result<String, Error> {
    let passphrase = read_passphrase(file, "New passphrase: ", option)?;
    if file.is_none() && read_passphrase(None, "Repeat it: ", option)? != passphrase {
        return Err(Error::invalid_argument("the two passphrases differ"));
    }
    Ok(passphrase)
}
