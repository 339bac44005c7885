//! The relay's side of transfers in fragments. Devices control the flow, so a connection has no
//! state for them.

use bytes::Bytes;
use hoska_wire::envelope::{MAX_ENVELOPE_LENGTH, Preamble};
use hoska_wire::fragment::{Fragment, MAX_INLINE_CHUNK_LENGTH, MAX_INLINE_LENGTH, Manifest};
use hoska_wire::frame::{EnvelopeBatch, Refusal, RelayFrame, RequestId};
use hoska_wire::query::Answer;
use hoska_wire::{Class, EventId, RelayId, codec};

use super::Shard;
use super::queries::QUERY_WINDOW;
use crate::cost::COST_PER_READ;
use crate::endpoint::{ConnectionKey, Time};
use crate::message::{Client, RouterInput};
use crate::refusal::UNAVAILABLE;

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

    /// A copy is short to request and long to send, so it is charged like a publish. Over the quota,
    /// the upload continues from what this relay has.
    pub(super) fn resume_upload(
        &mut self,
        client: Client,
        manifest: Manifest,
        source: RelayId,
        now: Time,
    ) {
        let Some(session) = self.sessions.get(client.connection) else { return };
        let (key, mut quota) =
            ((session.requests.client_key, manifest), session.requests.quota.lock());
        // A retry of a refused publish must not use up the quota that it waits for.
        let is_complete = self.context.fragments.get_complete_upload(key).is_some();
        let is_copied = !is_complete
            && source != self.context.id
            && quota.check_publish(Class::Bulk, now).is_ok();
        if is_copied {
            let length = MAX_ENVELOPE_LENGTH.min(manifest.length as usize);
            quota.bytes.consume(length, self.context.limits.publish_bytes_per_second, now);
        }
        drop(quota);
        if is_copied {
            self.send_to_router(RouterInput::ResumeUpload { client, key, source });
        } else {
            self.receive_fragment(client.connection, &Fragment::cut(manifest, &[], 0, 0), now);
        }
    }

    pub(super) fn publish_upload(
        &mut self,
        client: Client,
        request_id: RequestId,
        manifest: Manifest,
        is_repair: bool,
        now: Time,
    ) -> Result<(), Refusal> {
        let requests = &self.sessions.get(client.connection).ok_or(UNAVAILABLE)?.requests;
        let class = self.context.fragments.peek_upload_class((requests.client_key, manifest));
        requests.quota.lock().check_publish(class, now)?;
        let encoding = self.context.fragments.get_complete_upload((requests.client_key, manifest));
        let envelopes = [encoding.ok_or(UNAVAILABLE)?].into_iter().collect();
        self.forward_publish(
            client,
            request_id,
            is_repair,
            envelopes,
            manifest.length as usize,
            now,
        )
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
            || !self.query_memory.can_admit(session.get_requester())
        {
            let frame = RelayFrame::Fragment(Fragment { manifest, offset, bytes: Bytes::new() });
            return self.send_response(connection, &frame, now);
        }
        let fragment = self.context.fragments.get_download(manifest, offset, length);
        let length = session.outbox.push_answer(&RelayFrame::Fragment(fragment));
        self.query_memory.add(session.get_requester(), length);
        self.scheduler.write_now(connection, &mut session.schedule, now);
    }

    /// Replaces a page that consists of one long envelope with an offer of it. `query_cost` is the
    /// query's `max_bytes` and a margin, which a chunk does not get.
    pub(super) fn offer_long_page(&self, frame: &mut RelayFrame, query_cost: usize) {
        let is_long = |bytes: &[u8]| match Preamble::parse(EventId([0; 32]), bytes) {
            Ok(Preamble { class: Class::Bulk, .. }) => {
                bytes.len() > query_cost.saturating_sub(COST_PER_READ).max(MAX_INLINE_CHUNK_LENGTH)
            }
            _ => bytes.len() > query_cost.max(MAX_INLINE_LENGTH),
        };
        if let RelayFrame::Answer {
            answer: Answer::Read { envelopes, .. } | Answer::Fetch { envelopes, .. },
            ..
        } = frame
            && let Some(encoding) = envelopes.as_single().filter(|bytes| is_long(bytes))
        {
            let manifest = self.context.fragments.add_download(encoding);
            *envelopes = EnvelopeBatch::default();
            *frame = RelayFrame::OfferAnswer { manifest, frame: codec::encode(frame).into() };
        }
    }
}
