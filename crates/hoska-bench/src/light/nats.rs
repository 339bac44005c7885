//! A light client's connection to NATS, in the server's text protocol.
//!
//! A publish goes to a replicated stream, which acknowledges it and republishes it to plain
//! subscribers. That is far cheaper for the server than a consumer for each device.

use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes, BytesMut};
use hoska_wire::Envelope;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Connection, Notification};
use crate::schedule::{DeviceIndex, GroupIndex, SendIndex};

/// Groups are spread over this many streams, each with its own leader and log.
pub const STREAM_COUNT: u32 = 16;
const READ_SIZE: usize = 16 << 10;
const REPLY_PREFIX: &str = "r.";

pub struct NatsConnection {
    socket: TcpStream,
    input: BytesMut,
    /// Answers to pings wait here, so that `read_operation` can be cancelled.
    output: BytesMut,
    /// Distinguishes this connection's reply subjects.
    name: String,
}

enum ServerOperation {
    /// `request` is set for a reply.
    Message {
        request: Option<u32>,
        payload: Bytes,
    },
    Ping,
    Pong,
    Other,
}

impl NatsConnection {
    pub async fn open(address: &str, name: String) -> Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let mut connection = Self { socket, input: BytesMut::new(), output: BytesMut::new(), name };
        // Without header support, the server omits the headers that republishing adds.
        let greeting = r#"CONNECT {"verbose":false,"pedantic":false,"headers":false,"protocol":1}"#;
        let greeting = format!("{greeting}\r\nSUB {REPLY_PREFIX}{}.* r\r\n", connection.name);
        connection.write(greeting.as_bytes()).await?;
        Ok(connection)
    }

    pub async fn subscribe(
        address: String,
        device: DeviceIndex,
        groups: Vec<GroupIndex>,
    ) -> Result<Self> {
        let mut connection = Self::open(&address, device.to_string()).await?;
        let mut operations = Vec::new();
        for (id, group) in groups.iter().enumerate() {
            write!(operations, "SUB out.{group} {id}\r\n")?;
        }
        operations.extend_from_slice(b"PING\r\n");
        connection.write(&operations).await?;
        while !matches!(connection.read_operation().await?, ServerOperation::Pong) {}
        Ok(connection)
    }

    /// Sends a request to the JetStream API, and returns the next reply.
    pub async fn call_api(&mut self, subject: &str, request: &serde_json::Value) -> Result<Bytes> {
        self.send_request(subject, 0, request.to_string().as_bytes()).await?;
        loop {
            if let ServerOperation::Message { payload, .. } = self.read_operation().await? {
                return Ok(payload);
            }
        }
    }

    async fn send_request(&mut self, subject: &str, request: u32, payload: &[u8]) -> Result<()> {
        let (name, length) = (&self.name, payload.len());
        let line = format!("PUB {subject} {REPLY_PREFIX}{name}.{request} {length}\r\n");
        self.write(&[line.as_bytes(), payload, b"\r\n"].concat()).await
    }

    async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.output.extend_from_slice(bytes);
        Ok(self.socket.write_all_buf(&mut self.output).await?)
    }

    async fn read_operation(&mut self) -> Result<ServerOperation> {
        loop {
            match split_operation(&mut self.input)? {
                Some(ServerOperation::Ping) => self.write(b"PONG\r\n").await?,
                Some(operation) => return Ok(operation),
                None => {
                    self.input.reserve(READ_SIZE);
                    let length = self.socket.read_buf(&mut self.input).await?;
                    ensure!(length > 0, "the NATS server has closed the connection");
                }
            }
        }
    }
}

impl Connection for NatsConnection {
    async fn publish(
        &mut self,
        send: SendIndex,
        group: GroupIndex,
        envelope: Envelope,
    ) -> Result<()> {
        self.send_request(&format!("in.{}.{group}", group % STREAM_COUNT), send, envelope.bytes())
            .await
    }

    async fn receive(&mut self) -> Result<Notification> {
        loop {
            if let ServerOperation::Message { request, payload } = self.read_operation().await? {
                return Ok(match request {
                    None => Notification::Delivered(payload),
                    Some(send) if find_api_error(&payload)?.is_some() => {
                        Notification::Refused(send)
                    }
                    Some(send) => Notification::Saved(send),
                });
            }
        }
    }
}

/// Returns the error in a reply of JetStream, if it has one.
pub fn find_api_error(reply: &[u8]) -> Result<Option<String>> {
    Ok(serde_json::from_slice::<serde_json::Value>(reply)?.get("error").map(ToString::to_string))
}

/// Removes the next operation from `input`, or returns `None` if it is incomplete.
fn split_operation(input: &mut BytesMut) -> Result<Option<ServerOperation>> {
    let Some(line_end) = input.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
    let line = str::from_utf8(&input[..line_end])?.trim_end();
    let mut fields = line.split(' ');
    let operation = match fields.next() {
        Some("MSG") => {
            let subject = fields.next().context("MSG has no subject")?;
            let length: usize = fields.next_back().context("MSG has no length")?.parse()?;
            let reply = subject.strip_prefix(REPLY_PREFIX).and_then(|it| it.split_once('.'));
            let request = reply.map(|(_, request)| request.parse()).transpose()?;
            if input.len() < line_end + 1 + length + 2 {
                return Ok(None);
            }
            let frame = input.split_to(line_end + 1 + length + 2).freeze();
            let payload = frame.slice(line_end + 1..line_end + 1 + length);
            return Ok(Some(ServerOperation::Message { request, payload }));
        }
        Some("PING") => ServerOperation::Ping,
        Some("PONG") => ServerOperation::Pong,
        Some("-ERR") => bail!("the NATS server reported {line}"),
        _ => ServerOperation::Other,
    };
    input.advance(line_end + 1);
    Ok(Some(operation))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operations_survive_any_segmentation() {
        let (mut input, mut messages) = (BytesMut::new(), Vec::new());
        for &byte in b"INFO {}\r\nMSG out.3 0 4\r\na\r\nb\r\nMSG r.7.41 r 2\r\n{}\r\n" {
            input.extend_from_slice(&[byte]);
            if let Some(ServerOperation::Message { request, payload }) =
                split_operation(&mut input).unwrap()
            {
                messages.push((request, payload));
            }
        }
        assert_eq!(messages, [(None, "a\r\nb".into()), (Some(41), "{}".into())]);
    }
}
