//! What users expect, stated by their calls, the relays' logs and what devices show.
//!
//! These checkers use the model to decode and decrypt events, but evaluate no membership rule. They
//! can therefore fail where the product and the model follow the same bad rule.

pub mod binding;
mod calls;
mod membership;
mod relay_faults;
mod saved_events;
mod secrecy;

use std::collections::BTreeMap;
use std::time::Duration;

use self::binding::Bindings;
pub use self::calls::{Exclusion, ExclusionKind, GrantCall};
use self::relay_faults::RelayFaults;
pub use self::saved_events::{check_mark, was_saved_first};
use self::secrecy::Reconnections;
pub use self::secrecy::{check_secrecy, record_message, record_reconnection};
use super::reachability::list_sides;
use crate::model::Id;
use crate::scenario::Step;
use crate::{Simulation, Violation};

/// The state of the checkers.
#[derive(Default)]
pub struct Expectations {
    /// The calls that were not refused, oldest first.
    pub exclusions: Vec<Exclusion>,
    pub grant_calls: Vec<GrantCall>,
    /// When each device last imported a file, by device ID.
    pub import_times: BTreeMap<Id, Duration>,
    /// When any device last exported one.
    pub export_time: Option<Duration>,
    /// An export seals drafts without a sync.
    pub exporting_device: Option<usize>,
    bindings: Bindings,
    relay_faults: RelayFaults,
    reconnections: Reconnections,
}

/// Records the faults that are in force before `step`, and the one that it injects.
pub fn record_step(simulation: &mut Simulation, step: &Step) {
    simulation.expectations.relay_faults.record_step(&simulation.world, step);
}

/// Checks what must hold once every connected device has synced.
pub fn check_synced_state(simulation: &mut Simulation) -> Result<(), Violation> {
    let sides = list_sides(simulation);
    let mut devices = Vec::from_iter(sides.into_iter().flat_map(|side| side.devices));
    devices.sort_unstable();
    devices.dedup();
    for topic in simulation.groups.clone() {
        let screens = membership::read_screens(simulation, topic, &devices)?;
        membership::check_members(simulation, topic, &screens)?;
        saved_events::check_synced_devices(simulation, topic, &screens)?;
    }
    Ok(())
}
