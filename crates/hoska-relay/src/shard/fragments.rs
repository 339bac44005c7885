//! The relay's side of transfers in fragments. Devices control the flow, so a connection has no
//! state for them.

use bytes::Bytes;
use hoska_wire::codec;
use hoska_wire::fragment::{Fragment, Manifest};
use hoska_wire::frame::{EnvelopeBatch, RelayFrame};
use hoska_wire::query::Answer;

use super::Shard;
use super::queries::{MAX_QUERY_MEMORY, QUERY_WINDOW};
use crate::endpoint::{ConnectionKey, Time};

impl Shard {
    pub(super) fn receive_fragment(
        &mut self,
        connection: ConnectionKey,
        fragment: &Fragment,
        now: Time,
    ) {
        let Some(session) = self.sessions.get(connection) else { return };
        let length = self.context.fragments.add_upload(session.requests.client_key, fragment);
        let frame = RelayFrame::Uploaded { manifest: fragment.manifest, length };
        self.send_response(connection, &frame, now);
    }

    /// Without memory for the fragment, an empty one makes the device request the event again.
    pub(super) fn send_fragment(
        &mut self,
        connection: ConnectionKey,
        manifest: Manifest,
        offset: u32,
        length: u32,
        now: Time,
    ) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        if session.outbox.answers_length() > 2 * QUERY_WINDOW
            || self.query_memory > MAX_QUERY_MEMORY
        {
            let frame = RelayFrame::Fragment(Fragment { manifest, offset, bytes: Bytes::new() });
            return self.send_response(connection, &frame, now);
        }
        let fragment = self.context.fragments.get_download(manifest, offset, length);
        self.query_memory += session.outbox.push_answer(&RelayFrame::Fragment(fragment));
        self.scheduler.write_now(connection, &mut session.write_state, now);
    }

    /// Replaces a page that consists of one envelope above `max_length` with an offer of it.
    pub(super) fn offer_long_page(&self, frame: &mut RelayFrame, max_length: usize) {
        if let RelayFrame::Answer {
            answer: Answer::Read { envelopes, .. } | Answer::Fetch { envelopes, .. },
            ..
        } = frame
            && let Some(encoding) = envelopes.as_single().filter(|bytes| bytes.len() > max_length)
        {
            let manifest = self.context.fragments.add_download(encoding);
            *envelopes = EnvelopeBatch::default();
            *frame = RelayFrame::OfferAnswer { manifest, frame: codec::encode(frame).into() };
        }
    }
}
