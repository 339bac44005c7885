//! The items of download work. Each is one query.

use std::collections::BTreeMap;

use hoska_wire::expiry::{ExpiredEpoch, TombstoneRange};
use hoska_wire::query::{MAX_LISTED_IDS, MAX_PAGE_BYTES, Query, Range};
use hoska_wire::{Class, Digest, Epoch, EventId, Fingerprint, RelayId, ShortId, Topic, WrapHint};

use crate::ConnectionId;
use crate::path::Path;

/// What a query counts in the windows, apart from ranges, IDs and envelopes. Its own bytes count
/// four times, because uplinks are that much slower.
pub(super) const QUERY_OVERHEAD: usize = 380;
/// The same for one range and its difference.
const COMPARISON_LENGTH: usize = 110;

/// A shorter history of control events fits into one window, and so into one answer.
const MIN_SPLIT_PAGE_COUNT: u64 = 4;

/// The payload of one packet. A transfer of this length costs little.
pub(super) const PACKET_LENGTH: usize = 1400;

/// Tasks are numbered in the order of their creation.
pub(super) type TaskId = u64;

/// Identifies a round within its topic.
pub(super) type RoundKey = (Class, Path);

/// The size of a page.
#[derive(Clone, Copy)]
pub(super) struct PageSize {
    pub length: usize,
    /// The mean length of recent envelopes.
    pub event_length: usize,
}

impl PageSize {
    pub fn count_events(self) -> usize {
        (self.length / self.event_length).clamp(1, MAX_LISTED_IDS)
    }
}

#[derive(Clone)]
pub(super) struct Task {
    pub id: TaskId,
    pub topic: Topic,
    pub wrap_hint: WrapHint,
    /// The round that is unfinished until this task is, or `None` for a single fetch.
    pub round: Option<RoundKey>,
    /// The number of newer parts of the same backlog. Topics take turns by rank. Behind a queue
    /// at the edge, the fetches of announced events have the highest ranks, newest first.
    pub rank: u32,
    pub work: Work,
}

#[derive(Clone)]
pub(super) enum Work {
    Compare(Vec<(Range, Fingerprint)>),
    List(Listing),
    ListExpired(Range),
    ListTombstones(TombstoneListing),
    Read(Read),
    Fetch(Fetch),
    /// Asks the round's own replica for key events whose stored copies lack the device's wrap.
    FetchWraps(Vec<ShortId>),
}

/// A download of all events in a range.
#[derive(Clone, Copy)]
pub(super) struct Read {
    pub range: Range,
    /// Replicas store events in nearly the same order, so at another one it is a good guess.
    pub skip: u64,
    pub end: Option<u64>,
    pub expected_count: u64,
    /// Whether to list a single epoch and fetch its unknown IDs. Unlike the pages of a read, those
    /// can be fetched in any order and on any path.
    pub is_listed: bool,
}

/// A list that finds the difference within one epoch, in both directions.
#[derive(Clone)]
pub(super) struct Listing {
    pub class: Class,
    pub epoch: Epoch,
    pub skip: u64,
    /// Whether the device may lack events before `skip`.
    pub is_guess: bool,
    /// The replica's count of the epoch when it was compared.
    pub expected_count: u64,
    /// The device's events when the list began.
    pub digest: Digest,
    /// The device's events that the replica has not listed so far.
    pub unlisted: BTreeMap<ShortId, EventId>,
}

/// A download of the tombstones that one page of expired epochs has announced.
#[derive(Clone)]
pub(super) struct TombstoneListing {
    pub range: TombstoneRange,
    pub remaining_count: u64,
    /// The epochs that are recorded as listed at the end.
    pub epochs: Vec<ExpiredEpoch>,
    /// The expired epochs after that page.
    pub next_epochs: Range,
}

/// A download of particular events.
#[derive(Clone, Default)]
pub(super) struct Fetch {
    pub ids: Vec<ShortId>,
    /// How many ancestors of the last one to download with it.
    pub ancestor_count: u16,
    /// Those of `ids` that have been committed since the query was sent.
    pub committed_ids: Vec<ShortId>,
    /// The paths that have not supplied them.
    pub tried_paths: Vec<Path>,
    /// The connection that has named them, if the edge should have delivered them.
    pub announcer: Option<ConnectionId>,
    /// A relay to ask besides the topic's usual replicas.
    pub extra_replica: Option<RelayId>,
    /// Whether all paths have been asked before, so that the events may not exist.
    pub is_repeated: bool,
    /// Shared by the parts of one single fetch.
    pub first_task_id: TaskId,
    /// Whether one of those has supplied a chunk of a file. An ID does not show the class.
    pub has_chunks: bool,
}

impl Fetch {
    /// Returns a fetch of those of `ids` that are still missing.
    pub fn select_ids(&self, mut ids: Vec<ShortId>) -> Self {
        ids.retain(|id| !self.committed_ids.contains(id));
        Self { ids, committed_ids: Vec::new(), tried_paths: self.tried_paths.clone(), ..*self }
    }

    /// Returns whether `path` is worth asking.
    pub fn accepts_path(&self, path: Path) -> bool {
        let has_tried =
            |is_similar: &dyn Fn(&Path) -> bool| self.tried_paths.iter().any(is_similar);
        let is_redundant = self.is_repeated
            && has_tried(&|other| other.replica == path.replica)
            && has_tried(&|other| other.connection == path.connection);
        !is_redundant && !self.tried_paths.contains(&path)
    }
}

impl Task {
    /// Returns a task for the same round. It gets its own ID when it is queued.
    pub fn derive(&self, work: Work) -> Self {
        Self { work, ..*self }
    }

    /// Lists its round, or all that share this first comparison.
    pub fn list_rounds(&self) -> Vec<RoundKey> {
        let (Work::Compare(ranges), Some((_, path))) = (&self.work, self.round) else {
            return Vec::from_iter(self.round);
        };
        ranges
            .chunk_by(|left, right| left.0.class == right.0.class)
            .map(|chunk| (chunk[0].0.class, path))
            .collect()
    }

    /// Removes the events that have arrived otherwise, and returns false if a fetch has none left.
    pub fn remove_committed_ids(&mut self) -> bool {
        let Work::Fetch(fetch) = &mut self.work else { return true };
        let ids = std::mem::take(&mut fetch.ids);
        *fetch = fetch.select_ids(ids);
        !fetch.ids.is_empty()
    }

    pub fn get_queue_key(&self) -> (Class, u32, TaskId) {
        (self.get_class(), self.rank, self.id)
    }

    /// Returns whether only the path of its round can perform it.
    pub fn is_bound(&self) -> bool {
        !matches!(self.work, Work::Read(_) | Work::Fetch(_))
    }

    /// A single fetch unblocks held events, so it goes ahead of any backlog of messages, unless it
    /// is repeated. A file takes turns with those, and leaves the windows to urgent messages.
    pub fn get_class(&self) -> Class {
        match self.work {
            Work::Fetch(Fetch { is_repeated: true, .. }) => Class::Bulk,
            Work::Fetch(Fetch { has_chunks: true, .. }) => Class::Message,
            Work::Compare(_) => Class::Control,
            _ => self.round.map_or(Class::Urgent, |(class, _)| class),
        }
    }

    pub fn count_events(&self) -> u64 {
        match &self.work {
            Work::Read(read) => read.expected_count,
            Work::Fetch(fetch) => fetch.ids.len() as u64 + u64::from(fetch.ancestor_count),
            Work::FetchWraps(ids) => ids.len() as u64,
            Work::Compare(_) | Work::List(_) | Work::ListExpired(_) | Work::ListTombstones(_) => 0,
        }
    }

    /// Estimates the bytes of the query and its answer.
    pub fn estimate_length(&self, page: PageSize) -> usize {
        let get_list_length =
            |count: u64| count.min(MAX_LISTED_IDS as u64) as usize * size_of::<ShortId>();
        QUERY_OVERHEAD
            + match &self.work {
                Work::Compare(ranges) => COMPARISON_LENGTH * ranges.len(),
                Work::ListExpired(range) => 2 * get_list_length((range.last - range.first).into()),
                Work::ListTombstones(listing) => get_list_length(listing.remaining_count),
                Work::List(list) => get_list_length(list.expected_count.saturating_sub(list.skip)),
                Work::Read(read) if read.is_listed => get_list_length(read.expected_count),
                Work::Read(_) | Work::Fetch(_) | Work::FetchWraps(_) => {
                    let length = self.count_events().saturating_mul(page.event_length as u64);
                    length.min(page.length.max(page.event_length) as u64) as usize
                }
            }
    }

    /// Reduces the task to about one page and returns the rest, which can be read in parallel.
    /// Of messages it keeps the newest. Control events are read in order, because each depends on
    /// earlier ones. A joiner holds them all until its own key, so it reads two halves in parallel.
    pub fn split_off_rest(&mut self, page: PageSize) -> Option<Self> {
        let (page_count, mut rank) = (page.count_events(), self.rank);
        let rest = match &mut self.work {
            Work::Read(read) if read.range.class == Class::Control => {
                let is_whole_history =
                    (read.range.first, read.skip) == (0, 0) && read.range.last > 0;
                if !is_whole_history
                    || read.expected_count <= MIN_SPLIT_PAGE_COUNT * page_count as u64
                {
                    return None;
                }
                let range = Range { first: read.range.last / 2 + 1, ..read.range };
                read.expected_count = read.expected_count.div_ceil(2);
                let later_half = Read { range, ..*read };
                (read.range.last, read.end) = (range.first - 1, None);
                Work::Read(later_half)
            }
            Work::Read(read) => {
                let epoch_count = u64::from(read.range.last - read.range.first) + 1;
                let count_per_epoch = read.expected_count.div_ceil(epoch_count).max(1);
                let kept_epoch_count = (page_count as u64 / count_per_epoch).max(1);
                if kept_epoch_count >= epoch_count {
                    return None;
                }
                let range =
                    Range { last: read.range.last - kept_epoch_count as Epoch, ..read.range };
                let older_count =
                    read.expected_count.saturating_sub(kept_epoch_count * count_per_epoch);
                read.range.first = range.last + 1;
                read.expected_count -= older_count;
                rank = rank.saturating_add(1);
                Work::Read(Read {
                    range,
                    skip: std::mem::take(&mut read.skip),
                    end: None,
                    expected_count: older_count.max(1),
                    ..*read
                })
            }
            Work::Fetch(fetch) if fetch.ids.len() > page_count => {
                let ids = if matches!(self.round, Some((Class::Control, _))) {
                    fetch.ids.split_off(page_count)
                } else {
                    let newest = fetch.ids.split_off(fetch.ids.len() - page_count);
                    std::mem::replace(&mut fetch.ids, newest)
                };
                Work::Fetch(fetch.select_ids(ids))
            }
            _ => return None,
        };
        Some(Self { rank, ..self.derive(rest) })
    }

    /// Lists an epoch of more than `max_count` events, whose pages would be sequential.
    pub fn convert_long_read(&mut self, max_count: usize) {
        if let Work::Read(read) = &mut self.work {
            read.is_listed |= read.expected_count > max_count as u64;
            read.is_listed &= read.range.first == read.range.last;
        }
    }

    pub fn build_query(&self, page: PageSize) -> Query {
        // A remainder costs a round trip, but unexpectedly long events must not fill the link.
        let max_bytes = (2 * page.length).min(MAX_PAGE_BYTES as usize) as u32;
        match &self.work {
            Work::Compare(ranges) => Query::Compare(ranges.clone()),
            &Work::Read(Read { range, skip, is_listed: true, .. }) => {
                Query::List { class: range.class, epoch: range.first, skip }
            }
            &Work::Read(Read { range, skip, end, .. }) => {
                // A short read reserves little of the window, so its page must be short too.
                let max_bytes = max_bytes.min(2 * self.estimate_length(page) as u32);
                Query::Read { range, skip, end, max_bytes }
            }
            &Work::List(Listing { class, epoch, skip, .. }) => Query::List { class, epoch, skip },
            Work::ListExpired(range) => Query::ListExpired { first: range.first },
            Work::ListTombstones(listing) => Query::ListTombstones(listing.range),
            &Work::Fetch(Fetch { ref ids, ancestor_count, .. }) => {
                Query::Fetch { ids: ids.clone(), ancestor_count, max_bytes }
            }
            Work::FetchWraps(ids) => {
                Query::Fetch { ids: ids.clone(), ancestor_count: 0, max_bytes }
            }
        }
    }
}
