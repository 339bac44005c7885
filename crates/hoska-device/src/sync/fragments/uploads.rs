//! Sends the publishes of one long envelope as fragments.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use hoska_wire::fragment::{Fragment, Manifest};
use hoska_wire::frame::{DeviceFrame, EnvelopeBatch, RequestId};
use hoska_wire::{Envelope, EventId, RelayId};

use super::MIN_FRAGMENTED_LENGTH;
use crate::sync::link::Link;
use crate::sync::{ConnectionId, Time};

/// The most interrupted or finished uploads that can resume.
const MAX_SOURCE_COUNT: usize = 64;

#[derive(Default)]
pub(in crate::sync) struct Uploads {
    uploads: Vec<Upload>,
    /// The relay that has last acknowledged a part of each envelope, oldest first.
    sources: VecDeque<(Manifest, RelayId)>,
}

struct Upload {
    manifest: Manifest,
    encoding: Bytes,
    /// The last one is served first.
    publishes: Vec<Publish>,
    /// The connection of the transfer and its next byte, which is `None` until the relay names it.
    cursor: Option<(ConnectionId, Option<u32>)>,
}

struct Publish {
    connection: ConnectionId,
    /// `None` once the request has been sent.
    request_id: Option<RequestId>,
    /// The later publishes that depend on this one, and must not overtake it.
    dependents: Vec<DeviceFrame>,
    /// The events of all these.
    ids: BTreeSet<EventId>,
}

impl Uploads {
    /// Sends the publishes that links have deferred, as far as their windows allow.
    pub fn advance(&mut self, links: &mut BTreeMap<ConnectionId, Link>, now: Time) {
        for (&connection, link) in links.iter_mut() {
            for (request_id, envelopes) in std::mem::take(&mut link.deferred_publishes) {
                self.add_publish(connection, link, request_id, envelopes);
            }
            link.has_uploads = false;
        }
        self.uploads.retain_mut(|upload| {
            upload.publishes.retain(|publish| links.contains_key(&publish.connection));
            for publish in &upload.publishes {
                links.entry(publish.connection).and_modify(|link| link.has_uploads = true);
            }
            let connection = upload.publishes.last().map(|publish| publish.connection);
            let Some((connection, link)) =
                connection.and_then(|id| Some((id, links.get_mut(&id)?)))
            else {
                return false;
            };
            let source = self.sources.iter().find(|(manifest, _)| *manifest == upload.manifest);
            upload.send_fragments(connection, link, source.map(|(_, relay)| *relay), now);
            true
        });
    }

    /// Returns whether this device has recently uploaded the envelope, and so need not download it.
    pub fn has_sent(&self, manifest: Manifest) -> bool {
        self.sources.iter().any(|(other, _)| *other == manifest)
    }

    /// Handles the relay's report that it has `length` bytes of an upload.
    pub fn handle_progress(
        &mut self,
        (connection, link): (ConnectionId, &mut Link),
        manifest: Manifest,
        length: u32,
        now: Time,
    ) {
        let Some(end) = link.upload_window.release(manifest, link.round_trip, now) else { return };
        if length >= end.max(1) {
            link.last_fragment_progress = now;
            self.sources.retain(|(other, _)| *other != manifest);
            self.sources.drain(..self.sources.len().saturating_sub(MAX_SOURCE_COUNT - 1));
            self.sources.push_back((manifest, link.relay));
        }
        let upload = self.uploads.iter_mut().find(|upload| upload.manifest == manifest);
        let Some(Upload { publishes, cursor, .. }) = upload else { return };
        let Some((_, offset)) = cursor.as_mut().filter(|(id, _)| *id == connection) else { return };
        if link.upload_window.has_request(manifest) {
            // The relay discards the fragments that follow a gap.
            *offset = offset.filter(|_| length >= end).map(|offset| offset.max(length));
        } else {
            *offset = Some(length);
            publishes.retain(|it| it.connection != connection || it.request_id.is_some());
        }
    }

    fn add_publish(
        &mut self,
        connection: ConnectionId,
        link: &mut Link,
        request_id: RequestId,
        envelopes: EnvelopeBatch,
    ) {
        let encodings = envelopes.expand().unwrap_or_default().into_iter();
        let events = Vec::from_iter(encodings.filter_map(|bytes| Envelope::parse(bytes).ok()));
        let ids = events.iter().map(Envelope::id);
        if let Some(encoding) = envelopes.as_single().filter(|it| it.len() > MIN_FRAGMENTED_LENGTH)
        {
            let manifest = Manifest::compute(encoding);
            let index = self.uploads.iter().position(|upload| upload.manifest == manifest);
            let index = index.unwrap_or_else(|| {
                let encoding = encoding.clone();
                self.uploads.push(Upload {
                    manifest,
                    encoding,
                    publishes: Vec::new(),
                    cursor: None,
                });
                self.uploads.len() - 1
            });
            let publishes = &mut self.uploads[index].publishes;
            let earlier = publishes.extract_if(.., |it| it.connection == connection).next();
            let (dependents, ids) =
                earlier.map_or((Vec::new(), ids.collect()), |it| (it.dependents, it.ids));
            let request_id = Some(request_id);
            return publishes.push(Publish { connection, request_id, dependents, ids });
        }
        let mut publishes = self.uploads.iter_mut().flat_map(|upload| &mut upload.publishes);
        let prerequisite = publishes.rfind(|publish| {
            let mut dependencies = events.iter().flat_map(|it| it.header().iter_dependencies());
            (publish.connection == connection && publish.request_id.is_some())
                && dependencies.any(|id| publish.ids.contains(&id))
        });
        let frame = DeviceFrame::Publish { request_id, envelopes };
        match prerequisite {
            Some(publish) => {
                publish.ids.extend(ids);
                publish.dependents.push(frame);
            }
            None => link.send(&frame),
        }
    }
}

impl Upload {
    fn send_fragments(
        &mut self,
        connection: ConnectionId,
        link: &mut Link,
        source: Option<RelayId>,
        now: Time,
    ) {
        let manifest = self.manifest;
        if self.cursor.is_none_or(|(id, _)| id != connection) {
            self.cursor = Some((connection, source.is_none().then_some(0)));
            if let Some(source) = source {
                link.upload_window.in_flight.push_back((manifest, 0..0, now));
                link.send(&DeviceFrame::ResumeUpload { manifest, source });
            }
        }
        let Some((_, Some(offset))) = &mut self.cursor else { return };
        while let Some(length) = link.upload_window.try_reserve(manifest, *offset, now) {
            let fragment = Fragment::cut(manifest, &self.encoding, *offset, length as usize);
            link.finish_write();
            link.send(&DeviceFrame::Fragment(fragment));
            *offset += length;
        }
        if let Some(publish) = self.publishes.last_mut().filter(|_| *offset >= manifest.length) {
            if let Some(request_id) = publish.request_id.take() {
                link.send(&DeviceFrame::PublishUpload { request_id, manifest });
                publish.dependents.drain(..).for_each(|frame| link.send(&frame));
            }
            // The other connections copy the envelope once this relay has all of it.
            self.publishes.pop_if(|_| !link.upload_window.has_request(manifest));
        }
    }
}
