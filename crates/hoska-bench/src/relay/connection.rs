//! A bare connection to a relay, for clients without a store.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::BytesMut;
use hoska_net::tls;
use hoska_wire::frame::{DeviceFrame, PROTOCOL_VERSION, Refusal, RelayFrame};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{Envelope, Network, RelayEntry, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

const READ_SIZE: usize = 16 << 10;
const MAX_PUBLISH_ATTEMPTS: u32 = 100;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Decodes the frames that a relay sends, and encodes those of a device.
pub struct FrameStream<S = TlsStream<TcpStream>> {
    stream: S,
    buffer: BytesMut,
}

/// Opens a connection and sends its `Hello`.
pub async fn connect(network: &Network, relay: &RelayEntry) -> Result<FrameStream> {
    let socket = TcpStream::connect(&relay.address).await?;
    socket.set_nodelay(true)?;
    let connector = TlsConnector::from(tls::build_client_config(&network.credential.key, relay.id));
    let mut stream = connector.connect(tls::get_server_name(), socket).await?;
    let hello = DeviceFrame::Hello {
        protocol_version: PROTOCOL_VERSION,
        credential_signature: network.credential.signature,
        directory_version: u64::MAX,
    };
    write_frame(&mut stream, &hello).await?;
    Ok(FrameStream::new(stream))
}

pub async fn write_frame(
    stream: &mut (impl AsyncWrite + Unpin),
    frame: &impl serde::Serialize,
) -> Result<()> {
    let mut bytes = Vec::new();
    codec::write_frame(frame, &mut bytes);
    stream.write_all(&bytes).await?;
    Ok(stream.flush().await?)
}

impl FrameStream {
    pub async fn write_frame(&mut self, frame: &DeviceFrame) -> Result<()> {
        write_frame(&mut self.stream, frame).await
    }
}

impl<S: AsyncRead + Unpin> FrameStream<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, buffer: BytesMut::new() }
    }

    /// Reads the next frame. It can be cancelled without losing data.
    pub async fn read_frame(&mut self) -> Result<RelayFrame> {
        loop {
            if let Some(payload) = codec::split_frame(&mut self.buffer)? {
                return Ok(codec::decode(&payload)?);
            }
            self.buffer.reserve(READ_SIZE);
            let length = self.stream.read_buf(&mut self.buffer).await?;
            ensure!(length > 0, "the relay has closed the connection");
        }
    }
}

/// Publishes one batch at a time and waits until it is saved.
pub struct Publisher {
    frames: FrameStream,
    request_id: u32,
}

impl Publisher {
    pub async fn connect(network: &Network, relay: &RelayEntry) -> Result<Self> {
        Ok(Self { frames: connect(network, relay).await?, request_id: 0 })
    }

    /// Saves `events`, which must have one topic and be in the order of their dependencies.
    pub async fn save_events(&mut self, events: &[Envelope]) -> Result<()> {
        for attempt in 1.. {
            match self.publish(events).await? {
                None => break,
                Some(refusal) if attempt == MAX_PUBLISH_ATTEMPTS => bail!(refusal),
                Some(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
        Ok(())
    }

    async fn publish(&mut self, events: &[Envelope]) -> Result<Option<Refusal>> {
        self.request_id += 1;
        let envelopes = events.iter().map(|event| event.bytes().clone()).collect();
        let frame =
            DeviceFrame::Publish { request_id: self.request_id, envelopes, is_repair: false };
        self.frames.write_frame(&frame).await?;
        let mut receipt_count = 0;
        while receipt_count < SAVED_RECEIPT_COUNT {
            match self.frames.read_frame().await? {
                RelayFrame::Receipt { request_id, .. } if request_id == self.request_id => {
                    receipt_count += 1;
                }
                RelayFrame::Refused { request_id, refusal, .. }
                    if request_id == self.request_id =>
                {
                    return Ok(Some(refusal));
                }
                RelayFrame::Close(refusal) => bail!(refusal),
                _ => {}
            }
        }
        Ok(None)
    }
}
