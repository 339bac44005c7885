//! Puts faults between an unmodified relay and its peers: partitions, hangs, omissions and withheld keys.
//!
//! The benchmark generates every key of its network, so the proxy can terminate TLS as the relay,
//! learn who is connecting, and connect to the relay as that peer.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use bytes::Bytes;
use hoska_wire::frame::{FrontCoded, RelayFrame};
use hoska_wire::signature::SigningKey;
use hoska_wire::{Envelope, tls};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use super::connection::{FrameStream, write_frame};
use crate::clock::{Micros, RunClock};
use crate::scenario::Action;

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
    timeline: Vec<crate::scenario::TimelineEntry>,
    clock: Arc<OnceLock<RunClock>>,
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
        let (relay_key, _) = &self.plan.identities[self.plan.relay_index];
        socket.set_nodelay(true)?;
        let handshake = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let protocol = handshake.client_hello().alpn().and_then(|mut names| names.next());
        let protocol = protocol.context("the peer names no protocol")?.to_vec();
        let peer = handshake.into_stream(tls::build_server_config(relay_key, &[&protocol])).await?;
        let peer_id = tls::get_peer_key(peer.get_ref().1);
        let identity =
            self.plan.identities.iter().find(|(key, _)| Some(key.public_key()) == peer_id);
        let (peer_key, peer_region) = identity.context("the peer has an unknown key")?;

        self.wait_for_heal(*peer_region).await;
        let socket = TcpStream::connect(self.plan.relay_address).await?;
        socket.set_nodelay(true)?;
        let config = tls::build_client_config_for(&protocol, peer_key, relay_key.public_key());
        let relay = TlsConnector::from(config).connect(tls::get_server_name(), socket).await?;

        let ((from_peer, to_peer), (from_relay, to_relay)) =
            (tokio::io::split(peer), tokio::io::split(relay));
        let downstream = async {
            if protocol == tls::DEVICE_PROTOCOL {
                self.forward_frames(from_relay, to_peer, *peer_region).await
            } else {
                self.forward_bytes(from_relay, to_peer, *peer_region).await
            }
        };
        tokio::select! {
            result = self.forward_bytes(from_peer, to_relay, *peer_region) => result,
            result = downstream => result,
        }
    }

    async fn forward_bytes(
        &self,
        mut source: impl AsyncRead + Unpin,
        mut destination: impl AsyncWrite + Unpin,
        peer_region: u32,
    ) -> Result<()> {
        let mut buffer = vec![0; 16 << 10];
        loop {
            let length = source.read(&mut buffer).await?;
            self.wait_for_heal(peer_region).await;
            if length == 0 {
                return Ok(());
            }
            destination.write_all(&buffer[..length]).await?;
            destination.flush().await?;
        }
    }

    /// Forwards what the relay sends to a device, without the deliveries that a fault removes.
    async fn forward_frames(
        &self,
        source: impl AsyncRead + Unpin,
        mut device: impl AsyncWrite + Unpin,
        peer_region: u32,
    ) -> Result<()> {
        let mut frames = FrameStream::new(source);
        let mut previous_envelopes = HashMap::<_, Bytes>::new();
        let (mut withheld, mut release_time) = (Vec::new(), Micros::MAX);
        loop {
            let mut frame = tokio::select! {
                frame = frames.read_frame() => frame?,
                () = self.sleep_until(release_time), if !withheld.is_empty() => {
                    for frame in withheld.drain(..) {
                        write_frame(&mut device, &frame).await?;
                    }
                    continue;
                }
            };
            self.wait_for_heal(peer_region).await;
            if let RelayFrame::Deliver { handle, envelope } = &mut frame {
                let previous = previous_envelopes.entry(*handle).or_default();
                *previous = envelope.expand(previous)?;
                // The device may not get the previous envelope, so this one cannot refer to it.
                *envelope = FrontCoded::compress(&[], previous);
                if self.find_active_fault(|action| self.draw_omission(action)).is_some() {
                    continue;
                }
                if let Some(end) = self.find_active_fault(|it| it == Action::WithholdKeys {})
                    && Envelope::parse(previous.clone())?.key_seal().is_some()
                {
                    release_time = end;
                    withheld.push(frame);
                    continue;
                }
            }
            write_frame(&mut device, &frame).await?;
        }
    }

    fn draw_omission(&self, action: Action) -> bool {
        matches!(action, Action::OmitEvents { relay, probability }
            if relay == self.plan.relay_index && rand::random_bool(probability))
    }

    async fn wait_for_heal(&self, peer_region: u32) {
        let (_, own_region) = self.plan.identities[self.plan.relay_index];
        let is_separating = |action| match action {
            Action::Partition { region } => (region == own_region) != (region == peer_region),
            action => action == Action::HangRelay { relay: self.plan.relay_index },
        };
        while let Some(end) = self.find_active_fault(is_separating) {
            self.sleep_until(end).await;
        }
    }

    /// Returns the end of a timeline entry that is in effect and satisfies `predicate`.
    fn find_active_fault(&self, predicate: impl Fn(Action) -> bool) -> Option<Micros> {
        let time = self.clock.get()?.get_time();
        let mut active = self.timeline.iter().filter(|entry| entry.get_interval().contains(&time));
        active.find(|entry| predicate(entry.action)).map(|entry| entry.get_interval().end)
    }

    async fn sleep_until(&self, time: Micros) {
        if let Some(clock) = self.clock.get() {
            clock.sleep_until(time).await;
        }
    }
}
