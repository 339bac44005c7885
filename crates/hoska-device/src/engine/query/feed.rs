//! The feed, and the states of events.

use hoska_gate::{Condition, Entry, Outcome, State};
use hoska_wire::envelope::{Preamble, SealKind};
use hoska_wire::{Class, EventId};

use super::check_limit;
use crate::Error;
use crate::engine::Engine;
use crate::engine::store::decode;
use crate::engine::store::records::{Annotation, parse_envelope};
use crate::engine::transaction::{Facet, Transaction};
use crate::model::{
    Change, EventKind, EventState, FeedEntry, Missing, MissingReason, Sequence, Status,
};

/// The envelopes that are in memory at once while a page of the feed is read.
const MAX_READ_BYTES: usize = 1 << 20;

impl Engine {
    /// Reads up to `limit` entries with a sequence above `after`.
    pub fn read_feed(
        &mut self,
        mut after: Sequence,
        limit: usize,
    ) -> Result<Vec<FeedEntry>, Error> {
        check_limit(limit)?;
        let last_sequence = self.get_feed_sequence();
        let mut entries = Vec::new();
        self.transact(|transaction| {
            while entries.len() < limit && after < last_sequence {
                let page =
                    transaction.gate.read_feed(after, limit - entries.len(), MAX_READ_BYTES)?;
                let last = page.last().map_or(after, |entry| entry.sequence);
                let duplicates = transaction.list_duplicate_entries(after, last)?;
                for entry in page {
                    after = entry.sequence;
                    let is_duplicate = duplicates.binary_search(&after).is_ok();
                    entries.push(transaction.present_entry(entry, is_duplicate)?);
                }
            }
            Ok(entries)
        })
    }

    /// Returns the state of a received event.
    pub fn get_event_state(&mut self, event_id: EventId) -> Result<EventState, Error> {
        match self.transact(|transaction| Ok(transaction.gate.get_state(event_id)?))? {
            Some(State::Held) => Ok(EventState::Held),
            Some(State::Expired) => Ok(EventState::Expired),
            Some(State::Settled(Outcome::Applied)) => Ok(EventState::Applied),
            Some(State::Settled(Outcome::Opaque)) => Ok(EventState::Opaque),
            Some(State::Settled(Outcome::Rejected)) => Ok(EventState::Rejected),
            None => Err(Error::from_unknown_id("event", event_id)),
        }
    }

    /// Returns the counts of events by state and of outstanding work.
    pub fn get_status(&mut self) -> Result<Status, Error> {
        let query = "SELECT (SELECT count(*) FROM uploads WHERE is_own)
                     + (SELECT count(*) FROM operations WHERE state < 3 AND state = 0)";
        let counts = self.gate.get_counts();
        Ok(Status {
            applied: counts.applied,
            opaque: counts.opaque,
            held: counts.held,
            rejected: counts.rejected,
            expired: counts.expired,
            pending: counts.pending,
            unsaved: self.connection.prepare_cached(query)?.query_row([], |row| row.get(0))?,
            sequence: counts.last_sequence,
        })
    }

    /// Lists up to `limit` root causes of held events.
    pub fn list_missing(&mut self, limit: usize) -> Result<Vec<Missing>, Error> {
        check_limit(limit)?;
        let roots = self.transact(|transaction| Ok(transaction.gate.list_roots(limit)?))?;
        let missing = roots.into_iter().map(|(root, waiting_count)| Missing {
            event_id: root.condition.id,
            group_id: root.topic,
            reason: match root.condition.facet {
                Condition::SETTLED => MissingReason::Event,
                Facet::LINK => MissingReason::Link,
                Facet::MEMBERSHIP => MissingReason::Quota,
                _ => MissingReason::Key,
            },
            waiting_count,
            request_count: root.request_count,
        });
        Ok(missing.collect())
    }
}

impl Transaction<'_> {
    fn present_entry(&self, entry: Entry, is_duplicate: bool) -> Result<FeedEntry, Error> {
        let Entry { sequence, change, id, annotation, mut payload } = entry;
        let (mut dependencies, mut reason) = (Vec::new(), None);
        let change = match change {
            hoska_gate::Change::Applied => {
                let envelope = parse_envelope(id, payload.clone())?;
                dependencies.extend(envelope.header().iter_dependencies());
                // The key's view implies the group and the grant, so the header omits them.
                if let Annotation::Message { grant, .. } | Annotation::Chunk { grant } =
                    decode(&annotation)?
                {
                    let create_id = EventId(envelope.topic().0);
                    dependencies.push(create_id);
                    dependencies.extend((grant != create_id).then_some(grant));
                }
                Change::Applied
            }
            hoska_gate::Change::Opaque => {
                dependencies.extend(parse_envelope(id, payload.clone())?.header().key_id());
                Change::Opaque
            }
            hoska_gate::Change::Rejected => {
                reason = Some(String::from_utf8(annotation).map_err(Error::from_corruption)?);
                Change::Rejected
            }
            hoska_gate::Change::Expired => Change::Expired,
            hoska_gate::Change::Flagged => {
                payload = self.gate.find_payload(id)?.unwrap_or_default();
                Change::Flagged
            }
        };
        let preamble = Preamble::parse(id, &payload).map_err(Error::from_corruption)?;
        let kind = match (preamble.seal_kind, preamble.class) {
            (SealKind::Root, _) => EventKind::Create,
            (SealKind::Key, _) => EventKind::Key,
            (SealKind::Inbox, _) => EventKind::Notice,
            (SealKind::Member, Class::Control) => EventKind::Membership,
            (SealKind::Member, Class::Urgent | Class::Message) => EventKind::Message,
            (SealKind::Member, Class::Bulk) => EventKind::Chunk,
        };
        let group_id = (kind != EventKind::Notice).then_some(preamble.topic);
        Ok(FeedEntry {
            sequence,
            change,
            event_id: id,
            kind,
            group_id,
            dependencies,
            reason,
            is_duplicate,
        })
    }
}
