//! The membership operations that travel as extensions. `docs/protocol.md` has their rules.

use hoska_wire::signature::Signature;
use hoska_wire::{EventId, define_id};
use serde::{Deserialize, Serialize};

use crate::extension::Extension;
use crate::identity::{LastSeen, UserId};

define_id!(
    /// The ID of the event or log entry that removes or demotes a user, or revokes a device.
    ExclusionId,
    32
);

/// `Remove`, `Leave` and `Demote` are *open*: they take effect at once, and leave it to a later
/// `Ratify` and `Cutoff` which earlier events of their target stand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Amendment {
    Remove {
        user: UserId,
    },
    Leave {
        recovery_signature: Option<Signature>,
    },
    Demote {
        user: UserId,
    },
    /// The changes by `user` in this event's past stand, except `rejected`.
    Ratify {
        user: UserId,
        exclusions: Vec<ExclusionId>,
        rejected: Vec<EventId>,
    },
    /// The messages that `last_seen` reaches stand. A provisional cutoff is for files, and counts
    /// only until there is a final one.
    Cutoff {
        user: UserId,
        exclusions: Vec<ExclusionId>,
        last_seen: Vec<LastSeen>,
        is_final: bool,
        /// The author could not read under these keys, so their messages stand too.
        unread_keys: Vec<EventId>,
    },
    /// `user` may read under the keys that follow one of the changes `since`, which dropped it.
    Restore {
        user: UserId,
        since: Vec<EventId>,
    },
    Rename {
        name: String,
    },
    Close,
    /// A grant of the admin role to its own author, the most senior member of a group without one.
    Succeed {
        name: String,
    },
    /// For marks only, the `Ratify` of `user` in this event also accepts admin grants that are senior
    /// to its author. Their users may have left, and then no new grant can keep their messages.
    RatifyMessages {
        user: UserId,
    },
    /// The provisional `Cutoff` of `user` before it in this event also covers the messages that claim
    /// to have been written before this time. Its author cannot know whether those were saved.
    CutoffTime {
        user: UserId,
        unix_seconds: u64,
    },
    /// Devices that cannot open these keys seal anyway, although a removal may be under one.
    DismissKeys {
        keys: Vec<EventId>,
    },
    /// With `is_held`, devices seal nothing that relays have not confirmed the members for.
    SetUnsyncedSealing {
        is_held: bool,
    },
}

impl Amendment {
    pub(crate) fn to_extension(&self) -> Extension {
        Extension::encode(
            self,
            !matches!(
                self,
                Self::Rename { .. } | Self::CutoffTime { .. } | Self::DismissKeys { .. }
            ),
        )
    }
}
