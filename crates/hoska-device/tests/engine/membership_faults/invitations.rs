//! Whoever may read a saved message finds its group, from that group's events alone.

use hoska_device::sync::store::SyncStore;
use hoska_wire::{Class, Envelope, Header, Seal};

use super::unconfirmed_grants::count_notices;
use super::*;

/// Returns a relay that has lost everything but the `events` of `group`.
fn copy_group_events(events: Vec<Envelope>, group: GroupId) -> Relay {
    let mut relay = Relay::default();
    events.into_iter().filter(|it| it.topic() == group).for_each(|it| relay.store(it));
    relay
}

#[test]
fn members_receive_the_exported_message_of_a_lost_creator_who_never_connected() {
    let [mut alice, mut bob, mut carol, mut forwarder] =
        ["alice", "bob", "carol", "forwarder"].map(Peer::create_user);
    let contacts = vec![bob.get_contact(), carol.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.send_text(group, "first");
    forwarder.import(alice.export()).unwrap();
    let uploads = &mut Relay::default();
    uploads.connect(&mut [&mut forwarder]);
    let mut relay = copy_group_events(uploads.envelopes.clone(), group);
    for member in [&mut bob, &mut carol] {
        relay.connect(&mut [member]);
        assert_eq!(member.get_texts(group), ["first"]);
    }
}

#[test]
fn offline_creation_invites_the_live_devices_in_one_key_and_never_a_revoked_one() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let contacts = vec![phone.get_contact(), carol.get_contact()];
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    let notice_count = count_notices(relay, &phone);
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    save_text(relay, group, &mut alice, "secret");
    assert_eq!((count_notices(relay, &phone), count_notices(relay, &carol)), (notice_count, 1));

    let mut survivor = copy_group_events(relay.envelopes.clone(), group);
    survivor.connect(&mut [&mut phone, &mut laptop, &mut carol]);
    assert!(phone.list_groups().unwrap().is_empty());
    assert_eq!([laptop.get_texts(group), carol.get_texts(group)], [["secret"]; 2]);
}

#[test]
fn offline_addition_is_uploaded_with_a_key_that_invites_the_joiner() {
    let relay = &mut Relay::default();
    let [mut alice, mut joiner] = ["alice", "joiner"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    alice.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut alice]);
    assert_eq!(count_notices(relay, &joiner), 1);
    copy_group_events(relay.envelopes.clone(), group).connect(&mut [&mut joiner]);
    assert_eq!(get_membership(&mut joiner, group), Membership::Member);
}

#[test]
fn later_member_supplies_the_invitations_that_relays_have_not_served_it() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let contacts = vec![bob.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    relay.connect(&mut [&mut alice]);
    add_member(relay, group, &mut alice, &mut Peer::create_user("dave"), Role::Member);
    alice.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    relay.connect(&mut [&mut alice]);
    let hint = carol.get_device_id().derive_wrap_hint(group);
    let events = relay.envelopes.iter().filter(|it| it.topic() == group);
    carol.deliver(events.map(|it| Envelope::parse(it.trim_wraps(hint)).unwrap()).collect());
    let message_id = carol.send_text(group, "welcome");

    let mut ids = vec![message_id];
    for (epoch, _) in carol.list_digests(group, Class::Control).unwrap() {
        ids.extend(carol.list_ids(group, Class::Control, epoch).unwrap());
    }
    for events in [carol.load_envelopes(&ids).unwrap(), carol.export()] {
        assert!(events.iter().all(Envelope::has_all_invitations));
        assert_eq!(count_notices(&copy_group_events(events, group), &bob), 1);
    }
}

#[test]
fn forwarder_completes_its_copy_of_a_key_from_a_later_file() {
    let [mut alice, mut bob, mut forwarder] = ["alice", "bob", "forwarder"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    alice.send_text(group, "first");
    let events = alice.export();
    let strip = |event: &Envelope| event.with_invitations(&[]).unwrap();
    forwarder.import(events.iter().map(strip).collect()).unwrap();
    assert!(!forwarder.export().iter().all(Envelope::has_all_invitations));
    forwarder.import(events.iter().map(|it| it.with_wraps([]).unwrap()).collect()).unwrap();
    assert!(forwarder.export().iter().all(|it| it.has_all_invitations() && it.is_complete()));
}

#[test]
fn forged_key_with_the_commitment_of_an_invitation_does_not_end_it() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = vec![bob.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    save_text(relay, group, &mut alice, "first");
    let key = relay.envelopes.iter().rfind(|it| matches!(it.header().seal, Seal::Key(_))).unwrap();
    let forged = Envelope::assemble(&Header::clone(key.header()), b"forged").unwrap();
    let inbox = relay.envelopes.iter().filter(|it| it.topic() == bob.get_inbox());
    bob.deliver(inbox.cloned().chain([forged.with_wraps(key.iter_wraps()).unwrap()]).collect());
    assert_eq!(bob.get_status().unwrap().rejected, 1);
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_texts(group), ["first"]);
}
