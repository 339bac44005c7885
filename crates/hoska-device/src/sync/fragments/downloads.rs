//! Requests the fragments of offered envelopes, and restores the frames that the offers replace.

use std::collections::BTreeMap;

use bytes::Bytes;
use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;
use hoska_wire::fragment::{Fragment, MAX_INLINE_LENGTH, Manifest};
use hoska_wire::frame::{DeviceFrame, FrontCoded, Refusal, RelayFrame};
use hoska_wire::query::Answer;

use crate::sync::link::Link;
use crate::sync::{ConnectionId, Time};

/// Bounds the envelopes that one connection offers, and also the interrupted downloads.
const MAX_TOTAL_LENGTH: usize = 4 << 20;

#[derive(Default)]
pub(in crate::sync) struct Downloads {
    downloads: Vec<Download>,
    /// The frames that are complete or withdrawn, for the client.
    pub frames: Vec<(ConnectionId, RelayFrame)>,
}

struct Download {
    manifest: Manifest,
    prefix: Vec<u8>,
    /// Frames without the envelope. The connection of the last one supplies it.
    offers: Vec<(ConnectionId, RelayFrame)>,
    /// That connection, and the next byte to request from it.
    cursor: Option<(ConnectionId, u32)>,
}

impl Downloads {
    /// Accepts `frame`, a `Deliver` or an `Answer` that lacks the envelope of `manifest`.
    pub fn add_offer(&mut self, connection: ConnectionId, manifest: Manifest, frame: RelayFrame) {
        let offers = self.downloads.iter().flat_map(|it| it.offers.iter().map(move |o| (it, o.0)));
        let offers = offers.filter(|(_, id)| *id == connection);
        let offered_length: usize = offers.map(|(it, _)| it.manifest.length as usize).sum();
        if offered_length > MAX_TOTAL_LENGTH
            || !(MAX_INLINE_LENGTH..=MAX_ENVELOPE_LENGTH).contains(&(manifest.length as usize))
        {
            return self.frames.extend(withdraw_offer((connection, frame)));
        }
        let index = self.downloads.iter().position(|download| download.manifest == manifest);
        let index = index.unwrap_or_else(|| {
            let (prefix, offers) = Default::default();
            self.downloads.push(Download { manifest, prefix, offers, cursor: None });
            self.downloads.len() - 1
        });
        // Only a request of the device moves a download to another connection.
        let offers = &mut self.downloads[index].offers;
        let index = if matches!(frame, RelayFrame::Answer { .. }) { offers.len() } else { 0 };
        offers.insert(index, (connection, frame));
    }

    pub fn handle_fragment(
        &mut self,
        (connection, link): (ConnectionId, &mut Link),
        fragment: &Fragment,
        now: Time,
    ) {
        let manifest = fragment.manifest;
        let Some(end) = link.download_window.release(manifest, link.round_trip, now) else {
            return;
        };
        let Some(index) = self.downloads.iter().position(|it| it.manifest == manifest) else {
            return;
        };
        let download = &mut self.downloads[index];
        fragment.extend_prefix(&mut download.prefix);
        if download.prefix.len() == manifest.length as usize {
            if Manifest::compute(&download.prefix) == manifest {
                let Download { prefix, offers, .. } = self.downloads.remove(index);
                let encoding = Bytes::from(prefix);
                let frames =
                    offers.into_iter().map(|(id, it)| (id, attach_envelope(it, &encoding)));
                return self.frames.extend(frames);
            }
            download.prefix.clear();
        }
        if download.prefix.len() >= end as usize {
            link.last_fragment_progress = now;
        } else {
            download.cursor = None;
            let offers = download.offers.extract_if(.., |(id, _)| *id == connection);
            self.frames.extend(offers.filter_map(withdraw_offer));
        }
    }

    /// Requests fragments as far as the windows allow, and forgets the oldest interrupted downloads.
    pub fn advance(&mut self, links: &mut BTreeMap<ConnectionId, Link>, now: Time) {
        for Download { manifest, prefix, offers, cursor } in &mut self.downloads {
            offers.retain(|(connection, _)| links.contains_key(connection));
            let Some(&(connection, _)) = offers.last() else { continue };
            let Some(link) = links.get_mut(&connection) else { continue };
            let offset = cursor.filter(|(id, _)| *id == connection).map_or(0, |(_, offset)| offset);
            let (manifest, mut offset) = (*manifest, offset.max(prefix.len() as u32));
            while let Some(length) = link.download_window.try_reserve(manifest, offset, now) {
                link.send(&DeviceFrame::RequestFragment { manifest, offset, length });
                offset += length;
            }
            *cursor = Some((connection, offset));
        }
        let interrupted = self.downloads.iter().filter(|download| download.offers.is_empty());
        let mut length: usize = interrupted.map(|it| it.manifest.length as usize).sum();
        self.downloads.retain(|download| {
            let is_kept = !download.offers.is_empty() || length <= MAX_TOTAL_LENGTH;
            length -= if is_kept { 0 } else { download.manifest.length as usize };
            is_kept
        });
    }
}

fn attach_envelope(mut frame: RelayFrame, encoding: &Bytes) -> RelayFrame {
    match &mut frame {
        RelayFrame::Deliver { envelope, .. } => *envelope = FrontCoded::compress(&[], encoding),
        RelayFrame::Answer {
            answer: Answer::Read { envelopes, .. } | Answer::Fetch { envelopes, .. },
            ..
        } => *envelopes = [encoding.clone()].into_iter().collect(),
        _ => {}
    }
    frame
}

/// Returns the frame that makes the client obtain the envelope in another way.
fn withdraw_offer(
    (connection, frame): (ConnectionId, RelayFrame),
) -> Option<(ConnectionId, RelayFrame)> {
    let refusal = Refusal::Unavailable { retry_after_ms: 0 };
    let frame = match frame {
        RelayFrame::Deliver { handle, .. } => RelayFrame::Skipped(vec![handle]),
        RelayFrame::Answer { request_id, holder, .. } => {
            RelayFrame::Refused { request_id, relay: holder, refusal }
        }
        _ => return None,
    };
    Some((connection, frame))
}
