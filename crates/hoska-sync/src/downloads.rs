//! Requests the fragments of offered envelopes, and restores the frames that the offers replace.
//!
//! A download belongs to the device and not to a connection. Any connection that offers the envelope
//! continues it, so neither a reconnection nor a hedge repeats its bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::codec;
use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;
use hoska_wire::fragment::{Fragment, MAX_FRAGMENT_LENGTH, MAX_INLINE_CHUNK_LENGTH, Manifest};
use hoska_wire::frame::{DeviceFrame, FrontCoded, Refusal, RelayFrame};
use hoska_wire::query::Answer;

use crate::links::Links;
use crate::path::Path;
use crate::work_table::{FragmentRange, Limits, RequestKey, Transmission, WorkTable};
use crate::{ConnectionId, Time};

/// Bounds the envelopes that one connection offers, and also the interrupted downloads.
const MAX_TOTAL_LENGTH: usize = 4 << 20;

/// How long the offers of a finished download, which hedges still bring, are withdrawn.
const LATE_OFFER_TIME: Duration = Duration::from_secs(5);

/// A frame and the connection that has sent it.
type Offer = (ConnectionId, RelayFrame);

pub(super) struct Downloads {
    downloads: Vec<Download>,
    work: WorkTable<(RequestKey, FragmentRange)>,
    /// The latest finished download, and its time.
    finished: Option<(Manifest, Time)>,
}

struct Download {
    manifest: Manifest,
    prefix: Vec<u8>,
    /// The connections that have supplied `prefix`, each with its number of bytes.
    suppliers: BTreeMap<ConnectionId, usize>,
    /// Whether it has been corrupt. It then has one supplier at a time, so that a recurrence shows which.
    has_failed: bool,
    /// Frames without the envelope. The connection of the last one is preferred.
    offers: Vec<Offer>,
    /// The connection that supplies it, and the next byte to request there.
    cursor: Option<(ConnectionId, u32)>,
}

impl Downloads {
    pub fn new() -> Self {
        let limits = Limits { max_window: 512 << 10, ..Limits::DOWNLINK };
        Self { downloads: Vec::new(), work: WorkTable::new(limits), finished: None }
    }

    /// Consumes an offer or a fragment, and returns the frames that are then complete or withdrawn.
    /// Any other frame is returned as it is.
    pub fn filter_frame(
        &mut self,
        links: &mut Links,
        (connection, frame): Offer,
        now: Time,
    ) -> Vec<Offer> {
        match (frame, links.get_mut(connection)) {
            (RelayFrame::OfferEvent { handle, manifest }, _) => {
                let envelope = FrontCoded::compress(&[], &Bytes::new());
                self.add_offer(manifest, (connection, RelayFrame::Deliver { handle, envelope }))
            }
            (RelayFrame::OfferAnswer { manifest, frame }, Some(link)) => {
                match codec::decode(&frame) {
                    Ok(frame @ RelayFrame::Answer { request_id, .. })
                        if link.has_sent_request(request_id) =>
                    {
                        self.add_offer(manifest, (connection, frame))
                    }
                    _ => Vec::new(),
                }
            }
            (RelayFrame::Fragment(fragment), Some(_)) => {
                self.handle_fragment(links, connection, &fragment, now)
            }
            (frame, _) => vec![(connection, frame)],
        }
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.work.get_deadline()
    }

    /// Returns whether `connection` owes an overdue fragment, so that none is requested there.
    pub fn is_blocked(&self, connection: ConnectionId) -> bool {
        let request = self.work.iter_on(connection).next();
        request.is_some_and(|request| !self.work.is_usable(request.path, 0))
    }

    /// Lists the queries whose answers only blocked connections offer.
    pub fn list_stalled_queries(&self) -> BTreeSet<RequestKey> {
        let offers = self.downloads.iter().map(|download| &download.offers);
        let stalled = offers.filter(|offers| offers.iter().all(|offer| self.is_blocked(offer.0)));
        let find_query = |(connection, frame): &Offer| match frame {
            RelayFrame::Answer { request_id, .. } => Some((*connection, *request_id)),
            _ => None,
        };
        stalled.flatten().filter_map(find_query).collect()
    }

    /// Requests fragments as far as the windows allow, and forgets the oldest interrupted downloads.
    pub fn advance(&mut self, links: &mut Links, local_delay: Duration, now: Time) {
        self.finished.take_if(|(_, time)| now >= *time + LATE_OFFER_TIME);
        self.work.latency.local_delay = local_delay;
        self.work.overload_end_time = links.get_overload_end_time();
        self.work.retain_connections(|connection| links.get(connection).is_some());
        let is_responsive = |id| links.get(id).is_some_and(|link| link.is_responsive(now));
        for ((connection, _), range) in self.work.advance(is_responsive, now) {
            // The event is announced or its query expires, and either leads to a new offer.
            let download = self.downloads.iter_mut().find(|other| other.manifest == range.manifest);
            download.into_iter().for_each(|download| drop(download.withdraw_offers(connection)));
        }
        for download in &mut self.downloads {
            download.offers.retain(|(connection, _)| links.get(*connection).is_some());
            download.request_fragments(links, &mut self.work, now);
        }
        let interrupted = self.downloads.iter().filter(|download| download.offers.is_empty());
        let mut length: usize = interrupted.map(|download| download.manifest.length as usize).sum();
        self.downloads.retain(|download| {
            let is_kept = !download.offers.is_empty() || length <= MAX_TOTAL_LENGTH;
            length -= if is_kept { 0 } else { download.manifest.length as usize };
            is_kept
        });
    }

    /// Accepts a `Deliver` or an `Answer` that lacks the envelope of `manifest`, or returns its withdrawal.
    fn add_offer(&mut self, manifest: Manifest, offer: Offer) -> Vec<Offer> {
        let count_offered_bytes = |download: &Download| {
            let offers = download.offers.iter().filter(|(connection, _)| *connection == offer.0);
            offers.count() * download.manifest.length as usize
        };
        if self.finished.is_some_and(|(finished, _)| finished == manifest)
            || self.downloads.iter().map(count_offered_bytes).sum::<usize>() > MAX_TOTAL_LENGTH
            || !(MAX_INLINE_CHUNK_LENGTH..=MAX_ENVELOPE_LENGTH)
                .contains(&(manifest.length as usize))
        {
            return Vec::from_iter(withdraw_offer(offer));
        }
        let index = self.find_download(manifest).unwrap_or_else(|| {
            let (prefix, suppliers, has_failed, offers, cursor) = Default::default();
            self.downloads.push(Download {
                manifest,
                prefix,
                suppliers,
                has_failed,
                offers,
                cursor,
            });
            self.downloads.len() - 1
        });
        // Only a request of the device moves a download that makes progress.
        let offers = &mut self.downloads[index].offers;
        let index = if matches!(offer.1, RelayFrame::Answer { .. }) { offers.len() } else { 0 };
        offers.insert(index, offer);
        Vec::new()
    }

    fn handle_fragment(
        &mut self,
        links: &mut Links,
        connection: ConnectionId,
        fragment: &Fragment,
        now: Time,
    ) -> Vec<Offer> {
        let manifest = fragment.manifest;
        let mut items = self.work.iter_on(connection).map(|request| request.item);
        let Some((key, range)) = items.find(|(_, range)| range.manifest == manifest) else {
            return Vec::new();
        };
        drop(items);
        self.work.complete(key, fragment.bytes.len(), now);
        let Some(index) = self.find_download(manifest) else { return Vec::new() };
        let download = &mut self.downloads[index];
        if download.has_failed && download.cursor.is_none_or(|(other, _)| other != connection) {
            return Vec::new();
        }
        let previous_length = download.prefix.len();
        fragment.extend_prefix(&mut download.prefix);
        if download.prefix.len() > previous_length {
            *download.suppliers.entry(connection).or_default() +=
                download.prefix.len() - previous_length;
        }
        if download.prefix.len() == manifest.length as usize {
            if Manifest::compute(&download.prefix) == manifest {
                let Download { prefix, offers, .. } = self.downloads.remove(index);
                let encoding = Bytes::from(prefix);
                self.finished = Some((manifest, now));
                let complete_offer = |(id, frame)| (id, attach_envelope(frame, &encoding));
                return offers.into_iter().map(complete_offer).collect();
            }
            let has_one_supplier = download.suppliers.len() == 1;
            download.has_failed = !has_one_supplier;
            // The supplier of the fewest bytes is the least likely to have corrupted any.
            let suppliers = &download.suppliers;
            download.offers.sort_by_key(|(id, _)| std::cmp::Reverse(suppliers.get(id).copied()));
            download.restart();
            if has_one_supplier {
                let downloads = self.downloads.iter_mut();
                downloads
                    .filter(|it| it.suppliers.contains_key(&connection))
                    .for_each(Download::restart);
                links.reject_relay(connection, "fragments do not match their manifest", now);
            }
            return Vec::new();
        }
        if download.prefix.len() < range.end as usize {
            return download.withdraw_offers(connection);
        }
        links.get_mut(connection).into_iter().for_each(|link| link.last_fragment_progress = now);
        Vec::new()
    }

    fn find_download(&self, manifest: Manifest) -> Option<usize> {
        self.downloads.iter().position(|download| download.manifest == manifest)
    }
}

impl Download {
    /// An overdue fragment blocks its connection, so the download moves to another that offers it.
    fn request_fragments(
        &mut self,
        links: &mut Links,
        work: &mut WorkTable<(RequestKey, FragmentRange)>,
        now: Time,
    ) {
        let find_usable_path = |connection| {
            let path = Path::to_relay(connection, links.get(connection)?.relay);
            work.is_usable(path, 0).then_some(path)
        };
        let mut connections = self.offers.iter().rev().map(|offer| offer.0);
        let pinned = self.cursor.map(|(connection, _)| connection).filter(|_| self.has_failed);
        let path =
            pinned.and_then(find_usable_path).or_else(|| connections.find_map(find_usable_path));
        // Fragments that are on time arrive before the download moves, so that none is repeated.
        if let Some(previous) = self.cursor.and_then(|cursor| find_usable_path(cursor.0))
            && Some(previous) != path
            && work.iter_on(previous.connection).any(|sent| sent.item.1.manifest == self.manifest)
        {
            return;
        }
        let Some((path, link)) =
            path.and_then(|path| Some((path, links.get_mut(path.connection)?)))
        else {
            return;
        };
        let cursor = self.cursor.filter(|(connection, _)| *connection == path.connection);
        if self.has_failed && self.suppliers.keys().any(|other| *other != path.connection) {
            self.restart();
        }
        let offset = cursor.map_or(0, |(_, offset)| offset).max(self.prefix.len() as u32);
        let (manifest, mut offset) = (self.manifest, offset);
        while offset < manifest.length && work.has_room(path, 0) {
            let length = work.get_request_length(path).min(MAX_FRAGMENT_LENGTH) as u32;
            let length = length.min(manifest.length - offset);
            let request_id =
                link.send_request(|_| DeviceFrame::RequestFragment { manifest, offset, length });
            offset += length;
            let item = ((path.connection, request_id), FragmentRange { manifest, end: offset });
            let (round_trip, length) = (link.round_trip, length as usize);
            let sent = Transmission { path, round_trip, priority: 0, length, original: None };
            work.insert(request_id, item, sent, now);
        }
        self.cursor = Some((path.connection, offset));
    }

    fn restart(&mut self) {
        (self.prefix, self.suppliers, self.cursor) = Default::default();
    }

    fn withdraw_offers(&mut self, connection: ConnectionId) -> Vec<Offer> {
        self.cursor = self.cursor.filter(|(other, _)| *other != connection);
        let offers = self.offers.extract_if(.., |(other, _)| *other == connection);
        offers.filter_map(withdraw_offer).collect()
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
fn withdraw_offer((connection, frame): Offer) -> Option<Offer> {
    let refusal = Refusal::Unavailable { retry_after_ms: 0 };
    let frame = match frame {
        RelayFrame::Deliver { handle, .. } => RelayFrame::Skipped(vec![handle]),
        RelayFrame::Answer { request_id, .. } => RelayFrame::Refused { request_id, refusal },
        _ => return None,
    };
    Some((connection, frame))
}
