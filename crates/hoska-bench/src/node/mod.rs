//! One machine of a run: its share of the work, its link to the others, and what it hosts.

mod access;
mod counters;
mod echo;
pub mod hub;
mod join_ramp;
mod layout;
mod monitor;
mod progress;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;

pub use access::NetworkAccess;
pub use counters::PhaseLog;
pub use echo::Echo;
pub use join_ramp::JoinRamp;
pub use layout::{Layout, Placement, ServerAddress};
pub use monitor::{Monitor, UsageMeter};
pub use progress::Tracker;

use crate::clock::RunClock;
use crate::packets::PacketNetwork;
use crate::report::Measurements;
use crate::schedule::Schedule;
use hub::Hub;

/// What the phases of one node share.
pub struct Node<'a> {
    pub schedule: Arc<Schedule>,
    pub layout: &'a Layout,
    /// Holds the stores, records and logs.
    pub directory: &'a Path,
    pub hub: Hub,
    /// Set if the scenario emulates packets.
    pub packets: Option<PacketNetwork>,
    pub phase_log: PhaseLog,
}

/// The relays or NATS servers of a node, once they are ready.
pub trait Servers {
    /// Follows the timeline. It may be cancelled after the run's end.
    async fn run(&mut self, clock: RunClock) -> Result<()>;

    /// Returns the resources used since the start of the run.
    fn read_usage(&mut self) -> Measurements;
}

/// The devices or light clients of a node, once they are ready.
pub trait Clients {
    /// Follows the schedule from the start of the run. It may be cancelled after the run's end.
    async fn run(&mut self, clock: RunClock) -> Result<()>;

    /// Stops, checks what happened and returns this node's share of the measurements.
    async fn finish(self, node: &mut Node, clock: RunClock) -> Result<Measurements>;
}
