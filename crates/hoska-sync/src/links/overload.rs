//! Tells an overload of the relays from a fault of one, so that the device adds no load to it.
//!
//! A dishonest relay could state an overload to keep the device from going elsewhere. So that counts
//! only while two connections state it.

use std::time::Duration;

use hoska_wire::frame::MAX_OVERLOAD_DURATION;

use super::{Links, MAIN_CONNECTION_COUNT};
use crate::{ConnectionId, Time};

impl Links {
    pub fn handle_overload(&mut self, connection: ConnectionId, duration_ms: u32, now: Time) {
        if let Some(link) = self.links.get_mut(&connection) {
            let duration = Duration::from_millis(duration_ms.into()).min(MAX_OVERLOAD_DURATION);
            link.overload_end_time = link.overload_end_time.max(now + duration);
        }
    }

    /// Returns until when late responses are expected. That is in the past without an overload.
    pub fn get_overload_end_time(&self) -> Time {
        let (mut latest, mut second) = (Time::ZERO, Time::ZERO);
        for time in self.iter_subscribed().map(|(_, link)| link.overload_end_time) {
            (latest, second) = (latest.max(time), second.max(latest.min(time)));
        }
        if self.directory.relays.len() < MAIN_CONNECTION_COUNT { latest } else { second }
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        now < self.get_overload_end_time()
    }
}
