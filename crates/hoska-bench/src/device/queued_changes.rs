//! Finds the event of a grant or removal that the device seals after the call.

use anyhow::Result;
use hoska_device::model::{
    EventId, FeedEntry, GroupId, MAX_PAGE_LENGTH, MembershipAction, MembershipChange, Sequence,
    UserId,
};
use hoska_device::{Engine, Error};

use super::Application;
use crate::record::Entry;
use crate::schedule::{ChangeIndex, GroupIndex};
use crate::text::get_event_key;

#[derive(Clone, Copy)]
pub struct PendingChange {
    pub change: ChangeIndex,
    pub group: GroupIndex,
    pub group_id: GroupId,
    pub action: MembershipAction,
    pub user_id: UserId,
    /// The end of the feed when the change was last seen in the queue.
    pub sequence: Sequence,
}

impl Application {
    /// Checks the queued changes after each commit, and records those that have left the queue.
    pub(super) async fn follow_queued_changes(&self) -> Result<()> {
        let mut feed = self.device.watch_feed();
        loop {
            self.has_queued_change.notified().await;
            while !self.queued_changes.borrow().is_empty() {
                feed.mark_unchanged();
                let changes = self.queued_changes.take();
                let progress = self.device.call(move |engine| poll_changes(engine, changes));
                let ChangeProgress { queued, finished } = progress.await?;
                self.queued_changes.borrow_mut().splice(..0, queued);
                for (PendingChange { change, group, .. }, event_id) in finished {
                    self.append(&match event_id.map(get_event_key) {
                        Some(event) => Entry::Changed { change, group, event },
                        None => {
                            let error = format!("queued change {change} has no event");
                            Entry::OperationFailed { change: Some(change), error }
                        }
                    })?;
                }
                feed.changed().await?;
            }
        }
    }
}

#[derive(Default)]
struct ChangeProgress {
    queued: Vec<PendingChange>,
    /// A change that has failed has no event.
    finished: Vec<(PendingChange, Option<EventId>)>,
}

fn is_queued(engine: &mut Engine, pending: &PendingChange) -> Result<bool, Error> {
    if pending.action == MembershipAction::Remove {
        return engine.is_removal_queued(pending.group_id, pending.user_id);
    }
    let changes = engine.get_group(pending.group_id)?.queued_changes;
    Ok(changes.iter().any(|it| it.user_id == pending.user_id && it.error.is_none()))
}

fn poll_changes(engine: &mut Engine, changes: Vec<PendingChange>) -> Result<ChangeProgress, Error> {
    let mut progress = ChangeProgress::default();
    for pending in changes {
        if is_queued(engine, &pending)? {
            progress.queued.push(PendingChange { sequence: engine.get_feed_sequence(), ..pending });
            continue;
        }
        let device_id = engine.get_identity()?.device_id;
        let is_target = |change: &MembershipChange| {
            (change.action, change.user_id) == (pending.action, Some(pending.user_id))
        };
        let is_own_change = |entry: &FeedEntry| {
            entry.group_id == Some(pending.group_id)
                && entry.membership.as_ref().is_some_and(|membership| {
                    membership.actor_device_id == device_id
                        && membership.changes.iter().any(is_target)
                })
        };
        let entries = engine.read_feed(pending.sequence, MAX_PAGE_LENGTH)?;
        let event_id = entries.into_iter().find(is_own_change).map(|entry| entry.event_id);
        progress.finished.push((pending, event_id));
    }
    Ok(progress)
}
