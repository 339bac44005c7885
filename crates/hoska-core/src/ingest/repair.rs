//! Requests for what held events wait for, and answers to other members' requests.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_base::Error;
use hoska_gate::{Condition, Root};
use hoska_group::{
    Author, FIRST_UNRANKED_ATTEMPT, MAX_REQUESTED_IDS, Notice, RequestKind, UserLog,
};
use hoska_sync::store::Request;
use hoska_wire::envelope::{Preamble, SealKind};
use hoska_wire::{Epoch, EventId, Topic};

use crate::events::discarded_events::find_control_epoch;
use crate::events::{ConditionKind, discarded_events};
use crate::history::completion;
use crate::ingest::key_answers;
use crate::logs::known_logs;
use crate::membership::batches;
use crate::notices;
use crate::standing::key_requests::BROADCAST_ATTEMPT_COUNT;
use crate::standing::{drop_notices, key_requests, merges, updates};
use crate::tasks::unconfirmed_grants;
use crate::transaction::Transaction;

/// Members are asked for an event only after relays have had this many requests.
const RELAY_ATTEMPT_COUNT: u32 = 2;
/// The delay of a request that nobody would answer now.
const UNANSWERABLE_DELAY: Duration = Duration::from_hours(1);
/// The delay of a key request during catch-up, when the key is probably inside a later key event.
const CATCH_UP_DELAY: Duration = Duration::from_secs(1);
/// Most keys arrive after the first requests, which therefore stay small.
const FIRST_INTRODUCTION_ATTEMPT: u32 = 2;
/// A broadcast has room for this much of an introduction and IDs together.
const MAX_REQUEST_LENGTH: usize = MAX_REQUESTED_IDS * size_of::<EventId>();
/// Bound the expired control events that are fetched ahead, and the rows that are read to find them.
const MAX_PREFETCHED_COUNT: usize = 512;
const MAX_SCANNED_COUNT: usize = 16 << 10;

pub fn poll_requests(
    transaction: &mut Transaction,
    elapsed: Duration,
) -> Result<Vec<Request>, Error> {
    unconfirmed_grants::poll_unconfirmed_grants(transaction, elapsed)?;
    merges::poll_merges(transaction, elapsed)?;
    batches::poll_batches(transaction, elapsed)?;
    let mut batches = BTreeMap::<_, Vec<EventId>>::new();
    let mut returning_epochs = BTreeMap::new();
    for root in transaction.gate.poll_roots(elapsed)? {
        returning_epochs
            .extend(find_returning_epoch(transaction, &root)?.map(|it| (root.topic, it)));
        if let Some(kind) = classify_root(transaction, &root)? {
            // All later requests for keys are equal, so they share one introduction.
            let max_count =
                if kind == RequestKind::Keys { FIRST_UNRANKED_ATTEMPT } else { u32::MAX };
            batches
                .entry((root.topic, kind, root.request_count.min(max_count)))
                .or_default()
                .push(root.condition.id);
        }
    }
    discarded_events::delete_overdue_events(&transaction.gate)?;
    let mut requests = Vec::new();
    for ((topic, kind, request_count), ids) in batches {
        let member_attempt = match kind {
            RequestKind::Keys => Some(request_count),
            RequestKind::LostEvents => request_count.checked_sub(RELAY_ATTEMPT_COUNT),
        };
        if let Some((requester, attempt)) = transaction.profile.get_author().zip(member_attempt) {
            let mut broadcasts = Vec::from_iter(ids.chunks(MAX_REQUESTED_IDS).map(|ids| {
                let (ids, introduction) = (ids.to_vec(), Vec::new());
                hoska_group::Request { kind, requester, attempt, ids, introduction }
            }));
            if kind == RequestKind::Keys
                && attempt >= FIRST_INTRODUCTION_ATTEMPT
                && let Some(first) = broadcasts.first_mut()
            {
                add_introduction(transaction, topic, first)?;
            }
            requests.extend(
                broadcasts
                    .iter()
                    .map(|request| Request::Broadcast { topic, payload: request.encode().into() }),
            );
        }
        if kind == RequestKind::Keys
            && request_count + 1 == BROADCAST_ATTEMPT_COUNT
            && key_requests::needs_blocking_keys(transaction, topic)?
        {
            transaction.work.add_group(topic);
        }
        // A relay can drop or corrupt a wrap unnoticed, so another copy may have the key.
        if kind == RequestKind::LostEvents || request_count < RELAY_ATTEMPT_COUNT {
            requests.push(Request::Fetch { topic, ids, attempt: request_count });
        }
    }
    for (topic, epoch) in returning_epochs {
        let ids = list_expired_control_events(transaction, topic, epoch)?;
        requests.push(Request::Fetch { topic, ids, attempt: 0 });
    }
    Ok(requests)
}

/// Returns the epoch of `root` if it is an expired control event that is first requested again.
fn find_returning_epoch(transaction: &Transaction, root: &Root) -> Result<Option<Epoch>, Error> {
    if root.request_count > 0
        || root.condition.condition_kind != Condition::SETTLED
        || transaction.gate.get_counts().expired == 0
    {
        return Ok(None);
    }
    let event = transaction.gate.list_expired(&root.condition.id.0, 1)?.pop();
    Ok(event.and_then(|(id, head)| find_control_epoch(root.topic, id, &head)))
}

/// Lists the expired control events that are nearest to `epoch`. Each may hold the key of another
/// or precede it, so they would otherwise return one per round trip.
fn list_expired_control_events(
    transaction: &mut Transaction,
    topic: Topic,
    epoch: Epoch,
) -> Result<Vec<EventId>, Error> {
    let prefixes =
        transaction.buckets.list_nearest_control_prefixes(topic, epoch, MAX_PREFETCHED_COUNT)?;
    let (mut entries, mut row_budget) = (Vec::new(), MAX_SCANNED_COUNT);
    for prefix in prefixes {
        let events = transaction.gate.list_expired(&prefix.0, row_budget)?;
        row_budget -= events.len();
        let to_entry = |(id, head): (_, Vec<u8>)| {
            let is_under_key = Preamble::parse(id, &head).ok()?.seal_kind == SealKind::Member;
            Some((find_control_epoch(topic, id, &head)?, is_under_key, id))
        };
        entries.extend(events.into_iter().filter_map(to_entry));
    }
    entries.truncate(MAX_PREFETCHED_COUNT);
    // A joiner opens the keys from its own one backwards. After that, events that arrive in causal
    // order apply at once, where others would displace each other from the held set.
    if transaction.groups.find_group(topic)?.is_some() {
        entries.sort_unstable();
    }
    // A fetch requests its last IDs first.
    Ok(entries.into_iter().rev().map(|(_, _, id)| id).collect())
}

pub fn answer_request(
    transaction: &mut Transaction,
    topic: Topic,
    payload: &[u8],
) -> Result<(), Error> {
    let (Ok(request), Some(own)) =
        (hoska_group::Request::decode(payload), transaction.profile.get_author())
    else {
        return Ok(());
    };
    let Some(group) =
        transaction.groups.find_group(topic)?.filter(|group| group.is_responder(own, &request))
    else {
        return Ok(());
    };
    let now = (transaction.environment.clock)();
    if group.get_current_view().find_member(request.requester.user).is_none() {
        return drop_notices::answer_former_member(transaction, &group, &request);
    }
    if !group.is_live(request.requester) {
        let log = group.open_introduction(&request.introduction);
        drop(group);
        return log.map_or(Ok(()), |log| {
            admit_introduced_device(transaction, topic, request.requester, &log)
        });
    }
    let mut has_keys = false;
    for id in request.ids {
        match request.kind {
            RequestKind::Keys if group.contains(id) => {
                let answer =
                    (request.requester, id, transaction.keyring.find_secret(id)?.is_some());
                has_keys |= transaction.answer_log.defer_key(now, topic, answer);
            }
            RequestKind::Keys => {}
            RequestKind::LostEvents => {
                let Some(envelope) =
                    transaction.records.find_envelope(id)?.filter(|found| found.topic() == topic)
                else {
                    continue;
                };
                // One upload serves every requester.
                if group.contains(envelope.header().key_id().unwrap_or(id))
                    && !transaction.uploads.is_upload_queued(id)?
                    && !transaction.unverified_imports.is_unverified_import(id)?
                    && transaction.answer_log.record_answer(now, (own, id, false))
                    && completion::complete_key(transaction, envelope.clone())?.is_complete()
                {
                    transaction.uploads.queue_lost_upload(&envelope)?;
                }
            }
        }
    }
    if has_keys && !key_answers::share_requested_keys(transaction, topic)? {
        transaction.work.add_group(topic);
    }
    Ok(())
}

/// The holder may be unable to open the event that links this device, for want of a key that only
/// this device has. IDs that the introduction displaces are in later requests.
fn add_introduction(
    transaction: &mut Transaction,
    topic: Topic,
    request: &mut hoska_group::Request,
) -> Result<(), Error> {
    let (signer, Some(group)) =
        (transaction.profile.get_signer()?, transaction.groups.find_group(topic)?)
    else {
        return Ok(());
    };
    // Every member receives it, and a few requesters would fill a narrow link.
    if group.repeats_responders(FIRST_INTRODUCTION_ATTEMPT, request.attempt) {
        return Ok(());
    }
    let (max_length, rng) =
        (MAX_REQUEST_LENGTH - size_of::<EventId>(), &mut transaction.environment.rng);
    request.introduction =
        group.seal_introduction(signer.as_local(), max_length, rng).unwrap_or_default();
    request.ids.truncate((MAX_REQUEST_LENGTH - request.introduction.len()) / size_of::<EventId>());
    Ok(())
}

/// Rotates with `log` if it makes `requester` live, even with every revocation that is known.
/// A device that the group has excluded gets the log that says so.
fn admit_introduced_device(
    transaction: &mut Transaction,
    topic: Topic,
    requester: Author,
    log: &UserLog,
) -> Result<(), Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let member = group.get_current_view().find_member(requester.user);
    let Some(member) = member.filter(|_| log.user_id() == requester.user) else {
        return Ok(());
    };
    if !group.is_live_with_log(requester, log) {
        let now = (transaction.environment.clock)();
        let answer = (requester, EventId(topic.0), false);
        return match log.find_device(requester.device) {
            Some(device) if transaction.answer_log.record_answer(now, answer) => {
                let known = group
                    .list_revoking_logs()
                    .into_iter()
                    .find(|known| known.user_id() == member.user);
                known.map_or(Ok(()), |known| {
                    notices::send_notice(transaction, &device.keys, &Notice::UserLog(known))
                })
            }
            _ => Ok(()),
        };
    }
    if !transaction.freshness.is_followed(topic) {
        return Ok(());
    }
    if requester.user == transaction.profile.get_user_id()? {
        updates::merge_own_log(transaction, log)?;
    } else {
        known_logs::record_log(transaction, log)?;
    }
    transaction.groups.require_rotation(topic)?;
    transaction.work.add_group(topic);
    Ok(())
}

/// Returns how to request `root`, or postpones it.
fn classify_root(transaction: &mut Transaction, root: &Root) -> Result<Option<RequestKind>, Error> {
    let delay = match root.condition.condition_kind {
        Condition::SETTLED => return Ok(Some(RequestKind::LostEvents)),
        ConditionKind::CONTROL_KEY | ConditionKind::SECRET
            if is_subscribed(transaction, root.topic)? =>
        {
            if transaction.freshness.is_control_synced(root.topic) {
                // Nothing has authenticated this key event, so it may be forged.
                if root.is_dormant && root.condition.condition_kind == ConditionKind::CONTROL_KEY {
                    transaction.gate.postpone(root, UNANSWERABLE_DELAY)?;
                }
                return Ok(Some(RequestKind::Keys));
            }
            CATCH_UP_DELAY
        }
        _ => UNANSWERABLE_DELAY,
    };
    transaction.gate.postpone(root, delay)?;
    Ok(None)
}

fn is_subscribed(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.groups.is_live_in(topic)?
        || transaction.groups.is_pending_in(topic)?
        || transaction.invitations.has_invitation(topic)?)
}
