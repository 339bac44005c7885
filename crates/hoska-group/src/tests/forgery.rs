//! Control events that the authoring functions would refuse to write.

use hoska_wire::envelope::hash_wraps;
use hoska_wire::{Envelope, EventId, Header, Seal, Topic, codec};

use super::{Device, create_members};
use crate::control::{ControlBody, Operation};
use crate::crypto::cipher;
use crate::membership::{InviteeHint, to_invitee_hint};
use crate::*;

/// Seals the last event of `source` again after `change`, signed by `signer`, with commitments
/// that fit the new header.
fn forge(
    source: &Device,
    signer: &Device,
    change: impl FnOnce(&mut Header, &mut ControlBody),
) -> ControlEvent {
    let original = source.applied.last().unwrap();
    let event = source.open_control(original).unwrap();
    let (mut header, mut body) = (original.header().clone(), event.body.clone());
    change(&mut header, &mut body);
    let context = header.clone();
    if let Seal::Key(key) = &mut header.seal {
        key.control_commitment = event.control_key.commit_to(&context);
        key.content_commitment =
            source.key_secrets[&original.id()].derive_content_key().commit_to(&context);
    }
    let envelope = seal_with_proof(signer, &header, &event.control_key, &body, &event.invitees);
    ControlEvent::open(&envelope, &event.control_key).unwrap()
}

/// Seals `body`, with an author proof by `signer` if `header` needs one.
fn seal_with_proof(
    signer: &Device,
    header: &Header,
    control_key: &ControlKey,
    body: &ControlBody,
    invitees: &[InviteeHint],
) -> Envelope {
    let bytes = match header.seal {
        Seal::Key(_) => codec::encode(&(body, invitees)),
        _ => codec::encode(body),
    };
    let envelope =
        cipher::seal(header, control_key.as_bytes(), signer.secrets.signing_key(), &bytes).unwrap();
    if !header.has_proof() {
        return envelope;
    }
    let proof = AuthorProof { signer: body.author, is_exclusion: false, logs: Vec::new() };
    proof.attach(&envelope, &signer.control_keys[&signer.applied[0].id()], &signer.secrets).unwrap()
}

#[track_caller]
fn assert_rejected(device: &Device, event: ControlEvent, expected: Rejection) {
    let mut group = device.group().clone();
    assert_eq!(group.apply(&event), Err(expected));
    assert_eq!(
        format!("{group:?}"),
        format!("{:?}", device.group()),
        "a rejection changes nothing"
    );
}

#[test]
fn key_whose_invitations_no_member_can_recompute_is_rejected() {
    let [alice, mut bob] = create_members(["alice", "bob"]);
    bob.rotate_key();
    let event = bob.open_control(bob.applied.last().unwrap()).unwrap();
    let [member, stranger] =
        [&alice, &Device::new("mallory")].map(|it| to_invitee_hint(it.author()));
    for invitees in [&[member][..], &[member, member], &[stranger]] {
        let header = event.envelope.header();
        let envelope = seal_with_proof(&bob, header, &event.control_key, &event.body, invitees);
        let forged = ControlEvent::open(&envelope, &event.control_key).unwrap();
        assert_rejected(&alice, forged, Rejection::InvalidInvitations);
    }
}

#[test]
fn invalid_key_events_are_rejected() {
    let [alice, mut bob] = create_members(["alice", "bob"]);
    let mallory = Device::new("mallory");
    bob.rotate_key();
    let check = |expected, change: &dyn Fn(&mut Header, &mut ControlBody)| {
        assert_rejected(&alice, forge(&bob, &bob, change), expected);
    };
    let set_contents = |held_keys: Vec<(EventId, ControlKey)>, logs: Vec<UserLog>| {
        move |_: &mut Header, body: &mut ControlBody| {
            body.operation = Operation::Rotate {
                held_keys: held_keys.clone(),
                logs: logs.clone(),
                former_logs: Vec::new(),
            };
        }
    };
    let (previous_id, unknown_id) = (alice.find_send_key().unwrap(), EventId([0xff; 32]));
    let held_keys = vec![(previous_id, alice.control_keys[&previous_id].clone())];
    let wrong_keys = vec![(previous_id, ControlKey::from_bytes([0; 32]))];
    check(Rejection::MissingControlKey, &set_contents(vec![], vec![]));
    check(Rejection::MissingControlKey, &set_contents(wrong_keys, vec![]));
    check(
        Rejection::NotMember(mallory.user()),
        &set_contents(held_keys.clone(), vec![mallory.log.clone()]),
    );
    check(Rejection::WrongEpoch { actual: 7, expected: 2 }, &|header, _| header.epoch = 7);
    check(Rejection::HeaderMismatch("topic"), &|header, _| header.topic = Topic([1; 32]));
    check(Rejection::InvalidDependency(unknown_id), &|header, _| {
        header.dependencies.push(unknown_id)
    });
    check(Rejection::InvalidSignature, &|_, body| body.author = alice.author());
    check(Rejection::NotLive, &|_, body| body.author = mallory.author());

    let mut bytes = codec::encode(&alice.clone().link_sibling().log);
    *bytes.last_mut().unwrap() ^= 1;
    check(
        Rejection::InvalidSignature,
        &set_contents(held_keys, vec![codec::decode(&bytes).unwrap()]),
    );
}

#[test]
fn event_is_rejected_unless_its_author_has_signed_the_proof() {
    let [alice, mut bob] = create_members(["alice", "bob"]);
    let create_key = &alice.control_keys[&alice.applied[0].id()];
    let mut leaver = bob.clone();
    bob.rotate_key();
    leaver.leave().unwrap();
    for author in [&bob, &leaver] {
        let original = author.applied.last().unwrap();
        let control_key = author.open_control(original).unwrap().control_key.clone();
        let proof = alice.group().open_proof(original).unwrap();
        assert_eq!(proof.signer, bob.author());
        let with_proof = |bytes: &[u8]| {
            Envelope::assemble_with_proof(original.header(), bytes, original.ciphertext())
        };
        let other_user = Author { user: alice.user(), ..proof.signer };
        let forgeries = [
            with_proof(&[]),
            with_proof(alice.applied[1].proof()),
            proof.attach(original, create_key, &alice.secrets),
            proof.attach(original, &control_key, &bob.secrets),
            AuthorProof { signer: other_user, ..proof }.attach(original, create_key, &bob.secrets),
        ];
        for forgery in forgeries {
            let event = ControlEvent::open(&forgery.unwrap(), &control_key).unwrap();
            assert_rejected(&alice, event, Rejection::InvalidProof);
        }
    }
}

#[test]
fn removed_member_cannot_author_a_key_that_follows_its_removal() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    alice.remove(&bob).unwrap();
    assert_rejected(
        &alice,
        forge(&alice, &bob, |_, body| body.author = bob.author()),
        Rejection::NotLive,
    );
}

#[test]
fn invalid_membership_events_are_rejected() {
    let [alice, mut bob] = create_members(["alice", "bob"]);
    bob.leave().unwrap();
    let (create_id, removal) =
        (alice.applied[0].id(), Removal { user: bob.user(), last_seen: vec![] });
    let check = |signer: &Device, operation, expected| {
        let event = forge(&bob, signer, |_, body| {
            *body = ControlBody { author: signer.author(), operation }
        });
        assert_rejected(&alice, event, expected);
    };
    let grants = vec![(bob.to_contact(), Role::Admin)];
    check(
        &bob,
        Operation::Grant { authority: create_id, grants: grants.clone() },
        Rejection::NotAdmin,
    );
    check(&alice, Operation::Grant { authority: EventId([0; 32]), grants }, Rejection::NotLive);
    let removals = vec![removal.clone(), removal];
    check(
        &alice,
        Operation::Remove { authority: create_id, removals },
        Rejection::DuplicateUser(bob.user()),
    );

    let with_dependency = forge(&bob, &bob, |header, _| header.dependencies.push(create_id));
    assert_rejected(&alice, with_dependency, Rejection::HeaderMismatch("dependencies"));
    let under_create =
        forge(&bob, &bob, |header, _| header.seal = Seal::Member { key_id: create_id });
    assert_rejected(&alice, under_create, Rejection::InvalidDependency(create_id));
}

#[test]
fn joiner_cannot_replay_an_old_key_to_become_entitled_to_it() {
    let [mut alice, _] = create_members(["alice", "bob"]);
    let (old_key, mut mallory) = (alice.applied[1].clone(), Device::new("mallory"));
    alice.grant(&mallory, Role::Member).unwrap();
    mallory.pull(&alice);
    mallory.rotate_key();

    // Mallory has the old control key, so she can make a valid event around the old wraps.
    let (own_key, control_key) =
        (mallory.applied.last().unwrap(), &mallory.control_keys[&old_key.id()]);
    let mut header = Header { nonce: old_key.header().nonce, ..own_key.header().clone() };
    let control_commitment = control_key.commit_to(&header);
    header.seal = Seal::Key(Box::new(hoska_wire::KeySeal {
        control_commitment,
        invitations_hash: own_key.key_seal().unwrap().invitations_hash,
        ..old_key.key_seal().unwrap().clone()
    }));
    let own_event = mallory.open_control(own_key).unwrap();
    let replay =
        seal_with_proof(&mallory, &header, control_key, &own_event.body, &own_event.invitees);
    let replay = replay.with_wraps(old_key.iter_wraps()).unwrap();

    alice.control_keys.insert(replay.id(), control_key.clone());
    alice.receive([&replay]);
    assert!(alice.group().get_key_view(replay.id()).unwrap().has_member(mallory.user()));
    mallory.request_keys(&alice);
    assert!(!mallory.key_secrets.values().any(|secret| secret.matches(old_key.header())));
    assert_ne!(alice.find_send_key(), Some(replay.id()));
}

#[test]
fn bad_wrap_means_key_missing_and_senders_avoid_that_key() {
    check_bad_wrap_is_avoided(create_members(["alice", "bob", "mallory"]));
}

#[test]
fn senders_avoid_a_key_with_bad_wraps_in_a_large_group() {
    let names: [String; 70] = std::array::from_fn(|index| format!("member {index}"));
    let [alice, bob, mallory, ..] = create_members(names.each_ref().map(String::as_str));
    check_bad_wrap_is_avoided([alice, bob, mallory]);
}

fn check_bad_wrap_is_avoided([mut alice, mut bob, mut mallory]: [Device; 3]) {
    let original_id = mallory.rotate_key();
    let hint = alice.secrets.id().derive_wrap_hint(alice.group().id());
    let wraps: Vec<_> =
        mallory.applied.last().unwrap().iter_wraps().filter(|wrap| wrap.hint == hint).collect();
    let event = forge(&mallory, &mallory, |header, _| {
        if let Seal::Key(key) = &mut header.seal {
            key.wraps_hash = hash_wraps(&wraps);
        }
    });
    let envelope: Envelope = event.envelope.with_wraps(wraps).unwrap();
    alice.receive([&envelope]);
    bob.receive([&envelope]);
    assert!(alice.is_applied(envelope.id()) && bob.held == [envelope.clone()]);

    let key = alice.group().get_key_view(envelope.id()).unwrap();
    let rebuilt =
        rebuild_wraps(&envelope.with_wraps([]).unwrap(), &key, &mallory.key_secrets[&original_id]);
    assert_eq!(rebuilt, Err(AuthorError::BadWraps(envelope.id())));
    let message = alice.send("not under the bad key");
    bob.receive(&alice.applied);
    assert!(bob.held.is_empty() && bob.can_read(&message));
    bob.request_keys(&alice);
    assert!(bob.key_secrets.contains_key(&envelope.id()));
}
