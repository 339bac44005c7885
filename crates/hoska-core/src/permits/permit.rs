//! The one check that decides whether this device may seal a message, a grant or a rename, or share a
//! secret. Relays, LAN peers and exports all use it. See `journal/sealing-check.md`.
//!
//! Removals, demotions and revocations need no permit, because a delay lets their target read more.

use hoska_base::Error;
use hoska_base::model::{BlockerKind, SealingBlocker};
use hoska_group::{Group, SyncProgress, UserId};
use hoska_wire::Topic;

use crate::permits::admission::Admission;
use crate::permits::reverted_removals::list_reverted_removals;
use crate::permits::{blockers, holds};
use crate::tasks::lookup_states::LookupState;
use crate::tasks::{lookups, queued_removals, reviews, rounds};
use crate::transaction::Transaction;

/// Shows that [`find_sealing_blocker`] has found none. Use it in the same transaction.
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
    /// first; see [`crate::tasks::rounds::check_freshness`].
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

/// Returns a permit for `subject`, or what blocks it. It writes nothing.
pub fn find_sealing_blocker(
    transaction: &mut Transaction,
    topic: Topic,
    subject: Subject,
    timing: Timing,
) -> Result<Verdict, Error> {
    if let Some(blocker) = blockers::describe_blocker(transaction, topic)? {
        return Ok(Err(blocker));
    }
    let group = transaction.groups.get_joined_group(topic)?;
    let removal_ids = list_reverted_removals(&transaction.gate, &group)?;
    if !removal_ids.is_empty() {
        let creator = group.get_creator();
        match subject {
            // It is the exit, and gives the creator no more than it can open already.
            Subject::Grant(admission)
                if admission.list_users() == [creator]
                    && group
                        .can_readmit_creator(transaction.profile.get_user_id()?, &removal_ids) =>
            {
                return Ok(Ok(SealPermit { topic, is_unsynced: false }));
            }
            Subject::Secrets(user) if user != creator => {}
            _ => return Ok(Err(describe_reverted_exclusion(&group))),
        }
    }
    let removed_users = queued_removals::list_batched_removals(transaction, topic)?;
    if match subject {
        Subject::Secrets(user) => removed_users.contains(&user),
        _ => !removed_users.is_empty(),
    } {
        return Ok(Err(SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new())));
    }
    let has_relays = transaction.freshness.get_sync_progress(topic) > SyncProgress::FilesOnly;
    let sync = (assess_sync(transaction, topic, timing)?, BlockerKind::Unsynced, Vec::new());
    let (evidence, users) = assess_lookups(transaction, &group, subject, timing)?;
    let lookups = (evidence, BlockerKind::IncompleteLookup, users);
    // A lookup delays the sync of its group, so it is the cause while relays are connected.
    let is_lookup_the_cause = lookups.0 < sync.0 || (has_relays && lookups.0 == Evidence::Awaited);
    let (evidence, kind, users) = if is_lookup_the_cause { lookups } else { sync };
    let is_held = evidence == Evidence::Unavailable && holds::holds_drafts(transaction, &group)?;
    if evidence == Evidence::Awaited || is_held {
        let blocker = SealingBlocker::new(kind, users, Vec::new());
        return Ok(Err(if is_held { describe_hold(&group, blocker) } else { blocker }));
    }
    // Only relays can bring a ratification.
    if matches!((subject, timing), (Subject::Message, Timing::AfterSync))
        && has_relays
        && awaits_ratification(transaction, &group)?
    {
        let users = group.list_undecided_users().to_vec();
        return Ok(Err(SealingBlocker::new(BlockerKind::UndecidedExclusion, users, Vec::new())));
    }
    debug_assert!(
        evidence == Evidence::Confirmed || !holds::holds_drafts(transaction, &group)?,
        "group {topic} holds its drafts, and has a permit without evidence"
    );
    Ok(Ok(SealPermit { topic, is_unsynced: evidence == Evidence::Unavailable }))
}

/// Fails unless a change can wait in the outbox for the end of `blocker`. That is not so if it needs
/// more than the connection of relays or another member.
pub fn check_can_queue(
    transaction: &mut Transaction,
    topic: Topic,
    blocker: SealingBlocker,
) -> Result<(), Error> {
    if allows_queuing(&blocker) {
        Ok(())
    } else {
        Err(blockers::convert_blocker(transaction, topic, blocker)?)
    }
}

fn assess_sync(
    transaction: &mut Transaction,
    topic: Topic,
    timing: Timing,
) -> Result<Evidence, Error> {
    let is_current = match timing {
        Timing::Immediate => rounds::has_current_round(transaction, topic)?,
        Timing::AfterSync => {
            rounds::has_current_round(transaction, topic)?
                && !queued_removals::has_queued_removals(transaction, topic)?
        }
    };
    Ok(if is_current && rounds::has_evidence(transaction, topic)? {
        Evidence::Confirmed
    } else if is_current
        || (timing == Timing::Immediate && !rounds::awaits_freshness(transaction, topic)?)
    {
        Evidence::Unavailable
    } else {
        Evidence::Awaited
    })
}

/// Returns the worst evidence about the revocations of those who could read `subject`, and the
/// users who have it.
fn assess_lookups(
    transaction: &mut Transaction,
    group: &Group,
    subject: Subject,
    timing: Timing,
) -> Result<(Evidence, Vec<UserId>), Error> {
    let is_member = |user| group.get_current_view().find_member(user).is_some();
    let mut states = lookups::list_incomplete_lookups(transaction, group.id())?;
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
    let can_wait = !transaction.freshness.redials().has_failed_redial(group.id())
        && (timing == Timing::AfterSync || rounds::can_wait_for_relays(transaction, group.id()));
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
fn awaits_ratification(transaction: &mut Transaction, group: &Group) -> Result<bool, Error> {
    let users = group.list_undecided_users();
    Ok(!users.is_empty()
        && (!transaction.ratification_waits.has_timed_out(group.id(), users)
            || reviews::is_about_to_ratify(transaction, group)?))
}

/// Returns true if [`check_can_queue`] passes for `blocker`.
pub fn allows_queuing(blocker: &SealingBlocker) -> bool {
    blocker.kind.is_transient() || blocker.kind == BlockerKind::UnopenedKey
}

/// Returns `blocker` as one that the group's setting keeps, or the unconfirmed end of that setting.
pub(super) fn describe_hold(group: &Group, blocker: SealingBlocker) -> SealingBlocker {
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
