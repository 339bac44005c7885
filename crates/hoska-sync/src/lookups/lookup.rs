//! Reads one revocation inbox over several paths. A path is a relay and the replica that it asks.

use std::collections::BTreeMap;

use hoska_group::{RevocationInbox, UserLog};
use hoska_wire::frame::{DeviceFrame, Replica, RequestId};
use hoska_wire::placement::{PRIMARY_COUNT, REPLICA_COUNT};
use hoska_wire::query::{Answer, Query, Range};
use hoska_wire::{Class, Envelope, RelayId, Topic, WrapHint};

use crate::confirmations::get_fallback_timeout;
use crate::evidence::{count_replicas, has_independent_paths};
use crate::link::Link;
use crate::links::Links;
use crate::path::Path;
use crate::store::LookupOutcome;
use crate::{ConnectionId, Time};

/// Most inboxes are empty, and a relay forwards more queries at once if their pages are small.
const FIRST_PAGE_BYTES: u32 = 4 << 10;
const PAGE_BYTES: u32 = 32 << 10;
/// With one faulty relay among this many, two others remain.
pub(super) const MAX_PATH_COUNT: usize = 3;

pub(super) struct Lookup {
    inbox: RevocationInbox,
    reads: BTreeMap<ConnectionId, Read>,
    /// From when a further relay is asked. It runs from the end of the first read.
    hedge_time: Option<Time>,
    /// Runs from the end of the first read, and again from each page of another. The relay that ends
    /// first may lie, so a slow one that has the revocation must be heard to the end.
    deadline: Option<Time>,
}

/// Asks one replica after another through one relay, until one with a read quorum has sent everything.
struct Read {
    relay: RelayId,
    /// The current replica is last.
    replicas: Vec<RelayId>,
    /// The first other relay that has refused for overload.
    overloaded_replica: Option<RelayId>,
    /// The current replica's position.
    skip: u64,
    state: ReadState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadState {
    NeedsReplica,
    NeedsPage,
    InFlight(RequestId),
    Complete,
    Exhausted,
}

/// What a relay has responded to a query.
pub(super) enum Response {
    Answer { answer: Answer, has_quorum: bool },
    Overloaded,
    Refused,
}

impl Lookup {
    pub fn new(inbox: RevocationInbox) -> Self {
        Self { inbox, reads: BTreeMap::new(), hedge_time: None, deadline: None }
    }

    pub fn inbox(&self) -> &RevocationInbox {
        &self.inbox
    }

    pub fn topic(&self) -> Topic {
        self.inbox.topic()
    }

    /// Starts a read for each new relay, and again for one whose connection has changed.
    pub fn update_reads(&mut self, connections: &BTreeMap<RelayId, ConnectionId>) {
        self.reads.retain(|id, read| read.has_ended() || connections.get(&read.relay) == Some(id));
        for (&relay, &connection) in connections {
            if self.reads.values().all(|read| read.relay != relay) {
                let state = ReadState::NeedsReplica;
                self.reads.insert(
                    connection,
                    Read { relay, replicas: Vec::new(), overloaded_replica: None, skip: 0, state },
                );
            }
        }
    }

    /// Sends the next query through `connection`, if one is due.
    pub fn send_query(&mut self, connection: ConnectionId, links: &mut Links) -> Option<RequestId> {
        if self.reads.get(&connection)?.state == ReadState::NeedsReplica {
            let replica = self.select_replica(connection, links);
            let read = self.reads.get_mut(&connection)?;
            read.replicas.extend(replica);
            read.skip = 0;
            read.state = replica.map_or(ReadState::Exhausted, |_| ReadState::NeedsPage);
        }
        let read =
            self.reads.get_mut(&connection).filter(|read| read.state == ReadState::NeedsPage)?;
        let replica = Replica::Exactly(*read.replicas.last()?);
        let request_id = links.get_mut(connection)?.send_request(|request_id| DeviceFrame::Query {
            request_id,
            topic: self.inbox.topic(),
            wrap_hint: WrapHint([0; 4]),
            replica,
            query: Query::Read {
                range: Range { class: Class::Control, first: 0, last: 0 },
                skip: read.skip,
                end: None,
                max_bytes: if read.skip == 0 { FIRST_PAGE_BYTES } else { PAGE_BYTES },
            },
        });
        read.state = ReadState::InFlight(request_id);
        Some(request_id)
    }

    /// Advances the read that sent `request`, and appends the logs in `response` to `logs`.
    pub fn handle_response(
        &mut self,
        (connection, request_id): (ConnectionId, RequestId),
        response: Response,
        logs: &mut Vec<UserLog>,
    ) {
        let read = self.reads.get_mut(&connection);
        let Some(read) = read.filter(|read| read.state == ReadState::InFlight(request_id)) else {
            return;
        };
        read.state = match response {
            Response::Answer { answer: Answer::Read { envelopes, next }, has_quorum } => {
                let encodings = envelopes.expand().unwrap_or_default().into_iter();
                let envelopes = encodings.filter_map(|bytes| Envelope::parse(bytes).ok());
                logs.extend(envelopes.filter_map(|envelope| self.inbox.open_log(&envelope)));
                match next {
                    Some((_, skip)) if skip > read.skip => {
                        (read.skip, self.deadline) = (skip, None);
                        ReadState::NeedsPage
                    }
                    None if has_quorum => ReadState::Complete,
                    _ => ReadState::NeedsReplica,
                }
            }
            Response::Overloaded if read.is_relay_overloaded() => ReadState::NeedsPage,
            // The replica is asked once more, after the others.
            Response::Overloaded if read.overloaded_replica.is_none() => {
                read.overloaded_replica = read.replicas.pop();
                ReadState::NeedsReplica
            }
            Response::Answer { .. } | Response::Overloaded | Response::Refused => {
                ReadState::NeedsReplica
            }
        };
    }

    /// Returns whether a refusal of the query in flight would be due to the relay of `connection`.
    pub fn is_relay_overloaded(&self, connection: ConnectionId) -> bool {
        self.reads.get(&connection).is_some_and(Read::is_relay_overloaded)
    }

    /// Starts the timeouts that are due to run, with the round trip of `link`. None ends in an overload.
    pub fn start_timeouts(&mut self, link: &Link, overload_end_time: Time, now: Time) {
        if self.count_ended_reads() > 0 {
            let timeout = get_fallback_timeout(link.get_bounded_round_trip());
            for (time, timeout) in
                [(&mut self.hedge_time, link.get_timeout()), (&mut self.deadline, timeout)]
            {
                *time = Some(time.unwrap_or(now + timeout).max(overload_end_time));
            }
        }
    }

    /// Returns true if a further relay should replace one that withholds its evidence.
    pub fn needs_further_relay(&self, now: Time) -> bool {
        self.count_ended_reads() == self.reads.len().max(2)
            || self.hedge_time.is_some_and(|time| now >= time)
    }

    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        self.hedge_time.filter(|time| *time > now).into_iter().chain(self.deadline).min()
    }

    fn count_reachable_relays(&self, links: &Links) -> usize {
        let links_in_use = self.reads.keys().filter_map(|connection| links.get(*connection));
        let unreachable_count = links_in_use.map(|link| link.unreachable_relays.len()).min();
        links.directory().relays.len().saturating_sub(unreachable_count.unwrap_or(0))
    }

    fn count_ended_reads(&self) -> usize {
        self.reads.values().filter(|read| read.has_ended()).count()
    }

    /// Returns the outcome once there is one.
    pub fn get_outcome(&self, links: &Links, now: Time) -> Option<LookupOutcome> {
        let complete_reads = self.reads.iter().filter(|(_, it)| it.state == ReadState::Complete);
        let paths = complete_reads.filter_map(|(&connection, read)| {
            Some(Path { connection, relay: read.relay, replica: *read.replicas.last()? })
        });
        let is_confirmed = has_independent_paths(paths, count_replicas(links.directory()));
        let min_read_count = self.count_reachable_relays(links).clamp(2, MAX_PATH_COUNT);
        let has_ended = self.count_ended_reads() == self.reads.len().max(min_read_count)
            || self.deadline.is_some_and(|deadline| now >= deadline);
        match is_confirmed {
            true => (has_ended || !self.lacks_replica(links)).then_some(LookupOutcome::Complete),
            false => has_ended.then_some(LookupOutcome::Partial),
        }
    }

    /// Returns whether a relay reaches no read quorum. Two replicas of three then complete a lookup,
    /// but only after the device has dialed the third.
    pub fn lacks_replica(&self, links: &Links) -> bool {
        let mut links_in_use = self.reads.keys().filter_map(|connection| links.get(*connection));
        links_in_use.any(|link| !links.reaches_quorum(self.topic(), |id| link.reaches_relay(id)))
    }

    /// Prefers the replica set, and in it a replica that is on no other path, and then a primary one.
    fn select_replica(&self, connection: ConnectionId, links: &Links) -> Option<RelayId> {
        let (read, link) = (self.reads.get(&connection)?, links.get(connection)?);
        let is_shared = |replica: &RelayId| {
            let mut others = self.reads.values().filter(|other| other.relay != read.relay);
            others.any(|other| other.relay == *replica || other.replicas.last() == Some(replica))
        };
        let replicas = links.rank_replicas(self.inbox.topic()).into_iter().enumerate();
        let best = replicas
            .filter(|(_, replica)| !link.unreachable_relays.contains(replica))
            .take(PRIMARY_COUNT)
            .filter(|(_, replica)| !read.replicas.contains(replica))
            .min_by_key(|(rank, id)| {
                (
                    Some(*id) == read.overloaded_replica,
                    *rank >= REPLICA_COUNT,
                    is_shared(id),
                    *rank >= PRIMARY_COUNT,
                    *id != read.relay,
                )
            });
        best.map(|(_, replica)| replica)
    }
}

impl Read {
    /// One faulty replica can cause neither the relay's own refusal nor that of a second replica.
    fn is_relay_overloaded(&self) -> bool {
        self.replicas.last().is_some_and(|replica| {
            *replica == self.relay || self.overloaded_replica.is_some_and(|first| first != *replica)
        })
    }

    fn has_ended(&self) -> bool {
        matches!(self.state, ReadState::Complete | ReadState::Exhausted)
    }
}
