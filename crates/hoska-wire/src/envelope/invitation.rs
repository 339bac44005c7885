//! The entries of a key event's invitation list, each of which stands for one inbox event.
//!
//! ```text
//! inbox topic 32 | ephemeral key 32 | ciphertext 80
//! ```

use super::{Class, Envelope, Header, INVITATION_LENGTH, NONCE_LENGTH, Seal};
use crate::id::Topic;

/// A notice has a signature and its sender's keys, so none is this short.
const CIPHERTEXT_LENGTH: usize = INVITATION_LENGTH - 64;

/// An entry of a key event's invitation list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Invitation(pub [u8; INVITATION_LENGTH]);

impl Invitation {
    /// Builds the entry for an event with the header from [`Self::build_header`].
    pub fn new(
        inbox: Topic,
        ephemeral_key: [u8; 32],
        ciphertext: &[u8; CIPHERTEXT_LENGTH],
    ) -> Self {
        let mut bytes = [0; INVITATION_LENGTH];
        bytes.copy_from_slice(&[&inbox.0[..], &ephemeral_key, ciphertext].concat());
        Self(bytes)
    }

    /// Returns the header of an invitation. Its key encrypts nothing else, so its nonce is constant.
    pub fn build_header(inbox: Topic, ephemeral_key: [u8; 32]) -> Header {
        Header {
            topic: inbox,
            class: Class::Control,
            epoch: 0,
            seal: Seal::Inbox { ephemeral_key },
            dependencies: Vec::new(),
            nonce: [0; NONCE_LENGTH],
        }
    }

    /// Returns true if `envelope` has the form of a result of [`Self::to_envelope`].
    pub fn is_invitation(envelope: &Envelope) -> bool {
        matches!(envelope.header().seal, Seal::Inbox { .. })
            && envelope.ciphertext().len() == CIPHERTEXT_LENGTH
    }

    /// Returns the topic of the recipient.
    pub fn get_inbox(&self) -> Topic {
        Topic(std::array::from_fn(|index| self.0[index]))
    }

    /// Returns the inbox event. Every relay and device builds the same one.
    pub fn to_envelope(&self) -> Envelope {
        let ephemeral_key = std::array::from_fn(|index| self.0[32 + index]);
        Envelope::assemble(&Self::build_header(self.get_inbox(), ephemeral_key), &self.0[64..])
            .expect("an inbox header is valid with any topic and key")
    }
}
