//! Delays the reply to a call whose work waits only for a comparison with relays.
//!
//! The caller's next call then finds that work done, as on a device that was synced: a message that
//! precedes a removal is sealed before it. The work is durable whether or not the reply is delayed.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::Topic;

use super::Reply;
use crate::engine::Engine;
use hoska_sync::Time;

/// A comparison takes less, even over 2G.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Further replies are not delayed.
const MAX_REPLY_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct DelayedReplies {
    /// In the order of their calls, each with its deadline and the groups that it waits for.
    replies: Vec<(Time, BTreeSet<Topic>, Reply)>,
    /// The groups of a reply that has timed out. While they wait, no other reply does, so that the
    /// timeouts of consecutive calls do not add up.
    overdue_topics: BTreeSet<Topic>,
}

impl DelayedReplies {
    /// Returns `reply` unless it has to wait. `topics` are the result of [`Engine::take_outdated_topics`].
    pub fn delay_reply(
        &mut self,
        engine: &Engine,
        reply: Reply,
        topics: BTreeSet<Topic>,
        now: Time,
    ) -> Option<Reply> {
        if self.replies.len() < MAX_REPLY_COUNT
            && self.overdue_topics.is_empty()
            && is_waiting(engine, &topics)
        {
            self.replies.push((now + MAX_DELAY, topics, reply));
            None
        } else {
            Some(reply)
        }
    }

    pub fn take_due_replies(&mut self, engine: &Engine, now: Time) -> Vec<Reply> {
        let mut replies = Vec::new();
        let due = self.replies.extract_if(.., |(deadline, topics, _)| {
            now >= *deadline || !is_waiting(engine, topics)
        });
        for (_, mut topics, reply) in due {
            self.overdue_topics.append(&mut topics);
            replies.push(reply);
        }
        self.overdue_topics.retain(|topic| engine.expects_work_soon(*topic));
        replies
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.replies.first().map(|(deadline, ..)| *deadline)
    }
}

/// A caller that got no reply would presume that its call has failed.
impl Drop for DelayedReplies {
    fn drop(&mut self) {
        self.replies.drain(..).for_each(|(.., reply)| reply());
    }
}

fn is_waiting(engine: &Engine, topics: &BTreeSet<Topic>) -> bool {
    topics.iter().any(|topic| engine.expects_work_soon(*topic))
}
