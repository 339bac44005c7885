//! Measurements and figures by link class: latency, backlog transfers and IP bytes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Histogram;
use super::summary::{Quantiles, serialize_figure};
use crate::clock::{Micros, to_seconds};
use crate::scenario::{Direction, Scenario};
use crate::schedule::{DELIVERY_LIMIT, DeviceIndex, HISTORY_TIME, Schedule, Send};

/// The keys contain indexes of link classes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClassMeasurements {
    /// By the classes of the sender and the recipient.
    pub deliveries: BTreeMap<(usize, usize), Latencies>,
    /// The product's transfers on links that have a reference.
    pub backlogs: BTreeMap<(usize, Direction), Vec<Transfer>>,
    pub references: BTreeMap<(usize, Direction), ReferenceMeasurements>,
    pub traffic: BTreeMap<usize, Traffic>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies {
    histogram: Histogram,
    /// Those above [`DELIVERY_LIMIT`], whatever the link's backlog was.
    over_limit_count: u64,
}

/// What plain TCP achieved in one direction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReferenceMeasurements {
    pub latencies: Latencies,
    pub backlogs: Vec<Transfer>,
}

/// One direction of the history of a device that was absent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transfer {
    bytes: f64,
    /// The link's uptime from the device's return until the last message. Infinite if one is missing.
    seconds: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    device_count: u64,
    /// By [`Direction`].
    bytes: [u64; 2],
    longest_silence: Micros,
}

/// The rows of a report.
#[derive(Debug, Serialize)]
pub struct LinkFigures {
    pub latencies: Vec<LatencyFigures>,
    pub backlogs: Vec<BacklogFigures>,
    pub traffic: Vec<TrafficFigures>,
}

#[derive(Debug, Serialize)]
pub struct LatencyFigures {
    /// A link class, or `plain TCP` for the far end of a reference.
    pub from: String,
    pub to: String,
    pub latency_ms: Quantiles,
    pub over_ten_seconds_count: u64,
}

#[derive(Debug, Serialize)]
pub struct BacklogFigures {
    pub link: String,
    pub direction: Direction,
    pub mean_bytes: f64,
    #[serde(serialize_with = "serialize_figure")]
    pub mean_s: f64,
    #[serde(serialize_with = "serialize_figure")]
    pub plain_tcp_mean_s: f64,
    /// Of each device, `null` if it did not finish.
    pub durations_s: Vec<f64>,
    pub plain_tcp_durations_s: Vec<f64>,
}

#[derive(Debug, Serialize)]
pub struct TrafficFigures {
    pub link: String,
    /// Means over the class's devices.
    pub down_bytes_per_hour: f64,
    pub up_bytes_per_hour: f64,
    pub longest_silence_s: f64,
}

impl ClassMeasurements {
    pub fn merge(&mut self, other: Self) {
        for (key, latencies) in other.deliveries {
            self.deliveries.entry(key).or_default().merge(&latencies);
        }
        for (key, transfers) in other.backlogs {
            self.backlogs.entry(key).or_default().extend(transfers);
        }
        // Only one node has these.
        self.references.extend(other.references);
        self.traffic.extend(other.traffic);
    }

    /// Returns the bytes per second of the slowest backlog that plain TCP completed.
    pub fn find_reference_rate(&self, class: usize, direction: Direction) -> Option<f64> {
        let transfers = self.references.get(&(class, direction))?.backlogs.iter();
        transfers
            .filter(|it| it.seconds.is_finite())
            .map(|it| it.bytes / it.seconds)
            .reduce(f64::min)
    }

    pub(super) fn summarize(&self, scenario: &Scenario) -> LinkFigures {
        let get_name = |class| scenario.get_link_name(class).to_owned();
        let deliveries = (self.deliveries.iter())
            .map(|(&(from, to), latencies)| ([from, to].map(get_name), latencies));
        let references = self.references.iter().map(|(&(class, direction), reference)| {
            let mut names = ["plain TCP".to_owned(), get_name(class)];
            names.rotate_left(usize::from(direction == Direction::Up));
            (names, &reference.latencies)
        });
        let latencies =
            deliveries.chain(references).map(|([from, to], latencies)| LatencyFigures {
                from,
                to,
                latency_ms: Quantiles::new(&latencies.histogram, 1e3),
                over_ten_seconds_count: latencies.over_limit_count,
            });
        let backlogs = self.backlogs.iter().filter_map(|(&(class, direction), transfers)| {
            let references = &self.references.get(&(class, direction))?.backlogs;
            let [durations_s, plain_tcp_durations_s] = [transfers, references]
                .map(|list| Vec::from_iter(list.iter().map(|it| it.seconds)));
            Some(BacklogFigures {
                link: get_name(class),
                direction,
                mean_bytes: compute_mean(&Vec::from_iter(transfers.iter().map(|it| it.bytes))),
                mean_s: compute_mean(&durations_s),
                plain_tcp_mean_s: compute_mean(&plain_tcp_durations_s),
                durations_s,
                plain_tcp_durations_s,
            })
        });
        let traffic = self.traffic.iter().map(|(&class, traffic)| {
            let device_hours = traffic.device_count as f64 * scenario.duration_s / 3600.0;
            let [down_bytes_per_hour, up_bytes_per_hour] =
                traffic.bytes.map(|bytes| bytes as f64 / device_hours);
            let (link, longest_silence_s) = (get_name(class), to_seconds(traffic.longest_silence));
            TrafficFigures { link, down_bytes_per_hour, up_bytes_per_hour, longest_silence_s }
        });
        LinkFigures {
            latencies: latencies.filter(|figures| figures.latency_ms.count > 0).collect(),
            backlogs: backlogs.collect(),
            traffic: traffic.collect(),
        }
    }
}

impl Latencies {
    /// Records the latency of a message, which is `None` if it never arrived.
    pub fn record(&mut self, latency: Option<Micros>) {
        self.histogram.record_optional(latency);
        self.over_limit_count += u64::from(latency.is_none_or(|it| it > DELIVERY_LIMIT));
    }

    fn merge(&mut self, other: &Self) {
        self.histogram.merge(&other.histogram);
        self.over_limit_count += other.over_limit_count;
    }
}

impl ReferenceMeasurements {
    pub fn merge(&mut self, other: Self) {
        self.latencies.merge(&other.latencies);
        self.backlogs.extend(other.backlogs);
    }
}

impl Transfer {
    /// Measures the history among `messages`, each with its time of arrival, if `device` was absent.
    pub fn measure<'a>(
        schedule: &Schedule,
        device: DeviceIndex,
        messages: impl Iterator<Item = (&'a Send, Option<Micros>)> + Clone,
    ) -> Option<Self> {
        let device = schedule.get_device(device);
        let absence = device.outages.first().filter(|it| it.interval.contains(&HISTORY_TIME))?;
        let history = messages.filter(|(send, _)| send.time == HISTORY_TIME);
        let get_seconds = |time| to_seconds(device.count_uptime(absence.interval.end..time));
        let durations = history.clone().map(|(_, time)| time.map_or(f64::INFINITY, get_seconds));
        let bytes = history.map(|(send, _)| send.get_link_bytes() as f64).sum();
        Some(Self { bytes, seconds: durations.reduce(f64::max)? })
    }
}

impl Traffic {
    pub fn add_device(&mut self, bytes: [u64; 2], longest_silence: Micros) {
        self.device_count += 1;
        self.bytes = [0, 1].map(|index| self.bytes[index] + bytes[index]);
        self.longest_silence = self.longest_silence.max(longest_silence);
    }
}

fn compute_mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}
