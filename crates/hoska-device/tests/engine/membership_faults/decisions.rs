//! Decisions by devices that cannot read everything, or that were stale.

use super::*;

#[test]
fn admin_that_cannot_open_a_concurrent_key_marks_no_message_under_it() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut admin] = ["alice", "bob", "admin"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    alice.add_members(group, &[admin.get_contact()], Role::Admin).unwrap();
    let grant = alice.export();
    link_device(relay, &mut bob, "laptop");
    save_text(relay, group, &mut bob, "saved");
    grant.into_iter().for_each(|envelope| relay.store(envelope));
    relay.connect(&mut [&mut admin]);
    admin.remove(group, &mut bob);
    relay.connect(&mut [&mut admin]);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_texts(group), ["saved"]);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
}

#[test]
fn device_whose_link_is_concurrent_with_a_key_marks_no_message_under_it() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob, &mut carol]);
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    link_device(relay, &mut bob, "tablet");
    save_text(relay, group, &mut bob, "saved");
    laptop.remove(group, &mut bob);
    relay.connect(&mut [&mut laptop]);
    relay.connect(&mut [&mut carol, &mut phone]);
    assert_eq!(carol.get_texts(group), ["saved"]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS);
}

#[test]
fn grant_by_a_stale_laptop_does_not_undo_a_ratified_removal() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut mallory] = ["alice", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob, &mut mallory]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    save_text(relay, group, &mut mallory, "saved");
    phone.remove(group, &mut mallory);
    relay.connect(&mut [&mut phone, &mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.set_role(group, mallory.get_user_id(), Role::Admin).unwrap();
    laptop.queue_draft(group, build_message("secret"));
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(bob.get_member_names(group), ["alice", "bob"]);
    assert_eq!(bob.get_texts(group), ["saved", "secret"]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
    mallory.deliver(relay.envelopes.clone());
    assert!(!has_text(&mut mallory, group, "secret"));
}

#[test]
fn grant_by_a_stale_laptop_does_not_undo_a_ratified_demotion() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    for role in [Role::Admin, Role::Member] {
        phone.set_role(group, bob.get_user_id(), role).unwrap();
        relay.connect(&mut [&mut phone]);
    }
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.set_role(group, bob.get_user_id(), Role::Admin).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(list_admin_names(&mut bob, group), ["alice"]);
}

#[test]
fn addition_after_a_queued_leave_is_refused() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    leave_group(&mut alice, group);
    for contact in [alice.get_contact(), carol.get_contact()] {
        let error = alice.add_members(group, &[contact], Role::Admin).unwrap_err();
        assert!(matches!(error, hoska_device::Error::NotPermitted(_)), "{error}");
    }
}

#[test]
fn addition_restores_no_membership_gap_after_a_leave_that_a_stale_revocation_voids() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut alice]);
    save_text(relay, group, &mut alice, "secret");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export();
    relay.connect(&mut [&mut laptop, &mut alice]);
    add_member(relay, group, &mut alice, &mut laptop, Role::Member);
    save_text(relay, group, &mut alice, "later");
    laptop.deliver(relay.envelopes.clone());
    assert_eq!(laptop.get_texts(group), ["later"]);
}

#[test]
fn addition_restores_no_membership_gap_after_a_removal_that_awaits_its_ratification() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut mallory] = ["alice", "admin", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    admin.remove(group, &mut mallory);
    save_text(relay, group, &mut admin, "secret");
    alice.remove(group, &mut admin);
    alice.import(admin.export()).unwrap();
    alice.finish_work();
    add_member(relay, group, &mut alice, &mut mallory, Role::Member);
    save_text(relay, group, &mut alice, "later");
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), ["later"]);
}

#[test]
fn junior_ratifier_marks_only_the_late_message_of_a_senior_admin_that_has_left() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut phone, &mut carol, Role::Admin);
    add_member(relay, group, &mut carol, &mut dave, Role::Member);
    let mut stale_carol = carol.restore_backup("stale carol");
    for (peer, text) in [(&mut dave, "by dave"), (&mut carol, "by carol")] {
        save_text(relay, group, peer, text);
        leave_group(peer, group);
        relay.connect(&mut [peer, &mut phone]);
    }
    for name in ["Food", "Fuel", "Tents"] {
        laptop.rename_group(group, name).unwrap();
    }
    laptop.set_role(group, bob.get_user_id(), Role::Admin).unwrap();
    leave_group(&mut laptop, group);
    laptop.export();
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert_eq!(bob.get_texts(group), ["by dave", "by carol"]);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
    stale_carol.send_text(group, "late");
    bob.pull(&mut stale_carol);
    assert_eq!(bob.get_late_texts(group), ["late"]);
}

#[test]
fn exported_revocation_by_the_stale_laptop_of_a_removed_user_marks_no_saved_message() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    save_text(relay, group, &mut phone, "saved");
    alice.remove(group, &mut phone);
    relay.connect(&mut [&mut alice]);
    phone.send_text(group, "late");
    alice.pull(&mut phone);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export();
    relay.connect(&mut [&mut laptop, &mut alice]);
    assert_eq!(alice.get_late_texts(group), ["late"]);
}

#[test]
fn saved_grant_stands_after_a_stale_removal_and_a_stale_leave_of_its_author() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    relay.connect(&mut [&mut alice]);
    add_member(relay, group, &mut phone, &mut carol, Role::Member);
    leave_group(&mut laptop, group);
    laptop.export().into_iter().for_each(|envelope| relay.store(envelope));
    alice.remove(group, &mut phone);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(alice.get_member_names(group), ["alice", "carol"]);
}

#[test]
fn second_exported_revocation_by_a_removed_user_marks_no_saved_message() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut phone]);
    let mut laptops = ["laptop", "tablet"].map(|name| link_device(relay, &mut phone, name));
    save_text(relay, group, &mut phone, "saved");
    alice.remove(group, &mut phone);
    relay.connect(&mut [&mut alice]);
    phone.send_text(group, "late");
    alice.pull(&mut phone);
    for laptop in &mut laptops {
        laptop.revoke_device(phone.get_device_id()).unwrap();
        laptop.export();
    }
    for laptop in &mut laptops {
        relay.connect(&mut [laptop, &mut alice]);
        assert_eq!(alice.get_late_texts(group), ["late"]);
    }
}
