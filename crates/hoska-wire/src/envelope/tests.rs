use super::*;

const WRAPS: [Wrap; 2] = [
    Wrap { hint: WrapHint([1; 4]), ciphertext: [2; 32] },
    Wrap { hint: WrapHint([3; 4]), ciphertext: [4; 32] },
];
const INVITATIONS: [Invitation; 2] =
    [Invitation([5; INVITATION_LENGTH]), Invitation([6; INVITATION_LENGTH])];

fn build_key_header(invitations_hash: Option<[u8; 32]>) -> Header {
    Header {
        topic: Topic([7; 32]),
        class: Class::Control,
        epoch: 1,
        seal: Seal::Key(Box::new(KeySeal {
            ephemeral_key: [8; 32],
            control_commitment: [9; 32],
            content_commitment: [10; 32],
            wraps_hash: hash_wraps(&WRAPS),
            invitations_hash,
        })),
        dependencies: vec![EventId([11; 32])],
        nonce: [12; NONCE_LENGTH],
    }
}

fn build_key(proof: &[u8]) -> Envelope {
    let header = build_key_header(Some(hash_invitations(&INVITATIONS)));
    Envelope::assemble_with_proof(&header, proof, b"ciphertext").unwrap()
}

#[test]
fn wraps_and_invitations_are_independent_and_outside_the_id() {
    let core = build_key(b"proof");
    for (wrap_count, invitation_count) in [(0, 0), (0, 2), (1, 1), (2, 0), (2, 2)] {
        let (wraps, invitations) = (&WRAPS[..wrap_count], &INVITATIONS[..invitation_count]);
        let copy = core.with_invitations(invitations).unwrap().with_wraps(wraps.to_vec()).unwrap();
        let parsed = Envelope::parse(copy.bytes().clone()).unwrap();
        assert_eq!((parsed.id(), parsed.core_bytes()), (core.id(), &core.bytes()[..]));
        assert_eq!((parsed.proof(), parsed.ciphertext()), (&b"proof"[..], &b"ciphertext"[..]));
        assert_eq!(Vec::from_iter(parsed.iter_wraps()), wraps);
        assert_eq!(Vec::from_iter(parsed.iter_invitations()), invitations);
        assert_eq!(parsed.is_complete(), wrap_count == 2);
        assert_eq!(parsed.has_all_invitations(), invitation_count == 2);
        let trimmed = Envelope::parse(parsed.trim_wraps(WRAPS[0].hint)).unwrap();
        assert_eq!(trimmed, core.with_wraps(wraps.first().copied()).unwrap());
    }
}

#[test]
fn id_covers_the_proof() {
    assert_ne!(build_key(b"first").id(), build_key(b"other").id());
}

#[test]
fn malformed_trailers_are_refused() {
    let parse = |core: &Envelope, trailer: &[&[u8]]| {
        Envelope::parse([core.core_bytes(), &trailer.concat()].concat().into()).err()
    };
    let (key, entry) = (build_key(b"proof"), &INVITATIONS[0].0[..]);
    let [invalid_list, invalid_wraps] =
        ["invitations", "wraps"].map(|field| Some(EnvelopeError::InvalidField(field)));
    assert_eq!(parse(&key, &[entry, &[0, 1]]), None);
    assert_eq!(parse(&key, &[entry, &[0, 0]]), invalid_list);
    assert_eq!(parse(&key, &[entry, &[0, 2]]), invalid_list);
    assert_eq!(parse(&key, &[entry, &[1]]), invalid_wraps);
    let key_without_proof = Envelope::assemble(&build_key_header(None), b"ciphertext").unwrap();
    assert_eq!(parse(&key_without_proof, &[entry, &[0, 1]]), invalid_wraps);
}

#[test]
fn only_a_control_event_has_the_membership_seal() {
    let (seal, dependencies) = (Seal::Membership { key_id: EventId([1; 32]) }, Vec::new());
    let mut header = Header { seal, dependencies, ..build_key_header(None) };
    let event = Envelope::assemble_with_proof(&header, b"proof", b"ciphertext").unwrap();
    assert_eq!((event.header(), event.proof()), (&header, &b"proof"[..]));
    assert_eq!(event.id().key_prefix(), EventId([1; 32]).key_prefix());
    header.class = Class::Message;
    assert_eq!(Envelope::assemble(&header, &[]), Err(EnvelopeError::InvalidField("class")));
}
