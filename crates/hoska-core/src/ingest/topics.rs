//! Tells the topics that the device can read from those whose events it only forwards.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_gate::{Outcome, State};
use hoska_group::RecoveryInbox;
use hoska_sync::store::{Presence, TopicInterest, TopicMode};
use hoska_wire::{Epoch, EventId, Topic};

use crate::groups::state::EpochRange;
use crate::history::deletions;
use crate::logs::sibling_inbox;
use crate::standing::{key_requests, unsynced_leaves};
use crate::tasks::enrollment::Links;
use crate::transaction::Transaction;

/// Lists the inboxes and the groups that the device is in, is invited to or waits for. It can
/// obtain the keys of no other topic, so it only carries their held events.
pub fn list_own_topics(transaction: &Transaction) -> Result<BTreeSet<Topic>, Error> {
    let groups =
        transaction.groups.list_topics(|row| row.is_live() || row.is_pending || row.is_dropped)?;
    let topics = groups.into_iter().chain(transaction.invitations.list_topics()?);
    let recovery_inbox = transaction.profile.find_recovery_inbox().map(RecoveryInbox::topic);
    let inboxes = recovery_inbox
        .into_iter()
        .chain(sibling_inbox::find_subscribed_sibling_inbox(transaction)?);
    Ok(topics.chain(inboxes).chain([transaction.profile.get_inbox()]).collect())
}

/// Returns the number of held events of each topic that the device only carries.
pub fn list_forwarded_counts(transaction: &Transaction) -> Result<BTreeMap<Topic, u64>, Error> {
    let mut counts = transaction.gate.list_held_counts()?;
    if !counts.is_empty() {
        let own_topics = list_own_topics(transaction)?;
        counts.retain(|topic, _| !own_topics.contains(topic));
    }
    Ok(counts)
}

pub fn get_presence(transaction: &mut Transaction, id: EventId) -> Result<Presence, Error> {
    Ok(match transaction.gate.get_state(id)? {
        None | Some(State::Expired | State::Settled(Outcome::Rejected)) => Presence::Absent,
        Some(State::Settled(Outcome::Opaque))
            if transaction.gate.is_unpinned_opaque(id)?
                && !sibling_inbox::is_authentic_notice(transaction, id)? =>
        {
            Presence::OpaqueFromRelay
        }
        Some(State::Settled(_)) => Presence::Settled,
        Some(State::Held) if transaction.gate.is_unpinned_waiter(id)? => Presence::HeldFromRelay,
        Some(State::Held) => Presence::HeldImport,
    })
}

pub fn list_topics(transaction: &Transaction) -> Result<Vec<TopicInterest>, Error> {
    let forwarded_topics = transaction.imports.list_topics()?;
    let build_interest = |topic, mode, last_epoch, message_epochs| TopicInterest {
        topic,
        mode,
        has_imports: forwarded_topics.contains(&topic),
        wrap_hint: transaction.profile.get_device_id().derive_wrap_hint(topic),
        control_epochs: 0..=last_epoch,
        message_epochs,
    };
    // A later source overrides an earlier one for the same topic.
    let mut interests = BTreeMap::new();
    for &topic in &forwarded_topics {
        interests.insert(topic, build_interest(topic, TopicMode::Forwarded, Epoch::MAX, None));
    }
    let mut open_topics = transaction.invitations.list_topics()?;
    open_topics.push(transaction.profile.get_inbox());
    let now = transaction.environment.get_unix_seconds();
    open_topics.extend(Links::new(*transaction.gate).list_read_topics(now)?);
    for &topic in &open_topics {
        interests.insert(topic, build_interest(topic, TopicMode::Subscribed, Epoch::MAX, None));
    }
    // They have no messages, but only a topic with epochs of them is ever confirmed.
    let recovery_topic = transaction.profile.find_recovery_inbox().map(RecoveryInbox::topic);
    for topic in
        recovery_topic.into_iter().chain(sibling_inbox::find_subscribed_sibling_inbox(transaction)?)
    {
        interests
            .insert(topic, build_interest(topic, TopicMode::Subscribed, Epoch::MAX, Some(0..=0)));
    }
    open_topics.extend(transaction.groups.list_topics(|row| row.is_pending)?);
    let mut watched_topics = unsynced_leaves::list_groups_with_leaves(transaction)?;
    watched_topics.extend(key_requests::list_groups_with_due_answers(transaction)?);
    watched_topics.extend(transaction.groups.list_topics(|row| row.is_dropped)?);
    for (topic, EpochRange { first_epoch, last_epoch }) in transaction.groups.list_epoch_ranges()? {
        let (mode, last_epoch) = match last_epoch {
            Some(epoch) if !open_topics.contains(&topic) => (TopicMode::Archived, epoch),
            _ => (TopicMode::Subscribed, Epoch::MAX),
        };
        let is_deleted =
            mode == TopicMode::Archived && deletions::is_deleted_group(transaction, topic)?;
        let message_epochs =
            (first_epoch <= last_epoch && !is_deleted).then_some(first_epoch..=last_epoch);
        let (mode, last_epoch) = match watched_topics.contains(&topic) {
            true => (TopicMode::Subscribed, Epoch::MAX),
            // A stale removal can be concurrent with deeper keys that have a wrap for this device.
            false => (mode, last_epoch.saturating_add((!transaction.profile.is_revoked()).into())),
        };
        interests.insert(topic, build_interest(topic, mode, last_epoch, message_epochs));
    }
    Ok(interests.into_values().collect())
}
