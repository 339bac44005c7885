//! Checks of the arguments of calls.

use hoska_base::Error;
use hoska_base::model::MAX_PAGE_LENGTH;
use hoska_group::RecoveryKey;

pub fn check_limit(limit: usize) -> Result<(), Error> {
    if (1..=MAX_PAGE_LENGTH).contains(&limit) {
        return Ok(());
    }
    Err(Error::from_argument("limit", format!("{limit} is not between 1 and {MAX_PAGE_LENGTH}")))
}

pub fn parse_recovery_key(text: &str) -> Result<RecoveryKey, Error> {
    text.parse().map_err(|error| Error::from_argument("recovery_key", error))
}

pub fn check_length(parameter: &'static str, length: usize, limit: usize) -> Result<(), Error> {
    if length <= limit {
        return Ok(());
    }
    Err(Error::from_argument(parameter, format!("length {length} exceeds the limit of {limit}")))
}
