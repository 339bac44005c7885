//! Tells subscribers to compare again when the live stream may have skipped events.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::Topic;

use super::Router;
use super::delivery::Comparer;
use super::routes::Role;
use crate::endpoint::Time;
use crate::message::{Client, Peer, ShardInput};

/// How often subscribers are told to compare while the edge reaches no home of their topic. They
/// then notice the incomplete answers, and can use another edge.
const ISOLATION_RESYNC_INTERVAL: Duration = Duration::from_secs(5);

impl Router {
    pub(super) fn resync_topics(&mut self, topics: impl IntoIterator<Item = Topic>) {
        let mut topics_by_shard = BTreeMap::<usize, Vec<Topic>>::new();
        for topic in topics {
            for shard in self.deliveries.iter_shards(topic) {
                topics_by_shard.entry(shard).or_default().push(topic);
            }
        }
        for (shard, topics) in topics_by_shard {
            self.send_unless_stalled(shard, ShardInput::Resync(topics));
        }
    }

    /// Resyncs the devices that compared with `holder` within `max_age`, and still relied on its pushes.
    pub(super) fn resync_comparers(
        &mut self,
        topics: &[Topic],
        holder: Peer,
        max_age: Duration,
        now: Time,
    ) {
        let is_recent = |comparer: &Comparer| now.saturating_sub(comparer.compared_at) <= max_age;
        for &topic in topics {
            let clients = self.deliveries.find_comparers(topic, holder, is_recent);
            for Client { shard, connection } in clients {
                self.send_unless_stalled(shard, ShardInput::ResyncConnection(connection, topic));
            }
        }
    }

    pub(super) fn resync_isolated_topics(&mut self, now: Time) {
        if now >= self.next_isolation_resync {
            self.next_isolation_resync = now + ISOLATION_RESYNC_INTERVAL;
            let is_isolated = |topic: &Topic| !self.get_route(topic).reaches_home();
            self.resync_topics(Vec::from_iter(self.deliveries.iter_topics().filter(is_isolated)));
        }
    }

    /// A holder that is catching up mostly obtains what the complete homes have pushed long ago,
    /// and they will obtain the rest too.
    pub(super) fn handle_topic_change(&mut self, peer: Peer, topic: Topic) {
        let holders = self.get_route(&topic).holders().iter();
        let mut complete_homes =
            holders.filter(|holder| holder.role == Role::CompleteHome).peekable();
        if complete_homes.peek().is_none() || complete_homes.any(|home| home.peer == peer) {
            self.resync_topics([topic]);
        }
    }
}
