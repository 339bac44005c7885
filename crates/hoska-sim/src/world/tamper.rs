//! Makes an honest relay dishonest, by rewriting the frames of its device connections.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Bytes, BytesMut};
use hoska_wire::frame::{DeviceFrame, EnvelopeBatch, FrontCoded, Handle, RelayFrame};
use hoska_wire::query::{Answer, Difference};
use hoska_wire::{Envelope, EventId, WrapHint, codec};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::frames::split_frames;
use crate::scenario::Misbehavior;

/// The state of one device connection.
#[derive(Default)]
pub struct Proxy {
    input: BytesMut,
    output: BytesMut,
    /// Everything that the relay has delivered, for front coding and for replays.
    deliveries: BTreeMap<Handle, Vec<Bytes>>,
}

/// How frames are rewritten at the moment.
pub struct Tamperer<'a> {
    pub misbehavior: Option<Misbehavior>,
    pub rng: &'a mut StdRng,
    /// The IDs of the corrupted envelopes that still parse.
    pub forged_ids: &'a mut BTreeSet<EventId>,
}

impl Proxy {
    /// Returns what the relay receives of `bytes` from the device.
    pub fn rewrite_input(&mut self, bytes: &[u8], misbehavior: Option<Misbehavior>) -> Vec<u8> {
        let mut rewritten = Vec::new();
        for frame in split_frames::<DeviceFrame>(&mut self.input, bytes) {
            let is_publish =
                matches!(frame, DeviceFrame::Publish { .. } | DeviceFrame::PublishUpload { .. });
            if !is_publish || misbehavior != Some(Misbehavior::DropPublishes) {
                codec::write_frame(&frame, &mut rewritten);
            }
        }
        rewritten
    }

    /// Returns what the device receives of `bytes` from the relay.
    pub fn rewrite_output(&mut self, bytes: &[u8], mut tamperer: Tamperer) -> Vec<u8> {
        let mut rewritten = Vec::new();
        for mut frame in split_frames(&mut self.output, bytes) {
            if let RelayFrame::Deliver { handle, envelope } = frame {
                let earlier = self.deliveries.entry(handle).or_default();
                let previous = earlier.last().map_or(&[][..], |bytes| bytes);
                let bytes = envelope.expand(previous).expect("the relay's front coding is valid");
                earlier.push(bytes.clone());
                for bytes in tamperer.rewrite_envelopes(vec![bytes], earlier) {
                    let envelope = FrontCoded::compress(&[], &bytes);
                    codec::write_frame(&RelayFrame::Deliver { handle, envelope }, &mut rewritten);
                }
                continue;
            }
            for _ in 0..tamperer.rewrite_frame(&mut frame) {
                codec::write_frame(&frame, &mut rewritten);
            }
        }
        rewritten
    }
}

impl Tamperer<'_> {
    /// Changes a frame other than a delivery, and returns how often to send it.
    fn rewrite_frame(&mut self, frame: &mut RelayFrame) -> usize {
        match (self.misbehavior, &mut *frame) {
            (Some(Misbehavior::Omit), RelayFrame::Announce(topics)) => topics.clear(),
            (
                Some(Misbehavior::Omit),
                RelayFrame::Broadcast { .. }
                | RelayFrame::DigestChanged { .. }
                | RelayFrame::OfferEvent { .. }
                | RelayFrame::Fragment(_),
            ) => return 0,
            // The relay's leases then claim that the control events which it omits do not exist.
            (Some(Misbehavior::Omit), RelayFrame::LeaseTerms(terms)) if !terms.is_initial => {
                return 0;
            }
            (Some(Misbehavior::Corrupt), RelayFrame::Fragment(fragment)) if self.rng.random() => {
                fragment.bytes = fragment.bytes.iter().map(|byte| !byte).collect();
            }
            (
                Some(Misbehavior::Omit),
                RelayFrame::Answer { answer: Answer::Compare(ranges), .. },
            ) => {
                ranges.fill(Difference::Equal);
            }
            (
                Some(Misbehavior::Replay),
                RelayFrame::Receipt { .. } | RelayFrame::Broadcast { .. },
            ) => {
                return 2;
            }
            (
                Some(_),
                RelayFrame::Answer {
                    answer: Answer::Read { envelopes, .. } | Answer::Fetch { envelopes, .. },
                    ..
                },
            ) => {
                let page = envelopes.expand().expect("the relay's front coding is valid");
                *envelopes = EnvelopeBatch::from_iter(self.rewrite_envelopes(page.clone(), &page));
            }
            _ => {}
        }
        1
    }

    fn rewrite_envelopes(&mut self, mut envelopes: Vec<Bytes>, earlier: &[Bytes]) -> Vec<Bytes> {
        match self.misbehavior {
            Some(Misbehavior::Omit) => envelopes.clear(),
            Some(Misbehavior::Replay) => {
                envelopes.extend(earlier.sample(self.rng, 3).cloned());
                envelopes.shuffle(self.rng);
            }
            Some(Misbehavior::Corrupt) => {
                for bytes in &mut envelopes {
                    if self.rng.random() {
                        *bytes = corrupt_envelope(bytes, self.rng, self.forged_ids);
                    }
                }
            }
            Some(Misbehavior::StripWraps) => {
                for bytes in &mut envelopes {
                    let envelope =
                        Envelope::parse(bytes.clone()).expect("the relay's events parse");
                    if envelope.key_seal().is_some() {
                        *bytes = envelope.trim_wraps(WrapHint([0; 4]));
                    }
                }
            }
            _ => {}
        }
        envelopes
    }
}

/// Inverts one bit of `bytes`, and records the result's ID if that has changed.
pub fn corrupt_envelope(
    bytes: &Bytes,
    rng: &mut StdRng,
    forged_ids: &mut BTreeSet<EventId>,
) -> Bytes {
    let mut corrupted = bytes.to_vec();
    corrupted[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
    let corrupted = Bytes::from(corrupted);
    let compute_id = |bytes: &Bytes| Envelope::parse(bytes.clone()).ok().map(|it| it.id());
    forged_ids.extend(compute_id(&corrupted).filter(|&id| Some(id) != compute_id(bytes)));
    corrupted
}
