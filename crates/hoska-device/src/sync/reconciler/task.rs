//! The unit of catch-up: one query to one holder.

use std::collections::BTreeMap;

use hoska_wire::frame::Holder;
use hoska_wire::query::{MAX_LISTED_IDS, MAX_PAGE_BYTES, Query, Range};
use hoska_wire::{Class, Epoch, EventId, Fingerprint, ShortId, Topic, WrapHint};

/// The assumed length of a difference, per range.
const EXPECTED_DIFFERENCE_LENGTH: usize = 32;
const MIN_FETCH_LENGTH: usize = 8 << 10;

/// The size of a page.
#[derive(Clone, Copy)]
pub(super) struct PageSize {
    pub length: usize,
    /// The mean length of recent envelopes.
    pub event_length: usize,
}

impl PageSize {
    fn count_events(self) -> usize {
        (self.length / self.event_length).clamp(1, MAX_LISTED_IDS)
    }
}

pub(super) struct Task {
    pub topic: Topic,
    pub wrap_hint: WrapHint,
    pub holder: Holder,
    /// The classes whose rounds are unfinished until this task is. Empty for a single fetch.
    pub classes: Vec<Class>,
    /// The number of newer parts of the same backlog. Topics take turns by rank.
    pub rank: u32,
    pub work: Work,
}

pub(super) enum Work {
    Compare(Vec<(Range, Fingerprint)>),
    Read { range: Range, skip: u64, end: Option<u64>, expected_count: u64 },
    List(Listing),
    Fetch(Fetch),
    ListExpired(Range),
}

pub(super) struct Listing {
    pub class: Class,
    pub epoch: Epoch,
    pub skip: u64,
    /// Whether the device may lack events before `skip`.
    pub is_guess: bool,
    /// The holder's count of the epoch when it was compared.
    pub expected_count: u64,
    /// The device's events that the holder has not listed so far.
    pub unlisted: BTreeMap<ShortId, EventId>,
}

/// A request for particular events.
#[derive(Clone, Default)]
pub struct Fetch {
    pub ids: Vec<ShortId>,
    /// The holders to ask, last first, for what the current one lacks.
    pub fallbacks: Vec<Holder>,
    /// Whether the edge should have delivered these events.
    pub is_audit: bool,
    /// Whether to try the other connection for what no holder supplies through this one.
    pub has_second_route: bool,
    /// Whether both connections have been asked before, so that the events may not exist.
    pub is_repeated: bool,
    /// Whether to stop after one page, which measures the connection.
    pub is_probe: bool,
}

impl Task {
    /// Returns a task for the same rounds and holder.
    pub fn derive(&self, work: Work) -> Self {
        Self { classes: self.classes.clone(), work, ..*self }
    }

    /// A single fetch unblocks held events, so it goes ahead of any backlog of messages, unless it
    /// is repeated.
    pub fn get_priority(&self) -> Class {
        match self.work {
            Work::Compare(_) => Class::Control,
            Work::Fetch(Fetch { is_repeated: true, .. }) => Class::Bulk,
            _ => self.classes.first().copied().unwrap_or(Class::Urgent),
        }
    }

    pub fn count_events(&self) -> u64 {
        match &self.work {
            Work::Read { expected_count, .. } => *expected_count,
            Work::Fetch(fetch) => fetch.ids.len() as u64,
            Work::Compare(_) | Work::List(_) | Work::ListExpired(_) => 0,
        }
    }

    pub fn estimate_answer_length(&self, page: PageSize) -> usize {
        match &self.work {
            Work::Compare(ranges) => EXPECTED_DIFFERENCE_LENGTH * (1 + ranges.len()),
            Work::ListExpired(range) => {
                ((range.last - range.first) as usize + 1).min(MAX_LISTED_IDS) * size_of::<Epoch>()
            }
            Work::List(listing) => {
                listing.expected_count.saturating_sub(listing.skip).min(MAX_LISTED_IDS as u64)
                    as usize
                    * size_of::<ShortId>()
            }
            Work::Read { .. } | Work::Fetch(_) => {
                let length = self.count_events().saturating_mul(page.event_length as u64);
                length.min(page.length as u64) as usize
            }
        }
    }

    /// Reduces the task to about one page and returns the rest, which can be read in parallel.
    /// Of messages it keeps the newest epochs. Control events are read in order, because each
    /// depends on earlier ones.
    pub fn split_off_rest(&mut self, page: PageSize) -> Option<Self> {
        let (page_count, mut rank) = (page.count_events(), self.rank);
        let rest = match &mut self.work {
            Work::Read { range, skip, expected_count, .. } if range.class != Class::Control => {
                let epoch_count = u64::from(range.last - range.first) + 1;
                let count_per_epoch = expected_count.div_ceil(epoch_count).max(1);
                let kept_epoch_count = (page_count as u64 / count_per_epoch).max(1);
                if kept_epoch_count >= epoch_count {
                    return None;
                }
                let older = Range { last: range.last - kept_epoch_count as Epoch, ..*range };
                let older_count = expected_count.saturating_sub(kept_epoch_count * count_per_epoch);
                range.first = older.last + 1;
                *expected_count -= older_count;
                let skip = std::mem::take(skip);
                rank = rank.saturating_add(1);
                Work::Read { range: older, skip, end: None, expected_count: older_count.max(1) }
            }
            Work::Fetch(fetch) if fetch.is_probe => {
                fetch.ids.truncate(page_count);
                return None;
            }
            Work::Fetch(fetch) if fetch.ids.len() > page_count => {
                let ids = match self.classes[..] {
                    [Class::Urgent | Class::Message] => {
                        let newest = fetch.ids.split_off(fetch.ids.len() - page_count);
                        std::mem::replace(&mut fetch.ids, newest)
                    }
                    _ => fetch.ids.split_off(page_count),
                };
                Work::Fetch(Fetch { ids, fallbacks: fetch.fallbacks.clone(), ..*fetch })
            }
            _ => return None,
        };
        Some(Self { rank, ..self.derive(rest) })
    }

    /// Replaces a read of one epoch of messages that is longer than `window` with a list. Its pages
    /// would be sequential and oldest first, whereas listed IDs can be fetched in any order.
    pub fn convert_long_read(&mut self, window: PageSize) {
        if self.count_events() > 2 * window.count_events() as u64 {
            self.convert_to_list();
        }
    }

    /// Replaces a read of one epoch of messages with a list.
    pub fn convert_to_list(&mut self) {
        if let Work::Read { range: Range { class, first, last }, skip, expected_count, .. } =
            self.work
            && class != Class::Control
            && first == last
        {
            let (expected_count, unlisted) = (expected_count.saturating_add(skip), BTreeMap::new());
            self.work = Work::List(Listing {
                class,
                epoch: first,
                skip,
                is_guess: false,
                expected_count,
                unlisted,
            });
        }
    }

    pub fn build_query(&self, page: PageSize) -> Query {
        let max_bytes = match self.work {
            // A small backlog reserves little of the window, so its page must be small too.
            Work::Read { .. } => (2 * self.estimate_answer_length(page)).min(page.length),
            // A remainder costs a round trip, but unexpectedly long events must not fill the link.
            _ => 2 * self.estimate_answer_length(page).max(MIN_FETCH_LENGTH).min(page.length),
        }
        .min(MAX_PAGE_BYTES as usize) as u32;
        match &self.work {
            Work::Compare(ranges) => Query::Compare(ranges.clone()),
            Work::Read { range, skip, end, .. } => {
                Query::Read { range: *range, skip: *skip, end: *end, max_bytes }
            }
            Work::List(Listing { class, epoch, skip, .. }) => {
                Query::List { class: *class, epoch: *epoch, skip: *skip }
            }
            Work::ListExpired(range) => Query::ListExpired { first: range.first },
            Work::Fetch(fetch) => Query::Fetch { ids: fetch.ids.clone(), max_bytes },
        }
    }
}
