//! An experiment: bare QUIC against TCP with TLS on packet links, under one client policy.

mod connect;
pub mod cost;

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use hoska_wire::tls;
use rand::RngExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::link::{LinkEvent, PacketLink};
use super::namespace::Namespace;
use super::switch::{HostPlan, Switch, get_first_address};
use crate::clock::{Micros, RunClock, SECOND, get_time, to_micros, to_seconds};
use crate::scenario::LinkClass;
use crate::schedule::{count_time_between, derive_rng};
use connect::Configs;

const HOSTS_PER_ROW: usize = 10;
const PAYLOAD: u8 = 0;
const PING: u8 = 1;
const PING_INTERVAL: Micros = 5 * SECOND;
const DIAL_INTERVAL: Duration = Duration::from_secs(2);
const DIAL_TIMEOUT: Duration = Duration::from_secs(6);
const DURATION: Micros = 180 * SECOND;
const END: Micros = 600 * SECOND;

type Halves = (Box<dyn AsyncRead + Send + Unpin>, Box<dyn AsyncWrite + Send + Unpin>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Transport {
    Tcp,
    Quic,
    /// One stream for each message.
    QuicStreams,
}

#[derive(Clone, Copy)]
enum Load {
    /// Bytes at the start, down and up.
    Bulk([usize; 2]),
    /// Messages of 400 bytes per second, down and up.
    Live([f64; 2]),
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    AddressChanges,
    /// The seconds of uptime per minute.
    Uptime(Micros),
}

#[derive(Clone, Copy)]
struct Row {
    name: &'static str,
    /// Round trip in ms, kbit/s down and up, loss in percent.
    link: [f64; 4],
    load: Load,
    fault: Fault,
    transport: Transport,
    /// Pings every 5 s, and dials again if no byte follows within three round trips or 1 s.
    redials: bool,
}

/// One direction of a host's messages.
#[derive(Default)]
struct Flow {
    /// The time and the end offset of each.
    messages: Vec<(Micros, usize)>,
    received: Mutex<(usize, Vec<Option<Micros>>)>,
}

struct Trial {
    row: Row,
    switch: Arc<Switch>,
    host: usize,
    configs: Configs,
    clock: RunClock,
    flows: [Flow; 2],
}

fn list_rows() -> Vec<Row> {
    use Load::{Bulk, Live};
    use Transport::{Quic, QuicStreams, Tcp};
    let (bare, redial) = ([(Tcp, false), (Quic, false)], [(Tcp, true), (Quic, true)]);
    let (streams, all) = ([bare[0], bare[1], (QuicStreams, false)], [bare, redial].concat());
    let (satellite, slow) = ([800.0, 2000.0, 500.0, 5.0], [300.0, 250.0, 50.0, 0.0]);
    let cases: [(_, _, _, _, &[_]); 10] = [
        ("upload 800 ms 5%", satellite, Bulk([0, 1_170_000]), Fault::None, &bare),
        ("download 800 ms 5%", satellite, Bulk([1_170_000, 0]), Fault::None, &bare),
        ("upload 2G 1 s 5%", [1000.0, 250.0, 50.0, 5.0], Bulk([0, 1_170_000]), Fault::None, &bare),
        ("live 1.5 s 10%", [1500.0, 250.0, 50.0, 10.0], Live([1.0, 0.2]), Fault::None, &streams),
        ("live 300 ms 2%", [300.0, 250.0, 50.0, 2.0], Live([4.0, 0.2]), Fault::None, &streams),
        (
            "address 100 ms",
            [100.0, 5000.0, 1000.0, 0.0],
            Live([2.0, 0.0]),
            Fault::AddressChanges,
            &redial,
        ),
        (
            "address 2G 600 ms",
            [600.0, 250.0, 50.0, 0.0],
            Live([2.0, 0.0]),
            Fault::AddressChanges,
            &redial,
        ),
        ("uptime 5 s, 2G", slow, Live([0.3, 0.1]), Fault::Uptime(5), &all),
        (
            "uptime 5 s, 2G 1 s",
            [1000.0, 250.0, 50.0, 0.0],
            Live([0.3, 0.1]),
            Fault::Uptime(5),
            &all,
        ),
        ("60 KB, uptime 10 s, 2G", slow, Bulk([0, 60_000]), Fault::Uptime(10), &all),
    ];
    let rows = cases.into_iter().flat_map(|(name, link, load, fault, variants)| {
        variants.iter().map(move |&(transport, redials)| Row {
            name,
            link,
            load,
            fault,
            transport,
            redials,
        })
    });
    rows.collect()
}

pub async fn run(congestion_control: String) -> Result<()> {
    let (rows, configs) = (list_rows(), Configs::new(&congestion_control)?);
    let mut plans =
        vec![HostPlan { namespace: Namespace::open_current()?, region: None, link: None }];
    for index in 0..rows.len() * HOSTS_PER_ROW {
        let [round_trip, down, up, loss] = rows[index / HOSTS_PER_ROW].link;
        let class: LinkClass = toml::from_str(&format!(
            "name=''\nround_trip_ms={round_trip}\ndown_kbit_s={down}\nup_kbit_s={up}\nloss_percent={loss}"
        ))?;
        let link = Some(PacketLink::new(class, true, derive_rng(1, "link", index as u64)));
        plans.push(HostPlan { namespace: Namespace::create()?, region: None, link });
    }
    let switch = Switch::start(plans, Vec::new(), congestion_control)?;
    let origin = get_time() + SECOND;
    let results = rows.iter().enumerate().map(|(index, &row)| {
        let trials = (0..HOSTS_PER_ROW).map(|seed| {
            // Every transport gets the same messages and fault times.
            let mut rng = derive_rng(1, "messages", seed as u64);
            let flows = [0, 1].map(|direction| Flow::generate(row.load, direction, &mut rng));
            let clock = RunClock { origin: origin + seed as Micros * 300_000 };
            let (switch, configs, host) = (switch.clone(), configs.clone(), 1 + index * HOSTS_PER_ROW + seed);
            tokio::spawn(Arc::new(Trial { row, switch, host, configs, clock, flows }).run(seed))
        });
        let trials = try_join_all(trials.collect::<Vec<_>>());
        async move {
            let results = trials.await?.into_iter().collect::<Result<Vec<_>>>()?;
            let kilobytes = results.iter().map(|it| it.1).sum::<u64>() / 1000 / HOSTS_PER_ROW as u64;
            let mut seconds: Vec<f64> = results.into_iter().flat_map(|it| it.0).collect();
            seconds.sort_by(f64::total_cmp);
            let [min, p50, p90, p99, max] =
                [0.0, 0.5, 0.9, 0.99, 1.0].map(|share| seconds[((seconds.len() - 1) as f64 * share).round() as usize]);
            let late_count = seconds.iter().filter(|&&it| it > 10.0).count();
            println!(
                "{}: {:?} redials={}: min {min:.2} p50 {p50:.2} p90 {p90:.2} p99 {p99:.2} max {max:.2} s; \
                 {late_count} of {} above 10 s; {kilobytes} KB",
                row.name, row.transport, row.redials, seconds.len()
            );
            anyhow::Ok(())
        }
    });
    try_join_all(results).await.map(drop)
}

impl Flow {
    fn generate(load: Load, direction: usize, rng: &mut impl RngExt) -> Self {
        let messages: Vec<_> = match load {
            Load::Bulk(bytes) => Vec::from_iter(Some((0, bytes[direction])).filter(|it| it.1 > 0)),
            Load::Live(rates) => {
                let count = (rates[direction] * to_seconds(DURATION)) as usize;
                // The first handshake is over by then.
                let mut times: Vec<_> =
                    (0..count).map(|_| rng.random_range(20 * SECOND..DURATION)).collect();
                times.sort_unstable();
                times.into_iter().zip((1..).map(|count| count * 400)).collect()
            }
        };
        Self { received: Mutex::new((0, vec![None; messages.len()])), messages }
    }

    fn lock(&self) -> std::sync::MutexGuard<'_, (usize, Vec<Option<Micros>>)> {
        self.received.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }
}

impl Trial {
    /// Returns each message's latency in seconds of uptime, and the link's IP bytes.
    async fn run(self: Arc<Self>, seed: usize) -> Result<(Vec<f64>, u64)> {
        let host = &self.switch.hosts[self.host];
        self.clock.sleep_until(0).await;
        host.handle_event(LinkEvent::StartRun);
        let wait_for_messages = async {
            while self.clock.get_time() < END
                && self.flows.iter().any(|it| it.lock().1.contains(&None))
            {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        };
        tokio::select! {
            result = self.run_client() => result?,
            result = self.run_faults(seed) => result?,
            () = wait_for_messages => {}
        }
        let mut latencies = Vec::new();
        for flow in &self.flows {
            for (&(time, _), arrival) in flow.messages.iter().zip(&flow.lock().1) {
                let count_uptime =
                    |end| to_seconds(count_time_between(self.iter_gaps(), time..end));
                latencies.push(arrival.map_or(f64::INFINITY, count_uptime));
            }
        }
        Ok((latencies, host.lock_link().context("no link")?.counters.bytes.iter().sum()))
    }

    fn iter_gaps(&self) -> impl Iterator<Item = Range<Micros>> + use<> {
        let (count, up) = if let Fault::Uptime(up) = self.row.fault { (10, up) } else { (0, 0) };
        // The period is no multiple of the client's intervals.
        (0..count).map(move |index| index * 60_700_000 + up * SECOND..(index + 1) * 60_700_000)
    }

    async fn run_faults(&self, seed: usize) -> Result<()> {
        for gap in self.iter_gaps() {
            for (time, has_signal) in [(gap.start, false), (gap.end, true)] {
                self.clock.sleep_until(time).await;
                self.switch.hosts[self.host].handle_event(LinkEvent::SetSignal(has_signal));
            }
        }
        if self.row.fault == Fault::AddressChanges {
            let mut rng = derive_rng(1, "faults", seed as u64);
            for index in 1..6 {
                self.clock.sleep_until(index * 28 * SECOND + rng.random_range(0..5 * SECOND)).await;
                self.switch.change_address(self.host)?;
            }
        }
        std::future::pending().await
    }

    async fn run_client(self: &Arc<Self>) -> Result<()> {
        if self.row.transport == Transport::QuicStreams {
            return self.run_streams().await;
        }
        if !self.row.redials {
            let (client, server) = self.dial().await?;
            // Without a new connection, the remaining messages count as missing.
            let _ = self.run_session(client, server).await;
            return std::future::pending().await;
        }
        loop {
            let (mut attempts, mut ticks) =
                (FuturesUnordered::new(), tokio::time::interval(DIAL_INTERVAL));
            let (client, server) = loop {
                tokio::select! {
                    _ = ticks.tick() => attempts.push(tokio::time::timeout(DIAL_TIMEOUT, self.dial())),
                    Some(attempt) = attempts.next() => if let Ok(result) = attempt { break result? },
                }
            };
            drop(attempts);
            let _ = self.run_session(client, server).await;
        }
    }

    async fn dial_quic(&self) -> Result<(quinn::Connection, JoinSet<Result<quinn::Connection>>)> {
        let server = quinn::Endpoint::server(
            self.configs.quic_server.clone(),
            (get_first_address(0), 0).into(),
        )?;
        let (address, mut task) = (server.local_addr()?, JoinSet::new());
        task.spawn(async move { Ok(server.accept().await.context("no connection")?.await?) });
        let namespace = &self.switch.hosts[self.host].namespace;
        let client = namespace
            .run_inside(|| Ok(quinn::Endpoint::client((Ipv4Addr::UNSPECIFIED, 0).into())?))?;
        Ok((client.connect_with(self.configs.quic_client.clone(), address, "relay")?.await?, task))
    }

    /// Returns once the client's handshake is over. The task yields the server's end.
    async fn dial(&self) -> Result<(Halves, JoinSet<Result<Halves>>)> {
        let mut task = JoinSet::<Result<Halves>>::new();
        if self.row.transport == Transport::Quic {
            let (connection, mut server) = self.dial_quic().await?;
            task.spawn(async move {
                let (writer, reader) =
                    server.join_next().await.context("no task")???.accept_bi().await?;
                Ok((Box::new(reader) as _, Box::new(writer) as _))
            });
            let (writer, reader) = connection.open_bi().await?;
            return Ok(((Box::new(reader), Box::new(writer)), task));
        }
        let (listener, acceptor) =
            (TcpListener::bind((get_first_address(0), 0)).await?, self.configs.acceptor.clone());
        let address = listener.local_addr()?;
        task.spawn(async move {
            let socket = listener.accept().await?.0;
            socket.set_nodelay(true)?;
            socket.set_zero_linger()?;
            let (reader, writer) = tokio::io::split(acceptor.accept(socket).await?);
            Ok((Box::new(reader) as _, Box::new(writer) as _))
        });
        let socket =
            self.switch.hosts[self.host].namespace.run_inside(|| Ok(TcpSocket::new_v4()?))?;
        let socket = socket.connect(address).await?;
        socket.set_nodelay(true)?;
        socket.set_zero_linger()?;
        let (reader, writer) =
            tokio::io::split(self.configs.connector.connect(tls::get_server_name(), socket).await?);
        Ok(((Box::new(reader), Box::new(writer)), task))
    }

    /// Ends only with an error. Both transports resume at the exact byte.
    async fn run_session(&self, client: Halves, mut server: JoinSet<Result<Halves>>) -> Result<()> {
        let (client_ping, server_ping, unused) = (Notify::new(), Notify::new(), Notify::new());
        let input_time = AtomicI64::new(get_time());
        client_ping.notify_one();
        let serve = async {
            let (reader, writer) = server.join_next().await.context("no task")???;
            let time = AtomicI64::default();
            tokio::try_join!(
                self.read_flow(1, reader, &server_ping, &time),
                self.write_flow(0, writer, &server_ping)
            )
        };
        let watch = async {
            let timeout = to_micros(3.0 * self.row.link[0] / 1e3).max(SECOND);
            while self.row.redials {
                let time = input_time.load(Ordering::Relaxed);
                crate::clock::sleep_until(time + PING_INTERVAL).await;
                if time == input_time.load(Ordering::Relaxed) {
                    client_ping.notify_one();
                    crate::clock::sleep_until(get_time() + timeout).await;
                    if time == input_time.load(Ordering::Relaxed) {
                        bail!("the connection is silent");
                    }
                }
            }
            Ok(())
        };
        let (read, write) = (
            self.read_flow(0, client.0, &unused, &input_time),
            self.write_flow(1, client.1, &client_ping),
        );
        tokio::try_join!(serve, watch, read, write).map(drop)
    }

    async fn write_flow(
        &self,
        direction: usize,
        mut writer: impl AsyncWrite + Unpin,
        ping: &Notify,
    ) -> Result<()> {
        let flow = &self.flows[direction];
        let mut offset = flow.lock().0;
        loop {
            let next = flow.messages.iter().find(|it| it.1 > offset);
            tokio::select! {
                biased;
                () = ping.notified() => writer.write_all(&[PING]).await?,
                () = self.clock.sleep_until(next.map_or(2 * END, |it| it.0)) => {
                    let now = self.clock.get_time();
                    let end = flow.messages.iter().rfind(|it| it.0 <= now).map_or(offset, |it| it.1);
                    writer.write_all(&vec![PAYLOAD; end - offset]).await?;
                    offset = end;
                }
            }
            writer.flush().await?;
        }
    }

    async fn read_flow(
        &self,
        direction: usize,
        mut reader: impl AsyncRead + Unpin,
        reply: &Notify,
        input_time: &AtomicI64,
    ) -> Result<()> {
        let (flow, mut buffer) = (&self.flows[direction], vec![0; 16 << 10]);
        loop {
            let length = reader.read(&mut buffer).await?;
            anyhow::ensure!(length > 0, "the connection has closed");
            input_time.store(get_time(), Ordering::Relaxed);
            let (offset, arrivals) = &mut *flow.lock();
            *offset += buffer[..length].iter().filter(|&&byte| byte == PAYLOAD).count();
            for (_, arrival) in flow.messages.iter().zip(arrivals).filter(|(it, _)| it.1 <= *offset)
            {
                arrival.get_or_insert(self.clock.get_time());
            }
            // An upload is acknowledged, as a relay's receipts would.
            reply.notify_one();
        }
    }

    async fn run_streams(self: &Arc<Self>) -> Result<()> {
        let (client, mut server) = self.dial_quic().await?;
        let server = server.join_next().await.context("no task")???;
        let transfer = async |direction: usize,
                              sender: &quinn::Connection,
                              receiver: &quinn::Connection| {
            let write = async {
                for &(time, _) in &self.flows[direction].messages {
                    self.clock.sleep_until(time).await;
                    sender.open_uni().await?.write_all(&[PAYLOAD; 400]).await?;
                }
                anyhow::Ok(())
            };
            let read = async {
                for index in 0..self.flows[direction].messages.len() {
                    let (mut stream, trial) = (receiver.accept_uni().await?, self.clone());
                    tokio::spawn(async move {
                        if stream.read_exact(&mut [0; 400]).await.is_ok() {
                            trial.flows[direction].lock().1[index] = Some(trial.clock.get_time());
                        }
                        let _ = stream.read_to_end(0).await;
                    });
                }
                Ok(())
            };
            tokio::try_join!(write, read)
        };
        tokio::try_join!(transfer(0, &server, &client), transfer(1, &client, &server))?;
        std::future::pending().await
    }
}
