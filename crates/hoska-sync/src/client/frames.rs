//! Dispatches the frames of relays. Nothing here touches the store.

use hoska_wire::Class;
use hoska_wire::fragment::MAX_INLINE_LENGTH;
use hoska_wire::frame::{MAX_BROADCAST_LENGTH, RelayFrame};

use super::Client;
use crate::evidence::Evidence;
use crate::reconciler::Response;
use crate::{ConnectionId, Time};

/// Further broadcasts and directories before the next step are dropped. Both are repeated.
const MAX_PENDING_NOTICES: usize = 64;

impl Client {
    /// Reports bytes from a connection. Empty `bytes` report progress that the transport cannot
    /// deliver yet, such as part of a TLS record, or an accepted connection before its handshake.
    ///
    /// Events accumulate until [`Client::step`], so the caller bounds what it reads between steps.
    pub fn handle_bytes(&mut self, connection: ConnectionId, bytes: &[u8], now: Time) {
        self.received_bytes += bytes.len() as u64;
        for frame in self.links.receive(connection, bytes, now) {
            let is_chunk = matches!(&frame, RelayFrame::Fragment(fragment) if fragment.manifest.length as usize <= MAX_INLINE_LENGTH);
            let frames = self.downloads.filter_frame(&mut self.links, (connection, frame), now);
            for (source, frame) in frames.iter().filter(|_| is_chunk) {
                if let RelayFrame::Answer { request_id, .. } = frame {
                    self.reconciler.discount_offer((*source, *request_id));
                }
            }
            frames.into_iter().for_each(|(source, frame)| self.handle_frame(source, frame, now));
        }
    }

    fn handle_frame(&mut self, connection: ConnectionId, frame: RelayFrame, now: Time) {
        let Some(frame) = self.lookups.filter_frame(connection, frame, self.links.directory(), now)
        else {
            return;
        };
        match (frame, self.sessions.get_mut(&connection)) {
            (RelayFrame::Welcome, _) => self.links.handle_welcome(connection, now),
            (RelayFrame::SubscriptionLimit(limit), _) => {
                self.handle_subscription_limit(connection, limit as usize, now)
            }
            (RelayFrame::Echo(number), _) => self.links.handle_echo(connection, number, now),
            (RelayFrame::PushRegistered(result), _) => self.record_push_result(connection, result),
            (RelayFrame::Overloaded { duration_ms }, _) => {
                self.links.handle_overload(connection, duration_ms, now)
            }
            (RelayFrame::LeaseTerms(terms), _) => {
                self.leases.handle_terms(connection, terms, &self.subscriptions)
            }
            (RelayFrame::Lease(lease), _) => {
                if let Some(link) = self.links.get_mut(connection) {
                    self.leases.handle_lease(connection, lease, link, now);
                }
            }
            (RelayFrame::Unreachable(relays), _) => {
                self.links.handle_unreachable(connection, relays, now)
            }
            (RelayFrame::Suspected(relays), Some(_)) => {
                self.links.handle_suspected(connection, &relays, now)
            }
            (RelayFrame::DirectoryRequest(first_index), _) => {
                if let Some(link) = self.links.get_mut(connection)
                    && !std::mem::replace(&mut link.has_requested_directory, true)
                {
                    self.directory_requests.push((connection, first_index));
                }
            }
            (RelayFrame::Close(refusal), _) => {
                self.links.handle_close_frame(connection, &refusal, now)
            }
            (RelayFrame::Directory(page), _)
                if self.directory_pages.len() < MAX_PENDING_NOTICES =>
            {
                self.directory_pages.push((connection, page));
            }
            (RelayFrame::Receipt { request_id, receipt }, _) => {
                let key = (connection, request_id);
                let envelopes = self.publisher.find_envelopes(key);
                self.bindings.record_receipt(key, envelopes, receipt, self.links.directory());
                // The other connections must name the device's own events too.
                let delivered = self.publisher.handle_receipt(key, receipt, &self.links, now);
                self.record_arrivals(connection, &delivered, true, now);
            }
            (RelayFrame::Uploaded { manifest, length }, _) => {
                self.publisher.handle_upload_progress(connection, manifest, length, now);
            }
            (RelayFrame::Clock(time_ms), _) => {
                self.publisher.handle_clock(connection, time_ms, now)
            }
            (RelayFrame::Refused { request_id, refusal, .. }, _) => {
                self.publisher.handle_query_response((connection, request_id), now);
                self.reconciler.handle_refusal((connection, request_id), &refusal, now);
                self.publisher.handle_refusal((connection, request_id), refusal, &self.links, now);
            }
            (RelayFrame::Answer { request_id, coverage, retention_watermark, answer, .. }, _) => {
                let (key, response) = (
                    (connection, request_id),
                    Response {
                        evidence: Evidence::evaluate(coverage, self.links.directory()),
                        retention_watermark,
                        answer,
                    },
                );
                let mut page = Vec::new();
                self.publisher.handle_query_response(key, now);
                self.reconciler.handle_answer(key, response, &mut page, now);
                self.record_arrivals(connection, &page, false, now);
                self.arrivals.append(&mut page);
            }
            (RelayFrame::Deliver { handle, envelope }, Some(session)) => {
                let Some(topic) = self.subscriptions.find_topic(handle) else { return };
                match session
                    .expand_delivery(handle, &envelope)
                    .filter(|event| event.topic() == topic)
                {
                    Some(envelope) if !session.record_delivery(envelope.id().to_short()) => {
                        self.links.fail_link(connection, "the relay replays events", now);
                    }
                    Some(envelope) if envelope.header().class == Class::Bulk => {}
                    Some(envelope) => {
                        self.reconciler.record_event_lengths(std::slice::from_ref(&envelope));
                        self.record_arrivals(
                            connection,
                            std::slice::from_ref(&envelope),
                            true,
                            now,
                        );
                        self.arrivals.push(envelope);
                    }
                    None => self.restart_stream(connection, topic),
                }
            }
            (RelayFrame::Announce(announcements), Some(_)) => {
                for (handle, ids) in announcements {
                    if let Some(topic) = self.subscriptions.find_topic(handle)
                        && !self.streams.record_announcement(connection, topic, ids, now)
                    {
                        self.restart_stream(connection, topic);
                    }
                }
            }
            (RelayFrame::DigestChanged { handle, versions }, _) => {
                if let Some(topic) = self.subscriptions.find_topic(handle) {
                    self.handle_checkpoint(connection, topic, versions, now);
                }
            }
            (RelayFrame::Skipped(handles), Some(_)) => {
                for handle in handles {
                    if let Some(topic) = self.subscriptions.find_topic(handle) {
                        self.restart_stream(connection, topic);
                    }
                }
            }
            (RelayFrame::Broadcast { handle, payload }, _)
                if self.broadcasts.len() < MAX_PENDING_NOTICES
                    && payload.len() <= MAX_BROADCAST_LENGTH =>
            {
                self.broadcasts.extend(
                    self.subscriptions.find_topic(handle).map(|topic| (connection, topic, payload)),
                );
            }
            _ => {}
        }
    }
}
