//! Typed messages between the benchmark's own processes.

use anyhow::{Context, Result, ensure};
use hoska_wire::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_MESSAGE_LENGTH: u32 = 1 << 30;

/// Writes a length and the encoding of `message`.
pub async fn write_message<T: Serialize>(
    writer: &mut (impl AsyncWrite + Unpin),
    message: &T,
) -> Result<()> {
    let mut bytes = vec![0; 4];
    codec::encode_into(message, &mut bytes);
    let length = u32::try_from(bytes.len() - 4)?;
    bytes[..4].copy_from_slice(&length.to_be_bytes());
    writer.write_all(&bytes).await.context("the other process has closed its channel")
}

/// Reads what [`write_message`] wrote. Cancelling it leaves the stream inside a message.
pub async fn read_message<T: DeserializeOwned>(reader: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let length = reader.read_u32().await.context("the other process has closed its channel")?;
    ensure!(length <= MAX_MESSAGE_LENGTH, "message length {length} exceeds {MAX_MESSAGE_LENGTH}");
    let mut bytes = Vec::new();
    reader.take(length.into()).read_to_end(&mut bytes).await?;
    Ok(codec::decode(&bytes)?)
}
