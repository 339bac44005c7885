//! The command line says what has not happened, and why.

use hoska_device::model::*;

use crate::support::command::{run_command, run_json, run_with_input};
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, wait_until};

#[test]
fn remove_everywhere_lists_the_groups_that_keep_the_user_and_fails() {
    let fixture = Fixture::start(2);
    let [alice, bob, eve] = ["alice", "bob", "eve"].map(|name| fixture.start_user(name, OFFLINE));
    let own_id = alice.create_group_with("Shelter", &[&eve]);
    let other_id = bob.create_group_with("Depot", &[&alice, &eve]);
    alice.import_from(&bob);
    let outcome = run_command(&alice.data_directory, &["group", "remove-everywhere", "eve"]);
    outcome.expect_failure(4, &other_id.to_string()[..12]);
    assert!(outcome.stdout.contains("not an admin; ask one): Depot"), "{outcome:?}");
    assert_eq!(alice.list_member_names(own_id), ["alice"]);

    bob.remove_member(other_id, eve.get_user_id(), None).unwrap();
    alice.import_from(&bob);
    let user_id = eve.get_user_id().to_string();
    run_command(&alice.data_directory, &["group", "remove-everywhere", &user_id]).expect_success();
}

#[test]
fn group_list_shows_queued_and_failed_sends() {
    let fixture = Fixture::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    bob.import_from(&alice);
    let read = run_command(&bob.data_directory, &["read", "Shelter"]);
    assert!(read.stderr.contains("cannot read earlier ones"), "{read:?}");
    bob.send_text(group_id, "queued");
    let list_groups = || run_command(&bob.data_directory, &["group", "list"]);
    assert!(list_groups().expect_success().contains("[1 queued]"));
    alice.remove_member(group_id, bob.get_user_id(), None).unwrap();
    bob.import_from(&alice);
    let list = list_groups();
    assert!(list.stdout.contains("[1 FAILED]") && list.stderr.contains("hoska outbox"), "{list:?}");
    let show = run_command(&bob.data_directory, &["group", "show", "Shelter"]);
    assert!(show.stderr.contains("Only an admin can add you again"), "{show:?}");
}

#[test]
fn revocation_recommends_a_reset_and_is_shown_to_readers_and_to_its_target() {
    let fixture = Fixture::start(2);
    let laptop = fixture.start_user("alice", OFFLINE);
    let group_id = laptop.create_group_with("Shelter", &[]);
    let phone = fixture.link_sibling(&laptop, "phone");
    phone.send_text(group_id, "from the phone");
    laptop.import_from(&phone);
    let phone_id = phone.get_device_id().to_string();
    let revoke = run_command(&laptop.data_directory, &["devices", "revoke", &phone_id]);
    assert!(revoke.stderr.contains("hoska devices reset"), "{revoke:?}");
    let messages = run_command(&laptop.data_directory, &["read", "Shelter"]).expect_success();
    assert!(messages.contains("alice (revoked device)"), "{messages}");
    phone.import_from(&laptop);
    let read = run_command(&phone.data_directory, &["read", "Shelter"]);
    assert!(read.stderr.contains("this device was revoked"), "{read:?}");
}

#[test]
fn successor_has_the_members_that_are_not_left_out() {
    let fixture = Fixture::start(2);
    let [alice, bob, eve] = ["alice", "bob", "eve"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = eve.create_group_with("Shelter", &[&alice, &bob]);
    alice.import_from(&eve);
    let arguments = ["group", "create-successor", "Shelter", "--without", "eve"];
    let created = run_json(&alice.data_directory, &arguments);
    let successor_id: GroupId = serde_json::from_value(created["group_id"].clone()).unwrap();
    bob.import_from(&alice);
    assert_eq!(bob.list_member_names(successor_id), ["alice", "bob"]);
    assert_eq!(bob.get_group(successor_id).unwrap().predecessor, Some(group_id));
}

#[test]
fn held_send_names_its_exit_and_is_labelled_once_it_leaves_unsynced() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    alice.create_group_with("Shelter", &[]);
    let run = |arguments: &[&str]| run_command(&alice.data_directory, arguments);
    run(&["group", "set-unsynced-sealing", "Shelter", "hold"]).expect_success();
    let send = run(&["send", "Shelter", "secret"]);
    assert!(send.stderr.contains("NOT GOING OUT"), "{send:?}");
    let export = run(&["export", "-"]);
    assert!(export.stderr.contains("lacks queued messages"), "{export:?}");
    let details = run(&["group", "show", "Shelter"]).expect_success();
    assert!(
        details.contains("[1 queued]") && details.contains("set-unsynced-sealing"),
        "{details}"
    );
    run(&["group", "override-lookups", "Shelter"]).expect_failure(3, "nothing waits");

    run(&["group", "set-unsynced-sealing", "Shelter", "allow"]).expect_success();
    alice.seal_drafts();
    for command in ["read", "outbox"] {
        let text = run(&[command, "Shelter"]).expect_success();
        assert!(text.contains("sent without a check for removals"), "{text}");
    }
}

#[test]
fn admin_is_prompted_to_restore_the_messages_that_a_member_has_missed() {
    let fixture = Fixture::start(3);
    let [mut alice, mut bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let dana = fixture.start_user("dana", ONLINE);
    let group_id = alice.create_group_with("Shelter", &[]);
    alice.add_members(group_id, vec![bob.get_contact()], Role::Admin).unwrap();
    bob.import_from(&alice);
    alice.remove_member(group_id, bob.get_user_id(), None).unwrap();
    alice.send_text(group_id, "missed");
    alice.seal_drafts();
    bob.restart(ONLINE).unwrap();
    bob.add_members(group_id, vec![dana.get_contact()], Role::Member).unwrap();
    bob.wait_until_all_saved();
    alice.restart(ONLINE).unwrap();
    for (device, alert) in [(&alice, "hoska group restore"), (&dana, "may have missed messages")] {
        wait_until(alert, || {
            run_command(&device.data_directory, &["status"]).stderr.contains(alert)
        });
    }
    assert!(dana.list_texts(group_id).is_empty());
    run_command(&alice.data_directory, &["group", "restore", "Shelter"]).expect_success();
    dana.wait_for_text(group_id, "missed");
}

#[test]
fn unopened_keys_are_dismissed_only_by_the_command_that_the_warning_prints() {
    let fixture = Fixture::start(2);
    let [alice, bob, eve, fay, dana] =
        ["alice", "bob", "eve", "fay", "dana"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&eve, &fay]);
    alice.add_members(group_id, vec![bob.get_contact()], Role::Admin).unwrap();
    bob.import_from(&alice);
    // The second removal is under a key that dana never gets.
    for target in [&eve, &fay] {
        bob.remove_member(group_id, target.get_user_id(), None).unwrap();
    }
    alice.add_members(group_id, vec![dana.get_contact()], Role::Admin).unwrap();
    dana.import_from(&alice);
    dana.import_from(&bob);
    dana.send_text(group_id, "help");
    let run = |arguments: &[&str]| run_command(&dana.data_directory, arguments);
    let details = run(&["group", "show", "Shelter"]).expect_success();
    assert!(details.contains(&bob.get_device_id().to_string()[..12]), "{details}");

    let warning = run(&["group", "dismiss-keys", "Shelter"]);
    warning.expect_failure(2, "may hide a removal");
    let command = warning.stderr.split('`').nth(1).unwrap();
    run(&Vec::from_iter(command.split(' ').skip(1))).expect_success();
    alice.import_from(&dana);
    assert_eq!(alice.list_texts(group_id), ["help"]);
}

#[test]
fn mark_after_an_offline_removal_is_shown_as_provisional() {
    let fixture = Fixture::start(2);
    let [alice, eve] = ["alice", "eve"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&eve]);
    eve.import_from(&alice);
    alice.remove_member(group_id, eve.get_user_id(), None).unwrap();
    alice.seal_drafts();
    eve.send_text(group_id, "late");
    alice.import_from(&eve);
    let messages = run_command(&alice.data_directory, &["read", "Shelter"]).expect_success();
    assert!(messages.contains("that can change when an admin connects"), "{messages}");
}

#[test]
fn offline_removal_and_reset_are_pending_until_relays_confirm_them() {
    let fixture = Fixture::start(3);
    let [mut alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    alice.create_group_with("Shelter", &[&bob]);
    let store = alice.data_directory.clone();
    let removal = run_command(&store, &["group", "remove", "Shelter", "bob"]);
    assert!(removal.stderr.contains("removal of \"bob\""), "{removal:?}");
    let reset = run_with_input(&store, &["devices", "reset"], &fixture.get_recovery_key("alice"));
    assert!(reset.stderr.contains("reset of your devices is PENDING"), "{reset:?}");
    alice.seal_drafts();
    assert_eq!(run_command(&store, &["status"]).stderr.matches("PENDING").count(), 2);
    alice.restart(ONLINE).unwrap();
    wait_until("nothing is pending", || {
        !run_command(&store, &["status"]).stderr.contains("PENDING")
    });
}
