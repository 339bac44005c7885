//! The virtual clock, its timers, and byte streams that behave like TCP connections.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::link::{Link, PACKET_LENGTH};
use crate::scenario::{Direction, Node};

/// After an outage, a stream resumes at its next retransmission.
const MAX_RETRANSMISSION_DELAY: Duration = Duration::from_millis(400);

/// Without acknowledgments, TCP sends new data only until its retransmission timer expires. So a
/// one-way partition also stops the other direction of a stream, this much later.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(300);

/// A socket is full once its peer has not received this many bytes.
const SOCKET_BUFFER_LENGTH: usize = 128 << 10;

/// One end of a stream. The ends of a stream differ in the lowest bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(u32);

pub enum Segment {
    /// A device's handshake, which only arrives if both directions work.
    Connect,
    Accept,
    Data(Vec<u8>),
    Close,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// The next packet for the socket has passed the limited links.
    Departure(Socket),
    /// The socket may have segments to receive.
    Arrival(Socket),
    /// The node has input or has reached a deadline.
    Run(Node),
}

struct End {
    node: Node,
    /// The packets for this end that wait for a limited link. Only the first is queued there, so
    /// streams share a link equally.
    unsent_packets: VecDeque<Segment>,
    has_departure_timer: bool,
    /// The segments for this end that are past the links, each with its arrival time.
    segments: VecDeque<(Duration, Segment)>,
    /// The payload in both queues.
    buffered_length: usize,
    is_closed: bool,
    /// The arrival of the first segment whose acknowledgment a partition has blocked.
    unacknowledged_time: Option<Duration>,
}

pub struct Network {
    pub now: Duration,
    pub rng: StdRng,
    /// Separates these nodes from all others.
    pub partition: Option<(BTreeSet<Node>, Direction)>,
    /// Separates one node from these.
    pub cut: Option<(Node, BTreeSet<Node>)>,
    /// A segment takes the delays of both nodes, plus up to half as much jitter.
    pub delays: BTreeMap<Node, Duration>,
    /// The nodes whose bandwidth is limited. A link replaces the delay of its node.
    pub links: BTreeMap<Node, Link>,
    ends: Vec<End>,
    timers: BinaryHeap<Reverse<(Duration, Timer)>>,
    run_times: BTreeMap<Node, Duration>,
}

impl Socket {
    pub fn get_peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

impl Segment {
    fn get_length(&self) -> usize {
        if let Self::Data(bytes) = self { bytes.len() } else { 0 }
    }
}

impl End {
    fn discard_input(&mut self) {
        (self.unsent_packets, self.segments, self.buffered_length) = Default::default();
    }
}

impl Network {
    pub fn new(rng: StdRng) -> Self {
        let (now, partition, cut, delays, links, ends, timers, run_times) = Default::default();
        Self { now, rng, partition, cut, delays, links, ends, timers, run_times }
    }

    /// Creates a stream and returns the socket of `initiator`.
    pub fn open_stream(&mut self, initiator: Node, acceptor: Node) -> Socket {
        let create_end = |node| End {
            node,
            unsent_packets: VecDeque::new(),
            has_departure_timer: false,
            segments: VecDeque::new(),
            buffered_length: 0,
            is_closed: false,
            unacknowledged_time: None,
        };
        self.ends.extend([initiator, acceptor].map(create_end));
        Socket(self.ends.len() as u32 - 2)
    }

    pub fn get_node(&self, socket: Socket) -> Node {
        self.ends[socket.0 as usize].node
    }

    /// Returns whether a write to `socket` would not block. Its node runs when that becomes true.
    pub fn is_writable(&self, socket: Socket) -> bool {
        self.ends[socket.get_peer().0 as usize].buffered_length < SOCKET_BUFFER_LENGTH
    }

    /// Sends `bytes` in packets over a limited link, and otherwise sometimes in two segments.
    pub fn send_bytes(&mut self, socket: Socket, bytes: &[u8]) {
        let split_index =
            if self.rng.random_ratio(1, 8) { self.rng.random_range(0..=bytes.len()) } else { 0 };
        let max_length = if self.is_limited(socket) { PACKET_LENGTH } else { usize::MAX };
        let (first, second) = bytes.split_at(split_index);
        for part in first.chunks(max_length).chain(second.chunks(max_length)) {
            self.send(socket, Segment::Data(part.to_vec()));
        }
    }

    pub fn send(&mut self, socket: Socket, segment: Segment) {
        let (receiver, is_limited) = (socket.get_peer(), self.is_limited(socket));
        let end = &mut self.ends[receiver.0 as usize];
        end.buffered_length += segment.get_length();
        if !is_limited && !end.has_departure_timer {
            return self.schedule_arrival(receiver, segment);
        }
        end.unsent_packets.push_back(segment);
        if !end.has_departure_timer {
            self.schedule_departure(receiver);
        }
    }

    /// Handles [`Timer::Departure`].
    pub fn forward_packet(&mut self, receiver: Socket) {
        if let Some(packet) = self.ends[receiver.0 as usize].unsent_packets.pop_front() {
            self.schedule_arrival(receiver, packet);
        }
        self.schedule_departure(receiver);
    }

    fn is_limited(&self, socket: Socket) -> bool {
        [socket, socket.get_peer()].iter().any(|&end| self.links.contains_key(&self.get_node(end)))
    }

    fn get_delay(&self, socket: Socket) -> Duration {
        let node = self.get_node(socket);
        self.links.get(&node).map_or(self.delays[&node], |link| link.delay)
    }

    fn schedule_departure(&mut self, receiver: Socket) {
        let (sender, now) = (self.get_node(receiver.get_peer()), self.now);
        let end = &mut self.ends[receiver.0 as usize];
        end.has_departure_timer = !end.unsent_packets.is_empty();
        let Some(length) = end.unsent_packets.front().map(Segment::get_length) else { return };
        let times = [
            self.links.get_mut(&sender).map(|link| link.uplink.queue_packet(length, now)),
            self.links.get_mut(&end.node).map(|link| link.downlink.queue_packet(length, now)),
        ];
        let time = times.into_iter().flatten().fold(now, Duration::max);
        self.timers.push(Reverse((time, Timer::Departure(receiver))));
    }

    fn schedule_arrival(&mut self, receiver: Socket, segment: Segment) {
        let delay = self.get_delay(receiver) + self.get_delay(receiver.get_peer());
        // With the reply, TCP and TLS take two round trips.
        let delay = if let Segment::Connect = segment { delay * 3 } else { delay };
        let time = self.now + delay + self.draw_delay(delay / 2);
        let segments = &mut self.ends[receiver.0 as usize].segments;
        let time = segments.back().map_or(time, |(previous, _)| time.max(*previous));
        segments.push_back((time, segment));
        self.timers.push(Reverse((time, Timer::Arrival(receiver))));
    }

    /// Closes `socket`. The peer receives what was sent before.
    pub fn close(&mut self, socket: Socket) {
        self.abandon(socket);
        self.send(socket, Segment::Close);
    }

    /// Closes `socket` silently, as a power loss does. The peer finds out when it next sends.
    pub fn abandon(&mut self, socket: Socket) {
        self.ends[socket.0 as usize].is_closed = true;
    }

    /// Ends every stream of `node` at both ends, and drops what is in transit.
    pub fn reset_streams(&mut self, node: Node) {
        for socket in self.list_open_sockets(node) {
            for end in [socket, socket.get_peer()] {
                self.ends[end.0 as usize].discard_input();
                self.send(end.get_peer(), Segment::Close);
            }
        }
    }

    pub fn list_open_sockets(&self, node: Node) -> Vec<Socket> {
        let ends = (0..).map(Socket).zip(&self.ends);
        ends.filter(|(_, end)| end.node == node && !end.is_closed)
            .map(|(socket, _)| socket)
            .collect()
    }

    /// Returns the next segment that has arrived at an open socket.
    pub fn receive(&mut self, socket: Socket) -> Option<Segment> {
        let (sender, receiver) = (self.get_node(socket.get_peer()), self.get_node(socket));
        let (time, segment) = self.ends[socket.0 as usize].segments.front()?;
        if *time > self.now || !self.is_reachable(sender, receiver) {
            return None;
        }
        let (is_handshake, is_acknowledged) =
            (matches!(segment, Segment::Connect), self.is_reachable(receiver, sender));
        let is_peer_closed = self.ends[socket.get_peer().0 as usize].is_closed;
        let end = &mut self.ends[socket.0 as usize];
        if is_acknowledged {
            end.unacknowledged_time = None;
        } else if is_handshake
            || self.now > *end.unacknowledged_time.get_or_insert(self.now) + RETRANSMISSION_TIMEOUT
        {
            return None;
        }
        let (_, segment) = end.segments.pop_front()?;
        if end.is_closed {
            end.discard_input();
            if !is_peer_closed {
                self.send(socket, Segment::Close);
            }
            return None;
        }
        end.is_closed = matches!(segment, Segment::Close);
        let was_full = end.buffered_length >= SOCKET_BUFFER_LENGTH;
        end.buffered_length -= segment.get_length();
        if was_full && self.is_writable(socket.get_peer()) {
            self.schedule_run(sender, self.now);
        }
        Some(segment)
    }

    pub fn is_reachable(&self, sender: Node, receiver: Node) -> bool {
        let is_cut = self.cut.as_ref().is_some_and(|(node, peers)| {
            (*node == sender && peers.contains(&receiver))
                || (*node == receiver && peers.contains(&sender))
        });
        !is_cut
            && self.partition.as_ref().is_none_or(|(side, direction)| {
                match (side.contains(&sender), side.contains(&receiver)) {
                    (true, false) => *direction == Direction::Inbound,
                    (false, true) => *direction == Direction::Outbound,
                    _ => true,
                }
            })
    }

    /// Retries the segments that a partition or a stopped node has held up.
    pub fn retransmit(&mut self) {
        for index in 0..self.ends.len() {
            if !self.ends[index].segments.is_empty() {
                let time = self.now + self.draw_delay(MAX_RETRANSMISSION_DELAY);
                self.timers.push(Reverse((time, Timer::Arrival(Socket(index as u32)))));
            }
        }
    }

    /// Runs `node` at `time`, unless it runs earlier anyway.
    pub fn schedule_run(&mut self, node: Node, time: Duration) {
        if self.run_times.get(&node).is_none_or(|scheduled| time < *scheduled) {
            self.run_times.insert(node, time);
            self.timers.push(Reverse((time, Timer::Run(node))));
        }
    }

    /// Advances the clock to the next timer and returns it, or advances it to `limit`.
    pub fn pop_timer(&mut self, limit: Duration) -> Option<Timer> {
        while let Some(&Reverse((time, timer))) =
            self.timers.peek().filter(|next| next.0.0 <= limit)
        {
            self.timers.pop();
            self.now = time;
            match timer {
                Timer::Run(node) if self.run_times.get(&node) != Some(&time) => continue,
                Timer::Run(node) => _ = self.run_times.remove(&node),
                Timer::Departure(_) | Timer::Arrival(_) => {}
            }
            return Some(timer);
        }
        self.now = limit;
        None
    }

    pub fn draw_delay(&mut self, max_delay: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=max_delay.as_micros() as u64))
    }
}
