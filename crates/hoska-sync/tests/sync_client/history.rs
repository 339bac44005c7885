//! Well-formed events with random ciphertext, which is all that relays and the client can see.

use hoska_wire::envelope::hash_wraps;
use hoska_wire::{Class, Envelope, EventId, Header, KeySeal, Seal, Topic};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Makes a message 400 bytes long, as in the reference load.
const CIPHERTEXT_LENGTH: usize = 303;
const MESSAGES_PER_KEY: usize = 500;

/// The events of one group, dependencies first.
pub struct History {
    pub topic: Topic,
    pub events: Vec<Envelope>,
    key: Envelope,
    message_count: usize,
    rng: StdRng,
}

impl History {
    pub fn new(seed: u64, message_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let header = Header {
            topic: Topic([0; 32]),
            class: Class::Control,
            epoch: 0,
            seal: Seal::Root { control_commitment: rng.random() },
            dependencies: Vec::new(),
            nonce: rng.random(),
        };
        let root = Envelope::assemble(&header, &[0; CIPHERTEXT_LENGTH]).unwrap();
        let (topic, events) = (root.topic(), vec![root.clone()]);
        let mut history = Self { topic, events, key: root, message_count: 0, rng };
        history.rotate_key();
        history.add_messages(message_count);
        history
    }

    pub fn rotate_key(&mut self) {
        let seal = Seal::Key(Box::new(KeySeal {
            ephemeral_key: self.rng.random(),
            control_commitment: self.rng.random(),
            content_commitment: self.rng.random(),
            wraps_hash: hash_wraps(&[]),
            invitations_hash: None,
        }));
        let epoch = self.key.header().epoch + 1;
        self.key = self.add_event(Class::Control, epoch, seal, Some(self.key.id()));
        self.message_count = 0;
    }

    /// Returns the new events, which include the rotations that they require.
    pub fn add_messages(&mut self, count: usize) -> Vec<Envelope> {
        let start = self.events.len();
        for _ in 0..count {
            if self.message_count == MESSAGES_PER_KEY {
                self.rotate_key();
            }
            self.add_message(Class::Message, None);
        }
        self.events[start..].to_vec()
    }

    pub fn add_message(&mut self, class: Class, parent: Option<EventId>) -> Envelope {
        self.message_count += 1;
        let seal = Seal::Member { key_id: self.key.id() };
        self.add_event(class, self.key.header().epoch, seal, parent)
    }

    pub fn add_long_message(&mut self, ciphertext_length: usize) -> Envelope {
        self.add_long_event(Class::Message, ciphertext_length)
    }

    pub fn add_long_event(&mut self, class: Class, ciphertext_length: usize) -> Envelope {
        let header = self.add_message(class, None).header().clone();
        let envelope = Envelope::assemble(&header, &vec![0; ciphertext_length]).unwrap();
        *self.events.last_mut().unwrap() = envelope.clone();
        envelope
    }

    fn add_event(
        &mut self,
        class: Class,
        epoch: u32,
        seal: Seal,
        dependency: Option<EventId>,
    ) -> Envelope {
        let (dependencies, nonce) = (dependency.into_iter().collect(), self.rng.random());
        let header = Header { topic: self.topic, class, epoch, seal, dependencies, nonce };
        let envelope = Envelope::assemble(&header, &[0; CIPHERTEXT_LENGTH]).unwrap();
        self.events.push(envelope.clone());
        envelope
    }
}
