//! Calls that follow a queued change, or that a catch-up overtakes.

use hoska_device::sync::store::{LookupOutcome, SyncStore};
use hoska_device::text::parse_contacts;

use super::lost_phones::check_is_excluded;
use super::*;

fn queue_addition(admin: &mut Peer, group: GroupId, contacts: &[String], role: Role) {
    let admission = admin.prepare_addition(group, contacts).unwrap();
    admin.admit_members(group, &admission, role).unwrap();
}

fn get_invitee_status(admin: &mut Peer, group: Option<GroupId>, user: &mut Peer) -> InviteeStatus {
    let list = parse_contacts(&user.get_contact()).unwrap();
    admin.review_contacts(group, list).unwrap().people[0].status
}

/// Returns a group, its admins alice and bob, and dana, who is no member.
fn create_admins(relay: &mut Relay) -> (GroupId, [Peer; 3]) {
    let [mut alice, mut bob, dana] = ["alice", "bob", "dana"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    (group, [alice, bob, dana])
}

#[test]
fn removal_of_a_queued_user_ends_the_grant_of_another_admin() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut dana]) = create_admins(relay);
    queue_addition(&mut bob, group, &[dana.get_contact()], Role::Member);
    add_member(relay, group, &mut alice, &mut dana, Role::Member);
    bob.remove(group, &mut dana);
    check_is_excluded(relay, group, &mut bob, &mut dana);
}

#[test]
fn user_who_was_removed_while_queued_counts_as_removed() {
    let relay = &mut Relay::default();
    let (group, [_, mut bob, mut dana]) = create_admins(relay);
    queue_addition(&mut bob, group, &[dana.get_contact()], Role::Member);
    bob.remove(group, &mut dana);
    let mut bob = bob.restart("restarted");
    for group in [Some(group), None] {
        assert_eq!(get_invitee_status(&mut bob, group, &mut dana), InviteeStatus::Removed);
    }
    queue_addition(&mut bob, group, &[dana.get_contact()], Role::Member);
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_member_names(group), ["alice", "bob", "dana"]);
}

#[test]
fn addition_fails_once_if_a_catch_up_shows_a_removal_after_the_user_was_chosen() {
    for is_reviewed in [true, false] {
        let relay = &mut Relay::default();
        let (group, [mut alice, mut bob, mut dana]) = create_admins(relay);
        add_member(relay, group, &mut alice, &mut dana, Role::Member);
        alice.remove(group, &mut dana);
        let contacts = [dana.get_contact()];
        let early_admission = match is_reviewed {
            true => {
                assert_eq!(
                    get_invitee_status(&mut bob, Some(group), &mut dana),
                    InviteeStatus::New
                );
                None
            }
            false => Some(bob.prepare_addition(group, &contacts).unwrap()),
        };
        relay.connect(&mut [&mut alice, &mut bob]);
        let admission =
            early_admission.unwrap_or_else(|| bob.prepare_addition(group, &contacts).unwrap());
        let error = bob.admit_members(group, &admission, Role::Member).unwrap_err();
        assert!(error.to_string().contains("a removal or leave of dana"), "{error}");
        queue_addition(&mut bob, group, &contacts, Role::Member);
        relay.connect(&mut [&mut bob]);
        assert_eq!(bob.get_member_names(group), ["alice", "bob", "dana"]);
    }
}

#[test]
fn reviewed_addition_fails_if_a_catch_up_shows_a_removal_from_another_group() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut dana]) = create_admins(relay);
    let other_group = create_group(relay, &mut bob, &mut []);
    add_member(relay, group, &mut alice, &mut dana, Role::Member);
    alice.remove(group, &mut dana);
    assert_eq!(get_invitee_status(&mut bob, Some(other_group), &mut dana), InviteeStatus::New);
    relay.connect(&mut [&mut alice, &mut bob]);
    let admission = bob.prepare_addition(other_group, &[dana.get_contact()]).unwrap();
    assert!(bob.admit_members(other_group, &admission, Role::Member).is_err());
}

#[test]
fn removal_fails_the_queued_addition_of_a_sibling() {
    for is_everywhere in [true, false] {
        let relay = &mut Relay::default();
        let (group, [_, mut phone, mut dana]) = create_admins(relay);
        let other_group = create_group(relay, &mut phone, &mut []);
        let mut laptop = link_device(relay, &mut phone, "laptop");
        let contacts = [dana.get_contact(), Peer::create_user("carol").get_contact()];
        for group in [group, other_group] {
            queue_addition(&mut laptop, group, &contacts, Role::Member);
        }
        if is_everywhere {
            phone.remove_user(dana.get_user_id()).unwrap();
        } else {
            queue_addition(&mut phone, group, &contacts[..1], Role::Member);
            phone.remove(group, &mut dana);
        }
        relay.connect(&mut [&mut phone]);
        relay.connect(&mut [&mut laptop]);
        assert_eq!(laptop.get_member_names(group), ["alice", "bob", "carol"]);
        assert!(laptop.get_group(group).unwrap().queued_changes[0].error.is_some());
        assert_eq!(get_invitee_status(&mut laptop, Some(group), &mut dana), InviteeStatus::Removed);
        assert_eq!(laptop.get_member_names(other_group).contains(&"dana".into()), !is_everywhere);
    }
}

#[test]
fn queued_addition_does_not_cancel_an_earlier_removal_from_all_groups() {
    for is_cancelled in [true, false] {
        let relay = &mut Relay::default();
        let (group, [mut alice, mut bob, mut dana]) = create_admins(relay);
        add_member(relay, group, &mut alice, &mut dana, Role::Member);
        bob.remove_user(dana.get_user_id()).unwrap();
        bob.queue_draft(group, build_message("secret"));
        queue_addition(&mut bob, group, &[dana.get_contact()], Role::Member);
        bob.queue_draft(group, build_message("later"));
        if is_cancelled {
            bob.cancel_addition(group, dana.get_user_id(), false).unwrap();
        }
        relay.connect(&mut [&mut bob, &mut dana]);
        assert_eq!(dana.get_texts(group), Vec::from_iter((!is_cancelled).then_some("later")));
    }
}

#[test]
fn demotion_of_a_queued_admin_ends_the_promotion_of_another_admin() {
    for (is_member, is_promoted_again) in [(true, false), (false, false), (true, true)] {
        let relay = &mut Relay::default();
        let (group, [mut alice, mut bob, mut dana]) = create_admins(relay);
        if is_member {
            add_member(relay, group, &mut bob, &mut dana, Role::Member);
            relay.connect(&mut [&mut alice]);
        }
        add_member(relay, group, &mut alice, &mut dana, Role::Admin);
        queue_addition(&mut bob, group, &[dana.get_contact()], Role::Admin);
        bob.set_role(group, dana.get_user_id(), Role::Member).unwrap();
        if is_promoted_again {
            bob.set_role(group, dana.get_user_id(), Role::Admin).unwrap();
        }
        relay.connect(&mut [&mut bob.restart("restarted"), &mut alice]);
        assert_eq!(alice.get_member_names(group), ["alice", "bob", "dana"]);
        assert_eq!(list_admin_names(&mut alice, group).contains(&"dana".into()), is_promoted_again);
    }
}

#[test]
fn role_change_keeps_the_new_device_of_a_queued_contact() {
    for role in [Role::Member, Role::Admin] {
        let relay = &mut Relay::default();
        let (group, [_, mut bob, mut dana]) = create_admins(relay);
        add_member(relay, group, &mut bob, &mut dana, Role::Member);
        dana.link_sibling("tablet");
        assert_eq!(get_invitee_status(&mut bob, Some(group), &mut dana), InviteeStatus::Updated);
        queue_addition(&mut bob, group, &[dana.get_contact()], Role::Admin);
        bob.set_role(group, dana.get_user_id(), role).unwrap();
        relay.connect(&mut [&mut bob]);
        assert_eq!(get_invitee_status(&mut bob, Some(group), &mut dana), InviteeStatus::Unchanged);
    }
}

#[test]
fn queued_rename_fails_after_another_rename() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, _]) = create_admins(relay);
    bob.request_rename(group, "Old").unwrap();
    alice.request_rename(group, "New").unwrap();
    relay.connect(&mut [&mut alice]);
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_group_summary(group).unwrap().name, "New");
    assert!(bob.get_group(group).unwrap().queued_rename.unwrap().error.is_some());
    bob.request_rename(group, "Old").unwrap();
    relay.connect(&mut [&mut bob, &mut alice]);
    assert_eq!(alice.get_group_summary(group).unwrap().name, "Old");
}

#[test]
fn restore_fails_the_leave_behind_a_queued_addition() {
    let relay = &mut Relay::default();
    let (group, [_, mut bob, mut dana]) = create_admins(relay);
    queue_addition(&mut bob, group, &[dana.get_contact()], Role::Member);
    leave_group(&mut bob, group);
    let mut restored = bob.restore_backup("restored");
    relay.connect(&mut [&mut restored]);
    assert_eq!(get_membership(&mut restored, group), Membership::Member);
    let changes = restored.get_group(group).unwrap().queued_changes;
    assert_eq!(changes.iter().filter(|change| change.error.is_some()).count(), 2);
}

#[test]
fn demoted_user_of_a_queued_addition_gets_the_later_drafts() {
    let relay = &mut Relay::default();
    let (group, [_, mut bob, mut dana]) = create_admins(relay);
    let contacts = [Peer::create_user("carol").get_contact(), dana.get_contact()];
    queue_addition(&mut bob, group, &contacts, Role::Admin);
    bob.queue_draft(group, build_message("later"));
    bob.request_rename(group, "Depot").unwrap();
    bob.set_role(group, dana.get_user_id(), Role::Member).unwrap();
    relay.connect(&mut [&mut bob, &mut dana]);
    assert_eq!(dana.get_texts(group), ["later"]);
}

#[test]
fn second_leave_does_not_keep_the_first_successor() {
    for is_promoted in [false, true] {
        let relay = &mut Relay::default();
        let [mut alice, mut bob, mut dana] = ["alice", "bob", "dana"].map(Peer::create_user);
        let group = create_group(relay, &mut alice, &mut [&mut bob, &mut dana]);
        if is_promoted {
            alice.set_role(group, bob.get_user_id(), Role::Admin).unwrap();
        }
        for successor in [bob.get_user_id(), dana.get_user_id()].map(Some) {
            alice
                .leave_group(group, &LeaveOptions { successor, ..LeaveOptions::default() })
                .unwrap();
        }
        relay.connect(&mut [&mut alice, &mut dana]);
        let expected: &[&str] = if is_promoted { &["bob", "dana"] } else { &["dana"] };
        assert_eq!(list_admin_names(&mut dana, group), expected);
    }
}

#[test]
fn admin_cannot_demote_itself_while_its_rename_or_removal_is_queued() {
    for is_rename in [true, false] {
        let relay = &mut Relay::default();
        let (group, [_, mut bob, mut dana]) = create_admins(relay);
        match is_rename {
            true => bob.request_rename(group, "Depot").unwrap(),
            false => drop(bob.remove_user(dana.get_user_id()).unwrap()),
        }
        let user_id = bob.get_user_id();
        assert!(bob.set_role(group, user_id, Role::Member).is_err());
        relay.connect(&mut [&mut bob]);
        bob.set_role(group, user_id, Role::Member).unwrap();
    }
}

#[test]
fn removal_from_all_groups_ends_the_unpublished_grant_of_a_sibling() {
    for is_creation in [true, false] {
        let relay = &mut Relay::default();
        let (mut group, [_, mut phone, mut dana]) = create_admins(relay);
        let mut laptop = link_device(relay, &mut phone, "laptop");
        let contacts = vec![dana.get_contact()];
        match is_creation {
            true => {
                group = laptop.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap()
            }
            false => laptop.add_members(group, &contacts, Role::Member).unwrap(),
        }
        laptop.queue_draft(group, build_message("draft"));
        phone.remove_user(dana.get_user_id()).unwrap();
        relay.connect(&mut [&mut phone]);
        laptop.deliver(relay.envelopes.clone());
        let mut laptop = laptop.restart("restarted");
        relay.connect(&mut [&mut laptop, &mut phone]);
        save_text(relay, group, &mut phone, "secret");
        dana.deliver(relay.envelopes.clone());
        assert_eq!(dana.get_texts(group), NO_TEXTS);
        let changes = laptop.get_group(group).unwrap().queued_changes;
        let failures = Vec::from_iter(changes.iter().map(|it| (it.user_id, it.error.is_some())));
        assert_eq!(failures, [(dana.get_user_id(), true)], "is_creation = {is_creation}");

        add_member(relay, group, &mut laptop, &mut dana, Role::Member);
        relay.connect(&mut [&mut laptop, &mut phone, &mut dana]);
        assert_eq!(get_membership(&mut dana, group), Membership::Member);
    }
}

#[test]
fn sibling_does_not_repeat_a_removal_that_has_ended_its_grant() {
    for is_group_known in [true, false] {
        let relay = &mut Relay::default();
        let (_, [_, mut phone, mut dana]) = create_admins(relay);
        let mut laptop = link_device(relay, &mut phone, "laptop");
        let group = create_group(relay, &mut laptop, &mut [&mut dana]);
        if is_group_known {
            relay.connect(&mut [&mut phone]);
        }
        phone.remove_user(dana.get_user_id()).unwrap();
        relay.connect(&mut [&mut phone]);
        add_member(relay, group, &mut phone, &mut dana, Role::Member);
        if is_group_known {
            // The notice overtakes the removal.
            let inbox = laptop.get_inbox();
            laptop.deliver(
                relay.envelopes.iter().filter(|it| it.topic() == inbox).cloned().collect(),
            );
            laptop.finish_sync(group);
        }
        relay.connect(&mut [&mut laptop, &mut phone, &mut dana]);
        assert_eq!(phone.get_member_names(group), ["bob", "dana"]);
    }
}

#[test]
fn offline_creation_invites_nobody_before_the_inbox_is_synced() {
    let [mut alice, mut dana] = ["alice", "dana"].map(Peer::create_user);
    alice.link_sibling("phone");
    let contacts = vec![dana.get_contact()];
    let group = alice.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    alice.finish_lookups(&[(dana.get_user_id(), LookupOutcome::Complete)].into()).unwrap();
    let has_invitation = |peer: &mut Peer| peer.list_notified_inboxes().contains(&dana.get_inbox());
    assert!(!has_invitation(&mut alice));
    alice.finish_sync(group);
    assert!(has_invitation(&mut alice));
}

#[test]
fn restored_changes_that_were_made_and_reversed_are_not_shown_as_failed() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut dana]) = create_admins(relay);
    queue_addition(&mut bob, group, &[dana.get_contact()], Role::Member);
    bob.request_rename(group, "Depot").unwrap();
    let mut restored = bob.restore_backup("restored");
    relay.connect(&mut [&mut bob, &mut alice]);
    alice.remove(group, &mut dana);
    alice.request_rename(group, "Food").unwrap();
    relay.connect(&mut [&mut alice, &mut restored]);
    let details = restored.get_group(group).unwrap();
    assert_eq!((details.queued_changes, details.queued_rename), (Vec::new(), None));
    assert_eq!(details.summary.restored_count, 0);
}

#[test]
fn queued_leave_of_a_direct_conversation_is_made_after_the_other_user_has_left() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let new_group =
        NewGroup { direct: true, contacts: vec![bob.get_contact()], ..NewGroup::default() };
    let group = alice.create_group(&new_group).unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    let id = alice.queue_draft(group, build_message("last"));
    leave_group(&mut alice, group);
    let admission = alice.prepare_group(&new_group).unwrap();
    let reused_group = alice.reuse_direct_group(&new_group, &admission).unwrap();
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut bob, &mut alice]);
    assert_eq!(alice.get_operation(id).unwrap().state, OperationState::Failed);
    assert_eq!((get_membership(&mut alice, group), reused_group), (Membership::Removed, None));
}

#[test]
fn former_member_holds_no_later_key_and_can_be_added_again() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, _]) = create_admins(relay);
    leave_group(&mut bob, group);
    relay.connect(&mut [&mut bob]);
    save_text(relay, group, &mut alice, "secret");
    alice.request_rename(group, "Depot").unwrap();
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(bob.get_status().unwrap().held, 0);
    add_member(relay, group, &mut alice, &mut bob, Role::Member);
    save_text(relay, group, &mut alice, "later");
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_texts(group), ["later"]);
}

#[test]
fn removal_by_a_revoked_sibling_ends_an_unsaved_grant_until_the_inbox_is_synced() {
    for is_saved_first in [true, false] {
        let relay = &mut Relay::default();
        let [mut laptop, mut dana] = ["alice", "dana"].map(Peer::create_user);
        let mut phone = link_device(relay, &mut laptop, "phone");
        let contacts = vec![dana.get_contact()];
        let group = laptop.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
        laptop.revoke_device(phone.get_device_id()).unwrap();
        let mut laptop = laptop.restart("restarted");
        if !is_saved_first {
            relay.connect(&mut [&mut laptop]);
        }
        phone.remove_user(dana.get_user_id()).unwrap();
        phone.export().into_iter().for_each(|envelope| relay.store(envelope));
        relay.connect(&mut [&mut laptop]);
        assert_eq!(laptop.get_member_names(group).contains(&"dana".into()), !is_saved_first);
    }
}

#[test]
fn sibling_does_not_make_a_removal_that_its_sender_was_not_permitted_to() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut phone, mut dana]) = create_admins(relay);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    add_member(relay, group, &mut laptop, &mut dana, Role::Member);
    for role in [Role::Member, Role::Admin] {
        relay.connect(&mut [&mut alice, &mut phone]);
        alice.set_role(group, phone.get_user_id(), role).unwrap();
        relay.connect(&mut [&mut alice, &mut phone]);
        if role == Role::Member {
            assert_eq!(phone.remove_user(dana.get_user_id()).unwrap(), []);
        }
    }
    relay.connect(&mut [&mut laptop]);
    assert_eq!(laptop.get_member_names(group), ["alice", "bob", "dana"]);
}
