//! The part of an event loop that sends live traffic and backlog as the relay's windows allow.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::event_loop::{EventLoop, find_socket};
use super::send_limit::MAX_LIVE_CHUNK_LENGTH;
use super::tcp_state::TcpState;
use super::transfer::Transfer;
use crate::endpoint::{
    ConnectionKey, Endpoint, OUTPUT_CHUNK_LENGTH, OutputState, Time, Traffic, UplinkDelays,
};

/// The kernel does not signal acknowledgments, so they are polled.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// While live traffic is not paced, one write in this time is followed to detect congestion.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// How often a socket whose peer acknowledges nothing is looked at again.
const STALL_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Input and responses are checked again after this many chunks.
const CHUNKS_PER_ROUND: usize = 128;
/// Writes that fit the room exactly would stay as short as the ones that have just left the window,
/// and waste an uplink that is limited by packets. A longer segment raises this minimum.
const MIN_CHUNK_LENGTH: usize = 4 << 10;
/// Each write counts as this much longer, for its headers and the cost of a packet. Otherwise
/// hundreds of refusals would fit into the smallest window, and earn backlog nearly nothing.
const WRITE_OVERHEAD: usize = 256;

/// One thread's state for one kind of [`Traffic`].
#[derive(Default)]
pub(super) struct Pacer {
    /// The sockets that wait for the window, each with the time since when.
    queue: VecDeque<(Time, ConnectionKey)>,
    /// The same for stalled sockets, which must neither occupy the window nor supply samples.
    stalled: VecDeque<(Time, ConnectionKey)>,
    transfers: BTreeMap<ConnectionKey, Transfer>,
    next_poll: Time,
    is_enforced: bool,
    is_sample_due: bool,
    /// Written bytes are reported to the window in batches, to take its lock rarely.
    unreported_length: usize,
    unreported_write_count: usize,
    /// The last round ended before the window was full.
    has_room: bool,
}

impl Pacer {
    pub fn get_deadline(&self) -> Time {
        match (self.queue.is_empty(), self.has_room) {
            (false, true) => Time::ZERO,
            (true, _) if self.transfers.is_empty() || !self.is_enforced => Time::MAX,
            _ => self.next_poll,
        }
    }

    fn count_write(&mut self, length: usize) {
        self.unreported_length += length;
        self.unreported_write_count += usize::from(length > 0);
    }

    fn get_delay(&self, now: Time) -> Duration {
        self.queue.front().map_or(Duration::ZERO, |entry| now - entry.0)
    }
}

impl<E: Endpoint> EventLoop<E> {
    pub(super) fn advance_pacers(&mut self, now: Time) {
        for traffic in Traffic::ALL {
            if now >= self.pacers[traffic as usize].next_poll {
                self.update_transfers(traffic, now);
            }
            if !self.pacers[traffic as usize].queue.is_empty() {
                self.fill_window(traffic, now);
            }
        }
        self.report_delays(now);
    }

    fn report_delays(&mut self, now: Time) {
        let [live, backlog] = &self.pacers;
        self.endpoint.set_uplink_delays(UplinkDelays {
            live: live.is_enforced.then(|| live.get_delay(now)),
            backlog: backlog.get_delay(now),
        });
    }

    /// Queues a socket that has room for the paced output that it has.
    pub(super) fn queue_paced_output(&mut self, key: ConnectionKey, now: Time) {
        let Some(socket) = find_socket(&mut self.sockets, key) else { return };
        for traffic in Traffic::ALL {
            if self.endpoint.has_paced_output(key, traffic)
                && !std::mem::replace(&mut socket.is_in_pacer[traffic as usize], true)
            {
                self.pacers[traffic as usize].queue.push_back((now, key));
            }
        }
    }

    /// Accounts for the unpaced write of `write_buffer`, and follows it if a sample is due.
    pub(super) fn record_unpaced_write(&mut self, key: ConnectionKey, now: Time) {
        let pacer = &mut self.pacers[Traffic::Live as usize];
        pacer.count_write(self.write_buffer.len());
        if pacer.unreported_length >= OUTPUT_CHUNK_LENGTH && self.report_volume(Traffic::Live, now)
        {
            let pacer = &mut self.pacers[Traffic::Live as usize];
            (pacer.is_enforced, pacer.next_poll) = (true, now);
            self.report_delays(now);
        }
        if std::mem::take(&mut self.pacers[Traffic::Live as usize].is_sample_due)
            && let Some(socket) = find_socket(&mut self.sockets, key)
            && let Some(state) = TcpState::read(&socket.stream.socket).filter(|it| !it.is_stalled)
        {
            self.record_write(Traffic::Live, key, state);
        }
    }

    /// Reports the written bytes, and returns whether the window of `traffic` is enforced.
    fn report_volume(&mut self, traffic: Traffic, now: Time) -> bool {
        let pacer = &mut self.pacers[traffic as usize];
        let length = std::mem::take(&mut pacer.unreported_length);
        let cost = length + WRITE_OVERHEAD * std::mem::take(&mut pacer.unreported_write_count);
        if traffic == Traffic::Live {
            self.dispatcher.mailboxes().uplink.credit_backlog(cost, pacer.get_delay(now));
        }
        self.dispatcher.lock_window(traffic).record_volume(length, now)
    }

    fn update_transfers(&mut self, traffic: Traffic, now: Time) {
        if self.pacers[traffic as usize].unreported_length > 0 {
            self.report_volume(traffic, now);
        }
        let pacer = &mut self.pacers[traffic as usize];
        pacer.transfers.retain(|key, transfer| {
            if !transfer.try_start_update(now) {
                return true;
            }
            let state = find_socket(&mut self.sockets, *key)
                .and_then(|socket| TcpState::read(&socket.stream.socket));
            let (released_length, samples) = match state {
                Some(state) => transfer.update(state, now),
                None => (std::mem::take(&mut transfer.reserved_length), [None; 2]),
            };
            let mut window = self.dispatcher.lock_window(traffic);
            let is_finished = transfer.reserved_length == 0;
            window.release(released_length + WRITE_OVERHEAD * usize::from(is_finished));
            for sample in samples.into_iter().flatten() {
                window.record_sample(sample, transfer.started_at);
            }
            !is_finished
        });
        pacer.is_enforced = self.dispatcher.lock_window(traffic).adapt_length(now);
        pacer.is_sample_due = !pacer.is_enforced;
        pacer.next_poll = now + if pacer.is_enforced { POLL_INTERVAL } else { SAMPLE_INTERVAL };
        while let Some((_, key)) =
            pacer.stalled.pop_front_if(|it| now >= it.0 + STALL_RETRY_INTERVAL)
        {
            pacer.queue.push_back((now, key));
        }
    }

    fn fill_window(&mut self, traffic: Traffic, now: Time) {
        let sender = std::thread::current().id();
        for _ in 0..CHUNKS_PER_ROUND {
            let pacer = &mut self.pacers[traffic as usize];
            let room = self.dispatcher.lock_window(traffic).request_room(
                sender,
                pacer.get_delay(now),
                now,
            );
            pacer.has_room = room > 0;
            let Some((_, key)) = pacer.queue.pop_front_if(|_| room > 0) else { return };
            self.send_chunk(traffic, key, room.clamp(MIN_CHUNK_LENGTH, OUTPUT_CHUNK_LENGTH), now);
            if self.pacers[traffic as usize].queue.is_empty() {
                return self.dispatcher.lock_window(traffic).remove_sender(sender);
            }
        }
    }

    fn send_chunk(&mut self, traffic: Traffic, key: ConnectionKey, max_length: usize, now: Time) {
        let Some(socket) = find_socket(&mut self.sockets, key) else { return };
        let state = TcpState::read(&socket.stream.socket);
        if !socket.is_blocked && state.is_some_and(|state| state.is_stalled) {
            return self.pacers[traffic as usize].stalled.push_back((now, key));
        }
        socket.is_in_pacer[traffic as usize] = false;
        if socket.is_blocked {
            return;
        }
        self.write_buffer.clear();
        let segment_length = state.map_or(0, |it| it.segment_length.min(MAX_LIVE_CHUNK_LENGTH));
        let [max_length, segment_length] = [max_length.max(segment_length), segment_length]
            .map(|length| length.min(socket.send_limit.get_chunk_length()));
        // A packet costs the same when it is full, so live frames do not wait for one of their own.
        if traffic == Traffic::Backlog && self.endpoint.has_paced_output(key, Traffic::Live) {
            let buffer = &mut self.write_buffer;
            self.endpoint.take_paced_output(key, Traffic::Live, buffer, segment_length, now);
        }
        self.endpoint.take_paced_output(key, traffic, &mut self.write_buffer, max_length, now);
        self.pacers[traffic as usize].count_write(self.write_buffer.len());
        state.inspect(|state| self.record_write(traffic, key, *state));
        // If pacing has ended meanwhile, the rest is ordinary output.
        let is_enforced = self.pacers[traffic as usize].is_enforced;
        self.send_buffer(
            key,
            if is_enforced { OutputState::Drained } else { OutputState::More },
            now,
        );
    }

    /// Counts `write_buffer` against the window. `state` is from before the write.
    fn record_write(&mut self, traffic: Traffic, key: ConnectionKey, state: TcpState) {
        // A round can take long, and samples are measured from the write itself.
        let (length, now) = (self.write_buffer.len(), self.dispatcher.get_time());
        if length > 0 {
            let entry = self.pacers[traffic as usize].transfers.entry(key);
            let mut window = self.dispatcher.lock_window(traffic);
            window
                .reserve(length + WRITE_OVERHEAD * usize::from(matches!(entry, Entry::Vacant(_))));
            let transfer = Transfer::start(state, length, window.get_delay_limit(), now);
            drop(window);
            match (entry, traffic) {
                (Entry::Vacant(entry), _) => _ = entry.insert(transfer),
                (Entry::Occupied(entry), Traffic::Live) => entry.into_mut().append(transfer),
                // It queues behind earlier pages on the device's own link, so it is no sample.
                (Entry::Occupied(entry), Traffic::Backlog) => entry.into_mut().extend(length, now),
            }
        }
    }
}
