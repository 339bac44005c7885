//! The envelopes that light clients publish. Every node derives the same ones.

use std::sync::Arc;

use hoska_wire::envelope::hash_wraps;
use hoska_wire::frame::MAX_SHARED_LENGTH;
use hoska_wire::{Class, Envelope, Epoch, Header, KeySeal, Seal, Topic};
use rand::{Rng, RngExt};

use crate::schedule::{GroupIndex, Schedule, SendIndex, derive_rng};
use crate::synthetic::{assemble_envelope, build_message_header};

const MESSAGES_PER_KEY: usize = 500;
/// What a real message's ciphertext has beyond its text: tag, signature and body fields.
const SEALING_OVERHEAD: usize = 126;
/// A ciphertext is a slice of the filler, then its group and its ordinal within the group.
const TRAILER_LENGTH: usize = 8;
const FILLER_OFFSET_COUNT: usize = 251;

pub struct Workload {
    pub schedule: Arc<Schedule>,
    /// For each group, its create event and then its key events.
    control_events: Vec<Vec<Envelope>>,
    filler: Vec<u8>,
}

impl Workload {
    pub fn new(schedule: Arc<Schedule>) -> Self {
        let scenario = &schedule.scenario;
        let mut rng = derive_rng(scenario.seed, "light workload", 0);
        let max_text_length = scenario.traffic.text_bytes[1] as usize;
        let mut filler = vec![0; max_text_length + SEALING_OVERHEAD + FILLER_OFFSET_COUNT];
        rng.fill_bytes(&mut filler);
        let mut control_events = Vec::new();
        for group in &schedule.groups {
            let mut header = Header {
                topic: Topic([0; 32]),
                class: Class::Control,
                epoch: 0,
                seal: Seal::Root { control_commitment: rng.random() },
                dependencies: Vec::new(),
                nonce: rng.random(),
            };
            let mut events = vec![assemble_envelope(&header, &[])];
            header.topic = events[0].topic();
            for previous in 0..group.sends.len().div_ceil(MESSAGES_PER_KEY) {
                header.epoch += 1;
                header.dependencies = vec![events[previous].id()];
                header.seal = Seal::Key(Box::new(KeySeal {
                    ephemeral_key: rng.random(),
                    control_commitment: rng.random(),
                    content_commitment: rng.random(),
                    wraps_hash: hash_wraps(&[]),
                    invitations_hash: None,
                }));
                events.push(assemble_envelope(&header, &[]));
            }
            control_events.push(events);
        }
        Self { schedule, control_events, filler }
    }

    pub fn list_control_events(&self, group: GroupIndex) -> &[Envelope] {
        &self.control_events[group as usize]
    }

    pub fn get_topic(&self, group: GroupIndex) -> Topic {
        self.list_control_events(group)[0].topic()
    }

    pub fn build_message(&self, send: SendIndex) -> Envelope {
        let group = self.schedule.get_send(send).group;
        let ordinal = self.schedule.get_group(group).sends.partition_point(|&other| other < send);
        let epoch = 1 + ordinal / MESSAGES_PER_KEY;
        let key = &self.list_control_events(group)[epoch];
        let mut nonce = [0; 24];
        blake3::Hasher::new().update(&send.to_be_bytes()).finalize_xof().fill(&mut nonce);
        let header = build_message_header(key.topic(), key.id(), epoch as Epoch, nonce);
        let trailer = [group.to_be_bytes(), (ordinal as u32).to_be_bytes()];
        let ciphertext = [self.get_filler(send), trailer.as_flattened()].concat();
        assemble_envelope(&header, &ciphertext)
    }

    /// Returns the send and its ordinal if `envelope` ends with that send's ciphertext.
    pub fn verify_message(&self, envelope: &[u8]) -> Option<(SendIndex, usize)> {
        let (rest, ordinal) = envelope.split_last_chunk()?;
        let (rest, group) = rest.split_last_chunk()?;
        let [group, ordinal] = [group, ordinal].map(|bytes| u32::from_be_bytes(*bytes) as usize);
        let send = *self.schedule.groups.get(group)?.sends.get(ordinal)?;
        rest.ends_with(self.get_filler(send)).then_some((send, ordinal))
    }

    /// Returns whether `envelope` is a control event of `group`, less what front coding may omit.
    pub fn is_control_event(&self, group: GroupIndex, envelope: &[u8]) -> bool {
        self.list_control_events(group).iter().map(Envelope::bytes).any(|bytes| {
            !envelope.is_empty()
                && bytes.ends_with(envelope)
                && bytes.len() <= envelope.len() + MAX_SHARED_LENGTH
        })
    }

    fn get_filler(&self, send: SendIndex) -> &[u8] {
        let length = self.schedule.get_send(send).text_length as usize + SEALING_OVERHEAD;
        &self.filler[send as usize % FILLER_OFFSET_COUNT..][..length - TRAILER_LENGTH]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::parse_scenario;

    #[test]
    fn message_verifies_unless_its_ciphertext_is_changed() {
        let workload = Workload::new(Arc::new(Schedule::derive(parse_scenario(&[]).unwrap())));
        let mut message = workload.build_message(17).bytes().to_vec();
        assert_eq!(workload.verify_message(&message).unwrap().0, 17);
        message[150] ^= 1;
        assert_eq!(workload.verify_message(&message), None);
        assert!(!workload.is_control_event(0, &message));
        assert!(workload.is_control_event(0, &workload.list_control_events(0)[1].bytes()[30..]));
    }
}
