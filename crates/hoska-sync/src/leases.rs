//! Holds the [leases](hoska_wire::lease) of the connections, so that a draft needs no round.
//!
//! A lease counts for a topic once the store has the control events that its fingerprint stands
//! for, so it depends on no live stream. One relay may lie, so two must have leased the topic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_base::Error;
use hoska_wire::frame::DeviceFrame;
use hoska_wire::lease::{Lease, LeaseRequest, LeaseTerms, MAX_WATERMARK_AGE};
use hoska_wire::placement::{Partition, get_partition};
use hoska_wire::{Class, Digest, Envelope, Fingerprint, RelayId, Topic};

use crate::evidence::count_replicas;
use crate::link::{Link, MIN_SLACK};
use crate::links::Links;
use crate::store::{MAX_SYNC_AGE, SyncStore, SyncTime};
use crate::subscriptions::Subscriptions;
use crate::{ConnectionId, Time};

/// Relays get their watermarks every 0.4 s, so an idle connection carries a recent lease every 8.4 s.
/// In the time that remains, a device on the reference link replaces a relay that has fallen silent.
const RENEWAL_AGE: Duration = Duration::from_millis(8500);
/// What the timers of a relay and the allowance for drift add to the age of a lease.
const RENEWAL_SLACK: Duration = Duration::from_millis(150);
/// The allowance for drift grows with the age of a request, so it is repeated after this long.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(600);
/// The delay of a request ages all its leases, so one with a late answer is repeated after this long.
const MAX_DELAYED_REQUEST_AGE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Leases {
    connections: BTreeMap<ConnectionId, ConnectionState>,
    topics: BTreeMap<Topic, TopicState>,
    /// Those that have gained control events since [`Self::collect_renewals`].
    changed_topics: BTreeSet<Topic>,
    directory_version: u64,
}

#[derive(Default)]
struct ConnectionState {
    /// Whether the relay sends leases.
    is_started: bool,
    /// The latest one, while its leases count.
    request: Option<SentRequest>,
    request_count: u32,
    claims: BTreeMap<Topic, Claim>,
    excluded_partitions: BTreeSet<Partition>,
    /// The topics whose claims the store does not satisfy yet.
    open_topics: BTreeSet<Topic>,
    /// That of the latest lease, unless newer terms have followed it.
    time: Option<SyncTime>,
    is_renewed: bool,
}

struct SentRequest {
    /// By the store's clock.
    sync_time: SyncTime,
    time: Time,
    expiry_time: Time,
    is_answered: bool,
}

/// The control events of one topic that a relay has named.
struct Claim {
    fingerprint: Fingerprint,
    /// A reading of the store's clock after its arrival.
    arrival_time: Option<SyncTime>,
}

#[derive(Default)]
struct TopicState {
    /// The latest fingerprint that the store is known to have had, with no key left unopened.
    stored_fingerprint: Option<Fingerprint>,
    /// The latest leases of two distinct relays, newest first.
    times: [Option<(RelayId, SyncTime)>; 2],
    /// No earlier lease counts.
    min_time: SyncTime,
}

impl TopicState {
    /// Returns the latest time that `relay_count` relays have stated, if this lease has raised it.
    fn record_lease(
        &mut self,
        lease @ (relay, time): (RelayId, SyncTime),
        relay_count: usize,
    ) -> Option<SyncTime> {
        let get_time = |entry: Option<(RelayId, SyncTime)>| entry.map(|(_, time)| time);
        let previous_time = get_time(self.times[relay_count - 1]);
        let entry = &mut self.times[usize::from(self.times[0].is_some_and(|it| it.0 != relay))];
        if get_time(*entry) < Some(time) && time >= self.min_time {
            *entry = Some(lease);
        }
        self.times.sort_by_key(|entry| std::cmp::Reverse(get_time(*entry)));
        get_time(self.times[relay_count - 1]).filter(|time| Some(*time) > previous_time)
    }
}

impl Leases {
    pub fn handle_terms(
        &mut self,
        connection: ConnectionId,
        terms: LeaseTerms,
        subscriptions: &Subscriptions,
    ) {
        let Some(state) = self.connections.get_mut(&connection) else { return };
        if terms.is_initial {
            (state.claims, state.open_topics) = Default::default();
        }
        (state.time, state.excluded_partitions) =
            (None, terms.excluded_partitions.into_iter().collect());
        for (handle, fingerprint) in terms.fingerprints {
            let Some(topic) = subscriptions.find_topic(handle) else { continue };
            if let Some(fingerprint) = fingerprint {
                state.claims.insert(topic, Claim { fingerprint, arrival_time: None });
                state.open_topics.insert(topic);
            } else {
                state.claims.remove(&topic);
                state.open_topics.remove(&topic);
            }
        }
    }

    pub fn handle_lease(
        &mut self,
        connection: ConnectionId,
        lease: Lease,
        link: &mut Link,
        now: Time,
    ) {
        let Some(state) = self.connections.get_mut(&connection) else { return };
        let is_current = lease.request_number == state.request_count;
        let Some(request) = state.request.as_mut().filter(|_| is_current) else { return };
        if !std::mem::replace(&mut request.is_answered, true)
            && now <= request.time + link.round_trip + MIN_SLACK
        {
            request.expiry_time = request.time + MAX_REQUEST_AGE;
        }
        (state.time, state.is_renewed) = (lease.get_time(request.sync_time), true);
        link.lease_expiry_time = lease.get_time(request.time).map(|time| time + MAX_SYNC_AGE);
    }

    /// Makes the next [`Self::collect_renewals`] check the claims that `arrivals` may satisfy.
    pub fn record_arrivals(&mut self, arrivals: &[Envelope]) {
        let control_events = arrivals.iter().filter(|event| event.header().class == Class::Control);
        self.changed_topics.extend(control_events.map(Envelope::topic));
    }

    /// Records that rounds which have started at `time` have read a quorum. The replicas that had
    /// agreed before then were a write quorum, so the store has their events, and perhaps others.
    pub fn record_quorum_read(&mut self, topic: Topic, time: SyncTime) {
        for state in self.connections.values_mut() {
            let arrival_time = state.claims.get(&topic).and_then(|claim| claim.arrival_time);
            if arrival_time.is_some_and(|arrival_time| arrival_time <= time) {
                state.open_topics.remove(&topic);
            }
        }
    }

    /// Forgets what the store was found to have of the selected topics, and their leases so far.
    pub fn reset_topics(&mut self, is_selected: impl Fn(Topic) -> bool) {
        self.topics.retain(|topic, _| !is_selected(*topic));
        for ConnectionState { claims, open_topics, .. } in self.connections.values_mut() {
            open_topics.extend(claims.keys().filter(|topic| is_selected(**topic)));
        }
    }

    /// Like [`Self::reset_topics`], and counts only the leases of `topic` from `time` on.
    pub fn restart_topic(&mut self, topic: Topic, time: SyncTime) {
        for state in self.connections.values_mut().filter(|it| it.claims.contains_key(&topic)) {
            state.open_topics.insert(topic);
        }
        self.topics.insert(topic, TopicState { min_time: time, ..TopicState::default() });
    }

    /// Starts, repeats or ends the request of each subscribed connection. No lease of a request from
    /// before `gap_time` counts, because the store's clock may have missed a part of the gap.
    pub fn send_requests(
        &mut self,
        store: &mut impl SyncStore,
        links: &mut Links,
        is_needed: bool,
        gap_time: SyncTime,
        now: Time,
    ) {
        let directory_version = links.directory().version;
        let has_new_directory =
            std::mem::replace(&mut self.directory_version, directory_version) != directory_version;
        if has_new_directory {
            self.topics.values_mut().for_each(|state| state.times = Default::default());
        }
        self.connections.retain(|connection, _| links.get(*connection).is_some());
        for connection in Vec::from_iter(links.edge().into_iter().chain(links.iter_auditors())) {
            let state = self.connections.entry(connection).or_default();
            if state.request.take_if(|it| has_new_directory || it.sync_time < gap_time).is_some() {
                state.time = None;
            }
            // A request that follows a lease keeps the phase of the renewals.
            let is_expired = |request: &SentRequest| {
                now >= request.expiry_time && (state.is_renewed || !request.is_answered)
            };
            let is_current = match &state.request {
                Some(request) => is_needed && !is_expired(request),
                None => !is_needed && !state.is_started,
            };
            let Some(link) = links.get_mut(connection).filter(|_| !is_current) else { continue };
            let sync_time = store.read_clock();
            let renewal_age =
                RENEWAL_AGE.min(MAX_SYNC_AGE - RENEWAL_SLACK - link.get_bounded_round_trip());
            (state.request_count, state.is_started) =
                (state.request_count.wrapping_add(1), is_needed);
            link.send(&DeviceFrame::RequestLeases(LeaseRequest {
                number: state.request_count,
                directory_version,
                renewal_age_ms: if is_needed { renewal_age.as_millis() as u32 } else { 0 },
                follows_gap: sync_time <= gap_time + MAX_WATERMARK_AGE,
            }));
            let expiry_time = now + MAX_DELAYED_REQUEST_AGE + 2 * link.queue_delay;
            let request = SentRequest { sync_time, time: now, expiry_time, is_answered: false };
            state.request = is_needed.then_some(request);
        }
    }

    /// Returns the topics that are leased from a later time than before, each with that time. Call it
    /// only when every arrival is committed.
    pub fn collect_renewals(
        &mut self,
        store: &mut impl SyncStore,
        links: &Links,
        subscriptions: &Subscriptions,
    ) -> Result<Vec<(Topic, SyncTime)>, Error> {
        if self.changed_topics.is_empty() && !self.connections.values().any(|it| it.is_renewed) {
            return Ok(Vec::new());
        }
        let relay_count = count_replicas(links.directory()).clamp(1, 2);
        let (mut renewals, changed_topics) = (Vec::new(), std::mem::take(&mut self.changed_topics));
        for (connection, state) in &mut self.connections {
            let is_renewed = std::mem::take(&mut state.is_renewed);
            let link = links.get(*connection).filter(|link| links.is_listed(&link.relay));
            let (Some(link), Some(time)) = (link, state.time) else { continue };
            let mut topics = match is_renewed {
                true => Vec::from_iter(state.claims.keys().copied()),
                false => Vec::from_iter(changed_topics.intersection(&state.open_topics).copied()),
            };
            topics.retain(|topic| subscriptions.is_subscribed(*topic));
            // No correct relay states a time that has not come.
            if topics.is_empty() || time > store.read_clock() {
                continue;
            }
            for topic in topics {
                let topic_state = self.topics.entry(topic).or_default();
                if state.check_claim(store, topic, &mut topic_state.stored_fingerprint)?
                    && !state.excluded_partitions.contains(&get_partition(&topic))
                    && let Some(time) = topic_state.record_lease((link.relay, time), relay_count)
                {
                    renewals.push((topic, time));
                }
            }
        }
        Ok(renewals)
    }
}

impl ConnectionState {
    /// Returns whether the store has the control events that the relay has named for `topic`.
    fn check_claim(
        &mut self,
        store: &mut impl SyncStore,
        topic: Topic,
        stored_fingerprint: &mut Option<Fingerprint>,
    ) -> Result<bool, Error> {
        if !self.open_topics.contains(&topic) {
            return Ok(true);
        }
        let Some(claim) = self.claims.get_mut(&topic) else { return Ok(false) };
        claim.arrival_time.get_or_insert_with(|| store.read_clock());
        if *stored_fingerprint != Some(claim.fingerprint) {
            *stored_fingerprint = read_fingerprint(store, topic)?.or(*stored_fingerprint);
        }
        Ok(*stored_fingerprint == Some(claim.fingerprint) && self.open_topics.remove(&topic))
    }
}

/// Returns `None` while a key may lack the device's wrap. Such a copy has the ID of an intact one,
/// and hides the removals under it.
fn read_fingerprint(
    store: &mut impl SyncStore,
    topic: Topic,
) -> Result<Option<Fingerprint>, Error> {
    if store.has_pending_events() || !store.list_unopened_keys(topic)?.is_empty() {
        return Ok(None);
    }
    let digests = store.list_digests(topic, Class::Control)?.into_iter();
    Ok(Some(digests.map(|(_, digest)| digest).sum::<Digest>().to_fingerprint()))
}
