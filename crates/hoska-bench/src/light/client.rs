//! One light client: publishes on schedule, and checks what arrives.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::Result;
use tokio::sync::watch;

use super::workload::Workload;
use super::{Connection, Notification};
use crate::clock::{Micros, RunClock};
use crate::device::plan::{Phase, Progress};
use crate::node::Tracker;
use crate::report::{Measurements, Promise};
use crate::scenario::ClientMode;
use crate::schedule::{DELIVERY_LIMIT, DeviceIndex, GroupIndex, SendIndex};

/// Clients add this many latencies at a time to the shared histograms.
const LATENCY_BATCH_LENGTH: usize = 256;

/// What the clients of a node share.
pub struct SharedState {
    workload: Arc<Workload>,
    tracker: Arc<Tracker>,
    measurements: Mutex<Measurements>,
}

pub struct Client {
    shared: Arc<SharedState>,
    slot: usize,
    device: DeviceIndex,
    /// For each group, whether each of its messages has arrived.
    arrivals: BTreeMap<GroupIndex, Vec<bool>>,
    /// The state of each published send.
    published: BTreeMap<SendIndex, PublishState>,
    answered_count: usize,
    /// Own messages that have neither come back nor been refused.
    in_flight: HashSet<SendIndex>,
    /// Own and others' messages, and the time of the last.
    message_count: u64,
    last_arrival_time: Micros,
    /// Scheduled times and latencies that are not in the shared histograms yet.
    latencies: Vec<(Micros, Micros)>,
    /// Why the server may have left out deliveries. A real device would have caught up.
    interruption: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PublishState {
    Unanswered,
    Refused,
    Saved,
}

impl SharedState {
    pub fn new(workload: Arc<Workload>, tracker: Arc<Tracker>) -> Self {
        Self { workload, tracker, measurements: Mutex::default() }
    }

    pub fn take_measurements(&self) -> Measurements {
        std::mem::take(&mut self.lock_measurements())
    }

    fn lock_measurements(&self) -> MutexGuard<'_, Measurements> {
        self.measurements.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Client {
    pub fn new(shared: Arc<SharedState>, slot: usize) -> Self {
        let (schedule, device) = (&shared.workload.schedule, shared.tracker.list_devices()[slot]);
        let groups = schedule.list_memberships(device).iter().map(|membership| membership.group);
        Self {
            arrivals: groups
                .map(|it| (it, vec![false; schedule.get_group(it).sends.len()]))
                .collect(),
            shared,
            slot,
            device,
            published: BTreeMap::new(),
            answered_count: 0,
            in_flight: HashSet::new(),
            message_count: 0,
            last_arrival_time: 0,
            latencies: Vec::new(),
            interruption: None,
        }
    }

    /// Runs until the phase is [`Phase::Finish`] or the connection fails.
    pub async fn run(
        mut self,
        mut connection: impl Connection,
        mut phase: watch::Receiver<Phase>,
    ) -> Self {
        let first_phase = loop {
            // A sync client must run while it waits. Only control events arrive before the run.
            tokio::select! {
                biased;
                result = phase.changed() => break result.map(|()| *phase.borrow_and_update()),
                Ok(notification) = connection.receive() => self.handle_notification(notification, 0),
            }
        };
        if let Ok(Phase::Run(clock)) = first_phase {
            tokio::select! {
                Err(error) = self.exchange_messages(&mut connection, clock) => {
                    self.interruption = Some(format!("{error:#}"));
                }
                _ = phase.changed() => {}
            }
            connection.add_measurements(clock, &mut self.shared.lock_measurements());
        }
        self.flush_latencies();
        self
    }

    async fn exchange_messages(
        &mut self,
        connection: &mut impl Connection,
        clock: RunClock,
    ) -> Result<()> {
        let shared = self.shared.clone();
        let (schedule, sends) = (&shared.workload.schedule, shared.tracker.list_sends(self.slot));
        let max_in_flight = schedule.scenario.traffic.in_flight_per_sender;
        loop {
            let next = sends.get(self.published.len()).map(|&it| (it, schedule.get_send(it)));
            let next = next.filter(|_| max_in_flight.is_none_or(|max| self.in_flight.len() < max));
            let due_time = match next {
                Some((_, send)) => max_in_flight.map_or(send.time, |_| 0),
                None => Micros::MAX,
            };
            let mut timer = std::pin::pin!(clock.sleep_until(due_time));
            let in_flight_count = self.in_flight.len();
            // The timer is kept across deliveries, because creating one costs more than a delivery.
            while next.is_some() || self.in_flight.len() == in_flight_count {
                *shared.tracker.lock_progress(self.slot) = Progress {
                    has_sent_all: self.answered_count == sends.len(),
                    message_count: self.message_count,
                    ..Progress::default()
                };
                tokio::select! {
                    biased;
                    () = &mut timer, if next.is_some() => break,
                    notification = connection.receive() => self.handle_notification(notification?, clock.get_time()),
                }
            }
            if let Some((index, send)) = next {
                if max_in_flight.is_none() {
                    shared.lock_measurements().send_lag.record(clock.get_time() - send.time);
                }
                self.published.insert(index, PublishState::Unanswered);
                self.in_flight.insert(index);
                connection.publish(index, send.group, shared.workload.build_message(index)).await?;
            }
        }
    }

    fn handle_notification(&mut self, notification: Notification, time: Micros) {
        match notification {
            Notification::Delivered(envelope) => self.handle_delivery(&envelope, time),
            Notification::Saved(send) => self.handle_answer(send, PublishState::Saved, time),
            Notification::Refused(send) => {
                self.in_flight.remove(&send);
                self.handle_answer(send, PublishState::Refused, time);
            }
            Notification::Skipped => {
                self.in_flight.clear();
                self.interruption = Some("the relay asked it to resynchronize".to_owned());
            }
        }
    }

    fn handle_answer(&mut self, send: SendIndex, answer: PublishState, time: Micros) {
        let Some(state) = self.published.get_mut(&send) else { return };
        // Receipts may still follow a refusal.
        if *state == PublishState::Saved || *state == answer {
            return;
        }
        self.answered_count += usize::from(*state == PublishState::Unanswered);
        *state = answer;
        let mut measurements = self.shared.lock_measurements();
        let window = measurements.get_window(self.shared.workload.schedule.get_window(time));
        window.saved_count += u64::from(answer == PublishState::Saved);
        if answer == PublishState::Refused {
            window.add_refusal("refused");
        }
    }

    fn handle_delivery(&mut self, envelope: &[u8], time: Micros) {
        let (device, schedule) = (self.device, &self.shared.workload.schedule);
        let report = |promise, description| {
            let describe = || format!("light client {device} received {description}");
            self.shared.lock_measurements().add_violation(promise, describe);
        };
        let Some((index, ordinal)) = self.shared.workload.verify_message(envelope) else {
            // A primary replica that missed the keys before the run pushes them when it has copied
            // them.
            let is_control =
                |group: &GroupIndex| self.shared.workload.is_control_event(*group, envelope);
            if !self.arrivals.keys().any(is_control) {
                report(Promise::Integrity, "a message that nobody sent");
            }
            return;
        };
        let send = schedule.get_send(index);
        let Some(arrivals) = self.arrivals.get_mut(&send.group) else {
            return report(Promise::Integrity, "a message of another group");
        };
        if std::mem::replace(&mut arrivals[ordinal], true) {
            return report(Promise::AtMostOnce, "a message twice");
        }
        if time - send.time > DELIVERY_LIMIT && schedule.scenario.clients == ClientMode::Storeless {
            report(Promise::DeliveryDeadline, "a message more than 10 s after its scheduled time");
        }
        (self.message_count, self.last_arrival_time) = (self.message_count + 1, time);
        if send.device == device {
            self.in_flight.remove(&index);
        } else {
            self.latencies.push((send.time, time - send.time));
        }
        if self.latencies.len() == LATENCY_BATCH_LENGTH {
            self.flush_latencies();
        }
    }

    fn flush_latencies(&mut self) {
        let schedule = &self.shared.workload.schedule;
        let mut measurements = self.shared.lock_measurements();
        measurements.totals.delivery_count += self.latencies.len() as u64;
        if schedule.scenario.traffic.in_flight_per_sender.is_none() {
            for &(time, latency) in &self.latencies {
                measurements.record_latency(schedule, time, Some(latency));
            }
        }
        self.latencies.clear();
    }

    pub fn iter_unsaved(&self) -> impl Iterator<Item = SendIndex> {
        let sends = self.shared.tracker.list_sends(self.slot).iter().copied();
        sends.filter(|send| self.published.get(send) != Some(&PublishState::Saved))
    }

    /// Checks for missing answers and deliveries, given the `unsaved` sends of all clients.
    pub fn check(&self, unsaved: &HashSet<SendIndex>, measurements: &mut Measurements) {
        let (device, schedule) = (self.device, &self.shared.workload.schedule);
        measurements.totals.device_count += 1;
        measurements.last_delivery_time =
            measurements.last_delivery_time.max(self.last_arrival_time);
        if let Some(cause) = &self.interruption {
            measurements.failures.add(|| format!("light client {device}: {cause}"));
        }
        let mut report = |promise, send, problem| {
            if self.interruption.is_none() {
                let describe = || format!("light client {device}: send {send} {problem}");
                measurements.add_violation(promise, describe);
            }
        };
        for (&send, _) in self.published.iter().filter(|(_, it)| **it == PublishState::Unanswered) {
            report(Promise::RefuseNeverLose, send, "is neither saved nor refused");
        }
        let missing = self.arrivals.iter().flat_map(|(&group, arrivals)| {
            let sends = schedule.get_group(group).sends.iter().zip(arrivals);
            sends.filter(|(_, has_arrived)| !**has_arrived).map(|(&send, _)| send)
        });
        for send in missing.clone().filter(|send| !unsaved.contains(send)) {
            report(Promise::Saved, send, "was saved and not delivered");
        }
        for send in missing.map(|send| schedule.get_send(send)).filter(|it| it.device != device) {
            measurements.record_latency(schedule, send.time, None);
        }
    }
}
