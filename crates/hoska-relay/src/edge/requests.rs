//! Admits, limits and forwards the frames of a device.

use std::time::Duration;

use bytes::BytesMut;
use hoska_wire::credential::MAX_PROOF_LENGTH;
use hoska_wire::frame::{
    ComparisonPurpose, DeviceFrame, EnvelopeBatch, MAX_BROADCAST_LENGTH, PROTOCOL_VERSION, Refusal,
    RelayFrame, Replica, RequestId,
};
use hoska_wire::query::Query;
use hoska_wire::signature::Signature;
use hoska_wire::{Class, Digest, Envelope, WrapHint, codec};

use super::applicants::{self, Verdict};
use super::session::{MAX_HEARTBEAT_INTERVAL, Phase};
use super::{Shard, TOO_MANY_CONNECTIONS};
use crate::cost::get_publish_cost;
use crate::endpoint::{ConnectionKey, OUTPUT_CHUNK_LENGTH, Time};
use crate::message::{Client, DevicePublish, DeviceQuery, RouterInput};
use crate::protocol::{MAX_PEER_FRAME_LENGTH, parse_publish, peek_class};
use crate::refusal::UNAVAILABLE;

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Leaves room for the fields that the edge adds when it forwards the events.
const MAX_PUBLISH_LENGTH: usize = MAX_PEER_FRAME_LENGTH - 128;

impl Shard {
    /// Handles the complete frames in `input`. An error closes the connection.
    pub(super) fn receive_frames(
        &mut self,
        connection: ConnectionKey,
        input: &mut BytesMut,
        now: Time,
    ) -> Result<(), Refusal> {
        let to_refusal = |error: codec::DecodeError| Refusal::Invalid(error.to_string());
        while let Some(payload) = codec::split_frame(input).map_err(to_refusal)? {
            let frame = codec::decode(&payload).map_err(to_refusal)?;
            self.handle_frame(connection, frame, payload.len(), now)?;
        }
        match self.sessions.get(connection).map(|session| session.phase) {
            Some(Phase::AwaitingHello) if input.len() > MAX_PROOF_LENGTH => {
                Err(Refusal::Unauthorized)
            }
            _ => Ok(()),
        }
    }

    /// Handles one frame of `length` bytes.
    fn handle_frame(
        &mut self,
        connection: ConnectionKey,
        frame: DeviceFrame,
        length: usize,
        now: Time,
    ) -> Result<(), Refusal> {
        let Some(session) = self.sessions.get_mut(connection) else { return Ok(()) };
        let client = Client { shard: self.index, connection };
        if let Some(restriction) = session.requests.get_restriction() {
            match applicants::check_frame(restriction, &frame)? {
                Verdict::Handle => {}
                Verdict::Ignore => return Ok(()),
                Verdict::Refuse(request_id) => {
                    self.refuse_request(connection, request_id, applicants::RETRY_LATER, now);
                    return Ok(());
                }
            }
        }
        match (session.phase, frame) {
            (Phase::Closing, _) => {}
            (Phase::AwaitingHello, DeviceFrame::Delegation(delegation))
                if session.requests.delegation.is_none() && length <= MAX_PROOF_LENGTH =>
            {
                session.requests.delegation = Some(Box::new(delegation));
            }
            (
                Phase::AwaitingHello,
                DeviceFrame::Hello { protocol_version, credential_signature, directory_version },
            ) => {
                self.authorize(connection, protocol_version, &credential_signature)?;
                self.send_response(connection, &RelayFrame::Welcome, now);
                self.send_response(connection, &RelayFrame::Clock(now.as_millis() as u32), now);
                let limit = self.context.limits.max_subscriptions.try_into().unwrap_or(u32::MAX);
                self.send_response(connection, &RelayFrame::SubscriptionLimit(limit), now);
                if directory_version < self.topology.directory().version {
                    let frame = RelayFrame::Directory(self.topology.signed().build_announcement());
                    self.send_response(connection, &frame, now);
                }
                if directory_version > self.topology.directory().version {
                    let first_index = self.topology.signed().count_revocations();
                    self.send_response(connection, &RelayFrame::DirectoryRequest(first_index), now);
                }
            }
            (Phase::AwaitingHello, _) => return Err(Refusal::Unauthorized),
            (_, DeviceFrame::Hello { .. } | DeviceFrame::Delegation(_)) => {
                return Err(Refusal::Invalid("repeated Hello".into()));
            }
            (_, DeviceFrame::Subscribe { mode, subscriptions }) => {
                self.record_role(connection, mode, now)?;
                self.add_subscriptions(connection, mode, subscriptions, now)?;
            }
            (_, DeviceFrame::SetMode(mode)) => {
                session.requests.admit_mode_change(self.context.limits.max_subscriptions, now)?;
                session.requests.partner.record_mode(now);
                self.record_role(connection, mode, now)?;
                self.add_subscriptions(connection, mode, self.list_subscriptions(connection), now)?;
            }
            (_, DeviceFrame::SetPartner(partner)) => self.set_partner(connection, partner, now),
            (_, DeviceFrame::Unsubscribe(handles)) => {
                self.remove_subscriptions(connection, handles)
            }
            (_, DeviceFrame::Publish { request_id, envelopes, is_repair }) => {
                if let Err(refusal) =
                    self.forward_publish(client, request_id, is_repair, envelopes, length, now)
                {
                    self.refuse_request(connection, request_id, refusal, now);
                }
            }
            (_, DeviceFrame::Query { request_id, topic, wrap_hint, replica, query }) => {
                let query = DeviceQuery {
                    client,
                    requester: session.get_requester(),
                    request_id,
                    topic,
                    wrap_hint,
                    replica,
                    query,
                    known_version: 0,
                    purpose: ComparisonPurpose::CatchUp,
                    cost: 0,
                };
                self.accept_query(query, length, now);
            }
            (
                _,
                DeviceFrame::Compare {
                    request_id,
                    handle,
                    replica,
                    known_version,
                    purpose,
                    ranges,
                },
            ) => {
                let Some(&topic) = session.requests.subscriptions.get(&handle) else {
                    return Err(Refusal::Invalid(format!("handle {handle} is not subscribed")));
                };
                let Some(replica) = self.topology.directory().resolve_prefix(&replica) else {
                    self.refuse_request(connection, request_id, UNAVAILABLE, now);
                    return Ok(());
                };
                let empty = Digest::default().to_fingerprint();
                let ranges = ranges.into_iter().map(|(range, own)| (range, own.unwrap_or(empty)));
                let query = DeviceQuery {
                    client,
                    requester: session.get_requester(),
                    request_id,
                    topic,
                    // The answer has no key events.
                    wrap_hint: WrapHint([0; 4]),
                    replica: Replica::Exactly(replica),
                    query: Query::Compare(ranges.collect()),
                    known_version,
                    purpose,
                    cost: 0,
                };
                self.accept_query(query, length, now);
            }
            (_, DeviceFrame::Broadcast { topic, payload }) => {
                if payload.len() > MAX_BROADCAST_LENGTH {
                    return Err(to_limit_error("broadcast", payload.len(), MAX_BROADCAST_LENGTH));
                }
                let rate = self.context.limits.broadcasts_per_second;
                if session.requests.quota.lock().broadcasts.try_consume(rate, now) {
                    self.send_to_router(RouterInput::Broadcast { topic, payload });
                }
            }
            (_, DeviceFrame::Directory(page)) => {
                // One per connection, because the router verifies its signature.
                if std::mem::replace(&mut session.requests.has_sent_directory, true) {
                    return Err(Refusal::Invalid("repeated Directory".into()));
                }
                self.send_to_router(RouterInput::DeviceDirectory(page));
            }
            (_, DeviceFrame::DirectoryRequest(first_index)) => {
                let frame = RelayFrame::Directory(self.topology.signed().build_page(first_index));
                self.send_response(connection, &frame, now);
            }
            (_, DeviceFrame::Heartbeat { interval_ms, idle_interval_ms }) => {
                session.heartbeat_intervals = [interval_ms, idle_interval_ms].map(|interval_ms| {
                    Duration::from_millis(interval_ms.into())
                        .clamp(MIN_HEARTBEAT_INTERVAL, MAX_HEARTBEAT_INTERVAL)
                });
                let frame = session.build_heartbeat();
                self.send_response(connection, &frame, now);
            }
            (_, DeviceFrame::Echo(number)) => {
                self.send_response(connection, &RelayFrame::Echo(number), now);
            }
            (_, DeviceFrame::RegisterPush(subscription)) => {
                self.register_push(connection, *subscription, now)
            }
            (_, DeviceFrame::RequestLeases(request)) => {
                self.request_leases(connection, request, now)
            }
            (_, DeviceFrame::Fragment(fragment)) => {
                self.receive_fragment(connection, &fragment, now)
            }
            (_, DeviceFrame::ResumeUpload { manifest, source }) => {
                self.resume_upload(client, manifest, source, now);
            }
            (_, DeviceFrame::PublishUpload { request_id, manifest, is_repair }) => {
                if let Err(refusal) =
                    self.publish_upload(client, request_id, manifest, is_repair, now)
                {
                    self.refuse_request(connection, request_id, refusal, now);
                }
            }
            (_, DeviceFrame::RequestFragment { manifest, offset, length }) => {
                self.send_fragment(connection, manifest, offset, length, now);
            }
            (_, DeviceFrame::SkipEvents(ids)) => {
                self.publishers.fill(ids.into_iter().map(|id| (id, connection)));
            }
        }
        Ok(())
    }

    fn authorize(
        &mut self,
        connection: ConnectionKey,
        protocol_version: u32,
        signature: &Signature,
    ) -> Result<(), Refusal> {
        if protocol_version != PROTOCOL_VERSION {
            return Err(Refusal::Invalid(format!(
                "protocol_version {protocol_version} is not supported; expected {PROTOCOL_VERSION}, so upgrade the older of the device and the relay"
            )));
        }
        let session = self.sessions.get_mut(connection).ok_or(UNAVAILABLE)?;
        let requests = &mut session.requests;
        let delegation = requests.delegation.take().unwrap_or_default();
        let authorization = self.topology.authorize(&delegation, &requests.client_key, signature);
        let authorization = authorization.ok_or(Refusal::Unauthorized)?;
        authorization.restriction.iter().try_for_each(applicants::check_connection)?;
        requests.client_key = authorization.account;
        requests.authorization = Some(Box::new(authorization));
        if !self.is_directory_confirmed {
            return Err(UNAVAILABLE);
        }
        let limit = self.context.limits.max_connections_per_credential;
        let quota = self.context.quotas.acquire(session.requests.client_key, limit);
        session.requests.quota = quota.ok_or(TOO_MANY_CONNECTIONS)?;
        session.phase = Phase::Authorized;
        self.candidates.record_hello(connection);
        Ok(())
    }

    pub(super) fn refuse_request(
        &mut self,
        connection: ConnectionKey,
        request_id: RequestId,
        refusal: Refusal,
        now: Time,
    ) {
        self.send_response(connection, &RelayFrame::Refused { request_id, refusal }, now);
    }

    pub(super) fn forward_publish_response(
        &mut self,
        connection: ConnectionKey,
        frame: &RelayFrame,
        released_cost: usize,
        now: Time,
    ) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        if released_cost > 0 {
            session.requests.publish_cost -= released_cost;
            session.requests.quota.lock().publish_cost -= released_cost;
        } else if session.phase == Phase::Authorized
            && session.outbox.responses_length() < OUTPUT_CHUNK_LENGTH
        {
            // Only the second receipt makes an event saved, so the others can share a write.
            session.outbox.push_timed_response(frame, now);
            return self.scheduler.write_soon(connection, &mut session.schedule, now);
        }
        self.send_response(connection, frame, now);
    }

    pub(super) fn forward_publish(
        &mut self,
        client: Client,
        request_id: RequestId,
        is_repair: bool,
        envelopes: EnvelopeBatch,
        length: usize,
        now: Time,
    ) -> Result<(), Refusal> {
        let session = self.sessions.get_mut(client.connection);
        let requests = &mut session.filter(|_| !self.is_shutting_down).ok_or(UNAVAILABLE)?.requests;
        if length > MAX_PUBLISH_LENGTH {
            return Err(to_limit_error("publish", length, MAX_PUBLISH_LENGTH));
        }
        let mut quota = requests.quota.lock();
        quota.check_publish(peek_class(envelopes.get_first()), now)?;
        let limits = &self.context.limits;
        let weight = requests.get_restriction().map_or(1, |_| applicants::QUOTA_WEIGHT);
        quota.bytes.consume(weight * length, limits.publish_bytes_per_second, now);
        let encodings = envelopes.expand().map_err(|error| Refusal::Invalid(error.to_string()))?;
        quota.events.consume(weight * encodings.len(), limits.publish_events_per_second, now);
        drop(quota);
        let (topic, events) = parse_publish(&encodings)?;
        if let Some(restriction) = requests.get_restriction() {
            applicants::check_publish(restriction, topic, &events)?;
        }
        let invitation_count = events.iter().flat_map(Envelope::iter_invitations).count();
        if invitation_count > 0 {
            requests.quota.lock().events.consume(
                invitation_count,
                limits.publish_events_per_second,
                now,
            );
        }
        // The replicas may have the wraps that an incomplete key event lacks.
        let complete_events = events.iter().filter(|event| event.is_complete());
        self.publishers
            .fill(complete_events.map(|event| (event.id().to_short(), client.connection)));
        let get_class = |envelope: &Envelope| envelope.header().class;
        let class = events.iter().map(get_class).max().unwrap_or(Class::Bulk);
        let cost = get_publish_cost(&encodings);
        if is_repair {
            self.context.metrics.uploaded_repairs.inc_by(events.len() as u64);
        }
        requests.publish_cost += cost;
        requests.quota.lock().publish_cost += cost;
        let publish =
            DevicePublish { client, request_id, topic, class, cost, envelopes, is_repair };
        self.queue_publish(publish, now);
        Ok(())
    }
}

pub(super) fn to_limit_error(subject: &str, length: usize, limit: usize) -> Refusal {
    Refusal::Invalid(format!("{subject} length {length} exceeds the limit of {limit}"))
}
