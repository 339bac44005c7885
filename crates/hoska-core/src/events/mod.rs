//! The lowest layer: stored events, their digests, and what relays may lack or have deleted. It
//! knows nothing of groups or keys.

pub(crate) mod admission;
pub(crate) mod buckets;
pub(crate) mod chains;
pub(crate) mod damage;
pub(crate) mod discarded_events;
pub(crate) mod draft_blocks;
pub(crate) mod imports;
pub(crate) mod records;
pub(crate) mod retention;
pub(crate) mod unverified_imports;

/// What events wait for besides other events. The values are stored.
pub enum ConditionKind {}

impl ConditionKind {
    /// The control key of the create or key event.
    pub const CONTROL_KEY: u8 = 1;
    /// The secret of the key event.
    pub const SECRET: u8 = 2;
    /// The link of this device to a user; the ID is that of the inbox.
    pub const LINK: u8 = 3;
    /// A later release, or any other reason to evaluate an event again; the ID is the topic.
    pub const UPGRADE: u8 = 4;
}
