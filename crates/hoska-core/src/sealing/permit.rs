//! The one check that decides whether this device may seal a message, a grant or a rename, or share a
//! secret. Relays, LAN peers and exports all use it. See `journal/sealing-check.md`.
//!
//! Removals, demotions and revocations need no permit, because a delay lets their target read more.

use hoska_base::Error;
use hoska_base::model::{BlockerKind, SealingBlocker};
use hoska_group::{Group, SyncProgress, UserId};
use hoska_wire::Topic;

use crate::events::discarded_events;
use crate::membership::admission::Admission;
use crate::membership::lookup_states::LookupState;
use crate::membership::reverted_removals::list_reverted_removals;
use crate::transaction::Transaction;

/// Shows that [`Transaction::find_sealing_blocker`] has found none. Use it in the same transaction.
#[derive(Debug)]
pub struct SealPermit {
    topic: Topic,
    is_unsynced: bool,
}

impl SealPermit {
    pub fn get_topic(&self) -> Topic {
        self.topic
    }

    /// Returns true if a timeout has replaced the evidence from relays.
    pub fn is_unsynced(&self) -> bool {
        self.is_unsynced
    }
}

pub type Verdict = Result<SealPermit, SealingBlocker>;

/// What is to be sealed or shared.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    Message,
    /// A rename, or the key that admits a new sibling.
    Change,
    Grant(&'a Admission),
    /// The secrets of existing keys, for a device of this user.
    Secrets(UserId),
}

/// When something is sealed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Timing {
    /// On what the store has now, as for an export. A running device waits for reachable relays
    /// first; see [`Transaction::check_freshness`].
    Immediate,
    /// Once relays have been compared, or LAN peers while relays are unreachable.
    AfterSync,
}

/// How much the device knows about one precondition, worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// Relays may still supply it.
    Awaited,
    /// A timeout has shown that they cannot.
    Unavailable,
    Confirmed,
}

impl Transaction<'_> {
    /// Returns a permit for `subject`, or what blocks it. It writes nothing.
    pub fn find_sealing_blocker(
        &mut self,
        topic: Topic,
        subject: Subject,
        timing: Timing,
    ) -> Result<Verdict, Error> {
        if let Some(blocker) = self.describe_blocker(topic)? {
            return Ok(Err(blocker));
        }
        let group = self.groups.get_joined_group(topic)?;
        let removal_ids = list_reverted_removals(&self.gate, &group)?;
        if !removal_ids.is_empty() {
            let creator = group.get_creator();
            match subject {
                // It is the exit, and gives the creator no more than it can open already.
                Subject::Grant(admission)
                    if admission.list_users() == [creator]
                        && group.can_readmit_creator(self.get_user_id()?, &removal_ids) =>
                {
                    return Ok(Ok(SealPermit { topic, is_unsynced: false }));
                }
                Subject::Secrets(user) if user != creator => {}
                _ => return Ok(Err(describe_reverted_exclusion(&group))),
            }
        }
        let removed_users = self.list_batched_removals(topic)?;
        if match subject {
            Subject::Secrets(user) => removed_users.contains(&user),
            _ => !removed_users.is_empty(),
        } {
            return Ok(Err(SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new())));
        }
        let has_relays = self.memory.get_sync_progress(topic) > SyncProgress::FilesOnly;
        let sync = (self.assess_sync(topic, timing)?, BlockerKind::Unsynced, Vec::new());
        let (evidence, users) = self.assess_lookups(&group, subject, timing)?;
        let lookups = (evidence, BlockerKind::IncompleteLookup, users);
        // A lookup delays the sync of its group, so it is the cause while relays are connected.
        let is_lookup_the_cause =
            lookups.0 < sync.0 || (has_relays && lookups.0 == Evidence::Awaited);
        let (evidence, kind, users) = if is_lookup_the_cause { lookups } else { sync };
        let is_held = evidence == Evidence::Unavailable && self.holds_drafts(&group)?;
        if evidence == Evidence::Awaited || is_held {
            let blocker = SealingBlocker::new(kind, users, Vec::new());
            return Ok(Err(if is_held { describe_hold(&group, blocker) } else { blocker }));
        }
        // Only relays can bring a ratification.
        if matches!((subject, timing), (Subject::Message, Timing::AfterSync))
            && has_relays
            && self.awaits_ratification(&group)?
        {
            let users = group.list_undecided_users().to_vec();
            return Ok(Err(SealingBlocker::new(
                BlockerKind::UndecidedExclusion,
                users,
                Vec::new(),
            )));
        }
        Ok(Ok(SealPermit { topic, is_unsynced: evidence == Evidence::Unavailable }))
    }

    /// Like [`Self::find_sealing_blocker`], for a call that cannot be queued.
    pub fn require_permit(&mut self, topic: Topic, subject: Subject) -> Result<SealPermit, Error> {
        self.seal_batched_removals(topic)?;
        self.find_sealing_blocker(topic, subject, Timing::Immediate)?
            .or_else(|blocker| Err(self.convert_blocker(topic, blocker)?))
    }

    /// Fails unless a change can wait in the outbox for the end of `blocker`. That is not so if it needs
    /// more than the connection of relays or another member.
    pub fn check_can_queue(&mut self, topic: Topic, blocker: SealingBlocker) -> Result<(), Error> {
        if allows_queuing(&blocker) { Ok(()) } else { Err(self.convert_blocker(topic, blocker)?) }
    }

    /// Returns the error of a call that `blocker` refuses.
    pub fn convert_blocker(
        &mut self,
        topic: Topic,
        blocker: SealingBlocker,
    ) -> Result<Error, Error> {
        Ok(match (blocker.to_warning(), self.find_reported_membership(topic)?) {
            (None, _) => Error::NotSynced(topic),
            (_, Some((membership, _))) => Error::NotPermitted(membership.describe().into()),
            (Some(message), None) => Error::NotPermitted(message),
        })
    }

    /// Returns true if a quorum of relays has confirmed that the device has the group's control events.
    /// It also needs [`Self::has_current_round`].
    pub(crate) fn has_evidence(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.memory.has_confirmed_sync(topic)
            && !discarded_events::has_events(&self.gate, topic)?)
    }

    fn assess_sync(&mut self, topic: Topic, timing: Timing) -> Result<Evidence, Error> {
        let is_current = match timing {
            Timing::Immediate => self.has_current_round(topic)?,
            Timing::AfterSync => {
                self.has_current_round(topic)? && !self.has_queued_removals(topic)?
            }
        };
        Ok(if is_current && self.has_evidence(topic)? {
            Evidence::Confirmed
        } else if is_current || (timing == Timing::Immediate && !self.awaits_freshness(topic)?) {
            Evidence::Unavailable
        } else {
            Evidence::Awaited
        })
    }

    /// Returns the worst evidence about the revocations of those who could read `subject`, and the
    /// users who have it.
    fn assess_lookups(
        &mut self,
        group: &Group,
        subject: Subject,
        timing: Timing,
    ) -> Result<(Evidence, Vec<UserId>), Error> {
        let is_member = |user| group.get_current_view().find_member(user).is_some();
        let mut states = self.list_incomplete_lookups(group.id())?;
        states.retain(|&(user, _)| match subject {
            Subject::Secrets(recipient) => user == recipient,
            _ => is_member(user),
        });
        if let Subject::Grant(admission) = subject {
            // A member's revocations reach the group itself.
            let joiners = admission.list_users().into_iter().filter(|&user| !is_member(user));
            states.extend(joiners.filter_map(|user| {
                Some((user, LookupState::from_outcome(admission.lookups.get(&user).copied())?))
            }));
        }
        let can_wait = !self.memory.has_failed_redial(group.id())
            && (timing == Timing::AfterSync || self.can_wait_for_relays(group.id()));
        let assess = |state| match state {
            LookupState::Awaited if can_wait => Evidence::Awaited,
            LookupState::Awaited | LookupState::TimedOut => Evidence::Unavailable,
            LookupState::Background | LookupState::Waived => Evidence::Confirmed,
        };
        let evidence = states.iter().map(|&(_, state)| assess(state)).min();
        states.retain(|&(_, state)| Some(assess(state)) == evidence);
        let users = states.into_iter().map(|(user, _)| user).collect();
        Ok((evidence.unwrap_or(Evidence::Confirmed), users))
    }

    /// A message would reach the undecided users only by a restoration, so it waits for a bounded
    /// time, and for this device's own ratification.
    fn awaits_ratification(&mut self, group: &Group) -> Result<bool, Error> {
        let users = group.list_undecided_users();
        Ok(!users.is_empty()
            && (!self.memory.ratification_waits.has_timed_out(group.id(), users)
                || self.is_about_to_ratify(group)?))
    }
}

/// Returns true if [`Transaction::check_can_queue`] passes for `blocker`.
pub fn allows_queuing(blocker: &SealingBlocker) -> bool {
    blocker.kind.is_transient() || blocker.kind == BlockerKind::UnopenedKey
}

/// Returns `blocker` as one that the group's setting keeps, or the unconfirmed end of that setting.
pub(crate) fn describe_hold(group: &Group, blocker: SealingBlocker) -> SealingBlocker {
    match group.holds_unsynced_drafts() {
        true => blocker.into_held(),
        false => blocker.into_held_until_confirmation(),
    }
}

fn describe_reverted_exclusion(group: &Group) -> SealingBlocker {
    let authors = group.get_current_view().iter_roster().map(|entry| entry.author);
    let devices = authors.filter(|it| it.user == group.get_creator()).map(|it| it.device);
    SealingBlocker::new(
        BlockerKind::RevertedExclusion,
        vec![group.get_creator()],
        devices.collect(),
    )
}
