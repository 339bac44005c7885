//! One page of a search, in bounded steps.

use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::{GroupId, SearchHit, SearchPage, SearchQuery, Sequence, Status};
use hoska_gate::Entry;
use hoska_group::{Content, Correction};
use hoska_input::text::{SearchTerms, fold_text};
use hoska_wire::{EventId, Topic};

use crate::history::corrections::{check_content, find_edited_message, find_effect};
use crate::history::scan::{MAX_STEP_BYTES, MAX_STEP_LENGTH, Scanned, scan_entries};
use crate::history::{deletions, marks, stored};
use crate::messages::pages::{self, MAX_PAGE_BYTES};
use crate::search::filter::{Probe, SATURATED_FILTER};
use crate::search::index::{IndexEntry, SearchIndex};
use crate::search::indexing::build_searched_text;
use crate::transaction::Transaction;

/// The blocks of the index that one step reads.
const MAX_STEP_BLOCK_COUNT: usize = 32;
/// The results that one step builds, each of which may load its group.
const MAX_STEP_HIT_COUNT: usize = 128;
/// A page then ends with the results that it has.
const MAX_PAGE_DURATION: Duration = Duration::from_millis(900);

/// The progress of one page of a search.
pub struct MessageSearch {
    terms: SearchTerms,
    probe: Probe,
    group_id: Option<GroupId>,
    limit: usize,
    /// The feed entries up to this one remain.
    last_sequence: Sequence,
    end_time: Duration,
    byte_count: usize,
    page: SearchPage,
}

/// What a search does with a decrypted message.
enum Verdict {
    Mismatch,
    Match,
    /// Only the key of this target opens its text.
    Edit(EventId),
}

impl MessageSearch {
    /// `now` is by the platform's monotonic clock.
    pub(crate) fn new(
        query: &SearchQuery,
        limit: usize,
        status: &Status,
        now: Duration,
    ) -> Result<Self, Error> {
        let terms = SearchTerms::parse(&query.text)?;
        let cursor = query.cursor.as_deref().map(str::parse::<Sequence>).transpose();
        let cursor = cursor
            .map_err(|_| Error::from_argument("cursor", "expected the next_cursor of a page"))?;
        let unavailable_count = status.held.saturating_sub(status.carried);
        Ok(Self {
            probe: Probe::new(&terms),
            terms,
            group_id: query.group_id,
            limit,
            last_sequence: status.sequence.min(cursor.unwrap_or(Sequence::MAX)),
            end_time: now + MAX_PAGE_DURATION,
            byte_count: 0,
            page: SearchPage { unavailable_count, ..SearchPage::default() },
        })
    }

    /// Returns the page if it is full, has reached the oldest message or has used its time.
    pub(crate) fn take_page(&mut self, now: Duration) -> Option<SearchPage> {
        if self.last_sequence > 0 && !self.is_full() && now < self.end_time {
            return None;
        }
        let mut page = std::mem::take(&mut self.page);
        page.next_cursor = (self.last_sequence > 0).then(|| self.last_sequence.to_string());
        page.is_complete = page.next_cursor.is_none() && page.unavailable_count == 0;
        Some(page)
    }

    fn is_full(&self) -> bool {
        self.page.messages.len() >= self.limit || self.byte_count > MAX_PAGE_BYTES
    }

    pub(crate) fn run_step(&mut self, transaction: &mut Transaction) -> Result<(), Error> {
        let (entries, next_sequence) = self.read_candidates(transaction)?;
        let pool = transaction.environment.platform.get_thread_pool();
        let judge = |content| match content {
            Content::Correction(Correction { target, replacement: Some(_) }) => {
                Verdict::Edit(target)
            }
            _ if self.terms.is_match(&fold_text(&build_searched_text(&content, None))) => {
                Verdict::Match
            }
            _ => Verdict::Mismatch,
        };
        let messages = scan_entries(&transaction.keyring, pool, entries, judge)?;
        let max_count = self.page.messages.len() + MAX_STEP_HIT_COUNT;
        for Scanned { sequence, topic, id, value } in messages {
            if self.is_full() || self.page.messages.len() >= max_count {
                self.last_sequence = sequence;
                return Ok(());
            }
            let result = match value {
                None => Err(Error::DamagedEvent(id)),
                Some(_) if self.group_id.is_some_and(|group_id| group_id != topic) => continue,
                Some(Verdict::Mismatch) => continue,
                Some(Verdict::Match) => self.add_hit(transaction, topic, id, None),
                Some(Verdict::Edit(target)) => self.add_hit(transaction, topic, id, Some(target)),
            };
            self.page.unavailable_count +=
                u64::from(stored::skip_damaged(transaction, result)?.is_none());
        }
        self.last_sequence = next_sequence;
        Ok(())
    }

    /// Returns the next entries to decrypt, descending, and the last sequence that remains after them.
    fn read_candidates(&self, transaction: &Transaction) -> Result<(Vec<Entry>, Sequence), Error> {
        let (index, mut last) = (SearchIndex::new(*transaction.gate), self.last_sequence);
        let indexed_sequence = index.get_indexed_sequence()?;
        if last > indexed_sequence {
            let range = indexed_sequence + 1..=last;
            let entries =
                transaction.gate.read_feed_backward(range, MAX_STEP_LENGTH, MAX_STEP_BYTES)?;
            let next_sequence = entries.last().map_or(indexed_sequence, |it| it.sequence - 1);
            return Ok((entries, next_sequence));
        }
        let is_selected = |entry: &IndexEntry| {
            entry.filter == SATURATED_FILTER
                || (self.group_id.is_none_or(|group_id| entry.may_be_in(group_id))
                    && self.probe.may_match(entry.filter))
        };
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for _ in 0..MAX_STEP_BLOCK_COUNT {
            let (sequences, previous) = index.select_messages(last, is_selected)?;
            for sequence in sequences {
                if entries.len() >= MAX_STEP_LENGTH || byte_count >= MAX_STEP_BYTES {
                    return Ok((entries, sequence));
                }
                let entry = transaction.gate.get_entry(sequence)?;
                byte_count += entry.as_ref().map_or(0, |entry| entry.payload.len());
                entries.extend(entry);
            }
            last = previous;
            if last == 0 {
                break;
            }
        }
        Ok((entries, last))
    }

    /// Adds the message whose current text the event `id` has, if that text matches. The event is an
    /// edit of `target`, or else the message itself.
    fn add_hit(
        &mut self,
        transaction: &mut Transaction,
        topic: Topic,
        id: EventId,
        target: Option<EventId>,
    ) -> Result<(), Error> {
        let found = match target {
            Some(target) => find_edited_message(transaction, topic, (id, target))?
                .map(|(message, effect)| (message, Some(effect))),
            None if marks::is_hidden_duplicate(transaction, id)? => None,
            None => match stored::find_message(transaction, topic, id)? {
                Some(message) if find_effect(transaction, &message)?.is_none() => {
                    Some((message, None))
                }
                _ => None,
            },
        };
        let Some((message, effect)) = found else { return Ok(()) };
        check_content(&message, effect.as_ref())?;
        let replacement = effect.and_then(|effect| effect.text);
        let text = build_searched_text(&message.body.content, replacement.as_deref());
        if self.terms.is_match(&fold_text(&text))
            && !deletions::is_deleted_group(transaction, topic)?
        {
            self.byte_count += text.len();
            let (message, excerpt) = (
                pages::build_message(transaction, message)?,
                self.terms.build_excerpt(text.trim()),
            );
            self.page.messages.push(SearchHit { group_id: topic, message, excerpt });
        }
        Ok(())
    }
}
