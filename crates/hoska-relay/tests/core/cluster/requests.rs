//! Makes requests as a device, and waits for their outcomes.

use std::collections::BTreeSet;

use hoska_wire::frame::{Replica, SubscriptionMode};
use hoska_wire::query::{Answer, Query, Range};
use hoska_wire::{Class, Envelope, EventId, Topic};

use super::{Cluster, DeviceIndex, RelayIndex};
use crate::device::{Outcome, build_full_range};
use crate::support::Group;

impl Cluster {
    pub fn connect_subscriber(&mut self, edge: RelayIndex, topic: Topic) -> DeviceIndex {
        let device = self.connect_device(edge);
        self.devices[device].subscribe_to_topic(topic, SubscriptionMode::Deliver);
        self.run_steps(4);
        device
    }

    /// Saves the first events of a new group.
    pub fn create_group(&mut self, seed: u64) -> Group {
        let group = Group::new(seed);
        self.save_events(0, &group.control_events);
        group
    }

    /// Publishes through `edge`, and waits for two receipts or a refusal and then briefly for more.
    pub fn publish_events(&mut self, edge: RelayIndex, envelopes: &[Envelope]) -> &Outcome {
        let device = self.connect_device(edge);
        let request = self.devices[device].send_publish(envelopes);
        self.wait_for_outcome(device, request)
    }

    #[track_caller]
    pub fn save_events(
        &mut self,
        edge: RelayIndex,
        envelopes: &[Envelope],
    ) -> BTreeSet<RelayIndex> {
        let outcome = self.publish_events(edge, envelopes);
        assert!(outcome.is_saved(), "{outcome:?}");
        outcome.receipts.clone().iter().map(|id| self.find_relay(id)).collect()
    }

    pub fn run_query(
        &mut self,
        edge: RelayIndex,
        topic: Topic,
        replica: Replica,
        query: Query,
    ) -> &Outcome {
        let device = self.connect_device(edge);
        let request = self.devices[device].send_query(topic, replica, query);
        self.wait_for_outcome(device, request)
    }

    pub fn wait_for_outcome(&mut self, device: DeviceIndex, request: usize) -> &Outcome {
        self.wait_until("the request has an outcome", |cluster| {
            let outcome = &cluster.devices[device].outcomes[request];
            outcome.is_saved() || outcome.refusal.is_some() || outcome.answer.is_some()
        });
        self.run_steps(5);
        &self.devices[device].outcomes[request]
    }

    /// Reads what one relay stores of `topic`, in pages of `max_bytes`.
    pub fn read_stored_events(
        &mut self,
        index: RelayIndex,
        topic: Topic,
        max_bytes: u32,
    ) -> Vec<Envelope> {
        let (replica, mut stored) = (Replica::Exactly(self.get_id(index)), Vec::new());
        for class in Class::ALL {
            let mut position = Some((0, 0));
            while let Some((first, skip)) = position {
                let query = Query::Read {
                    range: Range { first, ..build_full_range(class) },
                    skip,
                    end: None,
                    max_bytes,
                };
                let outcome = self.run_query(index, topic, replica, query);
                let Some(Answer::Read { envelopes, next }) = &outcome.answer else {
                    panic!("expected a page: {outcome:?}");
                };
                let envelopes = envelopes.expand().unwrap().into_iter();
                stored.extend(envelopes.map(|bytes| Envelope::parse(bytes).unwrap()));
                position = *next;
            }
        }
        stored
    }

    pub fn read_stored_ids(&mut self, index: RelayIndex, topic: Topic) -> BTreeSet<EventId> {
        self.read_stored_events(index, topic, u32::MAX).iter().map(Envelope::id).collect()
    }

    pub fn connect_follower(&mut self, edge: RelayIndex, topic: Topic) -> DeviceIndex {
        let device = self.connect_device(edge);
        self.devices[device].follow_topic(topic);
        // Until the edge's record of the device's comparison has expired.
        self.run_seconds(26);
        device
    }

    #[track_caller]
    pub fn wait_for_event(&mut self, device: DeviceIndex, event: &Envelope) {
        self.wait_until("the device has the event", |cluster| {
            cluster.devices[device].known_ids.contains(&event.id())
        });
    }
}
