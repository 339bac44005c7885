//! Sends the requests of an attempt: a publish, or the fragments of one long envelope and then its publish.
//!
//! Fragments share the windows of the publishes. An upload belongs to its batch and not to a
//! connection, so neither a reconnection nor a hedge repeats the bytes that a relay has acknowledged.

use hoska_wire::fragment::{Fragment, MAX_INLINE_LENGTH, Manifest};
use hoska_wire::frame::{DeviceFrame, Receipt};

use super::Publisher;
use super::batch::{Attempt, Batch, BatchKey, BatchState, Part, Phase, UploadPriority};
use crate::links::Links;
use crate::path::Path;
use crate::work_table::{FragmentRange, Limits, RequestKey, Transmission};
use crate::{ConnectionId, Time};

impl Publisher {
    /// Returns whether `batch` would keep the other frames of `path` waiting if it were sent whole.
    pub(super) fn needs_fragments(&self, batch: &Batch, path: Path) -> bool {
        let max_length = 2 * self.work.get_request_length(path);
        let max_length = max_length.clamp(Limits::UPLINK.initial_window, MAX_INLINE_LENGTH);
        batch.manifest.is_some() || (batch.envelopes.len() == 1 && batch.length > max_length)
    }

    /// Sends the next request of the batch's attempt on `path`, or starts an attempt there.
    pub(super) fn send_batch(
        &mut self,
        links: &mut Links,
        key: BatchKey,
        path: Path,
        original: Option<RequestKey>,
        now: Time,
    ) {
        // A batch that was sized for a faster link would outlast every connection that repeats it.
        let window = self.work.get_window(path).min(self.work.get_device_window());
        let max_length = window.max(Limits::UPLINK.initial_window);
        if self.table.get(key).is_some_and(|it| it.envelopes.len() > 1 && it.length > max_length) {
            self.table.split_batch(key, max_length);
        }
        let needs_fragments =
            self.table.get(key).is_some_and(|batch| self.needs_fragments(batch, path));
        let (Some(batch), Some(link)) = (self.table.get_mut(key), links.get_mut(path.connection))
        else {
            return self.table.set_state(key, BatchState::Waiting(Some(now)));
        };
        let encoding = batch.envelopes[0].bytes();
        if needs_fragments {
            batch.manifest.get_or_insert_with(|| Manifest::compute(encoding));
        }
        let attempt = batch.state.get_attempt().filter(|attempt| attempt.path == path);
        let offset = match attempt {
            Some(Attempt { phase: Phase::Uploading(offset), .. }) => offset,
            _ => 0,
        };
        // A window is repeated sooner than it is copied from a relay that has just been too slow.
        let source = batch.upload_source.filter(|&(relay, length)| {
            relay == path.relay || length as usize > self.work.get_device_window()
        });
        let (mut phase, mut length, is_repair) = (Phase::Published, 0, key.is_optional());
        let request_id = link.send_request(|request_id| match (batch.manifest, source) {
            (None, _) => {
                length = batch.length;
                let encodings = batch.envelopes.iter().map(|envelope| envelope.bytes().clone());
                let envelopes = encodings.collect();
                DeviceFrame::Publish { request_id, envelopes, is_repair }
            }
            (Some(manifest), Some((source, _))) if attempt.is_none() => {
                phase = Phase::Resuming;
                DeviceFrame::ResumeUpload { manifest, source }
            }
            (Some(manifest), _) if offset < manifest.length => {
                let max_length = self.work.get_request_length(path);
                let fragment = Fragment::cut(manifest, encoding, offset, max_length);
                length = fragment.bytes.len();
                phase = Phase::Uploading(offset + length as u32);
                DeviceFrame::Fragment(fragment)
            }
            (Some(manifest), _) => DeviceFrame::PublishUpload { request_id, manifest, is_repair },
        });
        let (request, round_trip) = ((path.connection, request_id), link.round_trip);
        let range = |manifest| FragmentRange { manifest, end: offset + length as u32 };
        let fragment = batch.manifest.filter(|_| phase != Phase::Published).map(range);
        if phase == Phase::Published {
            send_skip(links, key.priority, batch, path);
            self.table.add_request(key, request);
        }
        let part = Part { key, request, length, fragment };
        // A request without bytes still makes relays copy the envelope, so it takes a share of the window.
        let length = if length == 0 { self.work.get_request_length(path) } else { length };
        let sent =
            Transmission { path, round_trip, priority: key.priority.priority(), length, original };
        self.work.insert(request_id, part, sent, now);
        let first_request_id = attempt.map_or(request_id, |attempt| attempt.first_request_id);
        self.table.set_state(key, BatchState::InFlight(Attempt { path, first_request_id, phase }));
        if fragment.is_some_and(|range| range.end == range.manifest.length) {
            self.send_batch(links, key, path, None, now);
        }
    }

    /// Handles the relay's report that it has `length` bytes of an upload.
    pub fn handle_upload_progress(
        &mut self,
        connection: ConnectionId,
        manifest: Manifest,
        length: u32,
        now: Time,
    ) {
        let request = self.work.iter_on(connection).find_map(|request| {
            let range = request.item.fragment.filter(|range| range.manifest == manifest)?;
            Some((request.item, request.path.relay, range.end))
        });
        let Some((part, relay, end)) = request else { return };
        let attempt = self.table.find_attempt(part);
        // The relay has evicted the upload, and discards the fragments that follow the gap.
        if length < end {
            self.work.fail(part.request);
            return attempt.into_iter().for_each(|_| self.retry_elsewhere(part.key, relay));
        }
        self.complete_request(part.request, now);
        if let Some(batch) = self.table.get_mut(part.key).filter(|_| length > 0) {
            batch.upload_source = Some((relay, length));
        }
        let Some(mut attempt) = attempt else { return };
        attempt.phase = match attempt.phase {
            Phase::Resuming => Phase::Uploading(length),
            Phase::Uploading(offset) => Phase::Uploading(offset.max(length)),
            Phase::Published => Phase::Published,
        };
        self.table.set_state(part.key, BatchState::InFlight(attempt));
    }
}

/// Keeps the edge from delivering new events that are published on another connection. For a short
/// batch, the further packet on the uplink would cost more than the delivery.
fn send_skip(links: &mut Links, priority: UploadPriority, batch: &Batch, path: Path) {
    if let Some(edge) = links.edge().filter(|edge| *edge != path.connection)
        && batch.length >= Limits::UPLINK.min_window
        && priority != UploadPriority::Bulk
        && !batch.is_repair()
        && batch.receipts.is_empty()
    {
        let ids = Receipt::list_covered_ids(&batch.envelopes);
        links.send(edge, &DeviceFrame::SkipEvents(ids.iter().map(|id| id.to_short()).collect()));
    }
}
