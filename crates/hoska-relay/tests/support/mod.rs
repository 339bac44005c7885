//! Envelopes with real headers and arbitrary ciphertext, which is all that a relay can tell apart.

// Each test binary uses a part of this module.
#![allow(dead_code)]

pub mod client;

use std::sync::atomic::{AtomicU64, Ordering};

use hoska_wire::envelope::{Invitation, hash_invitations, hash_wraps};
use hoska_wire::{Class, Envelope, EventId, Header, KeySeal, Seal, Topic, Wrap, WrapHint};

/// The hint of one wrap in every key event.
pub const WRAP_HINT: WrapHint = WrapHint([0, 0, 0, 1]);

/// Authors the events of one group. Equal seeds and calls give equal events.
pub struct Group {
    pub topic: Topic,
    /// The create event and the key events, by epoch.
    pub control_events: Vec<Envelope>,
    event_count: AtomicU64,
}

impl Group {
    /// Creates a group with its first key.
    pub fn new(seed: u64) -> Self {
        Self::with_ciphertext(&seed.to_be_bytes())
    }

    /// The same, with `ciphertext` in the create event.
    pub fn with_ciphertext(ciphertext: &[u8]) -> Self {
        let header = Header {
            topic: Topic([0; 32]),
            class: Class::Control,
            epoch: 0,
            seal: Seal::Root { control_commitment: [0; 32] },
            dependencies: Vec::new(),
            nonce: [0; 24],
        };
        let create = assemble(&header, ciphertext);
        let mut group =
            Self { topic: create.topic(), control_events: vec![create], event_count: 0.into() };
        group.rotate_key();
        group
    }

    /// Returns a new key event with three wraps.
    pub fn rotate_key(&mut self) -> Envelope {
        self.rotate_and_invite(&[])
    }

    /// Like [`Self::rotate_key`], with `invitations`.
    pub fn rotate_and_invite(&mut self, invitations: &[Invitation]) -> Envelope {
        let wraps = [0, 1, 2]
            .map(|index| Wrap { hint: WrapHint([0, 0, 0, index]), ciphertext: [index; 32] });
        let seal = Seal::Key(Box::new(KeySeal {
            ephemeral_key: [1; 32],
            control_commitment: [2; 32],
            content_commitment: [3; 32],
            wraps_hash: hash_wraps(&wraps),
            invitations_hash: (!invitations.is_empty()).then(|| hash_invitations(invitations)),
        }));
        let template = self.build_header(Class::Control, vec![self.get_key_id()]);
        let header = Header { seal, epoch: template.epoch + 1, ..template };
        let key = assemble(&header, b"key").with_wraps(wraps).expect("a key event takes wraps");
        let key = key.with_invitations(invitations).expect("the invitations fit");
        self.control_events.push(key.clone());
        key
    }

    pub fn get_key_id(&self) -> EventId {
        self.control_events[self.control_events.len() - 1].id()
    }

    /// Returns the header of a new event under the newest key.
    pub fn build_header(&self, class: Class, dependencies: Vec<EventId>) -> Header {
        let mut nonce = [0; 24];
        nonce[..8].copy_from_slice(&self.event_count.fetch_add(1, Ordering::Relaxed).to_le_bytes());
        let (epoch, seal) =
            (self.control_events.len() as u32 - 1, Seal::Member { key_id: self.get_key_id() });
        Header { topic: self.topic, class, epoch, seal, dependencies, nonce }
    }

    pub fn create_event(&self, class: Class, ciphertext_length: usize) -> Envelope {
        assemble(&self.build_header(class, Vec::new()), &vec![0xa5; ciphertext_length])
    }

    pub fn create_message(&self) -> Envelope {
        self.create_event(Class::Message, 300)
    }

    pub fn create_messages(&self, count: usize) -> Vec<Envelope> {
        (0..count).map(|_| self.create_message()).collect()
    }

    pub fn create_reply(&self, class: Class, parent: &Envelope) -> Envelope {
        assemble(&self.build_header(class, vec![parent.id()]), b"reply")
    }
}

pub fn assemble(header: &Header, ciphertext: &[u8]) -> Envelope {
    Envelope::assemble(header, ciphertext).expect("the header is valid")
}

pub fn list_ids<'a>(envelopes: impl IntoIterator<Item = &'a Envelope>) -> Vec<EventId> {
    envelopes.into_iter().map(Envelope::id).collect()
}
