//! Draws outages of several relays at once.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::Generator;
use crate::Simulation;
use crate::scenario::{Direction, Node, Step};
use crate::world::ProcessState;

impl Generator {
    /// Two relays, or those of one zone, crash, pause or are separated from everything else.
    pub(super) fn draw_correlated_outage(&mut self, simulation: &Simulation) -> Option<Step> {
        let (world, zone_count) = (&simulation.world, self.setup.zone_count.get());
        let indexes = 0..world.relays.len();
        let has_outage = world.network.partition.is_some()
            || world.relays.iter().any(|relay| relay.state != ProcessState::Running);
        if has_outage {
            return None;
        }
        let nodes = BTreeSet::from_iter(match self.rng.random() {
            true => indexes.sample(&mut self.rng, 2).into_iter().map(Node::Relay),
            false => {
                let zone = self.rng.random_range(0..zone_count);
                Vec::from_iter(indexes.skip(zone).step_by(zone_count)).into_iter().map(Node::Relay)
            }
        });
        let (mode, kind) = (self.rng.random_range(0..3), self.choose_crash_kind());
        if mode == 0 {
            self.plan_repair(Step::Heal);
            return Some(Step::Partition(nodes, Direction::Both));
        }
        for &node in &nodes {
            self.queue.push_back(if mode == 1 {
                Step::Pause(node)
            } else {
                Step::Crash(node, kind)
            });
        }
        self.plan_repairs(nodes.into_iter().map(Step::Start));
        self.queue.pop_back()
    }
}
