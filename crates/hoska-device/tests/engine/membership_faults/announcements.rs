//! Exclusions that a concurrently admitted device cannot open, and exported grants.

use hoska_device::Admission;

use super::*;

pub(super) fn upload_export(relay: &mut Relay, peer: &mut Peer) {
    peer.export().into_iter().for_each(|envelope| relay.store(envelope));
}

/// Checks that a draft of `sender` waits because of `announcer`, that it is sealed once `holder` has
/// connected, and that `target` never reads it.
#[track_caller]
pub(super) fn check_draft_waits(
    relay: &mut Relay,
    group: GroupId,
    announcer: UserId,
    [sender, holder, target]: [&mut Peer; 3],
) {
    relay.connect(&mut [sender]);
    let operation_id = sender.queue_draft(group, build_message("secret"));
    relay.connect(&mut [sender]);
    target.deliver([relay.envelopes.clone(), sender.export()].concat());
    assert!(!has_text(target, group, "secret"), "the target reads the message");
    let operation = sender.get_operation(operation_id).unwrap();
    assert_eq!(operation.state, OperationState::Queued);
    assert!(operation.error.unwrap().contains("was removed"));
    assert_eq!(sender.get_group(group).unwrap().blocked_by, [announcer]);

    relay.connect(&mut [holder]);
    relay.connect(&mut [sender]);
    relay.connect(&mut [holder]);
    assert!(has_text(holder, group, "secret"));
    target.deliver(relay.envelopes.clone());
    assert!(!has_text(target, group, "secret"));
}

/// Returns a group, its creator, a second admin and a member.
pub(super) fn create_group_with_two_admins(relay: &mut Relay) -> (GroupId, [Peer; 3]) {
    let [mut alice, mut bob, mut mallory] = ["alice", "bob", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    (group, [alice, bob, mallory])
}

pub(super) fn export_addition(relay: &mut Relay, group: GroupId, admin: &mut Peer) -> Peer {
    let mut joiner = Peer::create_user("joiner");
    admin.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
    upload_export(relay, admin);
    joiner
}

#[test]
fn exported_removals_bind_a_member_that_the_remover_does_not_know() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let [mut other, mut carol] = ["other", "carol"].map(Peer::create_user);
    add_member(relay, group, &mut alice, &mut other, Role::Member);
    relay.connect(&mut [&mut bob]);
    add_member(relay, group, &mut bob, &mut carol, Role::Member);
    alice.remove(group, &mut other);
    alice.remove(group, &mut mallory);
    upload_export(relay, &mut alice);
    relay.connect(&mut [&mut carol]);
    let mut carol = carol.restart("restarted");
    check_draft_waits(relay, group, alice.get_user_id(), [&mut carol, &mut bob, &mut mallory]);
}

#[test]
fn saved_removal_binds_the_joiner_of_an_exported_grant_before_any_member_connects() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    add_member(relay, group, &mut alice, &mut Peer::create_user("carol"), Role::Member);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    let mut joiner = export_addition(relay, group, &mut bob);
    check_draft_waits(relay, group, alice.get_user_id(), [&mut joiner, &mut alice, &mut mallory]);
}

#[test]
fn saved_leave_binds_the_joiner_of_an_exported_grant() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    add_member(relay, group, &mut alice, &mut Peer::create_user("carol"), Role::Member);
    relay.connect(&mut [&mut mallory]);
    leave_group(&mut mallory, group);
    relay.connect(&mut [&mut mallory]);
    let mut joiner = export_addition(relay, group, &mut bob);
    check_draft_waits(relay, group, mallory.get_user_id(), [&mut joiner, &mut alice, &mut mallory]);
}

#[test]
fn removal_by_a_device_that_the_joiner_does_not_know_binds_it() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut alice, "laptop");
    laptop.remove(group, &mut mallory);
    relay.connect(&mut [&mut laptop]);
    let mut joiner = export_addition(relay, group, &mut bob);
    check_draft_waits(relay, group, alice.get_user_id(), [&mut joiner, &mut alice, &mut mallory]);
}

#[test]
fn removal_by_an_admin_that_the_joiner_does_not_know_binds_it() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let mut erin = Peer::create_user("erin");
    add_member(relay, group, &mut alice, &mut Peer::create_user("carol"), Role::Member);
    add_member(relay, group, &mut alice, &mut erin, Role::Admin);
    erin.remove(group, &mut mallory);
    relay.connect(&mut [&mut erin]);
    let mut joiner = export_addition(relay, group, &mut bob);
    check_draft_waits(relay, group, alice.get_user_id(), [&mut joiner, &mut alice, &mut mallory]);
}

#[test]
fn removal_by_a_device_that_is_revoked_afterwards_binds_the_joiner() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.remove(group, &mut mallory);
    relay.connect(&mut [&mut phone]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    let mut joiner = export_addition(relay, group, &mut bob);
    check_draft_waits(relay, group, phone.get_user_id(), [&mut joiner, &mut laptop, &mut mallory]);
}

#[test]
#[should_panic(expected = "the draft is not sealed")]
fn draft_is_sealed_although_no_holder_of_an_announced_key_returns() {
    let relay = &mut Relay::default();
    let (group, mut carol, ..) = block_last_member(relay);
    relay.connect(&mut [&mut carol]);
    assert!(carol.find_send_warning(group).unwrap().is_some());
    assert_eq!(carol.get_texts(group), ["secret"], "the draft is not sealed");
}

#[test]
fn removal_binds_a_joiner_that_has_the_revocation_of_its_author_before_any_key_carries_it() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    phone.remove(group, &mut mallory);
    relay.connect(&mut [&mut phone]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    let mut joiner = export_addition(relay, group, &mut bob);
    joiner.create_group_with(&mut [&mut laptop]);
    relay.connect(&mut [&mut joiner]);
    save_text(relay, group, &mut joiner, "secret");
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_texts(group), NO_TEXTS);
}

#[test]
fn unopened_promotion_alone_delays_no_message() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, _]) = create_group_with_two_admins(relay);
    add_member(relay, group, &mut alice, &mut Peer::create_user("carol"), Role::Member);
    add_member(relay, group, &mut alice, &mut Peer::create_user("erin"), Role::Admin);
    let mut joiner = export_addition(relay, group, &mut bob);
    relay.connect(&mut [&mut joiner]);
    save_text(relay, group, &mut joiner, "help");
    assert_eq!(joiner.get_texts(group), ["help"]);
}

#[test]
fn announcement_of_a_removed_member_delays_no_message() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let mut carol = Peer::create_user("carol");
    alice.remove(group, &mut bob);
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    export_addition(relay, group, &mut bob);
    bob.remove(group, &mut mallory);
    upload_export(relay, &mut bob);
    save_text(relay, group, &mut carol, "help");
    assert_eq!(carol.get_texts(group), ["help"]);
}

#[test]
fn file_of_any_earlier_member_ends_the_wait() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let mut frank = Peer::create_user("frank");
    add_member(relay, group, &mut alice, &mut frank, Role::Member);
    relay.connect(&mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut Peer::create_user("carol"), Role::Member);
    alice.remove(group, &mut mallory);
    let mut joiner = export_addition(relay, group, &mut bob);
    joiner.deliver([bob.export(), alice.export()].concat());
    joiner.queue_draft(group, build_message("secret"));
    frank.pull(&mut joiner);
    assert_eq!(frank.get_texts(group), NO_TEXTS);
    joiner.pull(&mut frank);
    frank.pull(&mut joiner);
    assert_eq!(frank.get_texts(group), ["secret"]);
}

/// Returns a group, a member whose draft waits for the key of an exported leave, the two former members
/// who can open that key, and the user who was removed before it.
fn block_last_member(relay: &mut Relay) -> (GroupId, Peer, [Peer; 2], Peer) {
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let mut carol = Peer::create_user("carol");
    add_member(relay, group, &mut alice, &mut carol, Role::Admin);
    leave_group(&mut alice, group);
    relay.connect(&mut [&mut alice, &mut carol]);
    bob.remove(group, &mut mallory);
    leave_group(&mut bob, group);
    upload_export(relay, &mut bob);
    relay.connect(&mut [&mut carol]);
    carol.queue_draft(group, build_message("secret"));
    assert_eq!(carol.get_group(group).unwrap().blocked_by, [bob.get_user_id()]);
    (group, carol, [alice, bob], mallory)
}

#[test]
fn former_member_that_connects_later_ends_the_wait() {
    for holder_index in 0..2 {
        let relay = &mut Relay::default();
        let (group, mut carol, mut leavers, mallory) = block_last_member(relay);
        relay.connect(&mut [&mut carol]);
        let event_count = relay.envelopes.len();
        let mut carol = carol.restart("restarted");
        relay.connect(&mut [&mut carol]);
        assert_eq!(relay.envelopes.len(), event_count, "the request is repeated");

        relay.connect(&mut [&mut leavers[holder_index]]);
        relay.connect(&mut [&mut carol]);
        assert_eq!(carol.get_texts(group), ["secret"]);
        for mut former_member in leavers.into_iter().chain([mallory]) {
            former_member.deliver(relay.envelopes.clone());
            assert_eq!(former_member.get_texts(group), NO_TEXTS);
        }
    }
}

#[test]
fn member_requests_a_key_for_a_joiner_that_its_holder_does_not_know() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let [mut carol, mut dave] = ["carol", "dave"].map(Peer::create_user);
    add_member(relay, group, &mut alice, &mut carol, Role::Admin);
    leave_group(&mut alice, group);
    relay.connect(&mut [&mut alice, &mut carol]);
    add_member(relay, group, &mut carol, &mut dave, Role::Member);
    bob.remove(group, &mut mallory);
    leave_group(&mut bob, group);
    upload_export(relay, &mut bob);
    save_text(relay, group, &mut dave, "secret");
    assert_eq!(dave.get_texts(group), NO_TEXTS);
    relay.connect(&mut [&mut alice, &mut carol, &mut dave]);
    assert_eq!(carol.get_texts(group), ["secret"]);
}

#[test]
fn file_of_a_former_member_ends_the_wait() {
    let (group, mut carol, [mut alice, _], _) = block_last_member(&mut Relay::default());
    alice.pull(&mut carol);
    carol.pull(&mut alice.restart("restarted"));
    carol.export();
    assert_eq!(carol.get_texts(group), ["secret"]);
}

#[test]
fn former_member_shares_no_key_with_a_removed_user() {
    let relay = &mut Relay::default();
    let (group, mut carol, [mut alice, _], mut mallory) = block_last_member(relay);
    let keys = relay.envelopes.iter().filter(|envelope| envelope.key_seal().is_some());
    let key_ids = Vec::from_iter(keys.map(hoska_wire::Envelope::id));
    for contact in [mallory.get_contact(), carol.get_contact()] {
        let hoska_group::Contact { log, .. } = contact.parse().unwrap();
        let request = hoska_group::Notice::KeyRequest { group, log, key_ids: key_ids.clone() };
        relay.store(mallory.seal_notice(&mut alice, &request));
        relay.connect(&mut [&mut alice]);
    }
    assert_eq!(alice.get_member_names(group), ["carol"]);
    mallory.deliver(relay.envelopes.clone());
    assert_eq!(mallory.get_member_names(group), ["bob", "carol"]);
}

#[test]
fn saved_revocation_binds_the_joiner_of_an_exported_grant() {
    let relay = &mut Relay::default();
    let (group, [mut phone, mut bob, _]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    let mut joiner = export_addition(relay, group, &mut bob);
    relay.connect(&mut [&mut joiner]);
    lost_phones::check_is_excluded(relay, group, &mut joiner, &mut phone);
}

/// Returns a device whose revocation is saved, and its contact from before that.
fn create_revoked_device(relay: &mut Relay) -> (Peer, String) {
    let mut phone = Peer::create_user("carol");
    let contact = phone.get_contact();
    let mut laptop = link_device(relay, &mut phone, "laptop");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop]);
    (phone, contact)
}

#[test]
fn saved_revocation_binds_a_member_right_after_an_exported_addition() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, _]) = create_group_with_two_admins(relay);
    let (mut phone, contact) = create_revoked_device(relay);
    alice.admit_members(group, &Admission::parse(&[contact]).unwrap(), Role::Member).unwrap();
    upload_export(relay, &mut alice);
    lost_phones::check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn saved_revocation_binds_the_members_of_an_exported_group() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let (mut phone, contact) = create_revoked_device(relay);
    let contacts = vec![contact, bob.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    upload_export(relay, &mut alice);
    bob.pull(&mut alice);
    lost_phones::check_is_excluded(relay, group, &mut bob, &mut phone);
}

#[test]
fn exported_addition_by_a_stale_sibling_of_a_former_admin_gives_no_earlier_message() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut phone, _]) = create_group_with_two_admins(relay);
    let (mut laptop, user_id) = (link_device(relay, &mut phone, "laptop"), phone.get_user_id());
    phone.set_role(group, user_id, Role::Member).unwrap();
    save_text(relay, group, &mut phone, "secret");
    let mut joiner = export_addition(relay, group, &mut laptop);
    relay.connect(&mut [&mut alice, &mut phone, &mut joiner]);
    assert_eq!(get_membership(&mut joiner, group), Membership::Member);
    assert_eq!(alice.get_group_summary(group).unwrap().absence_count, 1);

    save_text(relay, group, &mut alice, "welcome");
    joiner.deliver(relay.envelopes.clone());
    assert_eq!(joiner.get_texts(group), ["welcome"]);
}

#[test]
fn exported_addition_by_a_stale_sibling_of_a_leaver_gives_no_earlier_message() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut phone, mut member]) = create_group_with_two_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone]);
    save_text(relay, group, &mut member, "secret");
    let mut joiner = export_addition(relay, group, &mut laptop);
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(get_membership(&mut joiner, group), Membership::Member);
    assert_eq!(joiner.get_texts(group), NO_TEXTS);
}

#[test]
fn exported_addition_by_a_removed_admin_gives_no_earlier_message() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut admin, _]) = create_group_with_two_admins(relay);
    alice.remove(group, &mut admin);
    alice.send_text(group, "secret");
    upload_export(relay, &mut alice);
    let mut joiner = export_addition(relay, group, &mut admin);
    relay.connect(&mut [&mut alice, &mut joiner]);
    assert_eq!(get_membership(&mut joiner, group), Membership::Member);
    assert_eq!(joiner.get_texts(group), NO_TEXTS);
}
