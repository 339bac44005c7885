//! Relays in this process, and TLS connections to them over loopback.

use std::path::Path;
use std::time::Duration;

use bytes::BytesMut;
use hoska_net::tls;
use hoska_net::websocket::{self, TunnelStream};
use hoska_relay::ports::reserve_loopback_address;
use hoska_relay::provision::{Operator, RelaySpec};
use hoska_relay::{RelayConfig, ServeError, admin};
use hoska_wire::frame::{DeviceFrame, PROTOCOL_VERSION, RelayFrame};
use hoska_wire::{Network, RelayEntry, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// Only ends a test that would otherwise hang.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Creates a network whose relays have free loopback ports.
pub fn create_network(root: &Path, relay_count: usize) -> Operator {
    let build_spec = |_| RelaySpec {
        metrics_address: Some(reserve_loopback_address().unwrap()),
        ..RelaySpec::new(reserve_loopback_address().unwrap())
    };
    Operator::create(root, &(0..relay_count).map(build_spec).collect::<Vec<_>>()).unwrap()
}

pub fn load_config(operator: &Operator, index: usize) -> RelayConfig {
    RelayConfig::load(&operator.list_relays()[index].config_file).unwrap()
}

pub struct RunningRelay {
    shutdown: oneshot::Sender<()>,
    task: JoinHandle<Result<(), ServeError>>,
}

impl RunningRelay {
    pub fn start(config: RelayConfig) -> Self {
        let (shutdown, receiver) = oneshot::channel();
        let task = tokio::spawn(hoska_relay::serve(config, async { _ = receiver.await }));
        Self { shutdown, task }
    }

    pub async fn stop(self) -> Result<(), ServeError> {
        drop(self.shutdown);
        self.task.await.unwrap()
    }
}

pub async fn wait_for_status(
    network: &Network,
    relay: &RelayEntry,
    condition: impl Fn(&admin::RelayStatus) -> bool,
) {
    let poll = async {
        while !admin::get_status(network, relay).await.is_ok_and(|status| condition(&status)) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, poll).await.expect("the relay reaches the expected status");
}

pub async fn wait_until_ready(operator: &Operator) {
    for relay in &operator.directory().relays {
        wait_for_status(&operator.get_network(), relay, |status| status.is_ready).await;
    }
}

pub struct Client {
    pub stream: TlsStream<TunnelStream>,
    input: BytesMut,
}

impl Client {
    /// Connects, to the WebSocket if `relay` has one, and sends `Hello`.
    pub async fn connect(network: &Network, relay: &RelayEntry) -> Self {
        let socket = match &relay.websocket_url {
            Some(url) => websocket::connect(url).await.unwrap(),
            None => TunnelStream::new(TcpStream::connect(&relay.address).await.unwrap()),
        };
        socket.socket.set_nodelay(true).unwrap();
        let connector =
            TlsConnector::from(tls::build_client_config(&network.credential.key, relay.id));
        let stream = connector.connect(tls::get_server_name(), socket).await.unwrap();
        let mut client = Self { stream, input: BytesMut::new() };
        let hello = DeviceFrame::Hello {
            protocol_version: PROTOCOL_VERSION,
            credential_signature: network.credential.signature,
            directory_version: u64::MAX,
        };
        client.send_frame(&hello).await;
        client
    }

    pub async fn send_frame(&mut self, frame: &DeviceFrame) {
        let mut bytes = Vec::new();
        codec::write_frame(frame, &mut bytes);
        self.stream.write_all(&bytes).await.unwrap();
        self.stream.flush().await.unwrap();
    }

    /// Returns the next frame, or `None` at the end of the stream. Cancelling it loses nothing.
    pub async fn receive_frame(&mut self) -> Option<RelayFrame> {
        loop {
            if let Some(payload) = codec::split_frame(&mut self.input).unwrap() {
                return Some(codec::decode(&payload).unwrap());
            }
            self.input.reserve(2048);
            self.stream.read_buf(&mut self.input).await.ok().filter(|length| *length > 0)?;
        }
    }

    /// Skips frames until `select` accepts one.
    pub async fn wait_for_frame<T>(
        &mut self,
        mut select: impl FnMut(RelayFrame) -> Option<T>,
    ) -> T {
        let search = async {
            loop {
                if let Some(value) =
                    select(self.receive_frame().await.expect("the connection is open"))
                {
                    return value;
                }
            }
        };
        timeout(TIMEOUT, search).await.expect("the expected frame arrives")
    }
}
