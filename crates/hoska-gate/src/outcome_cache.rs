//! The outcomes of recent dependencies: hundreds of consecutive events name the same one.

use hoska_wire::EventId;

use crate::Outcome;

/// Every batch copies the cache, so that a rollback discards its entries.
const SLOT_COUNT: usize = 16;

/// A direct-mapped cache.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct OutcomeCache([Option<(EventId, Outcome)>; SLOT_COUNT]);

impl OutcomeCache {
    pub fn get(&self, id: EventId) -> Option<Outcome> {
        let (cached_id, outcome) = self.0[get_slot(id)]?;
        (cached_id == id).then_some(outcome)
    }

    pub fn insert(&mut self, id: EventId, outcome: Outcome) {
        self.0[get_slot(id)] = Some((id, outcome));
    }
}

fn get_slot(EventId([.., last_byte]): EventId) -> usize {
    usize::from(last_byte) % SLOT_COUNT
}
