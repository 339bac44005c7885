//! Decisions and successions whose authors have queued drafts, files or only part of the history.

use super::*;

#[track_caller]
fn check_reads_nothing(relay: &Relay, group: GroupId, excluded: &mut Peer) {
    excluded.deliver(relay.envelopes.clone());
    assert_eq!(excluded.get_texts(group), NO_TEXTS);
}

#[test]
fn draft_after_a_stale_grant_is_not_sealed_for_a_user_whose_removal_was_saved() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob, mut mallory] =
        ["alice", "admin", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    add_member(relay, group, &mut admin, &mut mallory, Role::Member);
    admin.remove(group, &mut mallory);
    relay.connect(&mut [&mut admin]);
    alice.remove(group, &mut admin);
    alice.add_members(group, &[mallory.get_contact()], Role::Member).unwrap();
    save_text(relay, group, &mut alice, "secret");
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_texts(group), ["secret"]);
    check_reads_nothing(relay, group, &mut mallory);
}

#[test]
fn successor_does_not_readmit_a_user_that_the_last_admin_has_removed() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut carol, mut mallory] =
        ["alice", "bob", "carol", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol, &mut mallory]);
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    relay.connect(&mut [&mut alice]);
    phone.remove(group, &mut mallory);
    relay.connect(&mut [&mut phone]);
    for admin in [&mut alice, &mut laptop] {
        leave_group(admin, group);
        admin.export();
    }
    relay.connect(&mut [&mut alice, &mut laptop, &mut carol]);
    save_text(relay, group, &mut carol, "secret");
    let details = carol.get_group(group).unwrap();
    assert!(has_admin(&mut carol, group) && details.dropped_users.is_empty(), "{details:?}");
    check_reads_nothing(relay, group, &mut mallory);
}

#[test]
fn successor_restores_the_joiners_of_the_last_admin_with_their_messages() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone, mut carol, mut dave, mut erin] =
        ["alice", "bob", "carol", "dave", "erin"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol, &mut erin]);
    add_member(relay, group, &mut alice, &mut phone, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut phone, &mut dave, Role::Member);
    save_text(relay, group, &mut dave, "saved");
    for admin in [&mut alice, &mut laptop] {
        leave_group(admin, group);
        admin.export();
    }
    relay.connect(&mut [&mut alice, &mut laptop]);
    save_text(relay, group, &mut erin, "between");
    relay.connect(&mut [&mut carol, &mut dave, &mut erin]);
    assert_eq!(dave.get_texts(group), ["saved"]);
    let successor =
        if list_admin_names(&mut dave, group) == ["carol"] { &mut carol } else { &mut erin };
    assert_eq!(successor.restore_absent_users(group).unwrap(), [dave.get_user_id()]);
    relay.connect(&mut [successor, &mut dave]);
    assert_eq!(dave.get_texts(group), ["saved", "between"]);
    assert_eq!(erin.get_late_texts(group), NO_TEXTS);
}

#[test]
fn saved_grants_stand_when_a_file_with_them_reaches_a_sibling_of_the_remover() {
    let relay = &mut Relay::default();
    let [mut phone, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut []);
    add_member(relay, group, &mut phone, &mut admin, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut admin, &mut carol, Role::Member);
    save_text(relay, group, &mut carol, "saved");
    phone.remove(group, &mut admin);
    phone.import(carol.export()).unwrap();
    let mut phone = phone.restart("restarted");
    phone.finish_work();
    laptop.import(phone.export()).unwrap();
    laptop.finish_work();
    phone.import(laptop.export()).unwrap();
    relay.connect(&mut [&mut phone, &mut laptop, &mut carol]);
    assert_eq!(phone.get_member_names(group), ["alice", "carol"]);
    assert_eq!(phone.get_late_texts(group), NO_TEXTS);
}

#[test]
fn closed_group_stays_closed_when_a_stale_laptop_revokes_the_phone_that_closed_it() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut bob]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    save_text(relay, group, &mut phone, "saved");
    phone.leave_group(group, &LeaveOptions { close: true, ..LeaveOptions::default() }).unwrap();
    relay.connect(&mut [&mut phone, &mut bob]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    laptop.export();
    relay.connect(&mut [&mut laptop, &mut bob]);
    assert!(bob.get_group_summary(group).unwrap().is_closed);
    assert_eq!(bob.get_late_texts(group), NO_TEXTS);
}

#[test]
fn stale_removal_and_resignation_keep_the_joiner_of_a_newly_promoted_admin() {
    let relay = &mut Relay::default();
    let [mut phone, mut senior, mut junior, mut other, mut joiner] =
        ["alice", "senior", "junior", "other", "joiner"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut [&mut senior, &mut junior, &mut other]);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut phone, &mut senior, Role::Admin);
    add_member(relay, group, &mut senior, &mut joiner, Role::Member);
    save_text(relay, group, &mut joiner, "saved");
    // The rotation gives the next promotion a higher epoch.
    laptop.remove(group, &mut other);
    laptop.set_role(group, junior.get_user_id(), Role::Admin).unwrap();
    laptop.export();
    laptop.remove(group, &mut senior);
    let user_id = laptop.get_user_id();
    laptop.set_role(group, user_id, Role::Member).unwrap();
    relay.connect(&mut [&mut laptop, &mut junior, &mut phone, &mut joiner]);
    assert_eq!(junior.get_texts(group), ["saved"]);
    assert_eq!(junior.get_late_texts(group), NO_TEXTS);
    assert_eq!(junior.get_member_names(group), ["alice", "joiner", "junior"]);
    assert_eq!(get_membership(&mut joiner, group), Membership::Member);
}

#[test]
fn member_that_imports_its_stale_removal_gets_the_messages_that_were_saved_before() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut dana] = ["alice", "admin", "dana"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut dana]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    let texts = ["first", "second", "third"];
    for text in texts {
        add_member(relay, group, &mut alice, &mut Peer::create_user(text), Role::Member);
        save_text(relay, group, &mut alice, text);
    }
    admin.remove(group, &mut dana);
    dana.pull(&mut admin);
    relay.connect(&mut [&mut admin, &mut dana]);
    assert_eq!(dana.get_texts(group), texts);
}

#[test]
fn final_cutoff_covers_the_saved_messages_of_a_joiner_that_its_ratification_has_missed() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    add_member(relay, group, &mut admin, &mut carol, Role::Member);
    save_text(relay, group, &mut carol, "saved");
    alice.remove(group, &mut admin);
    // As in a partition, the sync brings no event and confirms no history.
    for _ in 0..3 {
        alice.mark_synced(group);
        alice.finish_work();
    }
    alice.deliver(relay.envelopes.iter().filter(|event| event.topic() == group).cloned().collect());
    assert_eq!(alice.get_texts(group), ["saved"]);
    assert_eq!(alice.get_late_texts(group), NO_TEXTS);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_member_names(group), ["alice"]);
    carol.send_text(group, "late");
    alice.pull(&mut carol);
    assert_eq!(alice.get_texts(group), ["saved", "late"]);
    assert_eq!(alice.get_late_texts(group), ["late"]);
}
