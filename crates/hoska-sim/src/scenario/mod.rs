//! What a simulation does, as data that can be generated, stored and shrunk.

mod generate;
mod shrink;

use std::collections::BTreeSet;
use std::fmt;
use std::num::{NonZeroU32, NonZeroUsize};
use std::str::FromStr;

pub(crate) use generate::Generator;
pub use generate::{
    FIRST_BLOCKER_SEED, FIRST_MEMBERSHIP_FAULT_SEED, FIRST_OVERLOAD_SEED, FIRST_RELAY_FAULT_SEED,
    FIRST_ZONE_SEED,
};
use serde::{Deserialize, Serialize};
pub use shrink::shrink_scenario;

/// A complete run. Its text has the setup on the first line and a step on each further line, all
/// as JSON. Lines that start with `#` are comments.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// The initial world.
    pub setup: Setup,
    /// What happens before every fault is repaired for the final check.
    pub steps: Vec<Step>,
}

/// The world before the first step: relays, and no device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Setup {
    /// Determines keys, delays, and what a fault damages.
    pub seed: u64,
    /// The number of relays.
    pub relay_count: usize,
    /// Relay `i` is in zone `i % zone_count`.
    pub zone_count: NonZeroUsize,
    /// The only relay to which [`Step::SetMisbehavior`] applies.
    pub untrusted_relay: Option<usize>,
    /// Each device draws its one-way delay from zero to this.
    pub max_delay_ms: u64,
    /// Replaces the devices' quota of held events per topic.
    pub max_held_per_topic: Option<u64>,
    /// Replaces the connected time after which orphans expire.
    pub orphan_lifetime_ms: Option<u64>,
    /// Replaces the number of held events that one transaction releases.
    pub max_released_count: Option<usize>,
}

/// A machine. Devices, relays, groups and messages are each numbered from 0 as they are created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Node {
    /// A device.
    Device(usize),
    /// A relay.
    Relay(usize),
}

/// The traffic that a partition blocks, as seen from the side that it lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// Everything.
    Both,
    /// What the side receives.
    Inbound,
    /// What the side sends.
    Outbound,
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CrashKind {
    /// Its writes survive and its connections are closed.
    Kill,
    /// Its unsynced writes may be lost and its connections fall silent.
    PowerLoss,
}

/// What the untrusted relay does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Misbehavior {
    /// It sends devices no event, and claims that they have everything.
    Omit,
    /// It signs receipts for events that it neither stores nor delivers.
    Discard,
    /// It answers heartbeats and queries, and ignores the publishes of its devices.
    DropPublishes,
    /// It repeats and reorders events, and repeats receipts and broadcasts.
    Replay,
    /// It inverts a bit in half of the events that it sends to devices.
    Corrupt,
    /// It removes the wraps from the key events that it sends to devices.
    StripWraps,
}

/// A link with limited bandwidth, which all connections of a node share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkProfile {
    /// The rate at which the node receives.
    pub downlink_bytes_per_second: NonZeroU32,
    /// The rate at which the node sends.
    pub uplink_bytes_per_second: NonZeroU32,
    /// The one-way delay, to which jitter adds up to half.
    pub delay_ms: u64,
}

/// The limits of a relay that differ from the defaults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayLimits {
    /// The quota of each device.
    pub publish_bytes_per_second: Option<NonZeroU32>,
    /// The most device connections.
    pub max_connections: Option<usize>,
}

/// An action of a user or operator, or a fault. A step that cannot be performed does nothing.
///
/// `device` performs the step. `target` names a user by one of its devices, which also supplies
/// the contact.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the comment of each variant describes its fields")]
pub enum Step {
    /// Lets this many milliseconds pass.
    Wait(u64),

    /// Adds a device with a new user.
    CreateUser,
    /// Adds a device, and links it to the user of this one.
    LinkDevice(usize),
    /// Adds a device from the recovery key of this one's user.
    RecoverUser(usize),
    /// Revokes the sibling `target`.
    Revoke { device: usize, target: usize },
    /// Creates a group with the users of `targets`.
    CreateGroup { device: usize, targets: Vec<usize>, is_direct: bool },
    /// Adds or promotes a user.
    Grant { device: usize, group: usize, target: usize, is_admin: bool },
    /// Removes a user, or leaves with the recovery key.
    Remove { device: usize, group: usize, target: usize },
    /// Leaves without the recovery key.
    Leave { device: usize, group: usize },
    /// Promotes or demotes a member.
    SetRole { device: usize, group: usize, target: usize, is_admin: bool },
    /// Gives a group a new name.
    Rename { device: usize, group: usize },
    /// Closes a group.
    Close { device: usize, group: usize },
    /// Readmits every user that the device has as dropped, or as back without a grant.
    Readmit { device: usize, group: usize },
    /// Restores the messages that members have missed while they were dropped.
    RestoreGaps { device: usize, group: usize },
    /// Sets `unsynced_sealing` to `hold` or `allow`.
    SetUnsyncedSealing { device: usize, group: usize, is_held: bool },
    /// Dismisses the unopened keys that block the device.
    DismissKeys { device: usize, group: usize },
    /// Stops waiting for the lookups that block the device.
    OverrideLookups { device: usize, group: usize },
    /// Excludes every sibling but those in `kept`, with the recovery key.
    ResetDevices { device: usize, kept: Vec<usize> },
    /// Sends `count` messages in one call, as replies if there is a `parent` message.
    Send { device: usize, group: usize, count: usize, parent: Option<usize>, is_urgent: bool },
    /// Sends `count` messages of `text_length` bytes in concurrent calls, which share one fsync.
    Flood { device: usize, group: usize, count: usize, text_length: usize },
    /// Repeats the call for a message. Those with an even number have an idempotency key.
    Resend(usize),
    /// Imports `percent` of an export, shuffled, partly duplicated and in several calls.
    Transfer { from: usize, to: usize, percent: u32, is_corrupted: bool },

    /// Switches a device's connections off or on.
    SetOffline { device: usize, is_offline: bool },
    /// Makes a device's wall clock wrong.
    SkewClock { device: usize, days: i32 },
    /// Adds an offline device that runs from this one's backup, with the same keys.
    ForkBackup(usize),
    /// Stops a device for good.
    Destroy(usize),

    /// Copies a node's store.
    BackUp(Node),
    /// Restarts a node from its backup.
    RollBack(Node),
    /// Ends a node's process now.
    Crash(Node, CrashKind),
    /// Ends a device's process after this many more disk writes and syncs. For a relay, the power
    /// fails after this many bytes of its next commit.
    CrashAfter(Node, CrashKind, u32),
    /// Freezes a node. Its connections stay open.
    Pause(Node),
    /// Starts a stopped node, or resumes a paused one.
    Start(Node),
    /// Leaves this many free bytes on a node's disk, or lifts the limit.
    SetFreeSpace(Node, Option<usize>),
    /// Resets a node's connections, and drops what is in transit.
    ResetConnections(Node),
    /// Separates the nodes from all others. It replaces the previous partition.
    Partition(BTreeSet<Node>, Direction),
    /// Separates one node from these, and from no other. It replaces the previous cut.
    CutLinks(Node, BTreeSet<Node>),
    /// Ends the partition and the cut.
    Heal,

    /// Limits a node's bandwidth, or lifts the limit.
    SetLink(Node, Option<LinkProfile>),
    /// Restarts a relay with other limits. A paused one stops instead.
    SetRelayLimits(usize, RelayLimits),
    /// Makes each commit of a relay take this many milliseconds.
    SetCommitDuration(usize, u64),

    /// Restarts a relay with an empty disk.
    WipeRelay(usize),
    /// Inverts a random byte of a relay's log.
    CorruptLog(usize),
    /// Makes the untrusted relay dishonest, or honest again.
    SetMisbehavior(Option<Misbehavior>),
    /// Sets the retention period in seconds. Only the deadlines have an exemption for expired messages.
    SetRetention(u32),
    /// Adds a relay to the directory.
    AddRelay,
    /// Marks a relay as draining in the directory.
    DrainRelay(usize),
    /// Removes a relay and its disk, if it reports that it has finished draining.
    RemoveRelay(usize),
}

impl LinkProfile {
    /// 250 kbit/s down and 50 kbit/s up, with a mean round trip of 300 ms.
    pub const MOBILE_2G: Self = Self::from_kilobits(250, 50, 120);

    /// Takes the rates in kbit/s, and panics if one is zero.
    pub const fn from_kilobits(downlink_rate: u32, uplink_rate: u32, delay_ms: u64) -> Self {
        const fn convert_rate(rate: u32) -> NonZeroU32 {
            NonZeroU32::new(rate * 125).expect("a link's rate is positive")
        }
        Self {
            downlink_bytes_per_second: convert_rate(downlink_rate),
            uplink_bytes_per_second: convert_rate(uplink_rate),
            delay_ms,
        }
    }
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            seed: 0,
            relay_count: 4,
            zone_count: NonZeroUsize::MIN,
            untrusted_relay: None,
            max_delay_ms: 20,
            max_held_per_topic: None,
            orphan_lifetime_ms: None,
            max_released_count: None,
        }
    }
}

/// Text that is not a [`Scenario`].
#[derive(Debug, thiserror::Error)]
#[error("line {line_number} of the scenario is invalid: {source}")]
pub struct ParseScenarioError {
    line_number: usize,
    source: serde_json::Error,
}

impl FromStr for Scenario {
    type Err = ParseScenarioError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        fn parse_line<'a, T: Deserialize<'a>>(
            (line_number, line): (usize, &'a str),
        ) -> Result<T, ParseScenarioError> {
            serde_json::from_str(line).map_err(|source| ParseScenarioError { line_number, source })
        }
        let lines = (1..).zip(text.lines().map(str::trim));
        let mut lines = lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
        let setup = parse_line(lines.next().unwrap_or((1, "")))?;
        Ok(Self { setup, steps: lines.map(parse_line).collect::<Result<_, _>>()? })
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps = self.steps.iter().map(serde_json::to_string);
        let mut lines = [serde_json::to_string(&self.setup)].into_iter().chain(steps);
        lines.try_for_each(|line| writeln!(formatter, "{}", line.map_err(|_| fmt::Error)?))
    }
}
