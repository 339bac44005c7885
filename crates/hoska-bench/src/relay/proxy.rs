//! Puts faults between an unmodified relay and its peers: partitions, hangs and rewritten frames.
//!
//! The benchmark generates every key of its network, so the proxy can terminate TLS as the relay,
//! learn who is connecting, and connect to the relay as that peer.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use hoska_net::tls;
use hoska_wire::signature::SigningKey;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use super::connection::{FrameStream, write_frame};
use super::tamper::Tamperer;
use crate::clock::{Micros, RunClock, SECOND, get_time};
use crate::scenario::{Action, TimelineEntry};

/// Without acknowledgments, TCP sends new data only until its retransmission timer expires. So a
/// one-way partition also stops the other direction of a connection, this much later.
const RETRANSMISSION_TIMEOUT: Micros = 3 * SECOND / 10;

/// The configuration of one relay's proxy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProxyPlan {
    /// The loopback address at which the relay itself listens.
    pub relay_address: SocketAddr,
    pub relay_index: usize,
    /// The key and the region of every relay, by index, and then of every credential.
    pub identities: Vec<(SigningKey, u32)>,
    /// The timeline as JSON, because the binary encoding cannot represent its tagged entries.
    pub timeline: String,
}

struct Proxy {
    plan: ProxyPlan,
    timeline: Vec<TimelineEntry>,
    clock: Arc<OnceLock<RunClock>>,
}

/// One direction of a connection.
struct Direction {
    source_region: u32,
    destination_region: u32,
    /// When the first data passed whose acknowledgment a partition blocks.
    unacknowledged_since: Option<Micros>,
}

pub async fn serve(
    listener: TcpListener,
    plan: ProxyPlan,
    clock: Arc<OnceLock<RunClock>>,
) -> Result<()> {
    let proxy = Arc::new(Proxy { timeline: serde_json::from_str(&plan.timeline)?, plan, clock });
    loop {
        let (socket, proxy) = (listener.accept().await?.0, proxy.clone());
        // A failure closes the connection, which is how the peer and the relay learn of it.
        tokio::spawn(async move { proxy.forward_connection(socket).await });
    }
}

impl Proxy {
    async fn forward_connection(&self, socket: TcpStream) -> Result<()> {
        let (relay_key, relay_region) = &self.plan.identities[self.plan.relay_index];
        socket.set_nodelay(true)?;
        let handshake = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let protocol = handshake.client_hello().alpn().and_then(|mut names| names.next());
        let protocol = protocol.context("the peer names no protocol")?.to_vec();
        let peer = handshake.into_stream(tls::build_server_config(relay_key, &[&protocol])).await?;
        let peer_id = tls::get_peer_key(peer.get_ref().1);
        let identity =
            self.plan.identities.iter().find(|(key, _)| Some(key.public_key()) == peer_id);
        let (peer_key, peer_region) = identity.context("the peer has an unknown key")?;

        let inbound = Direction::new(*peer_region, *relay_region);
        let outbound = Direction::new(*relay_region, *peer_region);
        self.wait_while_active(|action| inbound.is_affected_by(action)).await;
        let socket = TcpStream::connect(self.plan.relay_address).await?;
        socket.set_nodelay(true)?;
        let config = tls::build_client_config_for(&protocol, peer_key, relay_key.public_key());
        let relay = TlsConnector::from(config).connect(tls::get_server_name(), socket).await?;

        let ((from_peer, to_peer), (from_relay, to_relay)) =
            (tokio::io::split(peer), tokio::io::split(relay));
        let downstream = async {
            if protocol == tls::DEVICE_PROTOCOL {
                self.forward_frames(from_relay, to_peer, outbound).await
            } else {
                self.forward_bytes(from_relay, to_peer, outbound).await
            }
        };
        tokio::select! {
            result = self.forward_bytes(from_peer, to_relay, inbound) => result,
            result = downstream => result,
        }
    }

    async fn forward_bytes(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut destination: impl AsyncWrite + Unpin,
        mut direction: Direction,
    ) -> Result<()> {
        let mut buffer = vec![0; 16 << 10];
        loop {
            let length = source.read(&mut buffer).await?;
            self.wait_until_unblocked(&mut direction).await;
            if length == 0 {
                return Ok(());
            }
            destination.write_all(&buffer[..length]).await?;
            destination.flush().await?;
        }
    }

    /// Forwards what the relay sends to a device, as the active faults rewrite it.
    async fn forward_frames(
        &self,
        source: impl AsyncRead + Unpin,
        mut device: impl AsyncWrite + Unpin,
        mut direction: Direction,
    ) -> Result<()> {
        let mut frames = FrameStream::new(source);
        let mut tamperer = Tamperer::new(rand::make_rng());
        loop {
            let keys_released = self.wait_while_active(|action| action == Action::WithholdKeys {});
            let rewritten_frames = tokio::select! {
                frame = frames.read_frame() => {
                    self.wait_until_unblocked(&mut direction).await;
                    let faults = Vec::from_iter(self.iter_active_entries().map(|entry| entry.action));
                    tamperer.rewrite_frame(frame?, &faults)?
                }
                () = keys_released, if !tamperer.withheld_frames.is_empty() => {
                    std::mem::take(&mut tamperer.withheld_frames)
                }
            };
            for frame in rewritten_frames {
                write_frame(&mut device, &frame).await?;
            }
        }
    }

    async fn wait_until_unblocked(&self, direction: &mut Direction) {
        let mut actions = self.iter_active_entries().map(|entry| entry.action);
        let fault = actions.find(|action| direction.is_affected_by(*action));
        if fault
            == Some(Action::Partition {
                region: direction.destination_region,
                one_way: true,
                external: false,
            })
            && get_time()
                < *direction.unacknowledged_since.get_or_insert_with(get_time)
                    + RETRANSMISSION_TIMEOUT
        {
            return;
        }
        self.wait_while_active(|action| direction.is_affected_by(action)).await;
        direction.unacknowledged_since = None;
    }

    async fn wait_while_active(&self, is_selected: impl Fn(Action) -> bool) {
        let find_entry = || self.iter_active_entries().find(|entry| is_selected(entry.action));
        while let Some((clock, entry)) = self.clock.get().zip(find_entry()) {
            clock.sleep_until(entry.get_interval().end).await;
        }
    }

    /// Iterates over the timeline entries that are in effect, except those for other relays.
    fn iter_active_entries(&self) -> impl Iterator<Item = &TimelineEntry> {
        let time = self.clock.get().map(|clock| clock.get_time());
        self.timeline.iter().filter(move |entry| {
            time.is_some_and(|time| entry.get_interval().contains(&time))
                && entry.action.get_relay().is_none_or(|relay| relay == self.plan.relay_index)
        })
    }
}

impl Direction {
    fn new(source_region: u32, destination_region: u32) -> Self {
        Self { source_region, destination_region, unacknowledged_since: None }
    }

    fn is_affected_by(&self, action: Action) -> bool {
        match action {
            Action::HangRelay { .. } => true,
            Action::Partition { region, .. } => {
                (region == self.source_region) != (region == self.destination_region)
            }
            _ => false,
        }
    }
}
