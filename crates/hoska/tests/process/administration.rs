//! Handovers, roles, names and closures, and their feed entries.

use hoska_device::model::*;
use serde_json::json;

use crate::support::command::{run_command, run_json, run_with_input};
use crate::support::{DeviceExt, Fixture, ONLINE, TIMEOUT, wait_until};

#[test]
fn last_admin_hands_over_in_one_step_and_the_feed_names_each_change() {
    let fixture = Fixture::start(3);
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|it| fixture.start_user(it, ONLINE));
    let [alice_id, bob_id, carol_id] = [&alice, &bob, &carol].map(|device| device.get_user_id());
    let group_id = alice.create_group_with("Shelter", &[&bob, &carol]);
    run_command(&alice.data_directory, &["group", "leave", "Shelter"])
        .expect_failure(4, "last admin");
    run_json(&alice.data_directory, &["group", "set-role", "Shelter", "carol", "admin"]);
    run_command(&alice.data_directory, &["group", "add", "Shelter", &carol.get_contact()])
        .expect_failure(4, "already an admin");
    run_json(&alice.data_directory, &["group", "set-role", "Shelter", "carol", "member"]);
    run_json(&alice.data_directory, &["group", "leave", "Shelter", "--successor", "bob"]);

    bob.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    wait_until("alice has left", || bob.list_member_names(group_id) == ["bob", "carol"]);
    run_json(&bob.data_directory, &["group", "rename", "Shelter", "Depot"]);
    run_json(&bob.data_directory, &["group", "remove", "Depot", "carol"]);

    let events = bob.read_whole_feed().unwrap().into_iter().filter_map(|entry| entry.membership);
    let changes = events.flat_map(|MembershipEvent { actor_user_id, changes, .. }| {
        // Which device decides about an exclusion depends on timing.
        let decisions = [MembershipAction::Ratify, MembershipAction::Cutoff];
        let changes = changes.into_iter().filter(move |change| !decisions.contains(&change.action));
        changes.map(move |change| {
            json!([actor_user_id, change.action, change.user_id, change.name, change.role])
        })
    });
    let actual = Vec::from_iter(changes);
    let expected = [
        json!([alice_id, "grant", alice_id, "alice", "admin"]),
        json!([alice_id, "grant", bob_id, "bob", "member"]),
        json!([alice_id, "grant", carol_id, "carol", "member"]),
        json!([alice_id, "grant", carol_id, "carol", "admin"]),
        json!([alice_id, "demote", carol_id, null, "member"]),
        json!([alice_id, "grant", bob_id, "bob", "admin"]),
        json!([alice_id, "leave", alice_id, null, null]),
        json!([bob_id, "rename", null, "Depot", null]),
        json!([bob_id, "remove", carol_id, null, null]),
    ];
    assert!(
        actual.len() == expected.len() && expected.iter().all(|change| actual.contains(change)),
        "{actual:#?}"
    );
}

#[test]
fn last_admin_closes_the_group_unless_its_leave_is_refused() {
    let fixture = Fixture::start(3);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "last");
    bob.wait_for_text(group_id, "last");
    run_command(&bob.data_directory, &["group", "close", "Shelter"]).expect_failure(4, "admin");

    let leave = ["group", "leave", "Shelter", "--close", "--recovery-key"];
    run_with_input(&alice.data_directory, &leave, &fixture.get_recovery_key("bob"))
        .expect_failure(4, "recovery");
    assert!(!alice.get_group(group_id).unwrap().summary.is_closed);
    run_with_input(&alice.data_directory, &leave, &fixture.get_recovery_key("alice"))
        .expect_success();
    wait_until("alice has left", || bob.list_member_names(group_id) == ["bob"]);
    run_command(&bob.data_directory, &["send", "Shelter", "hello"]).expect_failure(4, "closed");
    assert!(
        run_command(&bob.data_directory, &["group", "list"]).expect_success().contains("[closed]")
    );
    assert_eq!(bob.list_texts(group_id), ["last"]);
}
