//! Measures the network's own round trips to the relay nodes, with UDP. Those of TCP include
//! delayed acknowledgments.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use tokio::net::{UdpSocket, lookup_host};
use tokio::task::JoinHandle;

use super::Node;
use crate::clock::{Micros, RunClock, SECOND, get_time};
use crate::report::Histogram;

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST: u8 = 0;
const RESPONSE: u8 = 1;

/// A socket that answers the other nodes, and the addresses of the other relay nodes.
pub struct Echo {
    socket: UdpSocket,
    targets: Vec<SocketAddr>,
}

impl Echo {
    /// Returns `None` for a run on one machine.
    pub async fn bind(node: &mut Node<'_>) -> Result<Option<Self>> {
        let Some((listen_address, host)) = node.layout.get_echo_address() else { return Ok(None) };
        let socket = UdpSocket::bind(listen_address).await;
        let socket = socket.with_context(|| format!("cannot bind UDP {listen_address}"))?;
        let has_relays = !node.layout.list_local_relays(node.layout.node_count).is_empty();
        let own = (host.to_owned(), listen_address.port());
        let mut targets = Vec::new();
        for address in node.hub.exchange(has_relays.then(|| (None, own.clone()))).await? {
            if address != own {
                targets.extend(lookup_host(address).await?.find(SocketAddr::is_ipv4));
            }
        }
        Ok(Some(Self { socket, targets }))
    }

    /// Measures from the start of the run until `end`. A lost packet counts as infinite.
    pub fn start(self, clock: RunClock, end: Micros) -> JoinHandle<Histogram> {
        tokio::spawn(async move {
            let (mut round_trips, mut request_count) = (Histogram::default(), 0);
            let (mut interval, mut packet) = (tokio::time::interval(REQUEST_INTERVAL), [0; 9]);
            while clock.get_time() < end {
                tokio::select! {
                    _ = interval.tick() => {
                        if (0..end - SECOND).contains(&clock.get_time()) {
                            request_count += u64::from(self.send_request().await.is_some());
                        }
                    }
                    Ok((_, sender)) = self.socket.recv_from(&mut packet) => {
                        let [kind, time @ ..] = packet;
                        if kind == RESPONSE {
                            round_trips.record(get_time().saturating_sub(Micros::from_be_bytes(time)));
                        } else {
                            self.send_packet(RESPONSE, time, sender).await;
                        }
                    }
                }
            }
            (round_trips.get_count()..request_count).for_each(|_| round_trips.record_infinite());
            round_trips
        })
    }

    async fn send_request(&self) -> Option<usize> {
        let target = *self.targets.choose(&mut rand::rng())?;
        self.send_packet(REQUEST, get_time().to_be_bytes(), target).await
    }

    async fn send_packet(&self, kind: u8, time: [u8; 8], target: SocketAddr) -> Option<usize> {
        self.socket.send_to(&[&[kind], &time[..]].concat(), target).await.ok()
    }
}
