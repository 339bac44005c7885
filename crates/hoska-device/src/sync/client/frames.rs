//! Dispatches the frames of relays. Nothing here touches the store.

use hoska_wire::frame::{MAX_BROADCAST_LENGTH, RelayFrame, SubscriptionMode};
use hoska_wire::query::Answer;
use hoska_wire::{Class, Topic};

use super::Client;
use crate::sync::link::Phase;
use crate::sync::reconciler::{Response, SYNCED_CLASSES, UploadPolicy};
use crate::sync::{ConnectionId, Time};

/// Further broadcasts and directories before the next step are dropped. Both are repeated.
const MAX_PENDING_NOTICES: usize = 64;
/// The deliveries of a former edge are ignored, and may take half of a slow downlink.
const MAX_IGNORED_LENGTH: usize = 30_000;

impl Client {
    /// Reports bytes from a connection. Empty `bytes` report progress that the transport cannot
    /// deliver yet, such as part of a TLS record, or an accepted connection before its handshake.
    ///
    /// Events accumulate until [`Client::step`], so the caller bounds what it reads between steps.
    pub fn handle_bytes(&mut self, connection: ConnectionId, bytes: &[u8], now: Time) {
        if self.links.get(connection).is_some_and(|link| link.phase == Phase::Connecting) {
            self.links.handle_accepted(connection, now);
        }
        let Some(link) = self.links.get_mut(connection) else { return };
        self.received_bytes += bytes.len() as u64;
        match link.receive(bytes, now) {
            Ok(frames) => frames.into_iter().for_each(|it| self.handle_frame(connection, it, now)),
            Err(error) => self.links.fail_link(connection, &error.to_string(), now),
        }
    }

    fn handle_frame(&mut self, connection: ConnectionId, frame: RelayFrame, now: Time) {
        let Some(frame) = self.lookups.filter_frame(connection, frame, now) else { return };
        match (frame, self.sessions.find_mut(connection)) {
            (RelayFrame::Welcome, _) => self.links.handle_welcome(connection, now),
            (RelayFrame::Unreachable(relays), _) => {
                self.links.handle_unreachable(connection, relays, now)
            }
            (RelayFrame::DirectoryRequest, _) => {
                if let Some(link) = self.links.get_mut(connection)
                    && !std::mem::replace(&mut link.has_requested_directory, true)
                {
                    self.directory_requests.push(connection);
                }
            }
            (RelayFrame::Close(refusal), _) => {
                self.links.handle_close_frame(connection, &refusal, now)
            }
            (RelayFrame::Directory(directory), _)
                if self.directories.len() < MAX_PENDING_NOTICES =>
            {
                self.directories.push(directory);
            }
            (RelayFrame::Receipt { request_id, receipt }, _) => {
                self.publisher.handle_receipt(
                    (connection, request_id),
                    receipt,
                    &mut self.links,
                    now,
                );
            }
            (RelayFrame::Refused { request_id, refusal, .. }, session) => {
                if let Some(session) = session {
                    session.reconciler.handle_refusal(request_id, &refusal, now);
                }
                self.publisher.handle_refusal((connection, request_id), refusal, &self.links, now);
            }
            (RelayFrame::Answer { request_id, answer: Answer::Compare(differences), .. }, _)
                if differences.is_empty() =>
            {
                self.publisher.handle_probe_answer((connection, request_id), &mut self.links, now);
            }
            (
                RelayFrame::Answer { request_id, holder, is_complete, horizon, answer },
                Some(session),
            ) => {
                let response = Response { holder, is_complete, horizon, answer };
                let (round_trip, arrivals) =
                    (self.links.get_base_latency(connection), &mut self.arrivals);
                session.reconciler.handle_answer(request_id, response, round_trip, arrivals, now);
            }
            // What a demoted edge still delivers may continue a front coding that its session lacks.
            (RelayFrame::Deliver { handle, envelope }, Some(session))
                if session.mode == SubscriptionMode::Deliver =>
            {
                let topic = self.subscriptions.find_topic(handle);
                let envelope = topic.and_then(|_| session.expand_delivery(handle, &envelope));
                match envelope.filter(|envelope| Some(envelope.topic()) == topic) {
                    Some(envelope) if envelope.header().class == Class::Bulk => {}
                    Some(envelope) => self.arrivals.push(envelope),
                    // So may the first deliveries after a second promotion.
                    None => {
                        topic.into_iter().for_each(|it| self.handle_resync(connection, it, now))
                    }
                }
            }
            (RelayFrame::Deliver { envelope, .. }, Some(session)) => {
                session.ignored_length += envelope.suffix.len();
                let is_busy =
                    self.links.get(connection).is_some_and(|it| it.receive_rate.is_high(now));
                if is_busy
                    && session.ignored_length > MAX_IGNORED_LENGTH
                    && self.links.find_slow_relay(now).is_none()
                {
                    self.links.fail_link(connection, "former edge keeps delivering", now);
                }
            }
            (RelayFrame::Announce(announcements), Some(_)) => {
                for (handle, ids) in announcements {
                    if let Some(topic) = self.subscriptions.find_topic(handle)
                        && !self.audit.add_announcement(connection, topic, ids)
                    {
                        self.schedule_audits(connection, topic, now);
                    }
                }
            }
            (RelayFrame::Resync(handles), Some(_)) => {
                for handle in handles {
                    if let Some(topic) = self.subscriptions.find_topic(handle) {
                        self.handle_resync(connection, topic, now);
                    }
                }
            }
            (RelayFrame::Broadcast { handle, payload }, _)
                if self.broadcasts.len() < MAX_PENDING_NOTICES
                    && payload.len() <= MAX_BROADCAST_LENGTH =>
            {
                self.broadcasts.extend(
                    self.subscriptions.find_topic(handle).map(|it| (connection, it, payload)),
                );
            }
            _ => {}
        }
    }

    fn handle_resync(&mut self, connection: ConnectionId, topic: Topic, now: Time) {
        match &mut self.sessions.edge {
            Some(edge) if edge.connection == connection => {
                let homes = self.links.list_reachable_homes(connection, topic);
                edge.reconciler.set_polled(topic, homes.is_empty());
                edge.reconciler.schedule_rounds(topic, &SYNCED_CLASSES, UploadPolicy::Confirm, now);
            }
            _ => self.schedule_audits(connection, topic, now),
        }
    }
}
