//! Decides when a topic is current, and tells the replica.
//!
//! One holder may be stale or dishonest, and a draft that is sealed on its word alone can be read
//! by a removed member. So a class is confirmed by rounds on two disjoint paths with complete holders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::{Class, Topic};

use super::Time;
use super::path::Path;
use crate::replica::Replica;

/// How long drafts wait for a confirmation after the first round. A side of a partition may never
/// get one, and must still deliver within ten seconds.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(3);
/// Added to it: a second handshake, a comparison and a page.
const FALLBACK_ROUND_TRIP_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Confirmations {
    topics: BTreeMap<Topic, TopicState>,
    /// The topics that are not synced yet, each with the time of its fallback.
    fallback_times: BTreeMap<Topic, Fallback>,
}

#[derive(Default)]
struct TopicState {
    /// The paths with complete holders of each unconfirmed class.
    paths: BTreeMap<Class, BTreeSet<Path>>,
    confirmed_classes: BTreeSet<Class>,
    has_fallback: bool,
}

struct Fallback {
    time: Time,
    /// Granted once, if control events are being downloaded at `time`.
    extension: Option<Duration>,
}

impl Confirmations {
    /// Records a committed round of control events. Only the first one starts the fallback.
    pub fn start_fallback(&mut self, topic: Topic, round_trip: Duration, now: Time) {
        if !std::mem::replace(&mut self.topics.entry(topic).or_default().has_fallback, true) {
            let timeout = FALLBACK_TIMEOUT + round_trip * FALLBACK_ROUND_TRIP_COUNT;
            let fallback = Fallback { time: now + timeout, extension: Some(timeout) };
            self.fallback_times.insert(topic, fallback);
        }
    }

    /// Records a committed round at a complete holder. A network with one relay has only one path.
    pub fn record_path(
        &mut self,
        replica: &mut impl Replica,
        (topic, class): (Topic, Class),
        path: Path,
        relay_count: usize,
    ) {
        let state = self.topics.entry(topic).or_default();
        if class == Class::Bulk || state.confirmed_classes.contains(&class) {
            return;
        }
        let paths = state.paths.entry(class).or_default();
        if relay_count > 1 && !paths.iter().any(|other| other.is_disjoint(path)) {
            paths.insert(path);
            return;
        }
        state.paths.remove(&class);
        state.confirmed_classes.insert(class);
        if class == Class::Control {
            self.fallback_times.remove(&topic);
            replica.set_control_synced(topic, true);
        }
        let classes = [Class::Control, Class::Urgent, Class::Message];
        replica.set_history_confirmed(topic, state.confirmed_classes.iter().eq(&classes));
    }

    /// Applies the fallbacks that are due.
    pub fn advance(
        &mut self,
        replica: &mut impl Replica,
        is_downloading: impl Fn(Topic) -> bool,
        now: Time,
    ) {
        self.fallback_times.retain(|&topic, fallback| {
            if now >= fallback.time && is_downloading(topic) {
                fallback.time += fallback.extension.take().unwrap_or_default();
            }
            if now >= fallback.time {
                replica.set_control_synced(topic, true);
            }
            now < fallback.time
        });
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.fallback_times.values().map(|fallback| fallback.time).min()
    }

    /// Forgets the rounds of messages, because the device is entitled to other epochs now.
    pub fn reset_messages(&mut self, replica: &mut impl Replica, topic: Topic) {
        if let Some(state) = self.topics.get_mut(&topic) {
            state.paths.retain(|class, _| *class == Class::Control);
            state.confirmed_classes.retain(|class| *class == Class::Control);
            replica.set_history_confirmed(topic, false);
        }
    }

    /// Forgets all rounds of a topic whose live events the device may have missed.
    pub fn reset_topic(&mut self, replica: &mut impl Replica, topic: Topic) {
        self.topics.remove(&topic);
        self.fallback_times.remove(&topic);
        replica.set_control_synced(topic, false);
        replica.set_history_confirmed(topic, false);
    }
}
