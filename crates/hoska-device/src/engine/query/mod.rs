//! What applications read. Nothing here shows an event that is not applied.

mod attachments;
mod dismissals;
mod feed;
mod groups;
mod invitees;
mod messages;
mod operations;
mod receipts;
mod status;
mod transfer;
mod unread;
mod urgent;

pub(super) use self::invitees::UserReview;

pub use transfer::ExportCursor;

use crate::Error;
use crate::model::MAX_PAGE_LENGTH;

fn check_limit(limit: usize) -> Result<(), Error> {
    if (1..=MAX_PAGE_LENGTH).contains(&limit) {
        return Ok(());
    }
    Err(Error::from_argument("limit", format!("{limit} is not between 1 and {MAX_PAGE_LENGTH}")))
}
