//! A light client that runs the production sync client, on a device's sockets and an emulated link.
//! It has a standby, retries and catches up, and publishes only when a device would seal.

mod catalog;
mod state;
mod sync_store;

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use anyhow::{Context as _, Result};
use hoska_device::driver::RelaySockets;
use hoska_device::sync::{Client, Time};
use hoska_wire::{Envelope, Network, Topic};
use rand::RngExt;
use tokio::time::{Sleep, timeout};

pub use catalog::Catalog;

use super::workload::Workload;
use super::{Connection, Notification};
use crate::clock::{Micros, RunClock, get_time};
use crate::device::{Link, LinkProfile, Precision};
use crate::record::Arrival;
use crate::report::{DeliverySample, Measurements, SendSample};
use crate::schedule::{DeviceIndex, GroupIndex, SendIndex, derive_rng};
use state::ClientState;

const JOIN_TIMEOUT: Duration = Duration::from_secs(180);

/// What the storeless clients of a node share.
pub struct Shared {
    pub workload: Arc<Workload>,
    pub catalog: Arc<Catalog>,
    pub relay_addresses: Arc<[String]>,
    /// The number of deliveries for each sample of the stages.
    pub sample_interval: u64,
}

pub struct StorelessClient {
    shared: Arc<Shared>,
    device: DeviceIndex,
    client: Client,
    state: ClientState,
    link: Link,
    sockets: RelaySockets,
    timer: Pin<Box<Sleep>>,
    /// The time to which `timer` is set. A later deadline leaves it, which costs one idle step.
    timer_time: Option<Time>,
    needs_step: bool,
    /// In the time of the machine, as are `deliveries`.
    sends: HashMap<SendIndex, SendSample>,
    deliveries: Vec<DeliverySample>,
}

fn read_sync_clock() -> Time {
    Duration::from_micros(get_time().cast_unsigned())
}

impl StorelessClient {
    /// Returns a client once it has caught up.
    pub async fn join(shared: Arc<Shared>, network: Network, device: DeviceIndex) -> Result<Self> {
        let schedule = &shared.workload.schedule;
        let profile = LinkProfile::get(&schedule.scenario, schedule.get_device(device).link_class);
        let link =
            Link::new(profile, false, Precision::Millisecond, shared.relay_addresses.clone());
        let sockets = RelaySockets::new(Arc::new(link.clone()), network.credential.key.clone());
        let groups: Vec<_> = schedule.list_memberships(device).iter().map(|it| it.group).collect();
        let mut rng = derive_rng(schedule.scenario.seed, "storeless client", device.into());
        let state = ClientState::new(shared.catalog.clone(), network, Topic(rng.random()), &groups);
        let mut this = Self {
            client: Client::new(&state, rng.random()),
            shared,
            device,
            state,
            link,
            sockets,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            timer_time: None,
            needs_step: true,
            sends: HashMap::new(),
            deliveries: Vec::new(),
        };
        let catch_up = poll_fn(|context| {
            this.advance(context);
            if this.client.get_connectivity().is_caught_up {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        });
        timeout(JOIN_TIMEOUT, catch_up).await.context("the client has not caught up")?;
        Ok(this)
    }

    /// Does what is due, and makes further work wake `context`.
    fn advance(&mut self, context: &mut Context<'_>) {
        let now = read_sync_clock();
        self.needs_step |= self.sockets.poll_input(context, &mut self.client, now);
        if self.timer_time.is_some() && self.timer.as_mut().poll(context).is_ready() {
            (self.timer_time, self.needs_step) = (None, true);
        }
        if !std::mem::take(&mut self.needs_step) {
            return;
        }
        self.state.seal_drafts();
        self.client.step(&mut self.state, &mut self.sockets, now);
        self.needs_step = self.state.seal_drafts();
        if let Some(deadline) = self.client.get_deadline() {
            if deadline <= now {
                self.needs_step = true;
            } else if self.timer_time.is_none_or(|time| deadline < time) {
                self.timer.set(tokio::time::sleep(deadline.saturating_sub(read_sync_clock())));
                self.timer_time = Some(deadline);
                self.needs_step |= self.timer.as_mut().poll(context).is_ready();
            }
        }
        if self.needs_step {
            context.waker().wake_by_ref();
        }
    }

    fn sample_stages(&mut self, notification: &Notification, time: Micros) {
        match *notification {
            Notification::Delivered(ref envelope) => {
                let arrival = self.link.activity.find_arrival(time);
                let Some((send, _)) = self.shared.workload.verify_message(envelope) else { return };
                if let Some(sample) = self.sends.get_mut(&send) {
                    sample.sealed = time;
                } else if rand::random_range(0..self.shared.sample_interval) == 0 {
                    let device = self.device;
                    self.deliveries.push(DeliverySample { send, device, arrival, applied: time });
                }
            }
            Notification::Saved(send) => {
                self.sends.entry(send).and_modify(|sample| sample.saved = Some(time));
            }
            Notification::Refused(_) | Notification::Skipped => {}
        }
    }
}

impl Connection for StorelessClient {
    async fn publish(&mut self, send: SendIndex, _: GroupIndex, envelope: Envelope) -> Result<()> {
        let called = get_time();
        self.sends.insert(send, SendSample { send, called, sealed: called, saved: None });
        self.state.add_draft(send, envelope);
        self.needs_step = true;
        Ok(())
    }

    async fn receive(&mut self) -> Result<Notification> {
        let (notification, time) = poll_fn(|context| {
            if self.state.notifications.is_empty() {
                self.advance(context);
            }
            self.state.notifications.pop_front().map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        self.sample_stages(&notification, time);
        Ok(notification)
    }

    fn add_measurements(self, clock: RunClock, measurements: &mut Measurements) {
        let schedule = &self.shared.workload.schedule;
        let get_origin = |send| clock.origin + schedule.get_send(send).time;
        measurements.stages.sends.extend(self.sends.into_values().map(|it| {
            let origin = get_origin(it.send);
            let (called, sealed) = (it.called - origin, it.sealed - origin);
            SendSample { called, sealed, saved: it.saved.map(|time| time - origin), ..it }
        }));
        measurements.stages.deliveries.extend(self.deliveries.into_iter().map(|it| {
            let origin = get_origin(it.send);
            let arrival = it.arrival.map(|arrival: Arrival| arrival.count_from(origin));
            DeliverySample { arrival, applied: it.applied - origin, ..it }
        }));
        for &send in &self.state.unsynced_sends {
            let window = schedule.get_window(schedule.get_send(send).time);
            measurements.get_window(window).sealed_unsynced_count += 1;
        }
        let record = vec![self.link.activity.take_connection_entries()];
        measurements.count_connections(schedule, clock, &record);
    }
}
