//! Events as NDJSON, for files and the HTTP API: one `{"id", "envelope"}` object per line.
//!
//! Both directions stream in bounded chunks. Encoding, parsing and hashing run in the caller's
//! task, so the writer thread only reads and commits.

use std::borrow::Cow;
use std::mem;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;
use hoska_wire::{Envelope, EnvelopeError, EventId};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use crate::model::{ImportCounts, Sequence};
use crate::{Device, Engine, Error, ExportCursor};

/// The longest line in bytes. The largest envelope fits even if its base64 is partly escaped.
pub const MAX_LINE_LENGTH: usize = 2 * MAX_ENVELOPE_LENGTH;
/// The most invalid lines that an [`ImportReport`] describes. All of them are counted.
pub const MAX_REPORTED_LINES: usize = 20;

/// An import commits once it has buffered this many events or bytes.
const COMMIT_EVENT_COUNT: usize = 4096;
const COMMIT_BYTE_COUNT: usize = 2 << 20;

const MAX_PREPARATION_STEPS: usize = 1000;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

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

/// A line that an import skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InvalidLine {
    /// The line number, from 1.
    pub line: u64,
    /// The cause.
    pub reason: String,
}

/// The outcome of an import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ImportReport {
    /// Counts every line that is not blank once.
    #[serde(flatten)]
    pub counts: ImportCounts,
    /// The first invalid lines.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub invalid_lines: Vec<InvalidLine>,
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

/// Reads a device's events as NDJSON.
pub struct Exporter {
    device: Device,
    /// `None` at the end.
    cursor: Option<ExportCursor>,
    sequence: Sequence,
}

impl Exporter {
    /// Seals queued drafts, and starts an export of held events and of the feed after `after`.
    pub async fn start(device: Device, after: Sequence) -> Result<Self, Error> {
        // One batch per call lets deliveries continue while many drafts are sealed. The bound
        // covers a catch-up or a sender that never pauses; `start_export` does what remains.
        for _ in 0..MAX_PREPARATION_STEPS {
            if !device.call(Engine::prepare_export).await? {
                break;
            }
        }
        let (cursor, sequence) = device
            .call(move |engine| Ok((engine.start_export(after)?, engine.get_feed_sequence())))
            .await?;
        Ok(Self { device, cursor: Some(cursor), sequence })
    }

    /// Returns the `after` with which a later export continues this one.
    pub fn get_sequence(&self) -> Sequence {
        self.sequence
    }

    /// Returns the next whole lines, or `None` at the end.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let Some(mut cursor) = self.cursor.take() else { return Ok(None) };
        let (envelopes, cursor) =
            self.device.call(move |engine| Ok((engine.read_export(&mut cursor)?, cursor))).await?;
        if envelopes.is_empty() {
            return Ok(None);
        }
        self.cursor = Some(cursor);
        let mut chunk = Vec::new();
        envelopes.iter().for_each(|envelope| encode_line(envelope, &mut chunk));
        Ok(Some(chunk))
    }
}

/// Writes NDJSON into a device. It parses one batch while the previous one commits, and needs a
/// tokio runtime. After an error, earlier batches stay imported, and repeating the import is safe.
pub struct Importer {
    device: Device,
    decoder: Decoder,
    commit: Option<JoinHandle<Result<ImportCounts, Error>>>,
}

impl Importer {
    /// Starts an import.
    pub fn new(device: Device) -> Self {
        Self { device, decoder: Decoder::default(), commit: None }
    }

    /// Imports the next bytes. A line may span chunks.
    pub async fn write_chunk(&mut self, chunk: &[u8]) -> Result<(), Error> {
        for fragment in chunk.split_inclusive(|&byte| byte == b'\n') {
            self.decoder.push_fragment(fragment);
            if self.decoder.is_batch_full() {
                self.start_commit().await?;
            }
        }
        Ok(())
    }

    /// Returns once every event is durable. The cascade that they release may continue.
    pub async fn finish(mut self) -> Result<ImportReport, Error> {
        self.decoder.finish_line();
        self.start_commit().await?;
        self.wait_for_commit().await?;
        Ok(self.decoder.report)
    }

    async fn start_commit(&mut self) -> Result<(), Error> {
        self.wait_for_commit().await?;
        let (device, batch) = (self.device.clone(), self.decoder.take_batch());
        if !batch.is_empty() {
            let commit = async move { device.call(move |engine| engine.import(batch)).await };
            self.commit = Some(tokio::spawn(commit));
        }
        Ok(())
    }

    async fn wait_for_commit(&mut self) -> Result<(), Error> {
        if let Some(commit) = self.commit.take() {
            let committed = commit.await.map_err(|_| Error::Stopped)??;
            let counts = &mut self.decoder.report.counts;
            counts.accepted += committed.accepted;
            counts.duplicate += committed.duplicate;
            counts.invalid += committed.invalid;
        }
        Ok(())
    }
}

/// Assembles lines from fragments and sorts them into envelopes and invalid lines.
#[derive(Default)]
struct Decoder {
    /// The current line, cut off one byte past [`MAX_LINE_LENGTH`].
    line: Vec<u8>,
    line_count: u64,
    batch: Vec<Envelope>,
    batch_byte_count: usize,
    report: ImportReport,
}

impl Decoder {
    /// `fragment` has at most one line feed, at its end.
    fn push_fragment(&mut self, fragment: &[u8]) {
        let capacity = MAX_LINE_LENGTH + 1 - self.line.len();
        self.line.extend_from_slice(&fragment[..fragment.len().min(capacity)]);
        if fragment.ends_with(b"\n") {
            self.finish_line();
        }
    }

    fn finish_line(&mut self) {
        self.line_count += 1;
        // Any line can have a byte order mark, because exports can be concatenated.
        let text = self.line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&self.line).trim_ascii();
        if self.line.len() > MAX_LINE_LENGTH {
            self.record_invalid_line(&LineError::TooLong);
        } else if !text.is_empty() {
            match decode_line(text) {
                Ok(envelope) => {
                    self.batch_byte_count += envelope.bytes().len();
                    self.batch.push(envelope);
                }
                Err(error) => self.record_invalid_line(&error),
            }
        }
        self.line.clear();
    }

    fn record_invalid_line(&mut self, error: &LineError) {
        self.report.counts.invalid += 1;
        if self.report.invalid_lines.len() < MAX_REPORTED_LINES {
            let invalid_line = InvalidLine { line: self.line_count, reason: error.to_string() };
            self.report.invalid_lines.push(invalid_line);
        }
    }

    fn is_batch_full(&self) -> bool {
        self.batch.len() >= COMMIT_EVENT_COUNT || self.batch_byte_count >= COMMIT_BYTE_COUNT
    }

    fn take_batch(&mut self) -> Vec<Envelope> {
        self.batch_byte_count = 0;
        mem::take(&mut self.batch)
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::{Class, Header, Seal, Topic};

    use super::*;

    fn build_envelope(seed: u8) -> Envelope {
        let header = Header {
            topic: Topic([1; 32]),
            class: Class::Message,
            epoch: 1,
            seal: Seal::Member { key_id: EventId([2; 32]) },
            dependencies: Vec::new(),
            nonce: [seed; 24],
        };
        Envelope::assemble(&header, &[seed; 100]).unwrap()
    }

    fn format_line(seed: u8) -> String {
        let mut line = Vec::new();
        encode_line(&build_envelope(seed), &mut line);
        String::from_utf8(line).unwrap().trim_end().to_owned()
    }

    fn decode_in_chunks(input: &str, chunk_length: usize) -> Decoder {
        let mut decoder = Decoder::default();
        for chunk in input.as_bytes().chunks(chunk_length) {
            chunk.split_inclusive(|&byte| byte == b'\n').for_each(|it| decoder.push_fragment(it));
        }
        decoder.finish_line();
        decoder
    }

    #[test]
    fn line_endings_blank_lines_and_byte_order_marks_change_nothing() {
        let [first, second, third] = [1, 2, 3].map(format_line);
        let input = format!("\u{feff}{first}\r\n\r\n \t\n\u{feff}{second}\n{third}");
        for chunk_length in [1, 2, 7, input.len()] {
            let decoder = decode_in_chunks(&input, chunk_length);
            assert_eq!(decoder.batch, [1, 2, 3].map(build_envelope));
            assert_eq!(decoder.report, ImportReport::default());
        }
    }

    #[test]
    fn escaped_slashes_are_accepted() {
        let line = format_line(0xff).replace('/', r"\/");
        assert_eq!(decode_line(line.as_bytes()).unwrap(), build_envelope(0xff));
    }

    #[test]
    fn invalid_lines_are_numbered_and_do_not_affect_later_lines() {
        let other_id = build_envelope(2).id();
        let lines = [
            "{".to_owned(),
            format!(r#"{{"id":"{other_id}","envelope":"!"}}"#),
            format_line(1).replace(&build_envelope(1).id().to_string(), &other_id.to_string()),
            "x".repeat(2 * MAX_LINE_LENGTH),
            format_line(2),
        ];
        let decoder = decode_in_chunks(&lines.join("\n"), 4096);
        assert_eq!(decoder.batch, [build_envelope(2)]);
        assert_eq!(decoder.report.counts.invalid, 4);
        let causes = ["JSON", "base64", "does not match", "longer than"];
        for ((invalid, cause), line) in decoder.report.invalid_lines.iter().zip(causes).zip(1..) {
            assert_eq!(invalid.line, line);
            assert!(invalid.reason.contains(cause), "{invalid:?}");
        }
    }
}
