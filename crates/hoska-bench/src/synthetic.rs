//! Well-formed envelopes whose ciphertext is not encrypted data.

use hoska_wire::{Class, Envelope, Epoch, EventId, Header, Seal, Topic};
use rand::rngs::StdRng;
use rand::{Rng, RngExt};

/// Makes an orphan about 400 bytes long.
const ORPHAN_CIPHERTEXT_LENGTH: usize = 300;
const ORPHANS_PER_KEY: usize = 500;
const KEYS_PER_TOPIC: usize = 20;

/// Builds the header of a message without a parent.
pub fn build_message_header(
    topic: Topic,
    key_id: EventId,
    epoch: Epoch,
    nonce: [u8; 24],
) -> Header {
    let seal = Seal::Member { key_id };
    Header { topic, class: Class::Message, epoch, seal, dependencies: Vec::new(), nonce }
}

/// Builds an envelope from a header of this crate, which is always valid.
pub fn assemble_envelope(header: &Header, ciphertext: &[u8]) -> Envelope {
    Envelope::assemble(header, ciphertext).expect("synthetic envelopes are well-formed")
}

/// Generates `count` messages whose keys do not exist, in batches that each have their own topic.
pub fn generate_orphans(mut rng: StdRng, count: usize) -> impl Iterator<Item = Vec<Envelope>> {
    let batch_length = ORPHANS_PER_KEY * KEYS_PER_TOPIC;
    (0..count).step_by(batch_length).map(move |start| {
        let topic = Topic(rng.random());
        let key_ids: [_; KEYS_PER_TOPIC] = std::array::from_fn(|_| EventId(rng.random()));
        let generate = |index| {
            let key_index = index / ORPHANS_PER_KEY;
            let epoch = key_index as Epoch + 1;
            let header = build_message_header(topic, key_ids[key_index], epoch, rng.random());
            assemble_envelope(&header, &rng.random::<[u8; ORPHAN_CIPHERTEXT_LENGTH]>())
        };
        (0..batch_length.min(count - start)).map(generate).collect()
    })
}

/// Returns an event with the key of `model` and a random ciphertext.
pub fn forge_event(model: &Envelope, rng: &mut StdRng) -> Envelope {
    let mut ciphertext = vec![0; model.ciphertext().len()];
    rng.fill_bytes(&mut ciphertext);
    assemble_envelope(&Header { nonce: rng.random(), ..model.header().clone() }, &ciphertext)
}
