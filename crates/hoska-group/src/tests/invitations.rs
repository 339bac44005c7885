//! The invitations that key events carry, and the send rule's condition on them.

use hoska_wire::Envelope;
use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;

use super::{Device, create_members};
use crate::*;

/// Lists what `device` decrypts of the invitations in `events`.
pub(super) fn list_opened_invitations(events: &[Envelope], device: &Device) -> Vec<InvitingKey> {
    let invitations = events.iter().flat_map(Envelope::iter_invitations);
    let open = |envelope| open_invitation(&envelope, &device.secrets).ok();
    invitations.map(|invitation| invitation.to_envelope()).filter_map(open).collect()
}

fn count_invitations(events: &[Envelope]) -> usize {
    events.iter().flat_map(Envelope::iter_invitations).count()
}

fn grant_with_deferral(admin: &mut Device, target: &Device) -> Authored {
    let contacts = [target.to_contact()];
    admin
        .commit(|group, local, rng| {
            group.grant(local.with_deferral(true), &contacts, Role::Member, rng)
        })
        .unwrap()
}

#[test]
fn first_key_invites_every_device_and_names_itself() {
    let [mut alice, bob, carol] = ["alice", "bob", "carol"].map(Device::new);
    let authored = alice.create_group(&[&bob]);
    let control_commitment = authored.events[1].key_seal().unwrap().control_commitment;
    let expected = [InvitingKey { group: authored.group, control_commitment }];
    assert_eq!(list_opened_invitations(&authored.events, &alice), expected);
    assert_eq!(list_opened_invitations(&authored.events, &bob), expected);
    assert_eq!(list_opened_invitations(&authored.events, &carol), []);
    assert!(authored.invitations.is_empty());
    assert!(alice.group().has_inviting_key(&control_commitment));
}

#[test]
fn invitations_share_no_bytes_with_each_other_or_with_their_key() {
    let [mut alice, bob] = ["alice", "bob"].map(Device::new);
    let key = alice.create_group(&[&bob]).events.remove(1);
    let [first, second] = Vec::from_iter(key.iter_invitations()).try_into().unwrap();
    for window in first.0.windows(8) {
        let mut others = second.0.windows(8).chain(key.core_bytes().windows(8));
        assert!(others.all(|other| other != window));
    }
}

#[test]
fn later_key_invites_only_the_users_that_were_granted_since() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    let carol = Device::new("carol");
    for (target, role) in [(&carol, Role::Member), (&bob, Role::Admin)] {
        let events = alice.grant(target, role).unwrap().events;
        assert_eq!(
            (count_invitations(&events), list_opened_invitations(&events, target).len()),
            (1, 1)
        );
    }
    assert_eq!(count_invitations(&alice.remove(&carol).unwrap().events), 0);
    let events = alice.grant(&carol, Role::Member).unwrap().events;
    assert_eq!(list_opened_invitations(&events, &carol).len(), 1);
}

#[test]
fn only_a_deferring_member_seals_under_a_key_that_has_deferred_an_invitation() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let carol = Device::new("carol");
    let authored = grant_with_deferral(&mut alice, &carol);
    assert_eq!(count_invitations(&authored.events), 0);
    let notice = Notice::Invitation { group: authored.group, key_id: authored.secrets[0].0 };
    assert_eq!(open_notice(&authored.invitations[0], &carol.secrets).unwrap().notice, notice);
    bob.pull(&alice);
    assert_eq!([alice.find_send_key(), bob.find_send_key()], [None, None]);
    let get_usage = |id| {
        Some(KeyUsage {
            secret: bob.key_secrets[&id].clone(),
            message_count: 0,
            skips_audit: false,
        })
    };
    let selection = bob.group().select_key(bob.local().with_deferral(true), None, get_usage);
    assert!(matches!(selection, Ok(KeySelection::Use(key)) if key.id == authored.secrets[0].0));

    let key_id = bob.rotate_key();
    assert_eq!(list_opened_invitations(&bob.applied, &carol).len(), 1);
    alice.pull(&bob);
    assert_eq!([alice.find_send_key(), bob.find_send_key()], [Some(key_id); 2]);
}

#[test]
fn invitation_from_before_a_removal_does_not_count_for_a_later_grant() {
    let [mut alice, bob] = create_members(["alice", "bob"]);
    alice.remove(&bob).unwrap();
    grant_with_deferral(&mut alice, &bob);
    assert_eq!(alice.find_send_key(), None);
}

#[test]
fn later_member_recomputes_the_invitations_of_a_key_whose_secret_it_lacks() {
    let [mut alice, _] = create_members(["alice", "bob"]);
    let mut carol = Device::new("carol");
    alice.grant(&carol, Role::Member).unwrap();
    let hint = carol.secrets.id().derive_wrap_hint(alice.group().id());
    let trim = |event: &Envelope| Envelope::parse(event.trim_wraps(hint)).unwrap();
    let trimmed = Vec::from_iter(alice.applied.iter().map(trim));
    carol.receive(&trimmed);
    assert!(!trimmed[1].has_all_invitations() && !carol.key_secrets.contains_key(&trimmed[1].id()));
    let rebuilt = carol.group().rebuild_invitations(&trimmed[1]).unwrap();
    assert!(rebuilt.iter_invitations().eq(alice.applied[1].iter_invitations()));
}

#[test]
fn invitations_that_do_not_fit_into_one_key_go_into_further_ones() {
    let mut alice = Device::new("alice");
    alice.create_group(&[]);
    for batch in 0..5 {
        let create_contact = |index| {
            let mut device = Device::new(&format!("user {batch} {index}"));
            (1..24).for_each(|_| drop(device.link_sibling()));
            device.to_contact()
        };
        let contacts = Vec::from_iter((0..50).map(create_contact));
        let grant = |group: &Group, local: LocalDevice, rng: &mut _| {
            group.grant(local.with_deferral(true), &contacts, Role::Member, rng)
        };
        alice.commit(grant).unwrap();
    }
    let rotate = |group: &Group, local: LocalDevice, rng: &mut _| {
        group.rotate_key(local, KeyOptions::default(), rng)
    };
    let events = alice.commit(rotate).unwrap().events;
    assert_eq!((events.len(), count_invitations(&events)), (2, 6000));
    assert!(events.iter().all(|event| event.bytes().len() <= MAX_ENVELOPE_LENGTH));
    assert_eq!(alice.find_send_key(), Some(events[1].id()));
}
