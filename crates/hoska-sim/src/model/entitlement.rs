//! Under which keys a user may read.

use super::body::Amendment;
use super::{EventSet, History, Id};

impl History {
    /// Returns whether `user` may read under `key`, according to the control events `events`.
    pub fn is_entitled(&self, user: Id, key: Id, events: &EventSet) -> bool {
        self.get_view(key).members.contains(&user)
            || (self.iter_restorations(user, key, events))
                .any(|id| !self.evaluate_view(events).void_events.contains(&id))
    }

    /// Iterates over those of `events`, void or not, that restore `key` for `user`.
    pub fn iter_restorations(
        &self,
        user: Id,
        key: Id,
        events: &EventSet,
    ) -> impl Iterator<Item = Id> {
        self.iter_amendments(events).filter_map(move |(id, item)| {
            let Amendment::Restore { user: target, since } = item else { return None };
            let (key_past, past) = (&self.get_control(key).past, &self.get_control(id).past);
            let is_covered = *target == user
                && since.iter().any(|cause| key_past.contains(cause) && past.contains(cause))
                && !key_past.contains(&id)
                && !key_past.difference(past).any(|&id| self.get_control(id).removes(user));
            is_covered.then_some(id)
        })
    }
}
