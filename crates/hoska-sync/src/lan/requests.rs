//! Fetches from a peer what no round downloads: chunks, parents from before the grant and expired
//! events. The gate's schedule counts only time with a relay, so it does not apply here.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::ShortId;

use super::frame::MissingEvents;
use crate::Time;
use crate::arrivals::RefusedDownloads;
use crate::reconciler::Reconciler;
use crate::store::{MissingCursor, PeerStore, TopicInterest};
use hoska_base::Error;

const PAGE_LENGTH: usize = 1024;
/// Separates the pages of one pass over the missing events, and passes that follow new events.
const PAGE_INTERVAL: Duration = Duration::from_millis(100);
const PASS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Requests {
    cursor: MissingCursor,
    /// `None` while nothing is missing.
    due_time: Option<Time>,
}

impl Requests {
    pub fn get_deadline(&self) -> Option<Time> {
        self.due_time
    }

    /// Call it after new events, which may depend on further ones.
    pub fn expedite(&mut self, now: Time) {
        self.due_time = self.due_time.map(|time| time.min(now + PAGE_INTERVAL));
    }

    pub fn suspend(&mut self, resume_time: Time) {
        self.due_time = Some(resume_time);
    }

    /// Fetches and returns those of the next page of missing events that belong to the shared
    /// `interests`.
    pub fn advance(
        &mut self,
        store: &mut impl PeerStore,
        reconciler: &mut Reconciler,
        refused_downloads: &mut RefusedDownloads,
        interests: &[TopicInterest],
        now: Time,
    ) -> Result<Vec<MissingEvents>, Error> {
        if store.get_request_delay().is_none() {
            *self = Self::default();
            return Ok(Vec::new());
        }
        if now < *self.due_time.get_or_insert(now + PAGE_INTERVAL) {
            return Ok(Vec::new());
        }
        let events = store.list_missing_events(&mut self.cursor, PAGE_LENGTH)?;
        self.due_time = Some(now + PAGE_INTERVAL);
        if events.len() < PAGE_LENGTH {
            *self = Self { cursor: MissingCursor::default(), due_time: Some(now + PASS_INTERVAL) };
        }
        let mut ids_by_topic = BTreeMap::<_, Vec<ShortId>>::new();
        for (topic, id) in
            events.into_iter().filter(|(_, id)| refused_downloads.admit_request(id.to_short()))
        {
            ids_by_topic.entry(topic).or_default().push(id.to_short());
        }
        let mut requests = Vec::new();
        for &TopicInterest { topic, wrap_hint, .. } in interests {
            if let Some(ids) = ids_by_topic.remove(&topic) {
                reconciler.fetch_missing(topic, wrap_hint, ids.clone(), 0);
                requests.push(MissingEvents { topic, ids, hop_count: 0 });
            }
        }
        Ok(requests)
    }
}
