//! One event as one line of JSON.

use std::borrow::Cow;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;
use hoska_wire::{Envelope, EnvelopeError, EventId};
use serde::{Deserialize, Serialize};

/// The longest line in bytes. The largest envelope fits even if its base64 is partly escaped.
pub const MAX_LINE_LENGTH: usize = 2 * MAX_ENVELOPE_LENGTH;

#[derive(Serialize, Deserialize)]
struct Line<'a> {
    id: EventId,
    #[serde(borrow)]
    envelope: Cow<'a, str>,
}

/// The reason why a line is not an event.
#[derive(Debug, thiserror::Error)]
pub enum LineError {
    /// The line exceeds [`MAX_LINE_LENGTH`].
    #[error("line is longer than {MAX_LINE_LENGTH} bytes")]
    TooLong,
    /// The line is not JSON with the expected fields.
    #[error("expected a JSON object with an id and an envelope; parsing failed at column {}", .0.column())]
    Json(#[from] serde_json::Error),
    /// The envelope is not base64.
    #[error("envelope is not base64: {0}")]
    Base64(#[from] base64::DecodeError),
    /// The decoded bytes are not an envelope.
    #[error(transparent)]
    Envelope(#[from] EnvelopeError),
    /// The envelope hashes to another ID.
    #[error("envelope does not match id {0}")]
    IdMismatch(EventId),
}

/// Appends the line of `envelope`, with its line feed, to `output`.
pub fn encode_line(envelope: &Envelope, output: &mut Vec<u8>) {
    let line = Line { id: envelope.id(), envelope: BASE64.encode(envelope.bytes()).into() };
    serde_json::to_writer(&mut *output, &line).expect("writing two strings to a Vec cannot fail");
    output.push(b'\n');
}

/// Parses one line and checks the envelope against its ID.
pub fn decode_line(line: &[u8]) -> Result<Envelope, LineError> {
    let Line { id, envelope } = serde_json::from_slice(line)?;
    let envelope = Envelope::parse(BASE64.decode(envelope.as_bytes())?.into())?;
    if envelope.id() != id {
        return Err(LineError::IdMismatch(id));
    }
    Ok(envelope)
}
