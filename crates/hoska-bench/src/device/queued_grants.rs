//! Finds the event of a grant that the device seals after the call, behind earlier drafts.

use anyhow::Result;
use hoska_device::model::{
    EventId, EventKind, FeedEntry, GroupId, MAX_PAGE_LENGTH, Sequence, UserId,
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
                            Entry::OperationFailed { error }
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

/// `grants` are in the order of their calls, in which each group also seals them.
fn poll_grants(engine: &mut Engine, grants: Vec<QueuedGrant>) -> Result<GrantProgress, Error> {
    let mut progress = GrantProgress::default();
    for grant in grants {
        let changes = engine.get_group(grant.group_id)?.queued_changes;
        if changes.iter().any(|it| it.user_id == grant.user_id && it.error.is_none()) {
            progress.queued.push(QueuedGrant { sequence: engine.get_feed_sequence(), ..grant });
            continue;
        }
        // The feed names no authors. Only the author of a grant applies the invitations with it.
        let entries = engine.read_feed(grant.sequence, MAX_PAGE_LENGTH)?;
        let is_own_grant = |window: &&[FeedEntry]| {
            let kinds = window.iter().map(|entry| entry.kind);
            window[0].group_id == Some(grant.group_id)
                && kinds.eq([EventKind::Membership, EventKind::Key, EventKind::Notice])
        };
        let mut event_ids = entries.windows(3).filter(is_own_grant).map(|it| it[0].event_id);
        let event_id = event_ids.find(|&id| progress.finished.iter().all(|it| it.1 != Some(id)));
        progress.finished.push((grant, event_id));
    }
    Ok(progress)
}
