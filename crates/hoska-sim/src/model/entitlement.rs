//! Under which keys a user may read.

use std::iter::{once, successors};

use super::body::Amendment;
use super::{EventSet, History, Id};

impl History {
    /// Returns whether `user` may read under `key`, according to the control events `events`.
    pub fn is_entitled(&self, user: Id, key: Id, events: &EventSet) -> bool {
        self.get_view(key).members.contains(&user)
            || (self.iter_restorations(user, key, events))
                .any(|id| !self.evaluate_view(events).void_events.contains(&id))
    }

    /// Returns whether a restoration of `key` by `admin` would be independent with one of its grants.
    pub fn can_restore(&self, admin: Id, key: Id, events: &EventSet) -> bool {
        let view = self.evaluate_view(events);
        view.iter_grants(admin).any(|(id, grant)| {
            view.is_grant_live(admin, id)
                && grant.has_admin_role()
                && self.is_chain_independent(admin, id, key, events, &[])
        })
    }

    /// Takes `admin`, the author of its `authority` and so on, up to the first member in the view of
    /// `key`. The users in `dependents` are being judged, and cannot support themselves.
    fn is_chain_independent(
        &self,
        admin: Id,
        authority: Id,
        key: Id,
        events: &EventSet,
        dependents: &[Id],
    ) -> bool {
        let view = self.evaluate_view(events);
        let list_objections = |id: Id| match self.get_control(id).get_authority() {
            Some(authority) => self.list_objections(id, authority, events, &view),
            None => Vec::new(),
        };
        let grants = successors(Some(authority), |&id| self.get_control(id).get_authority());
        for user in once(admin).chain(grants.map(|id| self.get_control(id).author.user)) {
            if self.get_view(key).members.contains(&user) {
                return true;
            }
            let objections = view.iter_grants(user).flat_map(|(id, _)| list_objections(id));
            if objections.flat_map(|it| it.carriers).any(|carrier| self.precedes(carrier, key)) {
                let is_independent = |id: Id| {
                    let (control, dependents) =
                        (self.get_control(id), [dependents, &[user]].concat());
                    !view.is_void(id)
                        && list_objections(id).is_empty()
                        && control.get_authority().is_some_and(|authority| {
                            let author = control.author.user;
                            self.is_chain_independent(author, authority, key, events, &dependents)
                        })
                };
                return !dependents.contains(&user)
                    && self.iter_restorations(user, key, events).any(is_independent);
            }
        }
        true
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
