//! The values that applications pass to and get from a device. They serialize as the HTTP API.

mod attention;
mod composition;
mod enrollment;
mod feed;
mod group;
mod identity;
mod invitees;
mod message;
mod offboarding;
mod operation;
mod reading;
mod record;
mod sealing;
mod search;
mod status;
mod storage;
mod transfer;

pub use hoska_group::{DeviceId, OperationId, UserId};
pub use hoska_wire::{EventId, RelayId};

pub use self::attention::*;
pub use self::composition::*;
pub use self::enrollment::*;
pub use self::feed::*;
pub use self::group::*;
pub use self::identity::*;
pub use self::invitees::*;
pub use self::message::*;
pub use self::offboarding::*;
pub use self::operation::*;
pub use self::reading::*;
pub use self::record::*;
pub use self::sealing::*;
pub use self::search::*;
pub use self::status::*;
pub use self::storage::*;
pub use self::transfer::*;

/// The longest message text, in bytes of UTF-8.
pub const MAX_TEXT_LENGTH: usize = 64 << 10;
/// The largest attachment, in bytes.
pub const MAX_ATTACHMENT_SIZE: usize = 16 << 20;
/// The most items in one page or batch.
pub const MAX_PAGE_LENGTH: usize = 10_000;

/// A group is identified by the ID of its create event, which is also its topic.
pub type GroupId = hoska_wire::Topic;
/// A position in the feed. The first entry has a sequence above 0.
pub type Sequence = u64;
