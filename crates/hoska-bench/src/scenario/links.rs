//! The links of a scenario's devices.

use serde::{Deserialize, Serialize};

use super::get_default;

/// The connectivity and the clock of a share of the devices.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkClass {
    pub name: String,
    /// The class's weight in the choice of each device's link.
    #[serde(default)]
    pub share: f64,
    /// This many devices have the link, whatever the seed, before the others are drawn by `share`.
    #[serde(default)]
    pub device_count: usize,
    pub round_trip_ms: f64,
    /// The most that is added to a round trip at random.
    #[serde(default)]
    pub jitter_ms: f64,
    pub down_kbit_s: f64,
    pub up_kbit_s: f64,
    pub intermittent: Option<Intermittence>,
    /// Each device's clock is wrong by up to this much, in either direction.
    #[serde(default)]
    pub clock_offset_s: f64,
    /// Of the packets in each direction. This and the following fields need [`Packets`].
    #[serde(default)]
    pub loss_percent: f64,
    /// A packet is dropped if it would wait longer than this for the bottleneck.
    #[serde(default = "get_default::<2000>")]
    pub queue_ms: f64,
    /// A connection that is idle for this long loses all further packets.
    pub nat_timeout_s: Option<f64>,
    pub uptime: Option<Uptime>,
    /// Also carries each device's messages over a plain TCP connection on a copy of its link.
    #[serde(default)]
    pub tcp_reference: bool,
}

/// The mean durations of alternating periods with and without a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Intermittence {
    pub online_s: f64,
    pub offline_s: f64,
}

/// The link carries packets for the first `up_s` of each period, and silently drops the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Uptime {
    pub up_s: f64,
    pub period_s: f64,
}

/// Emulates links and partitions on IP packets instead of byte streams.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Packets {
    /// The kernel's name of the algorithm that every TCP socket starts with.
    pub congestion_control: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// To the device.
    Down,
    Up,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Down, Self::Up];
}

impl LinkClass {
    pub fn get_bytes_per_second(&self, direction: Direction) -> f64 {
        125.0 * if direction == Direction::Down { self.down_kbit_s } else { self.up_kbit_s }
    }
}
