//! Whose word counts for an event that a device cannot open.

use hoska_wire::Envelope;

use super::{Device, create_members};
use crate::*;

/// Returns whether `judge` is blocked by `event` if that has a proof of an exclusion by `signer`, which
/// claims to belong to the user of `log`.
fn is_blocked(judge: &Device, event: &Envelope, signer: &Device, log: &UserLog) -> bool {
    let author = Author { user: log.user_id(), device: signer.secrets.id() };
    let proof = AuthorProof { signer: author, is_exclusion: true, logs: vec![log.clone()] };
    let create_key = &judge.control_keys[&judge.applied[0].id()];
    let event = proof.attach(event, create_key, &signer.secrets).unwrap();
    let unopened = judge.group().describe_unopened_event(&event).unwrap();
    judge.group().judge_unopened_events(&[unopened])[0].is_blocking
}

#[test]
fn signer_counts_while_it_is_linked_and_has_no_final_cutoff() {
    let [mut alice, mut bob, carol] = create_members(["alice", "bob", "carol"]);
    let stranger = Device::new("stranger");
    bob.rotate_key();
    let key = bob.applied.last().unwrap().clone();
    let tablet = bob.link_sibling();
    let list_verdicts = |alice: &Device| {
        [(&bob, &bob.log), (&tablet, &tablet.log), (&carol, &bob.log), (&stranger, &stranger.log)]
            .map(|(signer, log)| is_blocked(alice, &key, signer, log))
    };
    assert_eq!(list_verdicts(&alice), [true, true, false, false]);
    alice.remove_unsynced(&bob);
    assert_eq!(list_verdicts(&alice), [true, true, false, false]);
    alice.decide(SyncProgress::FilesOnly, &[]);
    assert_eq!(list_verdicts(&alice), [true, true, false, false]);
    alice.decide(SyncProgress::Messages, &[]);
    assert_eq!(list_verdicts(&alice), [false; 4]);
}

#[test]
fn dismissal_counts_only_by_an_admin() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let keys = [hoska_wire::EventId([7; 32])];
    let refusal = bob.commit(|group, local, rng| group.dismiss_keys(local, &keys, rng));
    assert_eq!(refusal.err(), Some(Rejection::NotAdmin.into()));
    alice.commit(|group, local, rng| group.dismiss_keys(local, &keys, rng)).unwrap();
    bob.pull(&alice);
    assert_eq!(bob.group().collect_dismissed_keys(), keys.into());
}
