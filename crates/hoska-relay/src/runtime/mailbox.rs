//! The queues between threads. They have no bound of their own: every kind of message is covered by
//! an admission limit where it enters the relay.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// A queue for a thread that waits on sockets. A wake-up costs as much as several deliveries, so
/// it is skipped while the thread is running, and for messages that can wait for its timer.
pub(super) struct PollMailbox<T> {
    state: Mutex<PollState<T>>,
    waker: mio::Waker,
}

struct PollState<T> {
    messages: Vec<T>,
    has_urgent_message: bool,
    receiver: Receiver,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Receiver {
    Running,
    Waiting,
    WaitingForTimer,
}

impl<T> PollState<T> {
    fn needs_receiver(&self) -> bool {
        match self.receiver {
            Receiver::Running => false,
            Receiver::Waiting => !self.messages.is_empty(),
            Receiver::WaitingForTimer => self.has_urgent_message,
        }
    }
}

impl<T> PollMailbox<T> {
    pub fn new(waker: mio::Waker) -> Self {
        let (messages, receiver) = (Vec::new(), Receiver::Running);
        Self {
            state: Mutex::new(PollState { messages, has_urgent_message: false, receiver }),
            waker,
        }
    }

    pub fn send(&self, message: T) {
        self.send_batch(&mut vec![message], true);
    }

    /// Moves `messages` into the queue.
    pub fn send_batch(&self, messages: &mut Vec<T>, is_urgent: bool) {
        if self.queue_batch(messages, is_urgent) {
            self.wake_receiver();
        }
    }

    /// Like [`Self::send_batch`]. If it returns true, the caller must wake the receiver or do its work.
    pub fn queue_batch(&self, messages: &mut Vec<T>, is_urgent: bool) -> bool {
        if messages.is_empty() {
            return false;
        }
        let mut state = self.state.lock();
        state.messages.append(messages);
        state.has_urgent_message |= is_urgent;
        let needs_receiver = state.needs_receiver();
        if needs_receiver {
            state.receiver = Receiver::Running;
        }
        needs_receiver
    }

    pub fn wake_receiver(&self) {
        // Without the wake-up, the thread finds the messages at its next tick.
        let _ = self.waker.wake();
    }

    /// Announces that the receiver is about to wait, and returns false if it must not. With
    /// `can_defer`, only urgent messages end the wait.
    pub fn prepare_to_wait(&self, can_defer: bool) -> bool {
        let mut state = self.state.lock();
        state.receiver = if can_defer { Receiver::WaitingForTimer } else { Receiver::Waiting };
        !state.needs_receiver()
    }

    /// Moves the queued messages into `batch`, which must be empty.
    pub fn receive(&self, batch: &mut Vec<T>) {
        let mut state = self.state.lock();
        (state.receiver, state.has_urgent_message) = (Receiver::Running, false);
        std::mem::swap(&mut state.messages, batch);
    }
}

/// A queue for a thread that waits on nothing else.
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
        if messages.len() == 0 {
            return;
        }
        if let Some(queue) = &mut *self.messages.lock() {
            queue.extend(messages);
        }
        self.is_nonempty.notify_one();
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
