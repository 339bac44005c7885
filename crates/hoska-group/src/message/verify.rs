//! Validates messages in batches. Signature verification bounds the catch-up rate.

use hoska_wire::signature::hash_for_signing;
use hoska_wire::{Class, Envelope};

use super::{Message, decode_body};
use crate::crypto::ContentKey;
use crate::crypto::batch::SignatureBatch;
use crate::crypto::cipher::{self, SIGNATURE_CONTEXT};
use crate::error::Rejection;
use crate::membership::KeyView;

/// Collects messages, under any keys, and verifies their signatures together.
///
/// The cost per message falls with the batch size up to about 1,000, and with repeated authors.
/// Each verdict is the one that the message would get alone.
#[derive(Default)]
pub struct MessageBatch {
    verdicts: Vec<Result<Message, Rejection>>,
    /// The signatures of the messages that have passed every other check.
    signatures: SignatureBatch,
    /// The index into `verdicts` of each signature.
    verdict_indices: Vec<usize>,
}

impl MessageBatch {
    /// Decrypts `envelope`, which names `key`, and checks everything except its signature and its
    /// parent. For the parent, see [`crate::Group::check_parent`].
    pub fn push(&mut self, key: &KeyView, content_key: &ContentKey, envelope: &Envelope) {
        let verdict = self.open(key, content_key, envelope);
        self.verdicts.push(verdict);
    }

    /// Returns one verdict per message, in the order of [`Self::push`].
    pub fn verify(mut self) -> Vec<Result<Message, Rejection>> {
        for index in self.signatures.find_invalid() {
            self.verdicts[self.verdict_indices[index]] = Err(Rejection::InvalidSignature);
        }
        self.verdicts
    }

    fn open(
        &mut self,
        key: &KeyView,
        content_key: &ContentKey,
        envelope: &Envelope,
    ) -> Result<Message, Rejection> {
        check_header(key, envelope)?;
        let plaintext = cipher::open(envelope, content_key.as_bytes())?;
        let message = decode_body(&plaintext.body)?;
        let signer =
            key.get_author(message.author_index).ok_or(Rejection::NotLive)?.keys.signing_key;
        let hash = hash_for_signing(SIGNATURE_CONTEXT, &[envelope.header_bytes(), &plaintext.body]);
        self.signatures.push(signer, &hash, &plaintext.signature);
        self.verdict_indices.push(self.verdicts.len());
        Ok(message)
    }
}

/// Runs a [`MessageBatch`] over `envelopes`, which all name `key`.
pub fn verify_messages<'a>(
    key: &KeyView,
    content_key: &ContentKey,
    envelopes: impl IntoIterator<Item = &'a Envelope>,
) -> Vec<Result<Message, Rejection>> {
    let mut batch = MessageBatch::default();
    envelopes.into_iter().for_each(|envelope| batch.push(key, content_key, envelope));
    batch.verify()
}

fn check_header(key: &KeyView, envelope: &Envelope) -> Result<(), Rejection> {
    let header = envelope.header();
    if header.class == Class::Control {
        Err(Rejection::HeaderMismatch("class"))
    } else if header.key_id() != Some(key.id) {
        Err(Rejection::HeaderMismatch("seal"))
    } else if header.topic != key.group {
        Err(Rejection::HeaderMismatch("topic"))
    } else if header.epoch != key.epoch {
        Err(Rejection::WrongEpoch { actual: header.epoch, expected: key.epoch })
    } else {
        Ok(())
    }
}
