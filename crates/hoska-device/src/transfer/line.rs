//! One event as one line of JSON.

use std::borrow::Cow;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;
use hoska_wire::signature::hash_for_signing;
use hoska_wire::{Envelope, EnvelopeError, EventId, Network, codec};
use serde::{Deserialize, Serialize};

/// The longest line in bytes. The largest envelope fits even if its base64 is partly escaped.
pub const MAX_LINE_LENGTH: usize = 2 * MAX_ENVELOPE_LENGTH;

/// Tools that hold JSON numbers as floats, such as `jq`, keep numbers of this size unchanged.
pub(super) const MAX_NUMBER: u64 = (1 << 48) - 1;
const CHECKSUM_CONTEXT: &str = "hoska v2 export line checksum";
const NETWORK_CONTEXT: &str = "hoska v4 export network";

/// Only the single line of an export without events has no `id` and `envelope`. The other fields
/// are those of an export with checksums.
#[derive(Serialize, Deserialize)]
struct Line<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<EventId>,
    #[serde(borrow, skip_serializing_if = "Option::is_none")]
    envelope: Option<Text<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    export: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    checksum: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    network: Option<u64>,
}

/// serde would copy a `Cow` that is directly inside an `Option`.
#[derive(Serialize, Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// The position of a line in an export with checksums.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position {
    /// A random number that all lines of the export share.
    pub export: u64,
    /// From 0.
    pub index: u64,
    /// The number of lines, which only the last one has.
    pub count: Option<u64>,
    /// The result of [`compute_network_id`], which only the first line has. It is outside the
    /// checksum, so that earlier releases read the line.
    pub network: Option<u64>,
}

/// Returns the number that tells the exports of `network` from those of other operators.
pub(super) fn compute_network_id(network: &Network) -> u64 {
    let hash = hash_for_signing(NETWORK_CONTEXT, &[&codec::encode(&network.operator_key)]);
    u64::from_be_bytes(std::array::from_fn(|index| hash[index])) & MAX_NUMBER
}

impl Position {
    /// Unlike the event ID, this covers the wraps of a key event.
    fn compute_checksum(self, envelope: Option<&Envelope>) -> u64 {
        let numbers = [self.export, self.index, self.count.unwrap_or(0)].map(u64::to_be_bytes);
        let bytes = envelope.map_or(&[][..], |envelope| envelope.bytes());
        let hash = hash_for_signing(CHECKSUM_CONTEXT, &[numbers.as_flattened(), bytes]);
        u64::from_be_bytes(std::array::from_fn(|index| hash[index])) & MAX_NUMBER
    }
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
    /// The line lacks a field that it needs.
    #[error("expected a JSON object with the field `{0}`")]
    MissingField(&'static str),
    /// The line has changed since it was exported.
    #[error("line does not match its checksum")]
    ChecksumMismatch,
}

/// Appends the line of `envelope`, with its line feed, to `output`.
pub fn encode_line(envelope: &Envelope, output: &mut Vec<u8>) {
    encode_fields(Some(envelope), None, output);
}

pub(super) fn encode_fields(
    envelope: Option<&Envelope>,
    position: Option<Position>,
    output: &mut Vec<u8>,
) {
    let line = Line {
        id: envelope.map(Envelope::id),
        envelope: envelope.map(|envelope| Text(BASE64.encode(envelope.bytes()).into())),
        export: position.map(|position| position.export),
        index: position.map(|position| position.index),
        count: position.and_then(|position| position.count),
        checksum: position.map(|position| position.compute_checksum(envelope)),
        network: position.and_then(|position| position.network),
    };
    serde_json::to_writer(&mut *output, &line).expect("writing a line to a Vec cannot fail");
    output.push(b'\n');
}

/// Parses one line and checks the envelope against its ID.
pub fn decode_line(line: &[u8]) -> Result<Envelope, LineError> {
    decode_fields(line)?.0.ok_or(LineError::MissingField("id"))
}

/// Parses and checks one line. At least one of the results is present.
pub(super) fn decode_fields(
    line: &[u8],
) -> Result<(Option<Envelope>, Option<Position>), LineError> {
    use LineError::MissingField;
    let Line { id, envelope, export, index, count, checksum, network } =
        serde_json::from_slice(line)?;
    let envelope = match (id, envelope) {
        (Some(id), Some(Text(text))) => Some(decode_envelope(id, &text)?),
        (None, None) if export.is_some() => None,
        (None, _) => return Err(MissingField("id")),
        (_, None) => return Err(MissingField("envelope")),
    };
    if export.is_none() && checksum.is_none() {
        return Ok((envelope, None));
    }
    let export = export.ok_or(MissingField("export"))?;
    let position = Position { export, index: index.ok_or(MissingField("index"))?, count, network };
    if checksum != Some(position.compute_checksum(envelope.as_ref())) {
        return Err(LineError::ChecksumMismatch);
    }
    Ok((envelope, Some(position)))
}

fn decode_envelope(id: EventId, text: &str) -> Result<Envelope, LineError> {
    let envelope = Envelope::parse(BASE64.decode(text)?.into())?;
    if envelope.id() != id {
        return Err(LineError::IdMismatch(id));
    }
    Ok(envelope)
}
