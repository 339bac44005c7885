//! The scenario file.

mod links;
mod load;
mod timeline;
mod validation;

use hoska_relay::Limits;
use serde::{Deserialize, Serialize};

pub use links::{Direction, LinkClass, Packets};
pub use load::Overrides;
pub use timeline::{Action, TimelineEntry};

use crate::clock::{Micros, SECOND, to_micros};

/// Everything that determines a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    /// The time for which messages are sent.
    pub duration_s: f64,
    /// The longest wait for outstanding deliveries afterwards.
    #[serde(default = "get_default::<15>")]
    pub drain_s: f64,
    /// The resolution of the time series in the report.
    #[serde(default = "get_default::<10>")]
    pub window_s: f64,
    #[serde(default)]
    pub clients: ClientMode,
    /// Whether the devices run in low-power mode.
    #[serde(default)]
    pub low_power: bool,
    pub relays: Relays,
    pub population: Population,
    pub groups: Vec<GroupClass>,
    pub traffic: Traffic,
    #[serde(default)]
    pub churn: Churn,
    /// Links are not shaped if this is empty.
    #[serde(default)]
    pub links: Vec<LinkClass>,
    pub packets: Option<Packets>,
    pub history: Option<History>,
    #[serde(default)]
    pub timeline: Vec<TimelineEntry>,
}

/// What stands for a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientMode {
    /// A process with a production device.
    #[default]
    Devices,
    /// The production sync client without a store.
    Storeless,
    /// A connection to a relay that only checks what it receives.
    Light,
    /// The same connection to a NATS JetStream cluster.
    Nats,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relays {
    pub count: usize,
    /// Pins each relay to this many cores.
    pub cores: Option<usize>,
    /// What the network lets each relay send. Only the bound of a catch-up uses it.
    pub uplink_kbit_s: Option<f64>,
    #[serde(default)]
    pub limits: Limits,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Population {
    pub users: u32,
    /// The relative frequencies of users with 1, 2, 3 and more devices.
    pub device_count_weights: Vec<f64>,
    /// Users and relays are assigned to regions in turn.
    #[serde(default = "get_one")]
    pub regions: u32,
    /// The probability that a member is drawn from the region of the group's creator.
    #[serde(default)]
    pub locality: f64,
    /// The share of users that are in very many conversations.
    #[serde(default)]
    pub hub_share: f64,
    /// The number of conversations that each of those users is added to.
    #[serde(default)]
    pub hub_group_count: u32,
    /// Before the run, devices start and download their groups evenly over this time.
    #[serde(default)]
    pub join_ramp_s: f64,
}

/// Conversations of similar size. Those with two members are direct.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupClass {
    pub count: u32,
    /// The least and the most members.
    pub members: [u32; 2],
    #[serde(default = "get_one")]
    pub admins: u32,
    /// The class's weight in the choice of a message's group.
    pub traffic_share: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// The rate of the Poisson process that schedules sends.
    pub messages_per_second: f64,
    /// The least and the most bytes of text.
    pub text_bytes: [u32; 2],
    /// Other ranges of lengths, each for its share of the messages.
    #[serde(default)]
    pub text_mix: Vec<TextClass>,
    /// The Zipf exponent among the groups of a class.
    #[serde(default)]
    pub group_skew: f64,
    /// The Zipf exponent among the members of a group.
    #[serde(default)]
    pub sender_skew: f64,
    /// While the share of the messages from idle devices is below this, an idle member device sends.
    #[serde(default)]
    pub idle_sender_share: f64,
    #[serde(default)]
    pub recent_reply_share: f64,
    #[serde(default)]
    pub old_reply_share: f64,
    pub hot_group: Option<HotGroup>,
    pub bursts: Option<Bursts>,
    /// Closes the loop: a light client ignores the times of its sends, and has at most this many
    /// that have not come back to it.
    pub in_flight_per_sender: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TextClass {
    pub share: f64,
    pub text_bytes: [u32; 2],
}

/// Sends `share` of all messages to one group, and to another after each period.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotGroup {
    pub share: f64,
    pub period_s: f64,
}

/// Multiplies the rate by `factor` for the last `duration_s` of each period.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    pub period_s: f64,
    pub duration_s: f64,
    pub factor: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    /// Grants and removals, in equal parts.
    pub member_changes_per_second: f64,
    /// Device links and revocations, in equal parts.
    pub device_changes_per_second: f64,
}

/// Messages that are sent before the run while a cohort of devices is away.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    pub messages: u32,
    /// The cohort's share of the devices. What they send meanwhile is queued as drafts.
    pub absent_share: f64,
    pub return_at_s: f64,
    /// Only the other devices send the history, so that the cohort has backlog and no drafts.
    #[serde(default)]
    pub omit_drafts: bool,
    /// Only the cohort sends the history, so that it is all drafts.
    #[serde(default)]
    pub only_drafts: bool,
    /// The index of the link class from which the cohort is drawn, instead of from all devices.
    pub link: Option<usize>,
}

fn get_default<const VALUE: u32>() -> f64 {
    VALUE.into()
}

fn get_one() -> u32 {
    1
}

impl Scenario {
    /// Returns the number of relays, including those that the timeline adds.
    pub fn get_total_relay_count(&self) -> usize {
        let is_addition = |entry: &&TimelineEntry| matches!(entry.action, Action::AddRelay {});
        self.relays.count + self.timeline.iter().filter(is_addition).count()
    }

    /// Returns the region of the user or relay with `index`.
    pub fn get_region(&self, index: u32) -> u32 {
        index % self.population.regions
    }

    pub fn get_link_name(&self, link_class: usize) -> &str {
        self.links.get(link_class).map_or("unshaped", |link| &link.name)
    }

    /// Returns the latest time at which a run stops waiting for deliveries.
    pub fn get_drain_end(&self) -> Micros {
        to_micros(self.duration_s + self.drain_s)
    }

    /// Returns false from 1 s before until 10 s after each start and end of a timeline entry.
    pub fn is_steady(&self, time: Micros) -> bool {
        let intervals = self.timeline.iter().map(TimelineEntry::get_interval);
        let mut changes = intervals.flat_map(|interval| [interval.start, interval.end]);
        !changes.any(|change| (-SECOND..10 * SECOND).contains(&time.saturating_sub(change)))
    }

    /// Returns the number of windows in the report's time series.
    pub fn get_window_count(&self) -> usize {
        (self.duration_s / self.window_s).ceil() as usize
    }
}
