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

/// Expects both members of a new group to show its exported message. Its creator is lost, and relays
/// have what `select_uploads` keeps of a forwarding device's uploads.
fn check_forwarded_message(select_uploads: impl FnOnce(Relay, GroupId) -> Relay) {
    let [mut alice, mut bob, mut carol, mut forwarder] =
        ["alice", "bob", "carol", "forwarder"].map(Peer::create_user);
    let contacts = vec![bob.get_contact(), carol.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.send_text(group, "first");
    forwarder.import(alice.export()).unwrap();
    let mut uploads = Relay::default();
    uploads.connect(&mut [&mut forwarder]);
    let mut relay = select_uploads(uploads, group);
    for member in [&mut bob, &mut carol] {
        relay.connect(&mut [member]);
        assert_eq!(member.list_groups().unwrap().len(), 1, "the member has not found the group");
        assert_eq!(member.get_texts(group), ["first"]);
    }
}

#[test]
fn members_receive_the_exported_message_of_a_lost_creator_who_never_connected() {
    check_forwarded_message(|relay, _| relay);
}

/// An expected failure: a key that is made without a lookup has no invitations.
#[test]
#[should_panic(expected = "the member has not found the group")]
fn exported_message_of_a_new_group_survives_the_loss_of_every_inbox() {
    check_forwarded_message(|relay, group| copy_group_events(relay.envelopes, group));
}

#[test]
fn offline_creation_invites_the_live_devices_in_one_key_and_never_a_revoked_one() {
    [false, true].into_iter().for_each(check_offline_creation);
}

fn check_offline_creation(is_exported: bool) {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let contacts = vec![phone.get_contact(), carol.get_contact()];
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    let notice_count = count_notices(relay, &phone);
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.queue_draft(group, build_message("secret"));
    if is_exported {
        alice.export();
    }
    relay.connect(&mut [&mut alice]);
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
    create_group(&mut Relay::default(), &mut alice, &mut [&mut bob]);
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

#[test]
fn member_invites_no_device_of_an_unconfirmed_grant_before_its_own_lookup() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut phone] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.add_members(group, &[phone.get_contact()], Role::Member).unwrap();
    let is_group_event =
        |it: &Envelope| it.topic() == group && !matches!(it.header().seal, Seal::Inbox { .. });
    bob.deliver(alice.export().into_iter().filter(is_group_event).collect());
    bob.mark_synced(group);
    bob.send_text(group, "text");
    assert!(!bob.list_notified_inboxes().contains(&phone.get_inbox()));
}
