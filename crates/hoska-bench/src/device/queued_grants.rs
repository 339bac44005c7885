//! Finds the event of a grant that the device seals after the call, behind earlier drafts.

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
pub struct QueuedGrant {
    pub change: ChangeIndex,
    pub group: GroupIndex,
    pub group_id: GroupId,
    pub user_id: UserId,
    /// The end of the feed when the grant was last seen in the queue.
    pub sequence: Sequence,
}

impl Application {
    /// Checks the queued grants after each commit, and records those that have left the queue.
    pub(super) async fn follow_queued_grants(&self) -> Result<()> {
        let mut feed = self.device.watch_feed();
        loop {
            self.has_queued_grant.notified().await;
            while !self.queued_grants.borrow().is_empty() {
                feed.mark_unchanged();
                let grants = self.queued_grants.take();
                let progress = self.device.call(move |engine| poll_grants(engine, grants));
                let GrantProgress { queued, finished } = progress.await?;
                self.queued_grants.borrow_mut().splice(..0, queued);
                for (QueuedGrant { change, group, .. }, event_id) in finished {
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
struct GrantProgress {
    queued: Vec<QueuedGrant>,
    /// A grant that has failed has no event.
    finished: Vec<(QueuedGrant, Option<EventId>)>,
}

fn poll_grants(engine: &mut Engine, grants: Vec<QueuedGrant>) -> Result<GrantProgress, Error> {
    let mut progress = GrantProgress::default();
    for grant in grants {
        let changes = engine.get_group(grant.group_id)?.queued_changes;
        if changes.iter().any(|it| it.user_id == grant.user_id && it.error.is_none()) {
            progress.queued.push(QueuedGrant { sequence: engine.get_feed_sequence(), ..grant });
            continue;
        }
        let device_id = engine.get_identity()?.device_id;
        let is_target = |change: &MembershipChange| {
            (change.action, change.user_id) == (MembershipAction::Grant, Some(grant.user_id))
        };
        let is_own_grant = |entry: &FeedEntry| {
            entry.group_id == Some(grant.group_id)
                && entry.membership.as_ref().is_some_and(|membership| {
                    membership.actor_device_id == device_id
                        && membership.changes.iter().any(is_target)
                })
        };
        let entries = engine.read_feed(grant.sequence, MAX_PAGE_LENGTH)?;
        let event_id = entries.into_iter().find(is_own_grant).map(|entry| entry.event_id);
        progress.finished.push((grant, event_id));
    }
    Ok(progress)
}
