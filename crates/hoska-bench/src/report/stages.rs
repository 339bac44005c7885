//! Divides send-to-apply into stages, by joining a sample of the deliveries with their sends.

use std::collections::HashMap;
use std::io::{self, Write};

use serde::{Deserialize, Serialize};

use super::Histogram;
use super::summary::Quantiles;
use crate::clock::Micros;
use crate::record::Arrival;
use crate::schedule::{DeviceIndex, Schedule, SendIndex};

/// The stages of a delivery, in order. Their sum is its send-to-apply latency.
const STAGE_NAMES: [&str; 5] = ["call", "seal", "transit", "socket", "apply"];

/// The times of a send, counted from its scheduled time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SendSample {
    pub send: SendIndex,
    pub called: Micros,
    pub sealed: Micros,
    /// Only for a send that was polled often.
    pub saved: Option<Micros>,
}

/// The times of a delivery, counted from the scheduled time of its send.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeliverySample {
    pub send: SendIndex,
    pub device: DeviceIndex,
    pub arrival: Option<Arrival>,
    pub applied: Micros,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageSamples {
    pub sends: Vec<SendSample>,
    pub deliveries: Vec<DeliverySample>,
}

/// A delivery with the duration of each of [`STAGE_NAMES`].
#[derive(Debug)]
pub struct StagedDelivery {
    sample: DeliverySample,
    scheduled_time: Micros,
    sender: DeviceIndex,
    group: u32,
    durations: [Micros; STAGE_NAMES.len()],
}

#[derive(Debug, Default, Serialize)]
pub struct StageFigures {
    pub all: Vec<Stage>,
    /// The stages of the 1% of the deliveries with the highest latency.
    pub slowest: Vec<Stage>,
}

#[derive(Debug, Serialize)]
pub struct Stage {
    pub name: &'static str,
    pub mean_ms: f64,
    pub duration_ms: Quantiles,
}

impl StageSamples {
    pub fn merge(&mut self, other: Self) {
        self.sends.extend(other.sends);
        self.deliveries.extend(other.deliveries);
    }

    /// Returns the deliveries whose sends have samples, by ascending latency.
    pub fn join(&self, schedule: &Schedule) -> Vec<StagedDelivery> {
        let sends: HashMap<_, _> = self.sends.iter().map(|it| (it.send, it)).collect();
        let stage_delivery = |&sample: &DeliverySample| {
            let (times, send) = (sends.get(&sample.send)?, schedule.get_send(sample.send));
            // A read from before the seal had other messages, so this one's read is unknown.
            let arrival = sample.arrival.filter(|it| it.read_time >= times.sealed);
            let (received, read) = arrival
                .map_or((sample.applied, sample.applied), |it| (it.socket_time, it.read_time));
            let ends = [0, times.called, times.sealed, received, read, sample.applied];
            Some(StagedDelivery {
                sample,
                scheduled_time: send.time,
                sender: send.device,
                group: send.group,
                durations: std::array::from_fn(|stage| ends[stage + 1] - ends[stage]),
            })
        };
        let mut deliveries: Vec<_> = self.deliveries.iter().filter_map(stage_delivery).collect();
        deliveries.sort_by_key(|it| it.sample.applied);
        deliveries
    }

    /// Returns the times from sealing until the sender was told that the message is saved.
    pub fn collect_save_delays(&self) -> Histogram {
        let mut delays = Histogram::default();
        let values = self.sends.iter().filter_map(|it| Some(it.saved? - it.sealed));
        values.for_each(|delay| delays.record(delay));
        delays
    }
}

impl StageFigures {
    /// Summarizes those of the sorted `deliveries` whose scheduled times `is_selected` accepts.
    pub fn new(deliveries: &[StagedDelivery], is_selected: impl Fn(Micros) -> bool) -> Self {
        let selected =
            Vec::from_iter(deliveries.iter().filter(|it| is_selected(it.scheduled_time)));
        let slowest = &selected[selected.len() * 99 / 100..];
        Self { all: summarize_stages(&selected), slowest: summarize_stages(slowest) }
    }
}

fn summarize_stages(deliveries: &[&StagedDelivery]) -> Vec<Stage> {
    let summarize = |(stage, name): (usize, &'static str)| {
        let (durations, mut histogram) =
            (deliveries.iter().map(|it| it.durations[stage]), Histogram::default());
        durations.clone().for_each(|duration| histogram.record(duration));
        let mean_ms = durations.sum::<Micros>() as f64 / 1e3 / deliveries.len() as f64;
        Stage { name, mean_ms, duration_ms: Quantiles::new(&histogram, 1e3) }
    };
    STAGE_NAMES.into_iter().enumerate().filter(|_| !deliveries.is_empty()).map(summarize).collect()
}

/// Writes `deliveries` as CSV. Every field is an index or a time in microseconds.
pub fn write_deliveries(deliveries: &[StagedDelivery], mut output: impl Write) -> io::Result<()> {
    writeln!(output, "send,time,group,sender,recipient,relay,{}", STAGE_NAMES.join(","))?;
    for StagedDelivery { sample, scheduled_time, sender, group, durations } in deliveries {
        let DeliverySample { send, device, arrival, .. } = sample;
        let relay = arrival.and_then(|it| it.relay).map(|it| it.to_string()).unwrap_or_default();
        let durations = durations.map(|duration| duration.to_string()).join(",");
        writeln!(output, "{send},{scheduled_time},{group},{sender},{device},{relay},{durations}")?;
    }
    output.flush()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::parse_scenario;

    #[test]
    fn slowest_deliveries_show_the_stage_that_delayed_them() {
        let schedule = Schedule::derive(parse_scenario(&[]).unwrap());
        let build_delivery = |device| {
            let socket_time = if device == 17 { 904_000 } else { 44_000 };
            let arrival = Arrival { relay: None, socket_time, read_time: socket_time + 2000 };
            DeliverySample { send: 0, device, arrival: Some(arrival), applied: socket_time + 7000 }
        };
        let samples = StageSamples {
            sends: vec![SendSample { send: 0, called: 1000, sealed: 4000, saved: None }],
            deliveries: (0..100).map(build_delivery).collect(),
        };
        let figures = StageFigures::new(&samples.join(&schedule), |_| true);
        let list_means = |stages: &[Stage]| Vec::from_iter(stages.iter().map(|it| it.mean_ms));
        assert_eq!(list_means(&figures.slowest), [1.0, 3.0, 900.0, 2.0, 5.0]);
        assert_eq!(list_means(&figures.all), [1.0, 3.0, 48.6, 2.0, 5.0]);
    }
}
