//! The faults and load changes of a scenario.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::ClientMode;
use crate::clock::{Micros, to_micros};

/// An action that starts at `at_s` and, if it has an effect that lasts, ends after `duration_s`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimelineEntry {
    pub at_s: f64,
    /// Without it, the effect lasts until the run is over.
    pub duration_s: Option<f64>,
    #[serde(flatten)]
    pub action: Action,
}

/// `relay` and `link` are indexes, and `share` selects that fraction of the devices at random.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// SIGSTOP: the relay's connections stay open and silent.
    PauseRelay { relay: usize },
    /// The relay still completes TLS handshakes, and exchanges nothing after them.
    HangRelay { relay: usize },
    /// SIGKILL, then a restart.
    KillRelay { relay: usize },
    /// SIGKILL, then a restart with an empty store.
    WipeRelay { relay: usize },
    /// SIGKILL, then a restart with the store as it was before the first message.
    RollBackRelay { relay: usize },
    /// Starts another relay and publishes a directory that lists it.
    AddRelay {},
    /// Publishes a directory that drains the relay. At the end, one without it follows, and SIGKILL.
    DrainRelay { relay: usize },
    /// The relay silently drops `probability` of its live deliveries.
    OmitEvents { relay: usize, probability: f64 },
    /// The relay mixes earlier events into its deliveries and pages, and repeats its receipts.
    ReplayDeliveries { relay: usize },
    /// The relay inverts one bit in `probability` of the events in its deliveries and pages.
    CorruptEvents { relay: usize, probability: f64 },
    /// Every relay holds back its live deliveries of key events, and releases them at the end.
    WithholdKeys {},
    /// The devices lose their connections.
    DisconnectDevices { share: f64 },
    /// SIGKILL, then a restart that repeats every send with its idempotency key.
    CrashDevices { share: f64 },
    /// SIGSTOP.
    StallDevices { share: f64 },
    /// Silently separates the region's devices and relays from all others.
    Partition {
        region: u32,
        /// Only what the region sends is lost, so it receives until TCP lacks acknowledgments.
        #[serde(default)]
        one_way: bool,
        /// The operator separates the nodes, and the benchmark only expects it.
        #[serde(default)]
        external: bool,
    },
    /// The open connections of the link's devices silently lose all further packets.
    DropNatMappings { link: usize },
    /// The same, and the devices get new IP addresses.
    ChangeAddresses { link: usize },
    /// The same, and connections that start before the end complete only the TCP handshake.
    CaptivePortal { link: usize },
    /// Each of the link's devices sends one text to its first group.
    SendText { link: usize, text_bytes: u32 },
    /// Admins in `region`, or anywhere, grant and remove members.
    ChangeMembers { count: u32, region: Option<u32> },
    /// The devices import `count` events whose keys do not exist.
    InjectOrphans { share: f64, count: u32 },
    /// The devices import everything that they already have.
    ReplayEvents { share: f64 },
    /// The devices import `count` undecryptable events under a key that they have.
    InjectInvalidEvents { share: f64, count: u32 },
    /// The operator cuts off relay nodes or their power. It only marks that time in the report.
    ExternalFault {},
    /// Multiplies the message rate.
    MultiplyRate { factor: f64 },
}

impl TimelineEntry {
    /// Returns the time in which the entry has its effect.
    pub fn get_interval(&self) -> Range<Micros> {
        let end = self.duration_s.map_or(Micros::MAX, |duration| to_micros(self.at_s + duration));
        to_micros(self.at_s)..end
    }
}

impl Action {
    /// Returns the one relay that the action affects.
    pub fn get_relay(&self) -> Option<usize> {
        match *self {
            Self::PauseRelay { relay }
            | Self::HangRelay { relay }
            | Self::KillRelay { relay }
            | Self::WipeRelay { relay }
            | Self::RollBackRelay { relay }
            | Self::DrainRelay { relay }
            | Self::OmitEvents { relay, .. }
            | Self::ReplayDeliveries { relay }
            | Self::CorruptEvents { relay, .. } => Some(relay),
            _ => None,
        }
    }

    /// Returns the share of the devices that the action affects.
    pub fn get_device_share(&self) -> Option<f64> {
        match *self {
            Self::DisconnectDevices { share }
            | Self::CrashDevices { share }
            | Self::StallDevices { share }
            | Self::InjectOrphans { share, .. }
            | Self::ReplayEvents { share }
            | Self::InjectInvalidEvents { share, .. } => Some(share),
            _ => None,
        }
    }

    /// Returns the link class that the action affects.
    pub fn get_link(&self) -> Option<usize> {
        match *self {
            Self::DropNatMappings { link }
            | Self::ChangeAddresses { link }
            | Self::CaptivePortal { link }
            | Self::SendText { link, .. } => Some(link),
            _ => None,
        }
    }

    /// Returns true if the open connections of [`Self::get_link`] do not survive the action.
    pub fn breaks_connections(&self) -> bool {
        matches!(
            self,
            Self::DropNatMappings { .. }
                | Self::ChangeAddresses { .. }
                | Self::CaptivePortal { .. }
        )
    }

    /// Returns true if the action drops the packets from one region to another.
    pub fn drops_packets(&self, source_region: u32, destination_region: u32) -> bool {
        let Self::Partition { region, one_way, .. } = *self else { return false };
        source_region != destination_region
            && (region == source_region || (region == destination_region && !one_way))
    }

    /// Returns true if the action stops TCP between two regions, as losing either direction does.
    pub fn separates(&self, [first, second]: [u32; 2]) -> bool {
        self.drops_packets(first, second) || self.drops_packets(second, first)
    }

    /// Returns true if relays must run behind a proxy for the action.
    pub fn needs_proxy(&self, has_packets: bool) -> bool {
        if let Self::Partition { external, .. } = self {
            return !(has_packets || *external);
        }
        matches!(
            self,
            Self::HangRelay { .. }
                | Self::OmitEvents { .. }
                | Self::ReplayDeliveries { .. }
                | Self::CorruptEvents { .. }
                | Self::WithholdKeys {}
        )
    }

    /// Returns true if deliveries cannot complete until the action ends.
    pub fn needs_duration(&self) -> bool {
        matches!(
            self,
            Self::DisconnectDevices { .. }
                | Self::CrashDevices { .. }
                | Self::StallDevices { .. }
                | Self::CaptivePortal { .. }
                | Self::Partition { .. }
        )
    }

    /// Returns true if the action applies to `clients`.
    pub fn supports_clients(&self, clients: ClientMode) -> bool {
        let is_relay_step = self.get_relay().is_some()
            || matches!(self, Self::AddRelay {} | Self::ExternalFault {});
        match clients {
            ClientMode::Devices => true,
            // Only cryptography tells a corrupted event from one that nobody sent.
            ClientMode::Storeless if is_relay_step => !matches!(self, Self::CorruptEvents { .. }),
            _ => matches!(self, Self::MultiplyRate { .. }),
        }
    }
}
