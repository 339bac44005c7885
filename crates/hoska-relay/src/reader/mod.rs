//! Answers queries and pulls from the store. Any number of readers run beside the holder.

use bytes::Bytes;
use hoska_wire::frame::MAX_BATCH_LENGTH;
use hoska_wire::query::{Answer, Difference, MAX_LISTED_IDS, MAX_PAGE_BYTES, Query, Range};
use hoska_wire::{
    Class, Digest, Envelope, Epoch, EventId, Fingerprint, ShortId, Topic, WrapHint, reconcile,
};

use crate::message::{HolderInput, Message, ReadJob, RouterInput, get_query_cost};
use crate::protocol::{
    ExpiryFilter, HolderAnswer, Listing, PULL_PAGE_BYTES, PeerFrame, PullRequest, PullResponse,
    ReplicationFrame,
};
use crate::storage::StorageError;
use crate::store::{Bucket, EventCursor, EventRow, Store};

type Result<T> = std::result::Result<T, StorageError>;

/// Trimming makes key events a hundred times smaller, so their pages are also limited by this.
const MAX_READ_BYTES: usize = 8 << 20;
const MAX_LISTED_BUCKETS: usize = 512;
/// The events that one scrub verifies.
const SCRUB_EVENT_COUNT: usize = 256;

/// Performs `job` and appends its results to `messages`.
pub(crate) fn run_job(store: &Store, job: ReadJob, messages: &mut Vec<Message>) -> Result<()> {
    let mut reader = Reader { store, damaged: Vec::new() };
    match job {
        ReadJob::Query { peer, request_id, topic, wrap_hint, query, is_complete } => {
            let answer = reader.answer_query(topic, wrap_hint, &query)?;
            let is_complete = is_complete && reader.damaged.is_empty();
            // Read after the answer, so that it covers whatever was deleted before that.
            let horizon = store.get_horizon(&topic)?;
            let result = Ok(HolderAnswer { is_complete, horizon, answer });
            let (frame, cost) = (PeerFrame::Answer { request_id, result }, get_query_cost(&query));
            messages.push(Message::Router(RouterInput::ReadDone { peer, frame, cost }));
        }
        ReadJob::Pull { peer, request_id, topic, request } => {
            let result = Ok(reader.answer_pull(topic, &request)?);
            let frame = PeerFrame::Replication(ReplicationFrame::Pulled { request_id, result });
            let cost = request.get_cost();
            messages.push(Message::Router(RouterInput::ReadDone { peer, frame, cost }));
        }
        ReadJob::Scrub(start) => {
            messages.push(Message::Holder(HolderInput::Scrubbed(reader.scrub(start)?)));
        }
    }
    if !reader.damaged.is_empty() {
        messages.push(Message::Holder(HolderInput::Damaged(reader.damaged)));
    }
    Ok(())
}

/// Returns the first IDs of `listing`, and the listing of the rest.
pub(crate) fn list_page(
    store: &Store,
    topic: Topic,
    listing: Listing,
    filter: ExpiryFilter,
) -> Result<(Vec<EventId>, Option<Listing>)> {
    let Listing { first, skip, last } = listing;
    let bounds =
        [EventCursor { topic, bucket: first, position: skip }, EventCursor::at_end(topic, last)];
    let rows = store.list_events(bounds, |count, _| count <= MAX_LISTED_IDS)?;
    let next = rows.get(MAX_LISTED_IDS).map(|(cursor, _)| Listing {
        first: cursor.bucket,
        skip: cursor.position,
        last,
    });
    let cutoff = store.get_time()?.saturating_sub(filter.max_age);
    let is_listed = |(EventCursor { bucket, .. }, row): &&(EventCursor, EventRow)| {
        bucket.class == Class::Control || bucket.epoch >= filter.horizon || row.stored_at >= cutoff
    };
    Ok((rows.iter().take(MAX_LISTED_IDS).filter(is_listed).map(|(_, row)| row.id).collect(), next))
}

struct Reader<'a> {
    store: &'a Store,
    /// The events that were left out because their records fail their checksums.
    damaged: Vec<(Topic, EventId)>,
}

/// The envelopes of one response.
struct Page {
    topic: Topic,
    /// `None` keeps all wraps.
    wrap_hint: Option<WrapHint>,
    envelopes: Vec<Bytes>,
    free_bytes: usize,
    read_bytes: usize,
}

impl Page {
    fn new(topic: Topic, wrap_hint: Option<WrapHint>, max_bytes: u32) -> Self {
        let free_bytes = max_bytes.min(MAX_PAGE_BYTES) as usize;
        Self { topic, wrap_hint, envelopes: Vec::new(), free_bytes, read_bytes: 0 }
    }

    /// Returns a predicate that accepts rows until they would fill the page, and one more.
    fn limit_rows(&self) -> impl FnMut(usize, &EventRow) -> bool + use<> {
        let (max_count, max_length) = (MAX_BATCH_LENGTH - self.envelopes.len(), self.free_bytes);
        let mut length = 0;
        move |count, row| {
            let is_accepted = count <= max_count && length <= max_length;
            length += row.location.length as usize;
            is_accepted
        }
    }

    /// Adds an envelope and returns true, unless the page is full.
    fn try_push(&mut self, id: EventId, bytes: Bytes) -> bool {
        let stored_length = bytes.len();
        let bytes =
            match self.wrap_hint.map(|hint| (hint, Envelope::parse_stored(id, bytes.clone()))) {
                Some((hint, Ok(envelope))) if envelope.key_seal().is_some() => {
                    envelope.trim_wraps(hint)
                }
                _ => bytes,
            };
        let is_full = bytes.len() > self.free_bytes
            || self.envelopes.len() == MAX_BATCH_LENGTH
            || self.read_bytes > MAX_READ_BYTES;
        if is_full && !self.envelopes.is_empty() {
            return false;
        }
        self.free_bytes = self.free_bytes.saturating_sub(bytes.len());
        self.read_bytes += stored_length;
        self.envelopes.push(bytes);
        true
    }
}

impl Reader<'_> {
    fn answer_query(&mut self, topic: Topic, wrap_hint: WrapHint, query: &Query) -> Result<Answer> {
        Ok(match *query {
            Query::Compare(ref ranges) => Answer::Compare(self.compare(topic, ranges)?),
            Query::Read { range, skip, max_bytes } => {
                let mut page = Page::new(topic, Some(wrap_hint), max_bytes);
                let next = self.read_range(&mut page, range, skip)?;
                Answer::Read { envelopes: page.envelopes.into_iter().collect(), next }
            }
            Query::List { class, epoch, skip } => {
                let ids = self.list_ids(topic, Bucket { class, epoch }, skip, MAX_LISTED_IDS)?;
                Answer::List(ids.iter().map(EventId::to_short).collect())
            }
            Query::ListExpired { first } => {
                Answer::ListExpired(self.store.list_expired(&topic, first, MAX_LISTED_IDS)?)
            }
            Query::Fetch { ref ids, max_bytes } => {
                let mut page = Page::new(topic, Some(wrap_hint), max_bytes);
                let searched_count = self.fetch(&mut page, ids)?;
                Answer::Fetch { envelopes: page.envelopes.into_iter().collect(), searched_count }
            }
        })
    }

    fn answer_pull(&mut self, topic: Topic, request: &PullRequest) -> Result<PullResponse> {
        Ok(match *request {
            PullRequest::Buckets(range) => {
                let mut digests = self.store.list_buckets(&topic, range, MAX_LISTED_BUCKETS + 1)?;
                let next = digests.get(MAX_LISTED_BUCKETS).map(|(bucket, _)| *bucket);
                digests.truncate(MAX_LISTED_BUCKETS);
                let summarize =
                    |(bucket, digest): (Bucket, Digest)| (bucket, digest.to_fingerprint());
                PullResponse::Buckets {
                    buckets: digests.into_iter().map(summarize).collect(),
                    next,
                }
            }
            PullRequest::Ids(listing, filter) => {
                let (ids, next) = list_page(self.store, topic, listing, filter)?;
                PullResponse::Ids { ids, next }
            }
            PullRequest::Events(ref ids) => {
                let mut page = Page::new(topic, None, PULL_PAGE_BYTES);
                let ids: Vec<ShortId> = ids.iter().map(EventId::to_short).collect();
                let searched_count = self.fetch(&mut page, &ids)?;
                PullResponse::Events {
                    envelopes: page.envelopes.into_iter().collect(),
                    searched_count,
                }
            }
        })
    }

    fn compare(&self, topic: Topic, ranges: &[(Range, Fingerprint)]) -> Result<Vec<Difference>> {
        let mut digests: [Vec<(Epoch, Digest)>; Class::ALL.len()] = Default::default();
        for class in Class::ALL {
            let bounds = ranges.iter().filter(|(range, _)| range.class == class);
            let bounds = bounds.map(|(range, _)| [range.first, range.last]);
            if let Some(bounds) = bounds.reduce(|all, one| [all[0].min(one[0]), all[1].max(one[1])])
            {
                let bounds = bounds.map(|epoch| Bucket { class, epoch });
                let mut buckets = self.store.list_buckets(&topic, bounds, usize::MAX)?;
                self.store.damaged.mask_digests(topic, &mut buckets);
                digests[class as usize] =
                    buckets.into_iter().map(|(bucket, sum)| (bucket.epoch, sum)).collect();
            }
        }
        let compare_range = |&(range @ Range { class, .. }, fingerprint): &(Range, Fingerprint)| {
            reconcile::compare_range(
                range,
                fingerprint,
                &digests[class as usize],
                |epoch, count| self.sum_prefix(topic, Bucket { class, epoch }, count),
            )
        };
        ranges.iter().map(compare_range).collect()
    }

    fn list_ids(
        &self,
        topic: Topic,
        bucket: Bucket,
        skip: u64,
        limit: usize,
    ) -> Result<Vec<EventId>> {
        let mut ids = self.store.list_ids(topic, bucket, skip, limit)?;
        self.store.damaged.mask_ids(topic, &mut ids);
        Ok(ids)
    }

    fn sum_prefix(&self, topic: Topic, bucket: Bucket, count: u64) -> Result<Digest> {
        let mut digest = Digest::default();
        for skip in (0..count).step_by(MAX_LISTED_IDS) {
            let limit = (count - skip).min(MAX_LISTED_IDS as u64) as usize;
            digest += self.list_ids(topic, bucket, skip, limit)?.into_iter().sum::<Digest>();
        }
        Ok(digest)
    }

    /// Fills `page` and returns the position of the first event that did not fit.
    fn read_range(
        &mut self,
        page: &mut Page,
        range: Range,
        skip: u64,
    ) -> Result<Option<(Epoch, u64)>> {
        let [first, last] =
            [range.first, range.last].map(|epoch| Bucket { class: range.class, epoch });
        let mut start = EventCursor { topic: page.topic, bucket: first, position: skip };
        loop {
            let bounds = [start, EventCursor::at_end(page.topic, last)];
            let (cursors, rows): (Vec<_>, Vec<_>) =
                self.store.list_events(bounds, page.limit_rows())?.into_iter().unzip();
            let Some(last_cursor) = cursors.last() else { return Ok(None) };
            if let Some(cursor) = cursors.get(self.fill_page(page, &rows)) {
                return Ok(Some((cursor.bucket.epoch, cursor.position)));
            }
            start = EventCursor { position: last_cursor.position + 1, ..*last_cursor };
        }
    }

    /// Fills `page` and returns how many of `ids` it covers.
    fn fetch(&mut self, page: &mut Page, ids: &[ShortId]) -> Result<u32> {
        let mut next_index = 0;
        while next_index < ids.len() {
            let (mut accept, mut id_indexes, mut rows) =
                (page.limit_rows(), Vec::new(), Vec::new());
            let mut has_room = true;
            while has_room && let Some(id) = ids.get(next_index) {
                for row in self.store.find_events(&page.topic, *id)? {
                    has_room &= accept(rows.len(), &row);
                    id_indexes.push(next_index);
                    rows.push(row);
                }
                next_index += 1;
            }
            if let Some(&index) = id_indexes.get(self.fill_page(page, &rows)) {
                // Events that share a short ID and exceed a page must not stall the requester.
                return Ok(index.max(1) as u32);
            }
        }
        Ok(ids.len() as u32)
    }

    /// Adds the envelopes of `rows` to `page`, and returns how many rows it consumed.
    fn fill_page(&mut self, page: &mut Page, rows: &[EventRow]) -> usize {
        let envelopes = rows.iter().zip(self.store.read_envelopes(rows));
        let consumed = envelopes.map_while(|(row, bytes)| match bytes {
            Some(bytes) => page.try_push(row.id, bytes).then_some(()),
            None => {
                self.damaged.push((page.topic, row.id));
                Some(())
            }
        });
        consumed.count()
    }

    /// Verifies some records from `start`, and returns where to continue.
    fn scrub(&mut self, start: EventCursor) -> Result<EventCursor> {
        let (mut length, mut has_more) = (0, false);
        let accept = |count, row: &EventRow| {
            length += row.location.length as usize;
            has_more = count >= SCRUB_EVENT_COUNT || length > MAX_READ_BYTES;
            !has_more
        };
        let (cursors, rows): (Vec<_>, Vec<_>) =
            self.store.list_events([start, EventCursor::LAST], accept)?.into_iter().unzip();
        for (index, bytes) in self.store.read_envelopes(&rows).iter().enumerate() {
            if bytes.is_none() {
                self.damaged.push((cursors[index].topic, rows[index].id));
            }
        }
        let to_next = |last: &EventCursor| EventCursor { position: last.position + 1, ..*last };
        // Waiting for an empty page would never end while the last topic receives events.
        Ok(cursors.last().filter(|_| has_more).map_or(EventCursor::FIRST, to_next))
    }
}
