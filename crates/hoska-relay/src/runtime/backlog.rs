//! The part of an event loop that sends backlog, as fast as the relay's window allows.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::event_loop::{EventLoop, find_socket};
use super::tcp_state::TcpState;
use super::transfer::Transfer;
use crate::endpoint::{ConnectionKey, Endpoint, OUTPUT_CHUNK_LENGTH, OutputState, Time};

/// The kernel does not signal acknowledgments, so they are polled.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Input and live output are checked again after this many chunks.
const CHUNKS_PER_ROUND: usize = 16;

#[derive(Default)]
pub(super) struct Backlog {
    /// The sockets that have backlog and could take it, each with the time since when.
    pub queue: VecDeque<(Time, ConnectionKey)>,
    transfers: BTreeMap<ConnectionKey, Transfer>,
    next_poll: Time,
    /// The last round ended before the window was full.
    has_room: bool,
}

impl Backlog {
    pub fn get_deadline(&self) -> Time {
        match (self.queue.is_empty(), self.has_room) {
            (false, true) => Time::ZERO,
            (true, _) if self.transfers.is_empty() => Time::MAX,
            _ => self.next_poll,
        }
    }
}

impl<E: Endpoint> EventLoop<E> {
    pub(super) fn send_backlog(&mut self, now: Time) {
        if now >= self.backlog.next_poll {
            self.backlog.next_poll = now + POLL_INTERVAL;
            self.update_transfers(now);
        }
        if !self.backlog.queue.is_empty() {
            self.fill_window(now);
        }
        let oldest = self.backlog.queue.front().map_or(now, |entry| entry.0);
        self.endpoint.set_backlog_delay(now - oldest);
    }

    fn update_transfers(&mut self, now: Time) {
        self.backlog.transfers.retain(|key, transfer| {
            if !transfer.needs_update(now) {
                return true;
            }
            let state = find_socket(&mut self.sockets, *key)
                .and_then(|socket| TcpState::read(&socket.stream.socket));
            let (released_length, samples) = match state {
                Some(state) => transfer.update(state, now),
                None => (std::mem::take(&mut transfer.reserved_length), [None; 2]),
            };
            let mut window = self.dispatcher.mailboxes().backlog_window.lock();
            window.release(released_length);
            for sample in samples.into_iter().flatten() {
                window.record_sample(sample, transfer.started_at);
            }
            transfer.reserved_length > 0
        });
    }

    fn fill_window(&mut self, now: Time) {
        let sender = std::thread::current().id();
        for _ in 0..CHUNKS_PER_ROUND {
            let room = self.dispatcher.mailboxes().backlog_window.lock().request_room(sender, now);
            self.backlog.has_room = room > 0;
            let Some((_, key)) = self.backlog.queue.pop_front_if(|_| room > 0) else { return };
            self.send_chunk(key, room.min(OUTPUT_CHUNK_LENGTH), now);
            if self.backlog.queue.is_empty() {
                return self.dispatcher.mailboxes().backlog_window.lock().remove_sender(sender);
            }
        }
    }

    fn send_chunk(&mut self, key: ConnectionKey, max_length: usize, now: Time) {
        let Some(socket) = find_socket(&mut self.sockets, key) else { return };
        socket.is_queued_for_backlog = false;
        if socket.is_blocked {
            socket.has_output = true;
            return;
        }
        self.write_buffer.clear();
        self.endpoint.take_backlog(key, &mut self.write_buffer, max_length, now);
        let length = self.write_buffer.len();
        // A round can take long, and the time of the write is what the sample is measured from.
        let written_at = self.dispatcher.get_time();
        if let Some(transfer) = self.backlog.transfers.get_mut(&key) {
            transfer.extend(length, written_at);
        } else if let Some(state) = TcpState::read(&socket.stream.socket).filter(|_| length > 0) {
            self.backlog.transfers.insert(key, Transfer::start(state, length, written_at));
        }
        if self.backlog.transfers.contains_key(&key) {
            self.dispatcher.mailboxes().backlog_window.lock().reserve(length);
        }
        self.send_buffer(key, OutputState::Drained, now);
    }
}
