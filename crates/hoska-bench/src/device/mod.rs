//! A device process: a production device, and an application that follows a plan and records what
//! it observes through the public interface.

mod activity;
mod commits;
mod gate;
mod link;
mod observer;
mod operations;
pub mod plan;
mod queued_changes;
mod revocations;
mod shaping;
mod timer;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use hoska_device::model::{GroupId, OperationId, Sequence};
use hoska_device::{Device, DeviceOptions, Engine, Environment};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::UnixStream;
use tokio::sync::Notify;

pub use link::{Link, LinkProfile, Separation};
pub use timer::Precision;

use crate::channel::{read_message, write_message};
use crate::clock::{Micros, RunClock, get_time, sleep_until};
use crate::record::{Entry, RecordWriter};
use crate::schedule::{GroupIndex, SendIndex};
use commits::CommitTimes;
use observer::KnownGroup;
use plan::{DevicePlan, Operation, Phase, Progress, is_save_timed};
use queued_changes::PendingChange;
use revocations::Revocation;
use timer::Timer;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Replaces [`POLL_INTERVAL`] for the feed of a device that has joined and will not crash.
const SLOW_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The shortest interval between the polls of a send whose saving is timed.
const MIN_POLL_INTERVAL: Micros = 10_000;

/// A send that is neither saved nor failed.
#[derive(Clone, Copy)]
struct UnsavedSend {
    operation: OperationId,
    call_time: Micros,
    is_refusal_recorded: bool,
}

/// The state that the process's tasks share. They all run on one thread.
struct Application {
    plan: DevicePlan,
    device: Device,
    link: Link,
    record: RefCell<RecordWriter>,
    progress: Cell<Progress>,
    /// The last feed entry that is in the record.
    sequence: Cell<Sequence>,
    commit_times: CommitTimes,
    group_indexes: RefCell<HashMap<GroupId, GroupIndex>>,
    groups: RefCell<BTreeMap<GroupIndex, KnownGroup>>,
    unsaved: RefCell<BTreeMap<SendIndex, UnsavedSend>>,
    has_sent: Notify,
    queued_changes: RefCell<Vec<PendingChange>>,
    has_queued_change: Notify,
    revocations: RefCell<Vec<Revocation>>,
}

/// Runs a device until its shard finishes it.
pub async fn run(plan: DevicePlan, mut channel: UnixStream) -> Result<()> {
    let offset = Duration::from_secs_f64(plan.clock_offset_s.abs());
    let is_ahead = plan.clock_offset_s > 0.0;
    let clock =
        move || if is_ahead { SystemTime::now() + offset } else { SystemTime::now() - offset };
    let environment = Environment { clock: Box::new(clock), ..Environment::default() };
    let engine = Engine::open(&plan::get_store_directory(&plan.directory), environment)?;
    let link = Link::new(
        plan.link,
        plan.namespace.is_some(),
        Precision::Microsecond,
        plan.relay_addresses[..].into(),
    );
    let options = DeviceOptions {
        connector: Arc::new(link.clone()),
        low_power: plan.low_power,
        ..DeviceOptions::default()
    };
    let device = Device::start(engine, options)?;
    let application = Application {
        commit_times: CommitTimes::follow(&device).await?,
        device,
        link,
        record: RefCell::new(RecordWriter::create(&plan.directory)?),
        progress: Cell::default(),
        sequence: Cell::default(),
        group_indexes: RefCell::default(),
        groups: RefCell::default(),
        unsaved: RefCell::default(),
        has_sent: Notify::new(),
        queued_changes: RefCell::default(),
        has_queued_change: Notify::new(),
        revocations: RefCell::default(),
        plan,
    };
    let (commands, reports) = channel.split();
    tokio::select! {
        result = application.follow_phases(commands) => result?,
        result = application.follow_operations() => result?,
        result = application.follow_queued_changes() => result?,
        result = application.report_progress(reports) => result?,
    }
    application.record_final_state().await
}

impl Application {
    /// Runs each phase until the shard starts the next.
    async fn follow_phases(&self, mut commands: impl AsyncRead + Unpin) -> Result<()> {
        let mut phase = read_message(&mut commands).await?;
        while !matches!(phase, Phase::Finish) {
            let work = async {
                match phase {
                    Phase::Run(clock) => self.run_schedule(clock).await?,
                    _ => self.send_history().await?,
                }
                std::future::pending::<Result<Phase>>().await
            };
            phase = tokio::select! {
                next_phase = read_message(&mut commands) => next_phase?,
                failure = work => failure?,
            };
        }
        Ok(())
    }

    async fn send_history(&self) -> Result<()> {
        if self.plan.disconnections.first().is_some_and(|interval| interval.start < 0) {
            self.link.set_up(false);
        }
        // The history stands for hours of traffic, which a slow link would take hours to carry.
        self.link.set_throttled(false);
        // Lets the whole cohort notice that it is away before the first message is sent.
        tokio::time::sleep(POLL_INTERVAL).await;
        let operations = &self.plan.operations;
        self.perform_operations(&operations[..operations.partition_point(|(time, _)| *time < 0)])
            .await?;
        while self.link.is_up() && !self.unsaved.borrow().is_empty() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.progress.update(|progress| Progress { has_sent_history: true, ..progress });
        Ok(())
    }

    async fn run_schedule(&self, clock: RunClock) -> Result<()> {
        self.link.set_throttled(true);
        self.link.schedule_separations(&self.plan.separations, clock);
        let switch_link = async {
            clock.sleep_until(0).await;
            self.link.take_received_bytes();
            for interval in &self.plan.disconnections {
                if clock.get_time() < interval.end {
                    clock.sleep_until(interval.start).await;
                    self.link.set_up(false);
                    clock.sleep_until(interval.end).await;
                }
                self.link.set_up(true);
            }
            Ok(())
        };
        let operate = async {
            let operations = self.plan.operations.iter().filter(|(time, _)| *time >= 0).cloned();
            // An import can take minutes, in which the user goes on sending.
            let (imports, others): (Vec<_>, Vec<_>) =
                operations.partition(|(_, it)| it.is_import());
            tokio::try_join!(self.follow_plan(&imports, clock), self.follow_plan(&others, clock))?;
            while !self.unsaved.borrow().is_empty() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            self.progress.update(|progress| Progress { has_sent_all: true, ..progress });
            Ok(())
        };
        tokio::try_join!(switch_link, operate).map(drop)
    }

    /// Performs each of `operations` at its time, or as soon as the previous ones have ended.
    async fn follow_plan(
        &self,
        mut operations: &[(Micros, Operation)],
        clock: RunClock,
    ) -> Result<()> {
        let mut timer = Timer::new(Precision::Microsecond)?;
        while let Some(&(next_time, _)) = operations.first() {
            timer.sleep_until(clock.origin + next_time).await?;
            // Whatever has become due during the previous operations goes together.
            let now = clock.get_time().max(next_time);
            let (due, later) =
                operations.split_at(operations.partition_point(|(time, _)| *time <= now));
            self.perform_operations(due).await?;
            operations = later;
        }
        Ok(())
    }

    /// Polls the sends until they are saved.
    async fn follow_operations(&self) -> Result<()> {
        loop {
            self.has_sent.notified().await;
            let mut last_poll_time = get_time();
            while !self.unsaved.borrow().is_empty() {
                tokio::select! {
                    () = sleep_until(self.compute_poll_time(last_poll_time)) => {
                        self.poll_operations().await?;
                        last_poll_time = get_time();
                    }
                    () = self.has_sent.notified() => {}
                }
            }
        }
    }

    /// A send whose saving is timed is polled at intervals of a quarter of its age.
    fn compute_poll_time(&self, last_poll_time: Micros) -> Micros {
        let unsaved = self.unsaved.borrow();
        let timed = unsaved.iter().filter(|&(&send, _)| is_save_timed(send)).map(|(_, send)| {
            let start = last_poll_time.max(send.call_time);
            start + ((start - send.call_time) / 4).max(MIN_POLL_INTERVAL)
        });
        timed.fold(last_poll_time + POLL_INTERVAL.as_micros() as Micros, Micros::min)
    }

    async fn report_progress(&self, mut reports: impl AsyncWrite + Unpin) -> Result<()> {
        let mut reported = Progress::default();
        loop {
            let is_slow = reported.has_joined && !self.plan.will_crash;
            // A random interval keeps the devices of a machine from waking together.
            let interval = if is_slow { SLOW_POLL_INTERVAL } else { POLL_INTERVAL };
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.75..1.25))).await;
            let last_sequence = *self.device.watch_feed().borrow();
            self.record_feed(last_sequence).await?;
            if !reported.has_joined && self.has_joined().await? {
                self.progress.update(|progress| Progress { has_joined: true, ..progress });
            }
            self.record_connections()?;
            self.record.borrow_mut().flush()?;
            if reported != self.progress.get() {
                reported = self.progress.get();
                write_message(&mut reports, &reported).await?;
            }
        }
    }

    fn append(&self, entry: &Entry) -> Result<()> {
        self.record.borrow_mut().append(entry).context("cannot write the record")
    }
}
