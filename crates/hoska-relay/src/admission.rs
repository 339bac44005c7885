//! Bounds the publishes in a queue, by priority and by topic.

use foldhash::HashMap;
use hoska_wire::{Class, Topic};

/// The capacity of an edge, in the units of [`crate::cost::get_publish_cost`]. It must take the
/// replicas much less than the publish timeout, or an overload turns all work into timeouts.
pub(crate) const EDGE_CAPACITY: usize = 32 << 20;
/// A replica has room for several edges. It is better that an edge refuses, before any work is
/// done.
pub(crate) const REPLICA_CAPACITY: usize = 4 * EDGE_CAPACITY;

#[derive(Debug, Default)]
pub(crate) struct Admission<const CAPACITY: usize> {
    total_cost: usize,
    topic_costs: HashMap<Topic, usize>,
}

impl<const CAPACITY: usize> Admission<CAPACITY> {
    /// Reserves `cost` and returns true, unless the queue is too long for this topic and class.
    pub fn try_admit(&mut self, topic: Topic, class: Class, cost: usize) -> bool {
        let limit = match class {
            Class::Control | Class::Urgent => CAPACITY,
            Class::Message => CAPACITY / 4 * 3,
            Class::Bulk => CAPACITY / 4,
        };
        // A hot topic is refused while the others still have room.
        let is_hot = self.topic_costs.get(&topic).is_some_and(|&cost| cost > CAPACITY / 8);
        if self.total_cost >= if is_hot { limit / 3 * 2 } else { limit } {
            return false;
        }
        self.total_cost += cost;
        *self.topic_costs.entry(topic).or_default() += cost;
        true
    }

    pub fn release(&mut self, topic: &Topic, cost: usize) {
        self.total_cost -= cost;
        if let Some(topic_cost) = self.topic_costs.get_mut(topic) {
            *topic_cost -= cost;
            if *topic_cost == 0 {
                self.topic_costs.remove(topic);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.total_cost == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_topic_leaves_room_for_others_and_messages_leave_room_for_control() {
        let (mut admission, hot_topic) = (Admission::<EDGE_CAPACITY>::default(), Topic([0; 32]));
        while admission.try_admit(hot_topic, Class::Message, 1 << 20) {}
        assert!(!admission.try_admit(Topic([1; 32]), Class::Bulk, 1));
        let mut topics = (1..).map(|index| Topic([index; 32]));
        let is_admitted = |topic: &Topic| admission.try_admit(*topic, Class::Message, 1 << 20);
        assert_eq!(topics.by_ref().take_while(is_admitted).count(), 8);
        assert!(admission.try_admit(Topic([1; 32]), Class::Control, 1));
    }
}
