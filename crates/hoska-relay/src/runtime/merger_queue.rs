//! Runs a [`Merger`] on the router's thread while that has time, and otherwise on its own.

use parking_lot::{Condvar, Mutex};

use crate::edge::merger::{Merger, MergerBatch};
use crate::message::Message;

/// Beyond this, the router does the merger's work instead of reading its links, so the queue forms at
/// the replicas, whose admission sees it. It is about 20 ms of work.
const MAX_QUEUE_LENGTH: usize = 2 << 20;

pub(super) struct MergerQueue {
    /// Locked from before a batch leaves `queue` until its messages are sent, which keeps their order.
    merger: Mutex<Merger>,
    queue: Mutex<Queue>,
    is_nonempty: Condvar,
}

#[derive(Default)]
struct Queue {
    batches: Vec<MergerBatch>,
    length: usize,
    is_closed: bool,
}

impl MergerQueue {
    pub fn new(merger: Merger) -> Self {
        Self { merger: merger.into(), queue: Mutex::default(), is_nonempty: Condvar::new() }
    }

    /// Queues `batch`, and returns true if the caller must [run](Self::run_batches) it.
    pub fn send(&self, batch: MergerBatch, has_spare_capacity: bool) -> bool {
        let mut queue = self.queue.lock();
        let is_idle = queue.batches.is_empty() && !self.merger.is_locked();
        queue.length += batch.length();
        queue.batches.push(batch);
        let is_callers_work = (has_spare_capacity && is_idle) || queue.length > MAX_QUEUE_LENGTH;
        drop(queue);
        if !is_callers_work {
            self.is_nonempty.notify_one();
        }
        is_callers_work
    }

    /// Waits for a batch, and returns false once closed.
    pub fn wait_for_batch(&self) -> bool {
        let mut queue = self.queue.lock();
        self.is_nonempty.wait_while(&mut queue, |it| it.batches.is_empty() && !it.is_closed);
        !queue.is_closed
    }

    /// Handles the queued batches, and passes the resulting messages to `dispatch`.
    pub fn run_batches(&self, dispatch: impl FnOnce(&mut Vec<Message>)) {
        let mut merger = self.merger.lock();
        let mut queue = self.queue.lock();
        let batches = std::mem::take(&mut queue.batches);
        queue.length = 0;
        drop(queue);
        batches.into_iter().for_each(|batch| merger.handle_batch(batch));
        dispatch(merger.messages());
    }

    pub fn close(&self) {
        self.queue.lock().is_closed = true;
        self.is_nonempty.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::Topic;
    use hoska_wire::signature::SigningKey;

    use super::*;
    use crate::config::Limits;
    use crate::context::Context;
    use crate::edge::merger::MergerInput;
    use crate::endpoint::Time;
    use crate::message::ShardInput;

    fn create_queue() -> MergerQueue {
        let context = Context::new(SigningKey::from_seed(&[1; 32]), Limits::default(), 1);
        MergerQueue::new(Merger::new(context))
    }

    /// The merger passes this on to the shard with the index `number`.
    fn build_batch(number: usize) -> MergerBatch {
        let (topic, input) = (Topic([0; 32]), ShardInput::Probe.into());
        let mut batch = MergerBatch::default();
        batch
            .push(MergerInput::Response { topic, replica: None, shard: number, input }, Time::ZERO);
        batch
    }

    #[test]
    fn messages_keep_their_order_whichever_thread_runs_each_batch() {
        let (queue, numbers) = (create_queue(), Mutex::new(Vec::new()));
        let dispatch = |messages: &mut Vec<Message>| {
            std::thread::yield_now();
            numbers.lock().extend(messages.drain(..).filter_map(|message| match message {
                Message::Shard(number, _) => Some(number),
                _ => None,
            }));
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while queue.wait_for_batch() {
                    queue.run_batches(dispatch);
                }
            });
            for number in 0..3000 {
                if queue.send(build_batch(number), number % 7 > 0) {
                    queue.run_batches(dispatch);
                }
            }
            queue.run_batches(dispatch);
            queue.close();
        });
        assert!(numbers.into_inner().into_iter().eq(0..3000));
    }

    #[test]
    fn busy_sender_gets_the_work_only_once_the_queue_is_full() {
        let queue = create_queue();
        let count = (0..).take_while(|number| !queue.send(build_batch(*number), false)).count();
        assert_eq!(count, MAX_QUEUE_LENGTH / build_batch(0).length());
        queue.run_batches(|messages| assert_eq!(messages.drain(..).count(), count + 1));
        assert!(queue.send(build_batch(0), true));
    }
}
