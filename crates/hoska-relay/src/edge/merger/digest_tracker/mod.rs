//! Decides whether the live stream of one topic accounts for everything that its replicas store.
//!
//! A replica's **digest delta** is its digest minus the events that this edge has passed on. It is
//! constant while the replica stores exactly those events, and equal at replicas that agree. Every
//! other change, whatever its cause, gives a new digest delta, with which the subscribers must
//! compare.

#[cfg(test)]
mod tests;

use std::time::Duration;

use foldhash::HashMap;
use hoska_wire::frame::{ReplicaVersion, to_relay_prefix};
use hoska_wire::{Digest, EventId, ShortId};

use crate::endpoint::Time;
use crate::message::Peer;

/// An event that a replica has not pushed or announced within this time of the first copy counts as
/// missing there. So does an announced one in the stream, unless it is passed on within this time.
const LAG_TIMEOUT: Duration = Duration::from_millis(1500);
/// A new digest delta is reported once no replica has changed for this long, which skips the
/// intermediate states of replication.
const SETTLING_TIME: Duration = Duration::from_millis(500);
/// It is reported after this long in any case. Above [`LAG_TIMEOUT`], because a digest can include
/// an event whose first copy arrives later, and the digest delta is then wrong until that times
/// out.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(2);
/// The links of a returning relay come up within this time of each other, which covers a dial that
/// times out. Until then it counts as replicating.
const RETURN_TIMEOUT: Duration = Duration::from_secs(3);
/// A link that keeps returning gets that time at most once in this period.
const MIN_RETURN_INTERVAL: Duration = Duration::from_secs(10);

/// What the router knows about a replica apart from its events.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplicaStatus {
    /// Devices cannot compare with it.
    Unreachable,
    /// It is a primary replica, and every primary replica hears every other one.
    Replicating { is_complete: bool, is_full: bool },
    /// Only devices may be able to carry events to it or from it.
    Isolated,
}

#[derive(Debug, Default)]
pub(super) struct DigestTracker {
    accounts: Vec<Account>,
    /// The events that were passed on since the edge subscribed.
    stream: Digest,
    /// The digest deltas that every subscriber has compared with or was told to, each with its
    /// version.
    reported: Vec<(Digest, u32)>,
    last_version: u32,
    changed_at: Time,
    /// Since when a digest delta has needed a report.
    differs_since: Option<Time>,
    /// Every replica has had the only reported digest delta since the last [`Self::advance`].
    is_in_agreement: bool,
    /// No entry of a lag or lead is older than this. `None` if there is none.
    oldest_entry_time: Option<Time>,
    /// When a replica has last joined the others or become reachable again.
    return_time: Option<Time>,
}

#[derive(Debug)]
struct Account {
    replica: Peer,
    /// `None` until the replica has answered the subscription.
    digest: Option<Digest>,
    /// The events that were passed on and that this replica has not named yet, with their times.
    lag: HashMap<EventId, Time>,
    /// The events that this replica has announced and that were not passed on yet, with their times.
    lead: HashMap<EventId, Time>,
    /// A device has compared with it, and `digest` is not known yet.
    was_compared_early: bool,
    has_answered: bool,
    /// As of the last [`DigestTracker::advance`] or answer.
    is_reachable: bool,
}

impl Account {
    /// Returns the number of the replica's events, as if it had named exactly those that were passed on.
    fn count_events(&self) -> Option<u64> {
        let count = self.digest?.count.saturating_add(self.lag.len() as u64);
        Some(count.saturating_sub(self.lead.len() as u64))
    }

    fn get_digest_delta(&self, stream: Digest) -> Option<Digest> {
        let mut digest_delta = self.digest?;
        digest_delta += self.lag.keys().copied().sum::<Digest>();
        digest_delta -= self.lead.keys().copied().sum::<Digest>();
        digest_delta -= stream;
        Some(digest_delta)
    }
}

impl DigestTracker {
    pub fn set_replicas(&mut self, replicas: impl Iterator<Item = Peer>, now: Time) {
        let mut previous = std::mem::take(&mut self.accounts);
        let previous_count = previous.len();
        self.accounts.extend(replicas.map(|replica| {
            let account = previous.extract_if(.., |account| account.replica == replica).next();
            account.unwrap_or(Account {
                replica,
                digest: None,
                lag: HashMap::default(),
                lead: HashMap::default(),
                was_compared_early: false,
                has_answered: false,
                is_reachable: true,
            })
        }));
        self.accounts.shrink_to_fit();
        if (1..self.accounts.len()).contains(&(previous_count - previous.len())) {
            self.record_return(now);
        }
        self.is_in_agreement = false;
        if previous.iter().any(|it| it.was_compared_early && it.has_answered) {
            self.discard_reports();
        } else if previous.iter().any(|account| account.is_reachable) {
            // The loss of the others was recorded when they became unreachable.
            self.record_loss();
        }
        self.changed_at = now;
    }

    pub fn record_digest(&mut self, replica: Peer, digest: Digest, now: Time) {
        let Some(account) = self.accounts.iter_mut().find(|it| it.replica == replica) else {
            return;
        };
        (account.digest, self.changed_at, self.is_in_agreement) = (Some(digest), now, false);
        let was_compared_early = std::mem::take(&mut account.was_compared_early);
        let digest_delta = account.get_digest_delta(self.stream);
        if self.last_version == 0 {
            // Every subscriber compares once anyway, and that covers the first digest delta.
            self.last_version = 1;
            self.reported.extend(digest_delta.map(|digest_delta| (digest_delta, 1)));
        } else if was_compared_early && !self.is_only_report(digest_delta) {
            self.discard_reports();
        }
    }

    pub fn list_replicas(&self) -> Vec<Peer> {
        self.accounts.iter().map(|account| account.replica).collect()
    }

    /// Records `events` that the edge has passed on and that every replica has named once.
    pub fn record_finished(&mut self, events: Digest) {
        self.stream += events;
        self.accounts.iter_mut().flat_map(|it| &mut it.digest).for_each(|it| *it += events);
    }

    /// Records that `replica` has pushed an event, which the edge has passed on if `is_new`.
    pub fn record_push(&mut self, replica: Peer, id: EventId, is_new: bool, now: Time) {
        match is_new {
            true => self.record_delivery(id, Some(replica), now),
            false => _ = self.record_stored(replica, id, || false, now),
        }
    }

    /// Records that the edge has passed on an event. A resent one has no `pusher`.
    pub fn record_delivery(&mut self, id: EventId, pusher: Option<Peer>, now: Time) {
        self.stream += id;
        self.oldest_entry_time.get_or_insert(now);
        for account in &mut self.accounts {
            let was_announced = account.lead.remove(&id).is_some();
            if Some(account.replica) == pusher {
                account.digest.iter_mut().for_each(|digest| *digest += id);
                self.is_in_agreement &= !was_announced;
            } else if !was_announced {
                self.is_in_agreement &= account.lag.insert(id, now).is_none();
            }
        }
    }

    /// Records that `replica` has pushed or announced an event. Unless the edge has passed that on,
    /// `is_awaited` tells whether it expects to do so soon. Returns true in that case, unless the
    /// replica [is catching up](Self::is_behind).
    pub fn record_stored(
        &mut self,
        replica: Peer,
        id: EventId,
        is_awaited: impl FnOnce() -> bool,
        now: Time,
    ) -> bool {
        let is_behind = self.is_behind(replica);
        let Some(account) = self.accounts.iter_mut().find(|it| it.replica == replica) else {
            return false;
        };
        account.digest.iter_mut().for_each(|digest| *digest += id);
        if account.lag.remove(&id).is_some() {
            return false;
        }
        let is_awaited = !is_behind && is_awaited();
        self.oldest_entry_time.get_or_insert(now);
        if !is_awaited || account.lead.insert(id, now).is_some() {
            (self.changed_at, self.is_in_agreement) = (now, false);
            if account.was_compared_early {
                self.discard_reports();
            }
        }
        is_awaited
    }

    /// Returns what a device misses if it subscribes and then compares only with `replica`: events
    /// that were passed on earlier and have not reached it, and replicas that differ from it.
    /// Every list has all versions, so a device whose `known_version` is the newest needs none.
    pub fn record_comparison(
        &mut self,
        replica: Peer,
        known_version: u32,
        get_status: impl Fn(Peer) -> ReplicaStatus,
    ) -> (Vec<ShortId>, Vec<ReplicaVersion>) {
        let (mut ids, mut digest_delta) = (Vec::new(), None);
        let has_listed_report = self.accounts.iter().any(|account| account.digest.is_none())
            && self.list_versions(&get_status).iter().any(|it| !it.replicas.is_empty());
        if let Some(account) = self.accounts.iter_mut().find(|it| it.replica == replica) {
            ids.extend(account.lag.keys().map(EventId::to_short));
            ids.sort_unstable();
            digest_delta = account.get_digest_delta(self.stream);
            // Otherwise the reported versions stand in for the replica, whose own is reported later.
            if digest_delta.is_none() && !has_listed_report {
                account.was_compared_early = true;
                return (ids, Vec::new());
            }
        }
        if self.is_only_report(digest_delta) {
            return (ids, Vec::new());
        }
        // The device cannot compare with a version that has no replica at the moment.
        let mut versions = self.list_versions(get_status);
        for stale in versions.extract_if(.., |version| version.replicas.is_empty()) {
            self.reported.retain(|(_, version)| *version != stale.version);
            self.is_in_agreement = false;
        }
        if versions.last().is_some_and(|newest| newest.version == known_version) {
            versions.clear();
        }
        (ids, versions)
    }

    pub fn record_answer(&mut self, replica: Peer) {
        if let Some(account) = self.accounts.iter_mut().find(|it| it.replica == replica) {
            (account.has_answered, account.is_reachable) = (true, true);
        }
    }

    /// Returns all versions if the subscribers must now compare with a new one.
    pub fn advance(
        &mut self,
        get_status: impl Fn(Peer) -> ReplicaStatus,
        now: Time,
    ) -> Vec<ReplicaVersion> {
        if self.is_in_agreement && !self.may_have_expired_entry(now) {
            return Vec::new();
        }
        let (mut has_lost_replica, mut is_comparison_outdated) = (false, false);
        let is_back =
            |it: &Account| !it.is_reachable && get_status(it.replica) != ReplicaStatus::Unreachable;
        if self.accounts.iter().any(is_back) {
            self.record_return(now);
        }
        for account in &mut self.accounts {
            let is_reachable = get_status(account.replica) != ReplicaStatus::Unreachable;
            has_lost_replica |=
                std::mem::replace(&mut account.is_reachable, is_reachable) && !is_reachable;
            let [lag_count, lead_count] = [&mut account.lag, &mut account.lead]
                .map(|events| events.extract_if(|_, time| now >= *time + LAG_TIMEOUT).count());
            if lag_count + lead_count > 0 && is_reachable {
                self.changed_at = now;
            }
            is_comparison_outdated |= lead_count > 0 && account.was_compared_early;
        }
        let entries = self.accounts.iter().flat_map(|it| it.lag.values().chain(it.lead.values()));
        self.oldest_entry_time = entries.min().copied();
        if is_comparison_outdated {
            self.discard_reports();
        } else if has_lost_replica {
            self.record_loss();
        }
        let digest_deltas = Vec::from_iter(self.accounts.iter().map(|account| {
            let status = get_status(account.replica);
            let digest_delta = account.get_digest_delta(self.stream);
            digest_delta.filter(|_| status != ReplicaStatus::Unreachable).zip(Some(status))
        }));
        self.reported.retain(|(old, _)| digest_deltas.iter().flatten().any(|(new, _)| new == old));
        self.is_in_agreement = matches!(self.reported[..], [(reported, _)]
            if self.accounts.iter().all(|it| it.get_digest_delta(self.stream) == Some(reported)));
        let consensus = find_consensus(&digest_deltas);
        let (mut unreported, mut is_lagging) = (Vec::new(), false);
        for (account, &entry) in self.accounts.iter().zip(&digest_deltas) {
            if let Some((digest_delta, _)) = entry
                && self.reported.iter().all(|(other, _)| *other != digest_delta)
                && consensus.is_none_or(|consensus| consensus == digest_delta)
                && !self.is_copying(account, &get_status, now)
            {
                unreported.push(digest_delta);
                is_lagging |= !account.lag.is_empty();
            }
        }
        self.differs_since = (!unreported.is_empty()).then(|| self.differs_since.unwrap_or(now));
        let is_settled = !is_lagging && now >= self.changed_at + SETTLING_TIME;
        if self
            .differs_since
            .take_if(|time| is_settled || now >= *time + MAX_SETTLING_TIME)
            .is_none()
        {
            return Vec::new();
        }
        for digest_delta in unreported {
            if self.reported.iter().all(|(other, _)| *other != digest_delta) {
                self.last_version += 1;
                self.reported.push((digest_delta, self.last_version));
            }
        }
        self.list_versions(get_status)
    }

    /// Returns true if [`Self::advance`] has no work until the next change.
    pub fn is_balanced(&self) -> bool {
        self.is_in_agreement && self.oldest_entry_time.is_none()
    }

    /// Also frees the lags and leads once all are empty, because most topics are idle.
    fn may_have_expired_entry(&mut self, now: Time) -> bool {
        if self.accounts.iter().all(|it| it.lag.is_empty() && it.lead.is_empty()) {
            self.oldest_entry_time = None;
            self.accounts.iter_mut().for_each(|it| (it.lag, it.lead) = Default::default());
        }
        self.oldest_entry_time.is_some_and(|time| now >= time + LAG_TIMEOUT)
    }

    /// Returns true if two other replicas store more events than `replica`. What only that one names
    /// is then probably history, which the edge no longer remembers and would deliver to everybody
    /// again. One of the others is honest, and names a new event once it has that.
    fn is_behind(&self, replica: Peer) -> bool {
        let account = self.accounts.iter().find(|it| it.replica == replica);
        let event_count = account.and_then(Account::count_events);
        let others = self.accounts.iter().filter(|it| it.is_reachable);
        others.filter(|it| it.count_events() > event_count).count() >= 2
    }

    /// Returns true if two replicas that store more events than that of `account` exchange events with it.
    /// One of them is honest, so it supplies what that one lacks, and copies what only that one has.
    /// Its digest delta then changes, and is reported.
    fn is_copying(
        &self,
        account: &Account,
        get_status: impl Fn(Peer) -> ReplicaStatus,
        now: Time,
    ) -> bool {
        let is_returning = self.return_time.is_some_and(|time| now < time + RETURN_TIMEOUT);
        let is_source = |other: &&Account| {
            let is_linked = match (get_status(account.replica), get_status(other.replica)) {
                (_, ReplicaStatus::Unreachable) => false,
                (ReplicaStatus::Replicating { .. }, ReplicaStatus::Replicating { is_full, .. }) => {
                    !is_full
                }
                _ => is_returning,
            };
            is_linked && other.count_events() > account.count_events()
        };
        self.accounts.iter().filter(is_source).count() >= 2
    }

    fn record_return(&mut self, now: Time) {
        if self.return_time.is_none_or(|time| now >= time + MIN_RETURN_INTERVAL) {
            self.return_time = Some(now);
        }
    }

    fn is_only_report(&self, digest_delta: Option<Digest>) -> bool {
        self.reported.iter().all(|(other, _)| Some(*other) == digest_delta)
    }

    /// While replicas differ, devices may have left it to the lost one to supply the others.
    fn record_loss(&mut self) {
        if self.reported.len() > 1 {
            self.discard_reports();
        }
    }

    /// Makes every digest delta new, so that all subscribers compare again.
    fn discard_reports(&mut self) {
        self.reported.clear();
        self.is_in_agreement = false;
        self.last_version += 1;
    }

    /// Lists the reported versions in ascending order, each with its reachable replicas.
    fn list_versions(&self, get_status: impl Fn(Peer) -> ReplicaStatus) -> Vec<ReplicaVersion> {
        Vec::from_iter(self.reported.iter().map(|&(digest_delta, version)| {
            let accounts = self.accounts.iter().filter(|account| {
                account.get_digest_delta(self.stream) == Some(digest_delta)
                    && get_status(account.replica) != ReplicaStatus::Unreachable
            });
            let replicas = accounts.map(|account| to_relay_prefix(&account.replica.id)).collect();
            ReplicaVersion { version, replicas }
        }))
    }
}

/// Returns the digest delta of two complete primary replicas that agree. One of them is honest, and
/// exchanges events with the third without the help of devices.
fn find_consensus(digest_deltas: &[Option<(Digest, ReplicaStatus)>]) -> Option<Digest> {
    let entries = digest_deltas.iter().flatten();
    let complete = entries
        .filter(|(_, it)| matches!(it, ReplicaStatus::Replicating { is_complete: true, .. }));
    let is_shared =
        |digest_delta: &Digest| complete.clone().filter(|it| it.0 == *digest_delta).count() > 1;
    complete.clone().map(|(digest_delta, _)| *digest_delta).find(is_shared)
}
