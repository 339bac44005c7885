//! Finds the key events that carry a revocation, which the device authors after the call.

use anyhow::Result;
use hoska_device::model::{DeviceId, FeedEntry, MembershipAction, Sequence};

use super::Application;
use crate::record::Entry;
use crate::schedule::{ChangeIndex, GroupIndex};
use crate::text::get_event_key;

pub struct Revocation {
    change: ChangeIndex,
    /// The device that has made the call.
    actor: DeviceId,
    /// The end of the feed before the call.
    sequence: Sequence,
}

impl Application {
    pub(super) async fn revoke_device(&self, change: ChangeIndex, target: DeviceId) -> Result<()> {
        let (actor, sequence) = (self.device)
            .call(move |engine| {
                let sequence = engine.get_feed_sequence();
                engine.revoke_device(target)?;
                Ok((engine.get_identity()?.device_id, sequence))
            })
            .await?;
        self.revocations.borrow_mut().push(Revocation { change, actor, sequence });
        self.append(&Entry::Revoked { change })
    }

    /// Records `entry` as an event of each earlier revocation, if it has this device's own log.
    pub(super) fn record_carrier(&self, entry: &FeedEntry, group: GroupIndex) -> Result<()> {
        let Some(membership) = &entry.membership else { return Ok(()) };
        let has_own_log = membership.changes.iter().any(|change| {
            change.action == MembershipAction::UpdateDevices
                && change.user_id == Some(membership.actor_user_id)
        });
        for &Revocation { change, actor, sequence } in self.revocations.borrow().iter() {
            if has_own_log && actor == membership.actor_device_id && sequence < entry.sequence {
                let event = get_event_key(entry.event_id);
                self.append(&Entry::Changed { change, group, event })?;
            }
        }
        Ok(())
    }
}
