//! The applied control events of one group, and the queries on them.

mod amend;
mod announcement;
mod apply;
mod author;
mod branches;
mod conflicts;
mod dag;
mod frontier;
mod inbox;
#[cfg(test)]
mod inspection;
mod introduction;
mod invitations;
mod logs;
mod membership_gaps;
mod merging;
mod proofs;
mod sealing;
mod send;
mod sharing;
mod transaction;
mod unopened;
mod unread;

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

pub use amend::DecisionOptions;
#[cfg(test)]
pub(crate) use amend::build_amendment;
pub use announcement::{Announcement, AnnouncementKind};
pub use author::{Authored, create_group};
use hoska_wire::{Class, Envelope, Epoch, EventId, Topic};
pub use inbox::GroupInbox;
pub use membership_gaps::MembershipGap;
pub use merging::MergeDuty;
pub use send::{KeySelection, KeyUsage, MAX_MESSAGES_PER_KEY};
pub use sharing::FIRST_UNRANKED_ATTEMPT;
pub use transaction::KeyOptions;
pub use unopened::{UnopenedEvent, UnopenedVerdict};

use self::branches::BranchCache;
use self::dag::{Dag, NodeIndex};
use self::frontier::Frontier;
use self::invitations::InvitationLog;
use self::sealing::SealingState;
use crate::amendment::ExclusionId;
use crate::control::GroupInfo;
use crate::crypto::ControlKey;
use crate::error::Rejection;
use crate::identity::{Author, UserId};
use crate::index_set::IndexSet;
use crate::membership::{
    ChangeLog, ChangeSummary, Cutoff, DroppedUser, Evaluation, KeyView, RosterEntry, View,
};

/// A view of 690 devices takes about 30 KB, and traffic is under the last few keys.
const CACHED_VIEW_COUNT: usize = 4;

/// The control DAG of one group on one device. It starts from [`Group::from_create`].
///
/// Views are evaluated when they are first needed, so replaying a long history evaluates none.
#[derive(Clone, Debug)]
pub struct Group {
    id: Topic,
    info: GroupInfo,
    dag: Dag,
    change_log: ChangeLog,
    invitations: InvitationLog,
    views: ViewCache,
    branches: BranchCache,
    /// Reset by every change.
    current_view: OnceLock<Arc<View>>,
    /// Reset by every change. It evaluates every user, and each former author's cutoffs need it.
    undecided_exclusions: OnceLock<BTreeSet<ExclusionId>>,
    /// Reset by every event.
    frontier: OnceLock<Frontier>,
    /// Reset by every change.
    sealing_state: OnceLock<SealingState>,
    /// Reset by every event.
    membership_gaps: OnceLock<Vec<MembershipGap>>,
}

/// The views of recently used sets of changes, the most recent first.
#[derive(Debug, Default)]
struct ViewCache(Mutex<VecDeque<(IndexSet, Arc<View>)>>);

impl Clone for ViewCache {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()))
    }
}

impl Group {
    /// Returns the group ID, which is the ID of the create event.
    pub fn id(&self) -> Topic {
        self.id
    }

    /// Returns the first name, the kind and the predecessor.
    pub fn info(&self) -> &GroupInfo {
        &self.info
    }

    /// Returns the members and devices that all applied events give.
    pub fn get_current_view(&self) -> &Arc<View> {
        self.current_view.get_or_init(|| self.evaluate_view(&self.collect_changes()))
    }

    /// Returns true if `author` is a live device of a current member.
    pub fn is_live(&self, author: Author) -> bool {
        self.get_current_view().find_index(author).is_some()
    }

    /// Returns true if the control event `id` is applied.
    pub fn contains(&self, id: EventId) -> bool {
        self.dag.find_index(id).is_some()
    }

    /// Returns the applied control events that no other one depends on, by ID.
    pub fn list_heads(&self) -> Vec<EventId> {
        self.dag.to_sorted_ids(self.dag.iter_heads())
    }

    /// Returns the applied key events in the order of application.
    pub fn list_keys(&self) -> Vec<EventId> {
        self.dag.iter_nodes().filter(|node| node.is_key()).map(|node| node.id).collect()
    }

    /// Returns the control key of an applied create or key event.
    pub fn get_control_key(&self, id: EventId) -> Option<&ControlKey> {
        self.dag[self.dag.find_index(id)?].control_key()
    }

    /// Returns the epoch of an applied control event.
    pub fn get_epoch(&self, id: EventId) -> Option<Epoch> {
        Some(self.dag[self.dag.find_index(id)?].epoch)
    }

    /// Returns the view of an applied key event, or `None` if `key_id` is anything else.
    pub fn get_key_view(&self, key_id: EventId) -> Option<KeyView> {
        self.dag.find_key(key_id).map(|index| self.build_key_view(index))
    }

    /// Lists the devices that two concurrent events make live without inviting them, each with the
    /// event that it must apply. `id` is whichever of the two was applied last. They are a grant and a
    /// link, or the creator's resignation and a change that disowns it.
    pub fn list_uninvited_devices(&self, id: EventId) -> Vec<(RosterEntry, EventId)> {
        let find_entry =
            |(author, grant)| Some((self.get_current_view().find_entry(author)?, grant));
        let mut uninvited = self.change_log.list_uninvited_devices(id);
        if let Some(disowner) = self.change_log.find_new_disowner(id) {
            let authors = self.get_current_view().iter_roster().map(|entry| entry.author);
            let devices = authors.filter(|author| author.user == self.change_log.get_creator());
            uninvited.extend(devices.map(|author| (author, disowner)));
        }
        uninvited.into_iter().filter_map(find_entry).collect()
    }

    /// Returns the epoch below which `user` is entitled to no key, or `None` if it has no grant.
    /// A grant that arrives later can lower it.
    pub fn find_first_epoch(&self, user: UserId) -> Option<Epoch> {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[]).find_first_epoch(user)
    }

    /// Returns true if the applied event `id` is in the past of this device's next key event.
    pub fn is_in_frontier(&self, id: EventId) -> bool {
        self.dag.find_index(id).is_some_and(|index| self.get_frontier().past.contains(index))
    }

    /// Returns the current name.
    pub fn get_name(&self) -> &str {
        self.get_current_view().name.as_deref().unwrap_or(&self.info.name)
    }

    /// Returns true if `user` may read the messages under `key`.
    pub fn is_entitled(&self, user: UserId, key: &KeyView) -> bool {
        key.has_member(user) || !self.select_restored_keys(user, vec![key.id]).is_empty()
    }

    /// Lists the keys to which a restoration entitles `user`.
    pub fn list_restored_keys(&self, user: UserId) -> Vec<EventId> {
        if !self.change_log.has_restorations(user) {
            return Vec::new();
        }
        self.select_restored_keys(user, self.list_keys())
    }

    /// Returns `user` if it is no member although nobody with the right to do so has removed it.
    pub fn find_dropped_user(&self, user: UserId) -> Option<DroppedUser> {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[]).find_dropped_user(user)
    }

    /// Lists the users for whom [`Self::find_dropped_user`] has a result, by ID.
    pub fn list_dropped_users(&self) -> Vec<DroppedUser> {
        let (changes, view) = (self.collect_changes(), self.get_current_view());
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        let users = self.iter_granted_users().filter(|&user| view.find_member(user).is_none());
        users.filter_map(|user| evaluation.find_dropped_user(user)).collect()
    }

    /// Lists the additions, removals, role changes, renames and closures from `first_epoch` on.
    pub fn summarize_changes(&self, first_epoch: Epoch) -> Vec<ChangeSummary> {
        let get_key_past = |id| {
            let &key = self.dag[self.dag.find_index(id)?].dependencies.first()?;
            Some(&*self.dag[key].changes)
        };
        Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .summarize_changes(first_epoch, get_key_past)
    }

    /// Returns true if the rules void the applied membership event `id`. A later event can change that.
    pub fn is_void(&self, id: EventId) -> bool {
        let changes = self.collect_changes();
        Evaluation::new(&self.change_log, &changes, &[]).is_event_void(id)
    }

    /// Returns true if the rules void any grant of the admin role to `user`.
    pub fn has_void_admin_grant(&self, user: UserId) -> bool {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[]).has_void_admin_grant(user)
    }

    /// Returns true if both events are applied and `later` is `earlier` or causally follows it.
    pub fn follows(&self, later: EventId, earlier: EventId) -> bool {
        let indices = self.dag.find_index(earlier).zip(self.dag.find_index(later));
        indices.is_some_and(|(earlier, later)| self.dag.precedes(earlier, later))
    }

    /// Checks the parent of a message under `key_id`. It reads only the parent's header, so the
    /// verdict is the same where the parent is opaque.
    pub fn check_parent(&self, key_id: EventId, parent: &Envelope) -> Result<(), Rejection> {
        let header = parent.header();
        let parent_key = header.key_id().and_then(|id| self.dag.find_key(id));
        let is_valid = parent.topic() == self.id
            && matches!(header.class, Class::Urgent | Class::Message)
            && parent_key.is_some_and(|key| {
                self.dag[key].epoch == header.epoch && self.follows(key_id, self.dag[key].id)
            });
        is_valid.then_some(()).ok_or(Rejection::InvalidParent(parent.id()))
    }

    /// Counts the applied events.
    pub fn count_events(&self) -> usize {
        self.dag.iter_nodes().count()
    }

    /// Returns a number that grows with every event that can alter [`Self::get_current_view`] or
    /// [`Self::find_cutoffs`]. Plain rotations do not.
    pub fn count_changes(&self) -> usize {
        self.change_log.count_changes()
    }

    /// Returns every device that the group has known and that is not live now.
    pub fn list_former_authors(&self) -> Vec<Author> {
        self.change_log
            .collect_authors()
            .into_iter()
            .filter(|author| !self.is_live(*author))
            .collect()
    }

    /// Returns the cutoffs of `author`: none if it is live, or while its exclusion is undecided.
    ///
    /// A message is `after_removal` unless **every** cutoff covers it. So an extra leave or
    /// revocation by the author or an accomplice can mark more messages, but never fewer.
    pub fn find_cutoffs(&self, author: Author) -> Vec<Cutoff> {
        if self.is_live(author) {
            return Vec::new();
        }
        let changes = self.collect_changes();
        Evaluation::new(&self.change_log, &changes, &[])
            .list_cutoffs(author, self.get_undecided_exclusions())
    }

    fn get_undecided_exclusions(&self) -> &BTreeSet<ExclusionId> {
        self.undecided_exclusions.get_or_init(|| {
            Evaluation::new(&self.change_log, &self.collect_changes(), &[]).collect_undecided()
        })
    }

    fn select_restored_keys(&self, user: UserId, mut key_ids: Vec<EventId>) -> Vec<EventId> {
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        key_ids.retain(|&id| {
            self.dag
                .find_key(id)
                .is_some_and(|key| evaluation.is_restored(user, &self.dag[key].changes))
        });
        key_ids
    }

    fn collect_changes(&self) -> IndexSet {
        IndexSet::from_prefix(self.change_log.count_changes())
    }

    fn build_key_view(&self, index: NodeIndex) -> KeyView {
        let node = &self.dag[index];
        let view = self.evaluate_view(&node.changes);
        KeyView { id: node.id, group: self.id, epoch: node.epoch, view }
    }

    fn evaluate_view(&self, changes: &IndexSet) -> Arc<View> {
        let mut views = self.views.0.lock().unwrap_or_else(PoisonError::into_inner);
        let position = views.iter().position(|(cached, _)| cached == changes);
        let entry = position.and_then(|position| views.remove(position)).unwrap_or_else(|| {
            (
                changes.clone(),
                Arc::new(Evaluation::new(&self.change_log, changes, &[]).build_view()),
            )
        });
        let view = entry.1.clone();
        views.truncate(CACHED_VIEW_COUNT - 1);
        views.push_front(entry);
        view
    }
}
