//! The queues between threads. They have no bound of their own: every kind of message is covered by
//! an admission limit where it enters the relay.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// A queue for a thread that waits on sockets. Only the first message of a batch wakes it.
pub(super) struct PollMailbox<T> {
    messages: Mutex<Vec<T>>,
    waker: mio::Waker,
}

impl<T> PollMailbox<T> {
    pub fn new(waker: mio::Waker) -> Self {
        Self { messages: Mutex::default(), waker }
    }

    pub fn send(&self, messages: impl ExactSizeIterator<Item = T>) {
        if messages.len() == 0 {
            return;
        }
        let mut queue = self.messages.lock();
        let was_empty = queue.is_empty();
        queue.extend(messages);
        if was_empty {
            drop(queue);
            // Without the wake-up, the thread finds the messages at its next tick.
            let _ = self.waker.wake();
        }
    }

    /// Moves the queued messages into `batch`, which must be empty.
    pub fn receive(&self, batch: &mut Vec<T>) {
        std::mem::swap(&mut *self.messages.lock(), batch);
    }
}

/// A queue for threads that wait on nothing else.
pub(super) struct BlockingMailbox<T> {
    /// `None` once closed.
    messages: Mutex<Option<VecDeque<T>>>,
    is_nonempty: Condvar,
}

impl<T> BlockingMailbox<T> {
    pub fn new() -> Self {
        Self { messages: Mutex::new(Some(VecDeque::new())), is_nonempty: Condvar::new() }
    }

    pub fn send(&self, messages: impl ExactSizeIterator<Item = T>) {
        let count = messages.len();
        if count == 0 {
            return;
        }
        if let Some(queue) = &mut *self.messages.lock() {
            queue.extend(messages);
        }
        if count == 1 {
            self.is_nonempty.notify_one();
        } else {
            self.is_nonempty.notify_all();
        }
    }

    /// Waits up to `timeout` and returns up to `max_count` messages, or `None` once closed.
    pub fn receive(&self, max_count: usize, timeout: Duration) -> Option<Vec<T>> {
        let mut guard = self.messages.lock();
        if guard.as_ref()?.is_empty() {
            self.is_nonempty.wait_for(&mut guard, timeout);
        }
        let queue = guard.as_mut()?;
        Some(queue.drain(..queue.len().min(max_count)).collect())
    }

    pub fn close(&self) {
        *self.messages.lock() = None;
        self.is_nonempty.notify_all();
    }
}
