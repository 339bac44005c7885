//! Splits a byte stream into lines, and commits their events in batches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;

use hoska_wire::{Class, Envelope, Topic};
use tokio::sync::Mutex;

use super::completeness::{Completeness, MAX_EXPORT_COUNT, Verdict};
use super::export::read_network_id;
use super::line::{LineError, MAX_LINE_LENGTH, decode_fields};
use super::report::{Defect, ImportReport, InvalidLine};
use super::writer_share::BatchImporter;
use crate::Device;
use crate::executor;
use hoska_base::model::ImportCounts;
use hoska_base::{Error, ErrorCategory};

/// The most invalid lines that an [`ImportReport`] describes. All of them are counted.
pub const MAX_REPORTED_LINES: usize = 20;
/// An import commits once it has buffered this many events or bytes.
const COMMIT_EVENT_COUNT: usize = 4096;
const COMMIT_BYTE_COUNT: usize = 2 << 20;
/// The most bytes of refused messages that an import keeps for the urgent replies in later batches.
const MAX_REFUSED_BYTE_COUNT: usize = 32 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Writes NDJSON into a device. It parses one batch while the previous one commits, and needs a
/// tokio runtime. After an error, earlier batches stay imported, and repeating the import is safe.
pub struct Importer {
    device: Device,
    batch_importer: Arc<Mutex<BatchImporter>>,
    decoder: Decoder,
    commit: Option<executor::Task<Result<ImportCounts, Error>>>,
    /// The messages in the batch of `commit`.
    pending_messages: Vec<Envelope>,
    /// The messages of the latest batches that a full store has refused, oldest first.
    refused_batches: VecDeque<Vec<Envelope>>,
    storage_error: Option<Error>,
}

impl Importer {
    /// Starts an import.
    pub fn new(device: Device) -> Self {
        Self {
            batch_importer: Arc::new(Mutex::new(BatchImporter::new(device.clone()))),
            device,
            decoder: Decoder::default(),
            commit: None,
            pending_messages: Vec::new(),
            refused_batches: VecDeque::new(),
            storage_error: None,
        }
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
        self.decoder.finish();
        self.start_commit().await?;
        self.wait_for_commit().await?;
        self.import_refused_ancestors().await?;
        let own_network = read_network_id(&self.device).await?;
        if self.decoder.networks.values().any(|&network| network != own_network) {
            self.decoder.report.defect = Some(Defect::from_other_network());
            self.decoder.report.is_verified = false;
        }
        self.storage_error.map_or(Ok(self.decoder.report), Err)
    }

    fn keep_refused_messages(&mut self) {
        let messages = mem::take(&mut self.pending_messages);
        self.refused_batches.extend((!messages.is_empty()).then_some(messages));
        while self.refused_batches.iter().flatten().map(|it| it.bytes().len()).sum::<usize>()
            > MAX_REFUSED_BYTE_COUNT
        {
            self.refused_batches.pop_front();
        }
    }

    /// Offers the refused messages again, latest first. A full store takes those that held replies wait for.
    async fn import_refused_ancestors(&mut self) -> Result<(), Error> {
        while let Some(batch) = self.refused_batches.pop_back() {
            match self.device.call(move |engine| engine.import(batch)).await {
                Err(error) if error.category() != ErrorCategory::StorageFull => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    async fn start_commit(&mut self) -> Result<(), Error> {
        self.wait_for_commit().await?;
        let foreign_topics = self.decoder.list_foreign_topics(read_network_id(&self.device).await?);
        let (importer, batch) = (self.batch_importer.clone(), self.decoder.take_batch());
        if !batch.is_empty() {
            let messages = batch
                .iter()
                .filter(|it| matches!(it.header().class, Class::Urgent | Class::Message));
            self.pending_messages = messages.cloned().collect();
            let commit =
                async move { importer.lock().await.import_batch(batch, foreign_topics).await };
            self.commit = Some(executor::spawn(commit));
        }
        Ok(())
    }

    async fn wait_for_commit(&mut self) -> Result<(), Error> {
        if let Some(commit) = self.commit.take() {
            let committed = match commit.await.map_err(|_| Error::Stopped)? {
                // A full store still takes the control and urgent events of later batches.
                Err(error) if error.category() == ErrorCategory::StorageFull => {
                    self.storage_error = Some(error);
                    self.keep_refused_messages();
                    return Ok(());
                }
                result => result?,
            };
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
    valid_line_count: u64,
    has_line_without_checksum: bool,
    /// The export and the topic of each event in `batch` whose line names its export.
    batch_topics: BTreeSet<(u64, Topic)>,
    /// The network that each export names.
    networks: BTreeMap<u64, u64>,
    completeness: Completeness,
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
            match decode_fields(text) {
                Ok((envelope, position)) => {
                    self.valid_line_count += 1;
                    if self.networks.len() < MAX_EXPORT_COUNT {
                        self.networks
                            .extend(position.and_then(|it| Some((it.export, it.network?))));
                    }
                    match position {
                        Some(position) => self.completeness.record_line(position),
                        None => self.has_line_without_checksum = true,
                    }
                    if let Some(envelope) = envelope {
                        self.batch_byte_count += envelope.bytes().len();
                        self.batch_topics.extend(position.map(|it| (it.export, envelope.topic())));
                        self.batch.push(envelope);
                    }
                }
                Err(error) => self.record_invalid_line(&error),
            }
        }
        self.line.clear();
    }

    fn finish(&mut self) {
        self.finish_line();
        let (report, verdict) = (&mut self.report, self.completeness.get_verdict());
        report.defect = Defect::detect(self.valid_line_count, report.counts.invalid, &verdict);
        report.is_verified = report.defect.is_none()
            && verdict == Verdict::Complete
            && !self.has_line_without_checksum;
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

    /// Lists the topics of the batch that come from exports of another network than `own_network`.
    fn list_foreign_topics(&self, own_network: u64) -> BTreeSet<Topic> {
        let is_foreign = |export| self.networks.get(export).is_some_and(|&it| it != own_network);
        self.batch_topics.iter().filter(|(export, _)| is_foreign(export)).map(|it| it.1).collect()
    }

    fn take_batch(&mut self) -> Vec<Envelope> {
        self.batch_topics.clear();
        self.batch_byte_count = 0;
        mem::take(&mut self.batch)
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::{EventId, Header, Seal, Topic};

    use super::*;
    use crate::transfer::export::Encoder;
    use crate::transfer::{DefectKind, decode_line, encode_line};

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
        decoder.finish();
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

    fn format_export(export: u64, event_count: u8) -> String {
        let (mut encoder, mut output) = (Encoder::new(Some(export)), Vec::new());
        (0..event_count).for_each(|seed| encoder.push_envelope(build_envelope(seed), &mut output));
        encoder.finish(&mut output);
        String::from_utf8(output).unwrap()
    }

    fn find_defect(input: &str) -> Option<DefectKind> {
        decode_in_chunks(input, 4096).report.defect.map(|defect| defect.kind)
    }

    #[test]
    fn every_truncation_and_every_changed_byte_of_an_export_is_a_defect() {
        for export in [0, 1, 3].map(|event_count| format_export(7, event_count)) {
            assert!(decode_in_chunks(&export, 4096).report.is_verified);
            for offset in 0..export.trim_end().len() {
                assert!(find_defect(&export[..offset]).is_some(), "cut at {offset}");
                let mut bytes = export.clone().into_bytes();
                bytes[offset] ^= 1;
                let damaged = String::from_utf8(bytes).unwrap();
                assert!(find_defect(&damaged).is_some(), "{damaged}");
            }
        }
        assert_eq!(find_defect(""), Some(DefectKind::Empty));
        assert_eq!(find_defect("PNG\r\n\u{1a}\n"), Some(DefectKind::NotAnExport));
    }

    #[test]
    fn concatenated_exports_are_checked_separately_in_any_order() {
        let input = format_export(1, 4) + &format_export(2, 4) + &format_export(3, 0);
        let lines = Vec::from_iter(input.lines().rev());
        let repeated = [&lines[..], &lines[..]].concat().join("\n");
        assert!(decode_in_chunks(&repeated, 4096).report.is_verified);
        for omitted in &lines[1..] {
            let decoder = decode_in_chunks(&repeated.replace(omitted, ""), 4096);
            assert_eq!(decoder.report.defect.unwrap().kind, DefectKind::Incomplete);
            assert_eq!((decoder.batch.len(), decoder.report.counts.invalid), (14, 0));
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
