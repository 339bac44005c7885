//! Rewrites the frames that a relay sends to one device, as a dishonest relay would send them.

use std::collections::HashMap;

use anyhow::Result;
use bytes::Bytes;
use hoska_wire::Envelope;
use hoska_wire::frame::{FrontCoded, Handle, RelayFrame};
use hoska_wire::query::Answer;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::scenario::Action;

/// The earlier events that are added to each delivery and page.
const REPLAYED_COUNT: usize = 3;
/// The events that a subscription keeps for replays.
const MAX_HISTORY_LENGTH: usize = 64;

/// The state of one device connection.
pub struct Tamperer {
    rng: StdRng,
    /// Some of the events that the relay has delivered on each handle. The newest is last.
    histories: HashMap<Handle, Vec<Bytes>>,
    /// The deliveries that [`Action::WithholdKeys`] has removed.
    pub withheld_frames: Vec<RelayFrame>,
}

impl Tamperer {
    pub fn new(rng: StdRng) -> Self {
        Self { rng, histories: HashMap::new(), withheld_frames: Vec::new() }
    }

    /// Returns what the device receives in place of `frame` while `faults` affect the relay.
    pub fn rewrite_frame(
        &mut self,
        mut frame: RelayFrame,
        faults: &[Action],
    ) -> Result<Vec<RelayFrame>> {
        match &mut frame {
            RelayFrame::Deliver { handle, envelope } => {
                return self.rewrite_delivery(*handle, envelope, faults);
            }
            RelayFrame::Answer {
                answer: Answer::Read { envelopes, .. } | Answer::Fetch { envelopes, .. },
                ..
            } if !faults.is_empty() => {
                let page = envelopes.expand()?;
                let rewritten = rewrite_envelopes(page.clone(), &page, faults, &mut self.rng);
                *envelopes = rewritten.into_iter().collect();
            }
            RelayFrame::OfferEvent { .. } if draw_omission(faults, &mut self.rng) => {
                return Ok(Vec::new());
            }
            RelayFrame::Fragment(fragment) if !fragment.bytes.is_empty() => {
                let bytes = vec![fragment.bytes.clone()];
                fragment.bytes = rewrite_envelopes(bytes, &[], faults, &mut self.rng).remove(0);
            }
            RelayFrame::Receipt { .. } | RelayFrame::Broadcast { .. }
                if faults.iter().any(|fault| matches!(fault, Action::ReplayDeliveries { .. })) =>
            {
                return Ok(vec![frame; 2]);
            }
            _ => {}
        }
        Ok(vec![frame])
    }

    fn rewrite_delivery(
        &mut self,
        handle: Handle,
        envelope: &FrontCoded,
        faults: &[Action],
    ) -> Result<Vec<RelayFrame>> {
        let history = self.histories.entry(handle).or_default();
        let bytes = envelope.expand(history.last().map_or(&[], |previous| previous))?;
        if history.len() == MAX_HISTORY_LENGTH {
            history.swap_remove(self.rng.random_range(..MAX_HISTORY_LENGTH));
        }
        history.push(bytes.clone());
        // The device may not get the previous envelope, so no frame refers to it.
        let to_frame = |bytes: &Bytes| RelayFrame::Deliver {
            handle,
            envelope: FrontCoded::compress(&[], bytes),
        };
        if draw_omission(faults, &mut self.rng) {
            return Ok(Vec::new());
        }
        if faults.contains(&Action::WithholdKeys {})
            && Envelope::parse(bytes.clone())?.key_seal().is_some()
        {
            self.withheld_frames.push(to_frame(&bytes));
            return Ok(Vec::new());
        }
        Ok(rewrite_envelopes(vec![bytes], history, faults, &mut self.rng)
            .iter()
            .map(to_frame)
            .collect())
    }
}

fn draw_omission(faults: &[Action], rng: &mut StdRng) -> bool {
    faults.iter().any(|fault| {
        matches!(*fault, Action::OmitEvents { probability, .. } if rng.random_bool(probability))
    })
}

fn rewrite_envelopes(
    mut envelopes: Vec<Bytes>,
    history: &[Bytes],
    faults: &[Action],
    rng: &mut StdRng,
) -> Vec<Bytes> {
    for fault in faults {
        match *fault {
            Action::ReplayDeliveries { .. } => {
                envelopes.extend(history.sample(rng, REPLAYED_COUNT).cloned());
                envelopes.shuffle(rng);
            }
            Action::CorruptEvents { probability, .. } => {
                for envelope in &mut envelopes {
                    if rng.random_bool(probability) {
                        *envelope = invert_random_bit(envelope, rng);
                    }
                }
            }
            _ => {}
        }
    }
    envelopes
}

fn invert_random_bit(envelope: &[u8], rng: &mut StdRng) -> Bytes {
    let mut bytes = envelope.to_vec();
    bytes[rng.random_range(..envelope.len())] ^= 1 << rng.random_range(0..8);
    bytes.into()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const EVENTS: [&[u8]; 2] = [b"event 1", b"event 2"];

    /// Returns what a device receives for the second of [`EVENTS`], sorted.
    fn deliver_with_fault(fault: Action) -> Vec<Bytes> {
        let mut tamperer = Tamperer::new(StdRng::seed_from_u64(1));
        let mut deliver = |previous, bytes, faults: &[Action]| {
            let envelope = FrontCoded::compress(previous, &Bytes::from_static(bytes));
            tamperer.rewrite_frame(RelayFrame::Deliver { handle: 0, envelope }, faults).unwrap()
        };
        deliver(&[], EVENTS[0], &[]);
        let expand = |frame| match frame {
            RelayFrame::Deliver { envelope, .. } => envelope.expand(&[]).unwrap(),
            frame => panic!("expected a delivery: {frame:?}"),
        };
        let mut received =
            Vec::from_iter(deliver(EVENTS[0], EVENTS[1], &[fault]).into_iter().map(expand));
        received.sort();
        received
    }

    #[test]
    fn faults_omit_replay_and_corrupt_a_delivery() {
        assert!(deliver_with_fault(Action::OmitEvents { relay: 0, probability: 1.0 }).is_empty());
        assert_eq!(
            deliver_with_fault(Action::ReplayDeliveries { relay: 0 }),
            [EVENTS[0], EVENTS[1], EVENTS[1]]
        );
        let corrupted = deliver_with_fault(Action::CorruptEvents { relay: 0, probability: 1.0 });
        let differences = corrupted[0].iter().zip(EVENTS[1]).map(|(left, right)| left ^ right);
        assert_eq!(differences.map(u8::count_ones).sum::<u32>(), 1);
    }
}
