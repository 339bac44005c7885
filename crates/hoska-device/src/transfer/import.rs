//! Splits a byte stream into lines, and commits their events in batches.

use std::mem;

use hoska_wire::Envelope;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use super::line::{LineError, MAX_LINE_LENGTH, decode_line};
use crate::model::ImportCounts;
use crate::{Device, Error};

/// The most invalid lines that an [`ImportReport`] describes. All of them are counted.
pub const MAX_REPORTED_LINES: usize = 20;
/// An import commits once it has buffered this many events or bytes.
const COMMIT_EVENT_COUNT: usize = 4096;
const COMMIT_BYTE_COUNT: usize = 2 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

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
    use hoska_wire::{Class, EventId, Header, Seal, Topic};

    use super::*;
    use crate::transfer::encode_line;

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
