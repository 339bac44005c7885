//! Streams the events of a running device as lines.

use hoska_wire::Envelope;

use super::line::{MAX_NUMBER, Position, compute_network_id, encode_fields};
use crate::Device;
use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_core::{Engine, ExportCursor};
use hoska_sync::store::SyncStore;

const MAX_PREPARATION_STEPS: usize = 1000;

/// Reads a device's events as NDJSON.
pub struct Exporter {
    device: Device,
    /// `None` at the end.
    cursor: Option<ExportCursor>,
    sequence: Sequence,
    encoder: Encoder,
}

/// Numbers the lines. It stays one event behind, because the last line has their count.
pub(super) struct Encoder {
    /// `None` without checksums.
    export: Option<u64>,
    pub network: Option<u64>,
    index: u64,
    last_envelope: Option<Envelope>,
}

impl Encoder {
    pub fn new(export: Option<u64>) -> Self {
        Self { export, network: None, index: 0, last_envelope: None }
    }

    pub fn push_envelope(&mut self, envelope: Envelope, output: &mut Vec<u8>) {
        if let Some(previous) = self.last_envelope.replace(envelope) {
            encode_fields(Some(&previous), self.get_position(None), output);
            self.index += 1;
        }
    }

    pub fn finish(&mut self, output: &mut Vec<u8>) {
        let position = self.get_position(Some(self.index + 1));
        if position.is_some() || self.last_envelope.is_some() {
            encode_fields(self.last_envelope.as_ref(), position, output);
        }
    }

    fn get_position(&self, count: Option<u64>) -> Option<Position> {
        let network = self.network.filter(|_| self.index == 0);
        self.export.map(|export| Position { export, index: self.index, count, network })
    }
}

pub(super) async fn read_network_id(device: &Device) -> Result<u64, Error> {
    device.call(|engine| Ok(compute_network_id(engine.get_network()))).await
}

impl Exporter {
    /// Seals queued drafts, and starts an export of held events and of the feed after `after`.
    /// With `has_checksums`, which a file needs, an import detects damaged and missing lines.
    ///
    /// It seals nothing ahead of reachable relays, and waits as [`Device::close_group`] does. A draft
    /// that is written meanwhile may stay queued.
    pub async fn start(
        device: Device,
        after: Sequence,
        has_checksums: bool,
    ) -> Result<Self, Error> {
        device.call(Engine::request_export).await?;
        // One batch per call lets deliveries continue while many drafts are sealed. The bound
        // covers a catch-up or a sender that never pauses; `start_export` does what remains.
        for _ in 0..MAX_PREPARATION_STEPS {
            if !device.repeat_until_synced(Engine::prepare_export).await? {
                break;
            }
        }
        let (cursor, sequence) = device
            .repeat_until_synced(move |engine| {
                Ok((engine.start_export(after)?, engine.get_feed_sequence()))
            })
            .await?;
        let mut encoder = Encoder::new(has_checksums.then(|| rand::random_range(0..=MAX_NUMBER)));
        encoder.network = Some(read_network_id(&device).await?);
        Ok(Self { device, cursor: Some(cursor), sequence, encoder })
    }

    /// Returns the `after` with which a later export continues this one.
    pub fn get_sequence(&self) -> Sequence {
        self.sequence
    }

    /// Returns the next whole lines, or `None` at the end.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let mut chunk = Vec::new();
        // The cursor stays after an error, so that a later call does not report the end.
        while chunk.is_empty()
            && let Some(mut cursor) = self.cursor
        {
            let read = move |engine: &mut Engine| Ok((engine.read_export(&mut cursor)?, cursor));
            let (envelopes, cursor) = self.device.call(read).await?;
            self.cursor = (!envelopes.is_empty()).then_some(cursor);
            if envelopes.is_empty() {
                self.encoder.finish(&mut chunk);
            }
            for envelope in envelopes {
                self.encoder.push_envelope(envelope, &mut chunk);
            }
        }
        Ok((!chunk.is_empty()).then_some(chunk))
    }
}
