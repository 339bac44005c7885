//! Sealing, opening and batch verification.

use hoska_wire::{Class, Envelope, EventId, Header, Topic};

use super::{Device, create_members};
use crate::crypto::cipher;
use crate::*;

/// A draft with the largest field values that the byte budget allows for.
fn build_draft(content: &Content) -> MessageDraft<'_> {
    MessageDraft {
        class: Class::Message,
        parent: None,
        counter: 499,
        sequence: 2_000_000,
        previous: Some(EventId([1; 32])),
        sent_at_seconds: 1_800_000_000,
        operation_id: None,
        content,
    }
}

fn seal_under_current_key(device: &mut Device, draft: &MessageDraft) -> Envelope {
    device.seal_draft(&device.select_key(None).unwrap().unwrap(), draft)
}

/// Seals the body of `original` again with a changed header, signed by `forger`.
fn reseal(
    forger: &Device,
    original: &Envelope,
    change: impl FnOnce(&mut Header, &mut Vec<u8>),
) -> Envelope {
    let key = forger.key_secrets[&original.header().key_id().unwrap()].derive_content_key();
    let (mut header, mut body) =
        (original.header().clone(), cipher::open(original, key.as_bytes()).unwrap().body);
    change(&mut header, &mut body);
    cipher::seal(&header, key.as_bytes(), forger.secrets.signing_key(), &body).unwrap()
}

#[test]
fn every_content_type_survives_sealing() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    let ids = vec![EventId([2; 32]), EventId([3; 32])];
    let contents = [
        Content::Text("Brücke gesperrt 🌊".into()),
        Content::Location(Location {
            latitude_e7: -338_688_000,
            longitude_e7: 1_512_093_000,
            accuracy_meters: Some(12),
            label: "ford".into(),
        }),
        Content::Attachment(Attachment {
            name: "map.png".into(),
            media_type: "image/png".into(),
            size: 70_000,
            chunks: ids,
            caption: String::new(),
        }),
        Content::Chunk(vec![0xff; 65_536]),
        Content::Unknown { content_type: 900, payload: vec![1, 2, 3] },
        // Text that is not UTF-8 is a placeholder too.
        Content::Unknown { content_type: 0, payload: vec![0xff] },
    ];
    for content in contents {
        let class = if let Content::Chunk(_) = content { Class::Bulk } else { Class::Urgent };
        let draft = MessageDraft {
            class,
            operation_id: Some(OperationId([4; 16])),
            ..build_draft(&content)
        };
        let envelope = seal_under_current_key(&mut alice, &draft);
        let key = bob.select_key(None).unwrap().unwrap();
        let message = bob.verify_message(&envelope).unwrap().unwrap();
        assert_eq!(key.get_author(message.author_index).unwrap().author, alice.author());
        assert_eq!((message.counter, message.sequence), (draft.counter, draft.sequence));
        assert_eq!((message.previous, message.operation_id), (draft.previous, draft.operation_id));
        assert_eq!(message.content, content);
        assert_eq!(
            open_message(&envelope, &bob.key_secrets[&key.id].derive_content_key()),
            Ok(message)
        );
    }
}

#[test]
fn message_spends_at_most_150_bytes_beyond_its_text_and_shared_header() {
    let [mut alice] = create_members(["alice"]);
    let envelope = seal_under_current_key(&mut alice, &build_draft(&Content::Text(String::new())));
    // An author index above 127 takes one more byte.
    assert!(envelope.header().nonce.len() + envelope.ciphertext().len() < 150);
}

#[test]
fn no_clock_value_affects_validity() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    for sent_at_seconds in [0, u64::MAX] {
        let content = Content::Text("hello".into());
        let draft = MessageDraft { sent_at_seconds, ..build_draft(&content) };
        assert!(bob.can_read(&seal_under_current_key(&mut alice, &draft)));
    }
}

#[test]
fn message_that_arrives_50_rotations_late_applies() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let message = bob.send("late");
    (0..50).for_each(|_| _ = alice.rotate_key());
    assert!(alice.can_read(&message));
}

#[test]
fn member_cannot_re_encrypt_a_message_into_a_second_id() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    let original = alice.send("hello");
    let key = bob.key_secrets[&original.header().key_id().unwrap()].derive_content_key();
    let plaintext = cipher::open(&original, key.as_bytes()).unwrap();
    let encrypt = |header: &Header| {
        cipher::encrypt(header, key.as_bytes(), &plaintext.body, &plaintext.signature).unwrap()
    };
    assert_eq!(encrypt(original.header()), original);
    let copy = encrypt(&Header { nonce: [0; 24], ..original.header().clone() });
    assert_eq!(alice.verify_message(&copy), Some(Err(Rejection::InvalidSignature)));
}

#[test]
fn batch_gives_each_message_its_own_verdict() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let original = alice.send("hello");
    let mut tampered = original.bytes().to_vec();
    *tampered.last_mut().unwrap() ^= 1;
    let invalid = [
        (reseal(&bob, &original, |_, _| {}), Rejection::InvalidSignature),
        (reseal(&alice, &original, |_, body| body[0] = 2), Rejection::NotLive),
        (reseal(&alice, &original, |_, body| body.truncate(3)), Rejection::Malformed),
        (
            reseal(&alice, &original, |header, _| header.topic = Topic([1; 32])),
            Rejection::HeaderMismatch("topic"),
        ),
        (
            reseal(&alice, &original, |header, _| header.epoch = 9),
            Rejection::WrongEpoch { actual: 9, expected: 1 },
        ),
        (Envelope::parse(tampered.into()).unwrap(), Rejection::Undecryptable),
    ];
    let key = bob.select_key(None).unwrap().unwrap();
    let mut cases: Vec<_> = (0..100).map(|_| (bob.send("valid"), None)).collect();
    for (index, (envelope, rejection)) in invalid.iter().cycle().take(18).enumerate() {
        cases.insert(index * 5, (envelope.clone(), Some(rejection.clone())));
    }
    let content_key = bob.key_secrets[&key.id].derive_content_key();
    let verdicts = verify_messages(&key, &content_key, cases.iter().map(|(envelope, _)| envelope));
    assert!(
        verdicts.into_iter().map(Result::err).eq(cases.into_iter().map(|(_, expected)| expected))
    );
}

/// Verifying only the newest message of a run would accept `forged` in a batch and reject it alone.
#[test]
fn valid_successor_does_not_change_the_verdict_of_an_invalid_signature() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    let forged = reseal(&bob, &alice.send("hello"), |_, _| {});
    let content = Content::Text("successor".into());
    let draft = MessageDraft { sequence: 1, previous: Some(forged.id()), ..build_draft(&content) };
    let successor = seal_under_current_key(&mut alice, &draft);

    let key = bob.select_key(None).unwrap().unwrap();
    let content_key = bob.key_secrets[&key.id].derive_content_key();
    let alone = verify_messages(&key, &content_key, [&forged]);
    let together = verify_messages(&key, &content_key, [&forged, &successor]);
    assert_eq!(alone, [Err(Rejection::InvalidSignature)]);
    assert_eq!(together[0], alone[0]);
    assert!(together[1].is_ok());
}

#[test]
fn parent_must_be_a_message_of_the_same_group() {
    let [mut alice] = create_members(["alice"]);
    let [mut stranger] = create_members(["stranger"]);
    let content = Content::Chunk(Vec::new());
    let chunk = MessageDraft { class: Class::Bulk, ..build_draft(&content) };
    let parents = [
        seal_under_current_key(&mut alice, &chunk),
        stranger.send("hello"),
        alice.applied[1].clone(),
    ];
    for parent in parents {
        let verdict = alice.group().check_parent(alice.find_send_key().unwrap(), &parent);
        assert_eq!(verdict, Err(Rejection::InvalidParent(parent.id())));
    }
}
