//! The messages between a shard and one of its device processes.

use std::ops::Range;
use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

use hoska_device::model::DeviceId;
use serde::{Deserialize, Serialize};

use super::link::{LinkProfile, Separation};
use crate::clock::{Micros, RunClock};
use crate::schedule::{ChangeIndex, GroupIndex, Send, SendIndex, UserIndex};

/// One device's part of the schedule.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DevicePlan {
    /// Contains the store and the record.
    pub directory: PathBuf,
    pub seed: u64,
    pub link: LinkProfile,
    /// The network namespace of a device whose link is emulated outside it, on packets.
    pub namespace: Option<RawFd>,
    /// By the index of the relay.
    pub relay_addresses: Vec<String>,
    pub clock_offset_s: f64,
    pub low_power: bool,
    /// The groups that the device must have joined before the run starts, with their sizes.
    pub initial_groups: Vec<(GroupIndex, usize)>,
    /// Such a device sends with idempotency keys, and repeats every send when it restarts.
    pub will_crash: bool,
    pub disconnections: Vec<Range<Micros>>,
    pub separations: Vec<Separation>,
    /// By ascending time. Those with a negative time make up the history.
    pub operations: Vec<(Micros, Operation)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Send(SendIndex, Send),
    Change(ChangeIndex, ChangeRequest),
    InjectOrphans { timeline_index: usize, count: u32 },
    InjectInvalidEvents { count: u32 },
    ReplayEvents,
}

impl Operation {
    pub fn is_import(&self) -> bool {
        !matches!(self, Self::Send(..) | Self::Change(..))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ChangeRequest {
    Grant { group: GroupIndex, contact: String },
    Remove { group: GroupIndex, user: UserIndex },
    Link { link_request: String },
    Revoke { device_id: DeviceId },
}

/// Moves a device to the next phase. A restarted device starts at `Run`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Phase {
    History,
    Run(RunClock),
    /// Record the final state and exit.
    Finish,
}

/// Sent by the device whenever it changes, a few times per second at most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The device has been connected with all its initial groups and nothing to upload.
    pub has_joined: bool,
    /// The device has made its history sends, and they are saved unless it is away.
    pub has_sent_history: bool,
    /// The device has performed every operation, and every send is saved or has failed.
    pub has_sent_all: bool,
    pub message_count: u64,
}

/// Returns whether the sender polls `send` often enough to time its saving. Each poll wakes the
/// device, so few sends are timed.
pub fn is_save_timed(send: SendIndex) -> bool {
    send.is_multiple_of(16)
}

pub fn get_store_directory(device_directory: &Path) -> PathBuf {
    device_directory.join("store")
}

/// Names a user or a group, so that devices can recover its index.
pub fn format_name(index: u32) -> String {
    format!("bench-{index}")
}

pub fn parse_name(name: &str) -> Option<u32> {
    name.strip_prefix("bench-")?.parse().ok()
}
