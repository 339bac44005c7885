//! Streams the events of a running device as lines.

use super::line::encode_line;
use crate::model::Sequence;
use crate::{Device, Engine, Error, ExportCursor};

const MAX_PREPARATION_STEPS: usize = 1000;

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
