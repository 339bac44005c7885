//! Supervises a node's device processes, and checks their records.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use tokio::net::unix::OwnedWriteHalf;
use tokio::task::{JoinHandle, block_in_place};

use super::population::provision_devices;
use crate::channel::{read_message, write_message};
use crate::check::{Checker, Links, MissingSends, Outcomes, compute_sample_interval};
use crate::clock::{Micros, RunClock, get_time};
use crate::device::plan::{DevicePlan, Phase, Progress};
use crate::node::{Clients, JoinRamp, NetworkAccess, Node, Tracker, UsageMeter};
use crate::packets::PacketNetwork;
use crate::record::{Record, read_record};
use crate::report::{Measurements, Promise, add_thread_times};
use crate::schedule::{OutageKind, Schedule};
use crate::system::{get_core_count, read_pss};
use crate::worker::{Process, Role, WorkerOptions, read_log_tail};

/// A preparatory phase fails if no further device completes it in this time.
const STALL_TIMEOUT: Duration = Duration::from_secs(180);
const FINISH_TIMEOUT: Duration = Duration::from_secs(300);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// The device processes of one node, in the order of [`Tracker::list_devices`].
pub struct DeviceShard {
    schedule: Arc<Schedule>,
    tracker: Arc<Tracker>,
    devices: Vec<DeviceProcess>,
    packets: Option<PacketNetwork>,
    /// The result of [`PacketNetwork::start_run`].
    link_task: Option<JoinHandle<Result<Measurements>>>,
}

struct DeviceProcess {
    plan: DevicePlan,
    process: Process,
    commands: OwnedWriteHalf,
    /// Ends when the process has exited.
    reader: JoinHandle<()>,
    meter: UsageMeter,
    /// From the start of the first process until it reported that it has joined its groups.
    join_duration: Arc<OnceLock<Micros>>,
}

impl DeviceShard {
    /// Creates and starts the devices. Returns when they have joined their groups and have the history.
    pub async fn start(
        node: &mut Node<'_>,
        access: &NetworkAccess,
        tracker: &Arc<Tracker>,
    ) -> Result<Self> {
        let start = Instant::now();
        let plans = provision_devices(node, access, tracker).await?;
        eprintln!("provisioned {} devices in {:.1?}", plans.len(), start.elapsed());
        node.phase_log.finish_phase("provisioning");
        let ramp = JoinRamp::start(&node.schedule.scenario, plans.len());
        let mut devices = Vec::new();
        for (slot, plan) in plans.into_iter().enumerate() {
            ramp.wait_for_slot(slot).await;
            devices.push(DeviceProcess::spawn(plan, slot, tracker).await?);
        }
        let mut shard = Self {
            schedule: node.schedule.clone(),
            tracker: tracker.clone(),
            devices,
            packets: node.packets.clone(),
            link_task: None,
        };
        shard
            .wait_for_all("joined their groups", |slot| tracker.lock_progress(slot).has_joined)
            .await?;
        node.phase_log.finish_phase("joining");
        node.hub.synchronize().await?;
        if node.schedule.scenario.history.is_some() {
            shard.start_phase(Phase::History).await;
            shard.wait_for_all("the history", |slot| tracker.has_history(slot)).await?;
        }
        Ok(shard)
    }

    async fn start_phase(&mut self, phase: Phase) {
        for device in &mut self.devices {
            device.start_phase(phase).await;
        }
    }

    async fn wait_for_all(&self, goal: &str, is_done: impl Fn(usize) -> bool) -> Result<()> {
        let (start, mut next_report) = (Instant::now(), REPORT_INTERVAL);
        let (mut waiting_count, mut deadline) = (usize::MAX, start);
        loop {
            for device in &self.devices {
                ensure!(!device.reader.is_finished(), "{}", device.describe_exit());
            }
            let waiting: Vec<_> = (0..self.devices.len()).filter(|&slot| !is_done(slot)).collect();
            if waiting.is_empty() || start.elapsed() > next_report {
                let done_count = self.devices.len() - waiting.len();
                eprintln!("{done_count} devices have {goal} after {:.1?}", start.elapsed());
                next_report += REPORT_INTERVAL;
            }
            let Some(&slot) = waiting.first() else { return Ok(()) };
            if waiting.len() < waiting_count {
                (waiting_count, deadline) = (waiting.len(), Instant::now() + STALL_TIMEOUT);
            } else if Instant::now() > deadline {
                let directory = self.devices[slot].plan.directory.display();
                bail!("{waiting_count} devices, such as {directory}, do not have {goal}");
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    /// Makes the devices record their final states, a few at a time so that none times out.
    async fn stop_devices(&mut self) -> Measurements {
        let mut measurements = Measurements::default();
        for device in &mut self.devices {
            if device.reader.is_finished() {
                measurements.add_violation(Promise::Integrity, || device.describe_exit());
            } else if let Ok(pss) = read_pss(device.process.get_pid()) {
                measurements.device_pss_bytes.record(pss.cast_signed());
            }
            device.meter.stop(&device.process);
            measurements.totals.device_cpu_seconds += device.meter.cpu_seconds;
            add_thread_times(&mut measurements.device_threads, &device.meter.threads);
            device.join_duration.get().inspect(|&&it| measurements.join_durations.record(it));
        }
        for devices in self.devices.chunks_mut(16 * get_core_count()) {
            let deadline = tokio::time::Instant::now() + FINISH_TIMEOUT;
            for device in devices.iter_mut() {
                device.start_phase(Phase::Finish).await;
            }
            for device in devices.iter_mut().filter(|device| !device.reader.is_finished()) {
                // The checker reports a device that has not written its final state.
                let _ = tokio::time::timeout_at(deadline, &mut device.reader).await;
            }
        }
        measurements
    }

    /// Applies `map` to each record, in parallel and without keeping the records in memory.
    fn fold_records<T: Default + Send>(
        &self,
        map: impl Fn(usize, &Record) -> T + Sync,
        merge: fn(T, T) -> T,
    ) -> Result<T> {
        let results = self.devices.par_iter().enumerate();
        let results =
            results.map(|(slot, device)| Ok(map(slot, &read_record(&device.plan.directory)?)));
        block_in_place(|| results.try_reduce(T::default, |left, right| Ok(merge(left, right))))
    }
}

impl Clients for DeviceShard {
    async fn run(&mut self, clock: RunClock) -> Result<()> {
        self.link_task = self.packets.as_ref().map(|packets| packets.start_run(clock));
        self.start_phase(Phase::Run(clock)).await;
        self.devices.iter_mut().for_each(|device| device.meter.start(&device.process));
        let mut steps = Vec::new();
        for (slot, &device) in self.tracker.list_devices().iter().enumerate() {
            for outage in &self.schedule.get_device(device).outages {
                steps.push((outage.interval.start, slot, outage.kind, true));
                steps.push((outage.interval.end, slot, outage.kind, false));
            }
        }
        steps.sort_by_key(|&(time, ..)| time);
        for (time, slot, kind, is_start) in steps {
            clock.sleep_until(time).await;
            let device = &mut self.devices[slot];
            match (kind, is_start) {
                (OutageKind::Stall, _) => device.process.set_paused(is_start)?,
                (OutageKind::Crash, true) => {
                    device.meter.stop(&device.process);
                    device.process.kill().await?;
                }
                (OutageKind::Crash, false) => {
                    let restarted =
                        DeviceProcess::spawn(device.plan.clone(), slot, &self.tracker).await?;
                    let (meter, join_duration) =
                        (device.meter.clone(), device.join_duration.clone());
                    *device = DeviceProcess { meter, join_duration, ..restarted };
                    device.start_phase(Phase::Run(clock)).await;
                }
                // The device or its link has the others.
                _ => {}
            }
        }
        Ok(())
    }

    async fn finish(mut self, node: &mut Node<'_>, clock: RunClock) -> Result<Measurements> {
        let mut usage = self.stop_devices().await;
        if let Some(task) = self.link_task.take() {
            usage = usage.merge(task.await??);
        }
        let (schedule, tracker) = (&*self.schedule, &*self.tracker);
        let devices = tracker.list_devices();
        let collect = |slot, record: &Record| {
            Outcomes::collect_operations(schedule, clock, tracker.list_sends(slot), record)
        };
        let local = self.fold_records(collect, Outcomes::merge)?;
        let outcomes = node.hub.reduce(local, Outcomes::merge).await?;

        let collect = |slot: usize, record: &Record| {
            outcomes.collect_reorderings(schedule, devices[slot], record)
        };
        let local = self.fold_records(collect, Outcomes::merge)?;
        let outcomes = outcomes.merge(node.hub.reduce(local, Outcomes::merge).await?);

        let collect = |slot: usize, record: &Record| {
            MissingSends::collect_indexes(schedule, &outcomes, devices[slot], record)
        };
        let local = self.fold_records(collect, MissingSends::merge)?;
        let sends = node.hub.reduce(local, MissingSends::merge).await?;
        let collect =
            |slot: usize, record: &Record| sends.collect_events(schedule, devices[slot], record);
        let local = self.fold_records(collect, MissingSends::merge)?;
        let missing_sends = &sends.merge(node.hub.reduce(local, MissingSends::merge).await?);

        let links = Links::new(schedule, &usage.links);
        let sample_interval = compute_sample_interval(schedule);
        let checker = Checker {
            schedule,
            outcomes: &outcomes,
            missing_sends,
            links: &links,
            clock,
            sample_interval,
        };
        let check = |slot: usize, record: &Record| checker.check_device(devices[slot], record);
        let checks = self.fold_records(check, Measurements::merge)?;
        Ok(usage.merge(checks))
    }
}

impl DeviceProcess {
    async fn spawn(plan: DevicePlan, slot: usize, tracker: &Arc<Tracker>) -> Result<Self> {
        let worker = WorkerOptions { namespace: plan.namespace, ..Role::Device.into() };
        let (process, channel) = worker.spawn(&plan, &plan.directory.join("log")).await?;
        let ((mut reports, commands), tracker) = (channel.into_split(), tracker.clone());
        *tracker.lock_progress(slot) = Progress::default();
        let (start, join_duration) = (get_time(), Arc::new(OnceLock::new()));
        let shared_duration = join_duration.clone();
        let reader = tokio::spawn(async move {
            while let Ok(progress) = read_message::<Progress>(&mut reports).await {
                if progress.has_joined {
                    shared_duration.get_or_init(|| get_time() - start);
                }
                *tracker.lock_progress(slot) = progress;
            }
        });
        Ok(Self { plan, process, commands, reader, meter: UsageMeter::default(), join_duration })
    }

    async fn start_phase(&mut self, phase: Phase) {
        // This fails only if the process has exited, which its reader notices.
        let _ = write_message(&mut self.commands, &phase).await;
    }

    fn describe_exit(&self) -> String {
        let directory = &self.plan.directory;
        format!("{} has exited: {}", directory.display(), read_log_tail(&directory.join("log")))
    }
}
