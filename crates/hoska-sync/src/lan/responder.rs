//! Answers queries from a device's store, as a relay does from its own. The order within an epoch
//! is that of the IDs, and key events keep their wraps so that the requester can upload them.

use bytes::Bytes;
use hoska_wire::frame::MAX_BATCH_LENGTH;
use hoska_wire::query::{Answer, MAX_COMPARE_RANGES, MAX_LISTED_IDS, MAX_PAGE_BYTES, Query, Range};
use hoska_wire::reconcile::{compare_range, select_digests};
use hoska_wire::{Digest, Epoch, EventId, Seal, Topic};

use crate::store::{PeerStore, Presence};
use hoska_base::Error;

/// Events are loaded this many at a time, which bounds what is loaded and does not fit.
const LOAD_COUNT: usize = 16;

struct Page {
    topic: Topic,
    envelopes: Vec<Bytes>,
    free_bytes: usize,
}

impl Page {
    fn new(topic: Topic, max_bytes: u32) -> Self {
        Self { topic, envelopes: Vec::new(), free_bytes: max_bytes.min(MAX_PAGE_BYTES) as usize }
    }

    /// Adds the events `ids` and returns the index of the first that does not fit.
    fn fill(
        &mut self,
        store: &mut impl PeerStore,
        ids: &[EventId],
    ) -> Result<Option<usize>, Error> {
        for chunk in ids.chunks(LOAD_COUNT) {
            let envelopes = store.load_envelopes(chunk)?;
            for envelope in envelopes.iter().filter(|envelope| envelope.topic() == self.topic) {
                // The peer would upload it as an import, and it cannot authenticate a notice either.
                if matches!(envelope.header().seal, Seal::Inbox { .. })
                    && store.list_presences(&[envelope.id()])? == [Presence::OpaqueFromRelay]
                {
                    continue;
                }
                let length = envelope.bytes().len();
                let is_full = length > self.free_bytes || self.envelopes.len() == MAX_BATCH_LENGTH;
                if is_full && !self.envelopes.is_empty() {
                    return Ok(ids.iter().position(|id| *id == envelope.id()));
                }
                self.free_bytes = self.free_bytes.saturating_sub(length);
                self.envelopes.push(envelope.bytes().clone());
            }
        }
        Ok(None)
    }

    /// Adds up to `max_count` ancestors of `id`, parent first.
    fn add_ancestors(
        &mut self,
        store: &mut impl PeerStore,
        mut id: EventId,
        max_count: u16,
    ) -> Result<(), Error> {
        for _ in 0..max_count {
            let child = store.load_envelopes(&[id])?.pop().filter(|it| it.topic() == self.topic);
            match child.and_then(|child| child.header().get_parent()) {
                Some(parent) if self.fill(store, &[parent])?.is_none() => id = parent,
                _ => break,
            }
        }
        Ok(())
    }
}

/// Loads about `max_bytes` of the events `ids`, and returns them with the number of IDs that it covers.
pub(super) fn load_page(
    store: &mut impl PeerStore,
    topic: Topic,
    ids: &[EventId],
    max_bytes: u32,
) -> Result<(Vec<Bytes>, usize), Error> {
    let mut page = Page::new(topic, max_bytes);
    let count = page.fill(store, ids)?.unwrap_or(ids.len());
    Ok((page.envelopes, count))
}

/// Returns `None` for a query that exceeds a limit.
pub(super) fn answer_query(
    store: &mut impl PeerStore,
    topic: Topic,
    query: Query,
) -> Result<Option<Answer>, Error> {
    Ok(Some(match query {
        Query::Compare(ranges) if ranges.len() <= MAX_COMPARE_RANGES => {
            let compare = |(range @ Range { class, .. }, fingerprint)| {
                let digests = store.list_digests(topic, class)?;
                compare_range(range, fingerprint, &digests, |epoch, count| {
                    Ok(store.list_ids(topic, class, epoch)?.into_iter().take(count as usize).sum())
                })
            };
            Answer::Compare(ranges.into_iter().map(compare).collect::<Result<_, Error>>()?)
        }
        // A peer gets no live events, so it needs those after `end` too.
        Query::Read { range, skip, end: _, max_bytes } => {
            let mut page = Page::new(topic, max_bytes);
            let next = read_range(store, &mut page, range, skip)?;
            Answer::Read { envelopes: page.envelopes.into_iter().collect(), next }
        }
        Query::List { class, epoch, skip } => {
            let ids = store.list_ids(topic, class, epoch)?;
            let skipped = ids.iter().take(skip as usize).copied().sum::<Digest>().to_fingerprint();
            let ids = ids.iter().skip(skip as usize).take(MAX_LISTED_IDS);
            Answer::List { skipped, ids: ids.map(EventId::to_short).collect() }
        }
        Query::Fetch { ids, ancestor_count, max_bytes } if ids.len() <= MAX_LISTED_IDS => {
            let (mut page, mut searched_count) = (Page::new(topic, max_bytes), 0);
            let mut matches = Vec::new();
            for &id in &ids {
                matches = store.expand_id(id)?;
                if page.fill(store, &matches)?.is_some() {
                    break;
                }
                searched_count += 1;
            }
            if let Some(id) = matches.pop().filter(|_| searched_count as usize == ids.len()) {
                page.add_ancestors(store, id, ancestor_count)?;
            }
            Answer::Fetch { envelopes: page.envelopes.into_iter().collect(), searched_count }
        }
        Query::ListExpired { .. } => Answer::ListExpired(Vec::new()),
        Query::ListTombstones(_) => Answer::ListTombstones(Vec::new()),
        Query::Compare(_) | Query::Fetch { .. } => return Ok(None),
    }))
}

/// Fills `page` and returns the position of the first event that does not fit.
fn read_range(
    store: &mut impl PeerStore,
    page: &mut Page,
    range: Range,
    skip: u64,
) -> Result<Option<(Epoch, u64)>, Error> {
    let digests = store.list_digests(page.topic, range.class)?;
    for &(epoch, _) in select_digests(&digests, range) {
        let skip = if epoch == range.first { skip } else { 0 };
        let ids = store.list_ids(page.topic, range.class, epoch)?;
        if let Some(index) = page.fill(store, ids.get(skip as usize..).unwrap_or_default())? {
            return Ok(Some((epoch, skip + index as u64)));
        }
    }
    Ok(None)
}
