//! Issues the [leases](hoska_wire::lease) of a shard's connections.
//!
//! A renewal costs the same for any number of subscriptions, and shares a write if there is one.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::frame::{Handle, RelayFrame};
use hoska_wire::lease::{Lease, LeaseRequest, LeaseTerms};
use hoska_wire::placement::{Partition, get_partition};
use hoska_wire::{Fingerprint, Topic, codec};

use super::Shard;
use super::session::{Phase, Session};
use crate::endpoint::{ConnectionKey, Time};
use crate::message::LeaseBasis;
use crate::partition_set::PartitionSet;

/// A write carries a lease if the previous one has left this long ago. A changed fingerprint waits
/// as long, which bounds what a burst of control events adds.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The fingerprints of new subscriptions are sent without that wait, if they arrive within this time.
const NEW_SUBSCRIPTION_PERIOD: Duration = Duration::from_secs(1);
/// Bounds the length of a [`LeaseTerms`] frame.
const MAX_FINGERPRINTS_PER_FRAME: usize = 4096;

/// When a connection gets its next lease.
pub(super) struct LeaseSchedule {
    /// From when it shares any write.
    shared_time: Time,
    /// When it causes a write.
    deadline: Time,
}

/// The leases that a device has requested.
pub(super) struct LeaseState {
    request: LeaseRequest,
    request_time: Time,
    /// Whether the next terms name every subscription.
    is_initial: bool,
    changed_handles: BTreeSet<Handle>,
    subscription_time: Time,
    /// The value of [`LeaseBasis::excluded_partitions`] at the last lease.
    excluded_partitions: PartitionSet,
}

impl Default for LeaseSchedule {
    fn default() -> Self {
        Self { shared_time: Time::MAX, deadline: Time::MAX }
    }
}

impl LeaseSchedule {
    pub fn is_due(&self, now: Time) -> bool {
        now >= self.deadline
    }

    /// Returns whether a lease joins the output of a connection, which `has_frames` or is empty.
    pub fn joins_write(&self, has_frames: bool, now: Time) -> bool {
        self.is_due(now) || (has_frames && now >= self.shared_time)
    }

    /// Makes the next lease due as soon as [`MIN_RENEWAL_INTERVAL`] allows.
    fn expedite(&mut self) {
        self.deadline = self.deadline.min(self.shared_time);
    }
}

impl Session {
    /// Returns whether renewals alone keep the heartbeat interval. Otherwise they postpone no heartbeat.
    pub(super) fn has_leases_as_heartbeats(&self) -> bool {
        let renewal_age_ms = self.requests.lease.as_ref().map(|state| state.request.renewal_age_ms);
        renewal_age_ms
            .is_some_and(|age| u128::from(age) <= self.get_heartbeat_interval().as_millis())
    }

    /// Records that `handle` has started or ended, or stands for another topic.
    pub(super) fn record_subscription_change(&mut self, handle: Handle, now: Time) {
        if let Some(state) = &mut self.requests.lease {
            state.subscription_time = now;
        }
        self.record_fingerprint_change(handle, now);
    }

    /// Expedites the next lease if the last one has excluded a subscription in `partitions`.
    fn end_exclusion(&mut self, partitions: PartitionSet) {
        let Some(state) = &self.requests.lease else { return };
        let partitions = partitions & state.excluded_partitions;
        let mut topics = self.requests.subscriptions.values();
        if !partitions.is_empty() && topics.any(|topic| partitions.contains(get_partition(topic))) {
            self.lease_schedule.expedite();
        }
    }

    fn record_fingerprint_change(&mut self, handle: Handle, now: Time) {
        let subscription_count = self.requests.subscriptions.len();
        let Some(state) = &mut self.requests.lease else { return };
        state.changed_handles.insert(handle);
        // Ended subscriptions would otherwise accumulate while the device reads nothing.
        if state.changed_handles.len() > subscription_count {
            (state.is_initial, state.changed_handles) = (true, BTreeSet::new());
        }
        self.lease_schedule.expedite();
        if now <= state.subscription_time + NEW_SUBSCRIPTION_PERIOD {
            self.lease_schedule.deadline = now;
        }
    }
}

impl Shard {
    pub(super) fn request_leases(
        &mut self,
        connection: ConnectionKey,
        request: LeaseRequest,
        now: Time,
    ) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let previous = session.requests.lease.take();
        session.lease_schedule = LeaseSchedule::default();
        if request.renewal_age_ms == 0 {
            return;
        }
        session.requests.lease = Some(match previous {
            Some(previous) => LeaseState { request, request_time: now, ..*previous }.into(),
            None => Box::new(LeaseState {
                request,
                request_time: now,
                is_initial: true,
                changed_handles: BTreeSet::new(),
                subscription_time: now,
                excluded_partitions: PartitionSet::default(),
            }),
        });
        session.lease_schedule = LeaseSchedule { shared_time: now, deadline: now };
        self.scheduler.write_now(connection, &mut session.schedule, now);
    }

    /// Adopts `basis` together with the `fingerprints` that have changed since the previous one.
    pub(super) fn update_lease_basis(
        &mut self,
        basis: LeaseBasis,
        fingerprints: Vec<(Topic, Option<Fingerprint>)>,
        now: Time,
    ) {
        let previous = std::mem::replace(&mut self.lease_basis, basis);
        let included = previous.excluded_partitions - basis.excluded_partitions;
        if !included.is_empty() {
            self.sessions.iter_mut().for_each(|(_, session)| session.end_exclusion(included));
        }
        for (topic, fingerprint) in fingerprints {
            let Some(state) = self.topics.get_mut(&topic) else { continue };
            if std::mem::replace(&mut state.control_fingerprint, fingerprint) == fingerprint {
                continue;
            }
            for (connection, handle) in state.iter_subscribers() {
                if let Some(session) = self.sessions.get_mut(connection) {
                    session.record_fingerprint_change(handle, now);
                }
            }
        }
    }

    /// Appends a lease to `buffer`, after the terms that have changed.
    pub(super) fn write_lease(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        now: Time,
    ) {
        let session = self.sessions.get_mut(connection);
        let Some(session) = session.filter(|session| session.phase == Phase::Authorized) else {
            return;
        };
        let (basis, requests) = (&self.lease_basis, &mut *session.requests);
        let Some(state) = &mut requests.lease else { return };
        let shared_time = now + MIN_RENEWAL_INTERVAL;
        if state.request.directory_version != basis.directory_version {
            session.lease_schedule = LeaseSchedule { shared_time, deadline: shared_time };
            return;
        }
        let (subscriptions, is_initial) =
            (&requests.subscriptions, std::mem::take(&mut state.is_initial));
        let changed_handles = std::mem::take(&mut state.changed_handles);
        let handles = match is_initial {
            true => Vec::from_iter(subscriptions.keys().copied()),
            false => Vec::from_iter(changed_handles),
        };
        let find_fingerprint =
            |handle| self.topics.get(subscriptions.get(&handle)?)?.control_fingerprint;
        let fingerprints = handles.into_iter().map(|handle| (handle, find_fingerprint(handle)));
        let fingerprints = Vec::from_iter(fingerprints.filter(|it| !is_initial || it.1.is_some()));
        let excluded = basis.excluded_partitions;
        let has_new_exclusions =
            std::mem::replace(&mut state.excluded_partitions, excluded) != excluded;
        if is_initial || has_new_exclusions || !fingerprints.is_empty() {
            let excluded_partitions = select_partitions(excluded, subscriptions.values());
            write_terms(LeaseTerms { is_initial, fingerprints, excluded_partitions }, buffer);
        }
        let lease = Lease::new(state.request.number, state.request_time, basis.time);
        codec::write_frame(&RelayFrame::Lease(lease), buffer);
        let renewal_age = Duration::from_millis(state.request.renewal_age_ms.into());
        let deadline = match state.request.follows_gap && lease.offset_ms < 0 {
            true => shared_time,
            false => shared_time.max(basis.time + renewal_age),
        };
        session.lease_schedule = LeaseSchedule { shared_time, deadline };
    }
}

/// Lists the partitions of `topics` that are in `partitions`, ascending.
fn select_partitions<'a>(
    partitions: PartitionSet,
    topics: impl Iterator<Item = &'a Topic>,
) -> Vec<Partition> {
    if partitions.is_empty() {
        return Vec::new();
    }
    let selected = topics.map(get_partition).filter(|partition| partitions.contains(*partition));
    BTreeSet::from_iter(selected).into_iter().collect()
}

fn write_terms(mut terms: LeaseTerms, buffer: &mut Vec<u8>) {
    while terms.fingerprints.len() > MAX_FINGERPRINTS_PER_FRAME {
        let start = terms.fingerprints.len() - MAX_FINGERPRINTS_PER_FRAME;
        let part = LeaseTerms {
            is_initial: std::mem::take(&mut terms.is_initial),
            fingerprints: terms.fingerprints.split_off(start),
            excluded_partitions: Vec::new(),
        };
        codec::write_frame(&RelayFrame::LeaseTerms(part), buffer);
    }
    codec::write_frame(&RelayFrame::LeaseTerms(terms), buffer);
}
