//! The limit of a page that an application reads.

use hoska_base::Error;
use hoska_base::model::MAX_PAGE_LENGTH;

pub(crate) fn check_limit(limit: usize) -> Result<(), Error> {
    if (1..=MAX_PAGE_LENGTH).contains(&limit) {
        return Ok(());
    }
    Err(Error::from_argument("limit", format!("{limit} is not between 1 and {MAX_PAGE_LENGTH}")))
}
