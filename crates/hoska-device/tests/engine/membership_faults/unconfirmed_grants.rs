//! A listed member is invited although the author of its grant is lost.

use hoska_device::sync::store::SyncStore;
use hoska_group::{Contact, RecoveryInbox};
use hoska_wire::{Class, Envelope};

use super::lost_phones::check_is_excluded;
use super::*;
use crate::saving::{report_receipts, set_relays};

/// Stores the events of `group` that `is_selected` accepts, and none of the notices of `admin`.
fn upload_events(
    relay: &mut Relay,
    group: GroupId,
    mut admin: Peer,
    is_selected: impl Fn(&Envelope) -> bool,
) {
    let events = admin.export().into_iter().filter(|it| it.topic() == group && is_selected(it));
    events.for_each(|envelope| relay.store(envelope));
}

pub(super) fn count_notices(relay: &Relay, recipient: &Peer) -> usize {
    relay.envelopes.iter().filter(|envelope| envelope.topic() == recipient.get_inbox()).count()
}

/// Connects `peer`, gives its uploads two receipts, and stores what it then queues.
fn connect_with_receipts(relay: &mut Relay, peer: &mut Peer) {
    relay.connect(&mut [peer]);
    set_relays(peer, &[1, 2, 3]);
    report_receipts(peer, Class::Control, usize::MAX, &[1, 2]);
    relay.connect(&mut [peer]);
}

#[test]
fn member_invites_the_joiner_of_a_lost_admin() {
    for is_key_uploaded in [true, false] {
        let relay = &mut Relay::default();
        let [mut alice, mut bob, mut joiner] = ["alice", "bob", "joiner"].map(Peer::create_user);
        let group = create_group(relay, &mut alice, &mut [&mut bob]);
        alice.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
        upload_events(relay, group, alice, |it| is_key_uploaded || it.header().key_id().is_some());
        bob.deliver(relay.envelopes.clone());
        let mut bob = bob.restart("restarted");
        relay.connect(&mut [&mut bob]);
        save_text(relay, group, &mut bob, "welcome");
        relay.connect(&mut [&mut joiner]);
        assert_eq!(joiner.get_texts(group), ["welcome"]);
    }
}

#[test]
fn only_invited_member_of_a_new_group_invites_the_others() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let contacts = vec![bob.get_contact(), carol.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.send_text(group, "first");
    let envelopes = alice.export().into_iter().filter(|it| it.topic() != carol.get_inbox());
    envelopes.for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut bob]);
    relay.connect(&mut [&mut carol]);
    assert_eq!(carol.get_texts(group), ["first"]);
}

#[test]
fn inbox_entries_are_repeated_only_until_they_are_saved() {
    for has_admin_receipts in [true, false] {
        let relay = &mut Relay::default();
        let [mut alice, mut bob, mut carol, mut joiner] =
            ["alice", "bob", "carol", "joiner"].map(Peer::create_user);
        let group = create_group(relay, &mut alice, &mut [&mut bob, &mut carol]);
        alice.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
        match has_admin_receipts {
            true => connect_with_receipts(relay, &mut alice),
            false => relay.connect(&mut [&mut alice]),
        }
        connect_with_receipts(relay, &mut bob);
        connect_with_receipts(relay, &mut carol);
        let log = joiner.get_contact().parse::<Contact>().unwrap().log;
        let recovery_inbox =
            RecoveryInbox::derive_keys(&log).unwrap().derive_id().derive_inbox_topic();
        let entry_count = relay.envelopes.iter().filter(|it| it.topic() == recovery_inbox).count();
        assert_eq!(entry_count, if has_admin_receipts { 1 } else { 2 });
        assert_eq!(count_notices(relay, &joiner), 1);
    }
}

#[test]
fn member_finds_the_revocation_that_an_exported_addition_has_missed() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut phone] = ["alice", "bob", "carol"].map(Peer::create_user);
    let (group, contact) = (create_group(relay, &mut alice, &mut [&mut bob]), phone.get_contact());
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    let notice_count = count_notices(relay, &phone);
    alice.add_members(group, &[contact], Role::Member).unwrap();
    upload_events(relay, group, alice, |_| true);
    relay.connect(&mut [&mut bob, &mut laptop]);
    assert_eq!(count_notices(relay, &phone), notice_count);
    check_is_excluded(relay, group, &mut bob, &mut phone);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member);
}
