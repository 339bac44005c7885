//! Measures the queue of the device's own link, so that slow relays do not count as silent.
//!
//! Another program can fill a deep buffer and add seconds to every round trip. A late frame alone
//! does not tell that from an outage that has ended, so an `Echo` follows on every connection. The
//! first response decides, so one slow relay cannot extend the timeouts.

use std::time::Duration;

use hoska_wire::frame::DeviceFrame;

use super::Links;
use super::heartbeats::MAX_IDLE_SILENCE;
use super::suspicion::CHECK_ECHO_NUMBER;
use crate::store::MAX_SYNC_AGE;
use crate::{ConnectionId, Time};

/// The timeouts of each connection follow a shorter delay, which is therefore not measured further.
const MIN_QUEUE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct QueueMeter {
    pub delay: Duration,
    /// The latest results of `Echo`. An outage can have caused one, and an unmeasured `delay`.
    samples: [Duration; 2],
    /// That of the latest `Echo`.
    echo_number: u32,
    /// When it was sent, until its first response.
    echo_time: Option<Time>,
    /// When a measured delay is measured again.
    pub next_echo_time: Option<Time>,
}

impl Links {
    /// Returns what the device's link currently adds to the round trip of every connection.
    pub fn get_queue_delay(&self) -> Duration {
        self.queue_meter.delay
    }

    /// Returns the part of that which has persisted for two measurements.
    pub fn get_persistent_queue_delay(&self) -> Duration {
        self.queue_meter.samples.into_iter().fold(self.queue_meter.delay, Duration::min)
    }

    /// Ends the measurement if `number` is that of the latest `Echo`.
    pub fn handle_echo(&mut self, connection: ConnectionId, number: u32, now: Time) {
        if number == CHECK_ECHO_NUMBER {
            return self.end_suspicion(connection, now);
        }
        let (meter, link) = (&mut self.queue_meter, self.links.get(&connection));
        let Some(link) = link.filter(|_| number == meter.echo_number) else { return };
        let Some(echo_time) = meter.echo_time.take() else { return };
        let delay = now.saturating_sub(echo_time + link.get_bounded_round_trip());
        meter.samples = [meter.samples[1], delay];
        // Every packet that a full buffer drops blocks its connection, so measurements are rare.
        self.set_queue_delay(delay, now + MAX_IDLE_SILENCE);
    }

    /// Call it before the link of `connection` receives bytes.
    pub(super) fn record_late_bytes(&mut self, connection: ConnectionId, now: Time) {
        let Some((_, link)) = self.iter_subscribed().find(|(id, _)| *id == connection) else {
            return;
        };
        let lateness = now.saturating_sub(link.get_heartbeat_time());
        if link.is_pinged() && self.is_silent(now) {
            self.set_queue_delay(self.queue_meter.delay + lateness, now);
        } else if (lateness >= MIN_QUEUE_DELAY || link.is_lagging(now))
            && self.queue_meter.echo_time.or(self.queue_meter.next_echo_time).is_none()
        {
            self.queue_meter.next_echo_time = Some(now);
        }
    }

    /// Presumes `delay` until the next measurement, which starts at `echo_time` unless it is negligible.
    pub(super) fn set_queue_delay(&mut self, delay: Duration, echo_time: Time) {
        // No round that takes longer allows sealing.
        let delay = if delay < MIN_QUEUE_DELAY { Duration::ZERO } else { delay.min(MAX_SYNC_AGE) };
        (self.queue_meter.delay, self.queue_meter.echo_time) = (delay, None);
        self.links.values_mut().for_each(|link| link.queue_delay = delay);
        self.queue_meter.next_echo_time = (!delay.is_zero()).then_some(echo_time);
    }

    pub(super) fn send_due_echoes(&mut self, now: Time) {
        if self.queue_meter.next_echo_time.take_if(|time| now >= *time).is_none() {
            return;
        }
        let number = self.queue_meter.echo_number.wrapping_add(1);
        (self.queue_meter.echo_number, self.queue_meter.echo_time) = (number, Some(now));
        for connection in self.subscribed.clone() {
            let Some(link) = self.links.get_mut(&connection) else { continue };
            link.send(&DeviceFrame::Echo(number));
            link.send_ping(now);
        }
    }
}
