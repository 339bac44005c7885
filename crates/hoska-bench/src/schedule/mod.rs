//! Everything that happens in a run, as a pure function of the scenario. Every shard derives the
//! whole schedule, so shards never exchange it.

mod churn;
mod intervals;
mod outages;
mod population;
mod random;
mod traffic;

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use intervals::{add_time_between, count_time_between};
pub use random::derive_rng;

use crate::clock::{Micros, SECOND, to_seconds};
use crate::scenario::Scenario;
use random::{Weights, draw_arrivals, draw_exponential, iter_zipf_weights};

pub type UserIndex = u32;
pub type DeviceIndex = u32;
pub type GroupIndex = u32;
pub type SendIndex = u32;
pub type ChangeIndex = u32;

/// The nominal time of the messages that are sent before the run.
pub const HISTORY_TIME: Micros = -3600 * SECOND;
/// The longest time from when an event is reachable until a connected device applies it.
pub const DELIVERY_LIMIT: Micros = 10 * SECOND;
/// A device counts as connected from this long after it could have received its backlog.
pub const RECONNECT_TIME: Micros = 2 * SECOND;
/// The bytes that a link may spend on a message beyond its text.
const MESSAGE_OVERHEAD: u64 = 220;

/// The population and the operations of a run.
pub struct Schedule {
    pub scenario: Scenario,
    pub users: Vec<User>,
    pub devices: Vec<Device>,
    pub groups: Vec<Group>,
    /// By ascending time.
    pub sends: Vec<Send>,
    pub changes: Vec<Change>,
}

pub struct User {
    /// The first one creates the user and is never revoked.
    pub devices: Range<DeviceIndex>,
    /// Every group that the user is in at some time.
    pub memberships: Vec<Membership>,
}

/// A user joins and leaves a group at most once, so a set of changes determines the members.
#[derive(Clone, Copy)]
pub struct Membership {
    pub group: GroupIndex,
    /// `None` for an initial member.
    pub grant: Option<ChangeIndex>,
    pub removal: Option<ChangeIndex>,
}

pub struct Device {
    pub user: UserIndex,
    /// An index into the scenario's links, unless that list is empty.
    pub link_class: usize,
    pub clock_offset_s: f64,
    /// Disjoint, by ascending time.
    pub outages: Vec<Outage>,
    /// The indexes of the timeline entries that make this device import events.
    pub injections: Vec<usize>,
    /// `None` if the device is linked from the start.
    pub link: Option<ChangeIndex>,
    pub revocation: Option<ChangeIndex>,
}

/// A time in which a device cannot receive anything.
#[derive(Clone, Debug)]
pub struct Outage {
    pub interval: Range<Micros>,
    pub kind: OutageKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutageKind {
    Disconnect,
    Crash,
    Stall,
    Unlinked,
    CaptivePortal,
    /// The downtime of a link with short uptime.
    NoSignal,
}

pub struct Group {
    /// Everyone who is a member at some time: the creator, the other admins, the other initial
    /// members, then those who are added later.
    pub members: Vec<UserIndex>,
    pub admin_count: usize,
    pub initial_member_count: usize,
    /// The probability that a message goes to this group.
    pub traffic_share: f64,
    pub sends: Vec<SendIndex>,
    /// Its grants and removals, and the revocations of its members' devices.
    pub changes: Vec<ChangeIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Send {
    pub time: Micros,
    pub device: DeviceIndex,
    pub group: GroupIndex,
    pub text_length: u32,
    pub reply: Option<Reply>,
}

/// Which of the messages that the sender has applied a message replies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Recent,
    Old,
}

#[derive(Clone, Copy, Debug)]
pub struct Change {
    pub time: Micros,
    pub actor: DeviceIndex,
    pub kind: ChangeKind,
}

#[derive(Clone, Copy, Debug)]
pub enum ChangeKind {
    Grant { group: GroupIndex, user: UserIndex },
    Remove { group: GroupIndex, user: UserIndex },
    Link { device: DeviceIndex },
    Revoke { device: DeviceIndex },
}

impl Schedule {
    pub fn derive(scenario: Scenario) -> Self {
        let (users, devices) = population::generate_users(&scenario);
        let mut schedule =
            Self { scenario, users, devices, groups: vec![], sends: vec![], changes: vec![] };
        schedule.generate_groups();
        schedule.generate_outages();
        schedule.generate_changes();
        schedule.generate_sends();
        schedule
    }

    /// Returns a hash by which shards confirm that they derived the same schedule.
    pub fn compute_fingerprint(&self) -> anyhow::Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&serde_json::to_vec(&self.scenario)?);
        Ok(hasher.update(&hoska_wire::codec::encode(&self.sends)).finalize().into())
    }

    pub fn get_device(&self, device: DeviceIndex) -> &Device {
        &self.devices[device as usize]
    }

    pub fn get_user(&self, user: UserIndex) -> &User {
        &self.users[user as usize]
    }

    pub fn get_group(&self, group: GroupIndex) -> &Group {
        &self.groups[group as usize]
    }

    pub fn get_send(&self, send: SendIndex) -> &Send {
        &self.sends[send as usize]
    }

    pub fn describe_send(&self, index: SendIndex) -> impl fmt::Display + use<> {
        let Send { device, group, time, .. } = *self.get_send(index);
        let seconds = to_seconds(time);
        fmt::from_fn(move |formatter| {
            write!(formatter, "send {index} (device {device}, group {group}, at {seconds:.3} s)")
        })
    }

    pub fn get_change(&self, change: ChangeIndex) -> &Change {
        &self.changes[change as usize]
    }

    /// Returns the memberships of the user of `device`.
    pub fn list_memberships(&self, device: DeviceIndex) -> &[Membership] {
        &self.get_user(self.get_device(device).user).memberships
    }

    pub fn find_membership(&self, user: UserIndex, group: GroupIndex) -> Option<&Membership> {
        self.get_user(user).memberships.iter().find(|membership| membership.group == group)
    }

    /// Returns the window of the report's time series that contains `time`.
    pub fn get_window(&self, time: Micros) -> usize {
        let window = (to_seconds(time) / self.scenario.window_s) as usize;
        window.min(self.scenario.get_window_count() - 1)
    }

    /// Counts the sends of `group` that are not part of the history.
    pub fn count_live_sends(&self, group: &Group) -> usize {
        group.sends.iter().filter(|&&send| self.get_send(send).time >= 0).count()
    }

    /// Returns the number of (message, other member device) pairs, ignoring membership changes.
    pub fn estimate_delivery_count(&self) -> u64 {
        let count_deliveries = |group: &Group| {
            let members = &group.members[..group.initial_member_count];
            let devices: usize =
                members.iter().map(|&user| self.get_user(user).devices.len()).sum();
            (self.count_live_sends(group) * (devices - 1)) as u64
        };
        self.groups.iter().map(count_deliveries).sum()
    }
}

impl Membership {
    /// Returns whether a device with `revocation` is a member once the changes that `has_happened`
    /// accepts have happened.
    pub fn has_access(
        &self,
        revocation: Option<ChangeIndex>,
        has_happened: &dyn Fn(ChangeIndex) -> bool,
    ) -> bool {
        self.grant.is_none_or(has_happened)
            && !self.removal.into_iter().chain(revocation).any(has_happened)
    }
}

impl Send {
    /// Returns the bytes that the message may take on a link.
    pub fn get_link_bytes(&self) -> u64 {
        u64::from(self.text_length) + MESSAGE_OVERHEAD
    }

    /// Returns true if `interruption` keeps the message from counting for live latency.
    pub fn is_affected_by(&self, interruption: &Range<Micros>) -> bool {
        interruption.start < self.time + DELIVERY_LIMIT
            && self.time - RECONNECT_TIME < interruption.end
    }
}

impl Group {
    pub fn is_direct(&self) -> bool {
        self.initial_member_count == 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Overrides;
    use crate::testing::parse_scenario;

    fn derive_schedule(assignments: &[&str]) -> Schedule {
        Schedule::derive(parse_scenario(assignments).unwrap())
    }

    #[test]
    fn seed_determines_the_schedule() {
        assert_eq!(derive_schedule(&[]).sends, derive_schedule(&[]).sends);
        assert_ne!(derive_schedule(&[]).sends, derive_schedule(&["seed=2"]).sends);
    }

    #[test]
    fn multiplied_rate_applies_only_in_its_interval() {
        let entry = "timeline=[{at_s=30, duration_s=30, action='multiply_rate', factor=4}]";
        let sends = derive_schedule(&["traffic.messages_per_second=100", entry]).sends;
        let early_count = sends.partition_point(|send| send.time < 30 * SECOND);
        assert!((2800..3200).contains(&early_count), "{early_count}");
        assert!((11_500..12_500).contains(&(sends.len() - early_count)));
    }

    #[test]
    fn text_mix_has_its_share_of_the_messages() {
        let mix = "traffic.text_mix=[{share=0.1, text_bytes=[60000, 65536]}]";
        let sends = derive_schedule(&["traffic.messages_per_second=100", mix]).sends;
        let large_count = sends.iter().filter(|send| send.text_length >= 60_000).count();
        let small_count = sends.iter().filter(|send| send.text_length <= 200).count();
        assert!((520..680).contains(&large_count), "{large_count}");
        assert_eq!(large_count + small_count, sends.len());
    }

    #[test]
    fn idle_senders_have_their_share_of_the_messages() {
        let busy = ["traffic.messages_per_second=1", "traffic.sender_skew=4", "groups.0.count=1"];
        assert!(derive_schedule(&busy).compute_idle_share() < 0.2);
        let schedule = derive_schedule(&[&busy[..], &["traffic.idle_sender_share=0.25"]].concat());
        assert!((0.24..0.3).contains(&schedule.compute_idle_share()));
    }

    #[test]
    fn only_current_members_send() {
        let schedule = derive_schedule(&["churn.member_changes_per_second=0.3"]);
        assert!(schedule.changes.len() > 5);
        for send in &schedule.sends {
            let user = schedule.get_device(send.device).user;
            let membership = schedule.find_membership(user, send.group).unwrap();
            let has_happened = |change| schedule.get_change(change).time < send.time;
            assert!(membership.grant.is_none_or(has_happened));
            assert!(!membership.removal.is_some_and(has_happened));
        }
    }

    #[test]
    fn reference_scenario_has_the_reference_load() {
        let overrides = Overrides { assignments: vec!["duration_s=160".into()], scale: None };
        let path = "../../scenarios/t1-reference.toml".as_ref();
        let schedule = Schedule::derive(Scenario::load(path, &overrides).unwrap());
        assert_eq!((schedule.users.len(), schedule.groups.len()), (40_000, 3000));
        assert!((110_000..111_000).contains(&schedule.devices.len()));
        assert!((1_400_000..1_500_000).contains(&(schedule.estimate_delivery_count() / 160)));
        assert!(schedule.users.iter().any(|user| user.memberships.len() >= 100));
    }
}
