//! Connects the calls that wait with the lookups and the catch-up.

use super::Client;
use crate::store::SyncStore;
use crate::waits::ConnectionState;
use crate::{Precondition, Time, WaitCallback};
use hoska_base::Error;

impl Client {
    /// Calls `callback` from the first step at which `precondition` holds, the client is offline, or
    /// five seconds have passed since `now` or since the client began to connect.
    pub fn start_wait(&mut self, precondition: Precondition, callback: WaitCallback, now: Time) {
        self.waits.start_wait(precondition, callback, &mut self.lookups, now);
    }

    pub(super) fn advance_lookups(
        &mut self,
        store: &mut impl SyncStore,
        now: Time,
    ) -> Result<(), Error> {
        self.waits.record_outcomes(&self.lookups.advance(store, &mut self.links, now)?);
        Ok(())
    }

    pub(super) fn advance_waits(&mut self, now: Time) {
        let state = match self.links.edge() {
            _ if self.links.is_offline => ConnectionState::Offline,
            None => ConnectionState::Connecting,
            Some(_) if self.waits.is_waiting() && self.is_caught_up && self.is_audited() => {
                ConnectionState::CaughtUp
            }
            Some(_) => ConnectionState::CatchingUp,
        };
        self.waits.advance(state, &mut self.lookups, now);
    }

    /// A saved event may be missing at the one replica with which the edge has compared.
    fn is_audited(&self) -> bool {
        self.links.directory().relays.len() == 1 || self.reconciler.is_cross_checked()
    }
}
