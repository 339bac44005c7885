//! Draws bottlenecks, and the load that exceeds them.

use std::num::NonZeroU32;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Generator;
use crate::Simulation;
use crate::scenario::{LinkProfile, Node, RelayLimits, Step};

impl Generator {
    pub(super) fn draw_slow_link(&mut self, simulation: &Simulation) -> Option<Step> {
        let (node, profile) = match self.rng.random_ratio(2, 3) {
            true => (Node::Device(self.choose_device(simulation)?), LinkProfile::MOBILE_2G),
            false => {
                let rate = self.rng.random_range(200..2000);
                (
                    Node::Relay(self.choose_relay(simulation)?),
                    LinkProfile::from_kilobits(rate, rate, 5),
                )
            }
        };
        self.plan_repair(Step::SetLink(node, None));
        self.queue.push_back(Step::SetLink(node, Some(profile)));
        self.draw_flood(simulation)
    }

    pub(super) fn draw_slow_commits(&mut self, simulation: &Simulation) -> Option<Step> {
        let relay = self.choose_relay(simulation)?;
        self.plan_repair(Step::SetCommitDuration(relay, 0));
        Some(Step::SetCommitDuration(relay, *[50, 200, 1000, 2500, 8000].choose(&mut self.rng)?))
    }

    pub(super) fn draw_relay_limits(&mut self, simulation: &Simulation) -> Option<Step> {
        let (relay, mut limits) = (self.choose_relay(simulation)?, RelayLimits::default());
        if self.rng.random_ratio(1, 3) {
            self.plan_repair(Step::SetRelayLimits(relay, limits));
            limits.max_connections = Some(self.rng.random_range(0..3));
            return Some(Step::SetRelayLimits(relay, limits));
        }
        limits.publish_bytes_per_second = NonZeroU32::new(self.rng.random_range(5000..20_000));
        let relays =
            if self.rng.random() { 0..simulation.world.relays.len() } else { relay..relay + 1 };
        self.queue.extend(relays.map(|relay| Step::SetRelayLimits(relay, limits)));
        self.draw_flood(simulation)
    }

    pub(super) fn draw_reconnect_storm(&mut self, simulation: &Simulation) -> Option<Step> {
        let devices = simulation.iter_running_devices().map(Node::Device);
        self.queue.extend(devices.map(Step::ResetConnections));
        self.draw_send(simulation)
    }

    /// Sends enough to fill a socket or to exhaust a quota, and sometimes lets its deadline pass.
    fn draw_flood(&mut self, simulation: &Simulation) -> Option<Step> {
        let (device, group) = self.choose_member(simulation, false)?;
        let (count, text_length) =
            (self.rng.random_range(4..=16), *[1000, 4000, 16_000].choose(&mut self.rng)?);
        // As many bytes, in texts that travel in fragments.
        let factor = if count % 4 == 0 { 4 } else { 1 };
        let (count, text_length) = (count / factor, text_length * factor);
        self.queue.push_back(Step::Flood { device, group, count, text_length });
        self.rng.random_ratio(1, 3).then(|| Step::Wait(self.rng.random_range(10_000..30_000)))
    }
}
