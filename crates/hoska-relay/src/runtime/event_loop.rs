//! Runs an [`Endpoint`] on one thread, with any number of sockets.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Interest, Poll, Registry, Token, Waker};
use parking_lot::{Mutex, MutexGuard};

use super::dispatch::Dispatcher;
use super::link_queues::LinkQueues;
use super::load_meter::LoadMeter;
use super::mailbox::PollMailbox;
use super::pacer::Pacer;
use super::send_limit::{MAX_LIVE_CHUNK_LENGTH, MAX_UNSENT_LENGTH, MIN_UNSENT_LENGTH, SendLimit};
use super::stream::TlsStream;
use super::watchdog::StepTimer;
use crate::endpoint::{ConnectionKey, Endpoint, OutputState, Time};

const WAKER_TOKEN: Token = Token(usize::MAX);
const READ_LENGTH: usize = 64 << 10;
/// Input is checked again after this many writes, so that a receipt never waits for a large
/// fan-out, and the remaining writes can take later events along.
const WRITES_PER_ROUND: usize = 128;
/// The writes of a step that another thread runs. More are worth a wake-up, and run in parallel.
const WRITES_PER_INLINE_STEP: usize = 8;
/// How long a shutdown waits for admitted requests.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// A message to an event loop.
pub(super) enum Command<Input> {
    Input(Input),
    Adopt(TlsStream),
    Shutdown,
}

pub(super) type Mailbox<Input> = Arc<PollMailbox<Command<Input>>>;

pub(super) fn create_poll<Input>() -> io::Result<(Poll, Mailbox<Input>)> {
    let poll = Poll::new()?;
    let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
    Ok((poll, Arc::new(PollMailbox::new(waker))))
}

pub(super) struct EventLoop<E: Endpoint> {
    pub endpoint: E,
    registry: Registry,
    mailbox: Mailbox<E::Input>,
    commands: Vec<Command<E::Input>>,
    load_meter: LoadMeter,
    /// The end of the thread's latest wait.
    wake_time: Time,
    pub dispatcher: Dispatcher,
    /// Indexed like the endpoint's connections.
    pub sockets: Vec<Option<Socket>>,
    /// Sockets take turns at reading and at writing, one chunk each.
    readable: VecDeque<ConnectionKey>,
    writable: VecDeque<ConnectionKey>,
    /// Readable sockets that wait for [`Endpoint::get_read_time`]. The endpoint's tick wakes them.
    deferred_reads: BTreeSet<(Time, ConnectionKey)>,
    /// Sockets with unpaced output that wait for `write_spacing`.
    deferred_writes: BTreeSet<(Time, ConnectionKey)>,
    /// See [`super::uplink::Congestion::write_spacing`].
    write_spacing: Duration,
    read_buffer: Vec<u8>,
    pub write_buffer: Vec<u8>,
    /// Indexed by [`crate::endpoint::Traffic`].
    pub pacers: [Pacer; 2],
    stop_at: Time,
}

pub(super) struct Socket {
    key: ConnectionKey,
    pub stream: TlsStream,
    pub is_in_pacer: [bool; 2],
    is_queued_for_read: bool,
    /// The peer has closed, so the socket is read until that shows as an error.
    is_read_closed: bool,
    /// The stream holds encrypted output that the socket has not accepted. The endpoint is asked
    /// for more once it has.
    pub is_blocked: bool,
    pub send_limit: SendLimit,
    last_unpaced_write: Time,
}

impl<E: Endpoint> EventLoop<E> {
    pub fn new(
        endpoint: E,
        poll: &Poll,
        mailbox: Mailbox<E::Input>,
        dispatcher: Dispatcher,
    ) -> io::Result<Arc<Mutex<Self>>> {
        Ok(Arc::new(Mutex::new(Self {
            endpoint,
            registry: poll.registry().try_clone()?,
            mailbox,
            commands: Vec::new(),
            load_meter: LoadMeter::new(dispatcher.get_time()),
            wake_time: Time::ZERO,
            dispatcher,
            sockets: Vec::new(),
            readable: VecDeque::new(),
            writable: VecDeque::new(),
            deferred_reads: BTreeSet::new(),
            deferred_writes: BTreeSet::new(),
            write_spacing: Duration::ZERO,
            read_buffer: vec![0; READ_LENGTH],
            write_buffer: Vec::new(),
            pacers: Default::default(),
            stop_at: Time::MAX,
        })))
    }

    /// Holds the lock except while it waits for `poll`.
    pub fn run(this: &Mutex<Self>, mut poll: Poll, timer: &StepTimer) -> io::Result<()> {
        let (mut this, mut events) = (this.lock(), Events::with_capacity(1024));
        let mut link_queues = LinkQueues::default();
        loop {
            let now = this.dispatcher.get_time();
            if now >= this.stop_at || this.endpoint.is_finished() {
                return Ok(());
            }
            this.wake_time = this.prepare_to_wait(now);
            let timeout = Some(this.wake_time - now);
            match MutexGuard::unlocked(&mut this, || poll.poll(&mut events, timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            let _step = timer.start_step();
            this.run_step(&events, &mut link_queues);
        }
    }

    /// Returns until when the thread may wait, which is `now` if it has work.
    fn prepare_to_wait(&self, now: Time) -> Time {
        let deadline = (self.pacers.iter().map(Pacer::get_deadline))
            .chain(self.deferred_writes.first().map(|entry| entry.0))
            .fold(self.endpoint.get_deadline(), Time::min);
        let is_idle = deadline > now
            && self.readable.is_empty()
            && self.writable.is_empty()
            && self.mailbox.prepare_to_wait(self.endpoint.can_defer_input(now));
        if is_idle { deadline } else { now }
    }

    fn run_step(&mut self, events: &Events, link_queues: &mut LinkQueues) {
        let now = self.dispatcher.get_time();
        events.iter().for_each(|event| self.handle_readiness(event, now));
        self.handle_commands(now);
        while self.deferred_reads.first().is_some_and(|entry| entry.0 <= now) {
            self.readable.extend(self.deferred_reads.pop_first().map(|entry| entry.1));
        }
        for _ in 0..self.readable.len() {
            self.read_next_socket(now);
        }
        self.endpoint.advance(now);
        self.dispatcher.dispatch(self.endpoint.messages());
        self.write_round(WRITES_PER_ROUND, now);
        self.advance_pacers(now);
        self.dispatcher.dispatch(self.endpoint.messages());
        self.dispatcher.run_shard_steps();
        let end = self.dispatcher.get_time();
        if self.load_meter.record_step(now, end) {
            let uplink = &self.dispatcher.mailboxes().uplink;
            if !E::HAS_SLOW_PEERS {
                *uplink.queue_delay.lock() = link_queues.update(&self.sockets);
            }
            let congestion = uplink.get_congestion();
            self.write_spacing = congestion.write_spacing;
            let pressure = self.load_meter.finish_period(congestion.utilization, end);
            self.dispatcher.has_spare_capacity = pressure.is_low();
            self.endpoint.set_pressure(pressure.with_queue_delay(congestion.queue_delay));
        }
    }

    /// Handles the mailbox on another thread, while this loop's own waits. Returns true if that may
    /// go on waiting.
    pub fn run_inline_step(&mut self) -> bool {
        let now = self.dispatcher.get_time();
        self.handle_commands(now);
        self.write_round(WRITES_PER_INLINE_STEP, now);
        self.dispatcher.dispatch(self.endpoint.messages());
        let end = self.dispatcher.get_time();
        self.load_meter.record_step(now, end);
        self.stop_at == Time::MAX && self.prepare_to_wait(end) >= self.wake_time
    }

    fn handle_commands(&mut self, now: Time) {
        let mut commands = std::mem::take(&mut self.commands);
        self.mailbox.receive(&mut commands);
        commands.drain(..).for_each(|command| self.handle_command(command, now));
        self.commands = commands;
    }

    fn handle_command(&mut self, command: Command<E::Input>, now: Time) {
        match command {
            Command::Input(input) => self.endpoint.handle_input(input, now),
            Command::Adopt(stream) => self.adopt_stream(stream, now),
            Command::Shutdown => {
                self.stop_at = now + SHUTDOWN_TIMEOUT;
                self.endpoint.begin_shutdown(now);
            }
        }
    }

    fn adopt_stream(&mut self, mut stream: TlsStream, now: Time) {
        let key = self.endpoint.open(stream.peer_key, now);
        let (index, interests) = (key.index as usize, Interest::READABLE | Interest::WRITABLE);
        if let Err(error) = self.registry.register(&mut stream.socket, Token(index), interests) {
            tracing::warn!(%error, "cannot register a socket");
            return self.endpoint.close(key, now);
        }
        if self.sockets.len() <= index {
            self.sockets.resize_with(index + 1, || None);
        }
        self.sockets[index] = Some(Socket {
            key,
            stream,
            is_in_pacer: [false; 2],
            is_queued_for_read: true,
            is_read_closed: false,
            is_blocked: false,
            send_limit: SendLimit::default(),
            last_unpaced_write: Time::ZERO,
        });
        self.readable.push_back(key);
    }

    fn handle_readiness(&mut self, event: &mio::event::Event, now: Time) {
        let Some(Some(socket)) = self.sockets.get_mut(event.token().0) else { return };
        socket.is_read_closed |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || socket.is_read_closed)
            && !std::mem::replace(&mut socket.is_queued_for_read, true)
        {
            match self.endpoint.get_read_time(socket.key) {
                time if time > now => _ = self.deferred_reads.insert((time, socket.key)),
                _ => self.readable.push_back(socket.key),
            }
        }
        if event.is_writable() && socket.is_blocked {
            let key = socket.key;
            match socket.stream.flush() {
                Ok(is_flushed) => socket.is_blocked = !is_flushed,
                Err(error) => return self.close_failed_socket(key, &error, now),
            }
            if !socket.is_blocked {
                socket.send_limit.record_drain(now);
                self.writable.push_back(key);
            }
        }
    }

    fn read_next_socket(&mut self, now: Time) {
        let Some(key) = self.readable.pop_front() else { return };
        let Some(socket) = find_socket(&mut self.sockets, key) else { return };
        let consume = |bytes: &[u8]| self.endpoint.receive(key, bytes, now);
        match socket.stream.read(&mut self.read_buffer, consume) {
            Ok(has_more) if has_more || socket.is_read_closed => self.readable.push_back(key),
            Ok(_) => socket.is_queued_for_read = false,
            Err(error) => self.close_failed_socket(key, &error, now),
        }
    }

    fn write_round(&mut self, max_write_count: usize, now: Time) {
        while self.deferred_writes.first().is_some_and(|entry| entry.0 <= now) {
            self.writable.extend(self.deferred_writes.pop_first().map(|entry| entry.1));
        }
        for _ in 0..max_write_count {
            let Some(key) = self.endpoint.poll_output(now) else { break };
            self.write_unpaced_output(key, now);
        }
        for _ in 0..self.writable.len().min(max_write_count / 8) {
            let Some(key) = self.writable.pop_front() else { break };
            self.write_unpaced_output(key, now);
        }
    }

    fn write_unpaced_output(&mut self, key: ConnectionKey, now: Time) {
        let Some(socket) = find_socket(&mut self.sockets, key) else { return };
        let write_time = socket.last_unpaced_write + self.write_spacing;
        if (socket.is_blocked || now < write_time) && !self.endpoint.is_closing(key) {
            return self.deferred_writes.extend((!socket.is_blocked).then_some((write_time, key)));
        }
        self.write_buffer.clear();
        let max_length = if E::HAS_SLOW_PEERS { MAX_LIVE_CHUNK_LENGTH } else { usize::MAX };
        let max_length = max_length.min(socket.send_limit.get_chunk_length());
        let state = self.endpoint.take_output(key, &mut self.write_buffer, max_length, now);
        if !self.write_buffer.is_empty() {
            socket.last_unpaced_write = now;
        }
        self.record_unpaced_write(key, now);
        self.send_buffer(key, state, now);
    }

    /// Sends `write_buffer`, and queues the socket for the output that remains.
    pub fn send_buffer(&mut self, key: ConnectionKey, state: OutputState, now: Time) {
        let Some(socket) = find_socket(&mut self.sockets, key) else { return };
        let Socket { stream, send_limit, .. } = socket;
        let max_length =
            if E::HAS_SLOW_PEERS { send_limit.get_unsent_length() } else { MAX_UNSENT_LENGTH };
        // The kernel accepts a write beyond the limit if it can append that to its last buffer.
        let may_exceed_limit = E::HAS_SLOW_PEERS && self.write_buffer.len() >= MIN_UNSENT_LENGTH;
        let result = (stream.limit_unsent_bytes(max_length))
            .and_then(|()| stream.write(&self.write_buffer))
            .and_then(|()| stream.flush())
            .map(|is_flushed| is_flushed && (!may_exceed_limit || stream.is_writable()));
        send_limit.record_write(E::HAS_SLOW_PEERS && matches!(result, Ok(false)), now);
        match (result, state) {
            (Err(error), _) => self.close_failed_socket(key, &error, now),
            (_, OutputState::Closed) => {
                if let Some(socket) = self.sockets[key.index as usize].take() {
                    socket.stream.finish();
                }
            }
            (Ok(true), OutputState::More) => self.writable.push_back(key),
            (Ok(true), _) => self.queue_paced_output(key, now),
            (Ok(false), _) => socket.is_blocked = true,
        }
    }

    fn close_failed_socket(&mut self, key: ConnectionKey, error: &io::Error, now: Time) {
        tracing::debug!(%error, "connection ended");
        if let Some(socket) = self.sockets[key.index as usize].take() {
            // Otherwise the kernel retransmits its unsent output, outside the uplink's windows.
            _ = socket2::SockRef::from(&socket.stream.socket).set_linger(Some(Duration::ZERO));
        }
        self.endpoint.close(key, now);
    }
}

pub(super) fn find_socket(
    sockets: &mut [Option<Socket>],
    key: ConnectionKey,
) -> Option<&mut Socket> {
    sockets.get_mut(key.index as usize)?.as_mut().filter(|socket| socket.key == key)
}
