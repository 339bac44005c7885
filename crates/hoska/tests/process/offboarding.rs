//! The operator off-boards a person from groups in which it is no member.

use hoska::ErrorCode;
use hoska::process::DeviceProcess;
use hoska_device::model::*;
use serde_json::{Value, json};

use crate::enrollment::{
    check_delivery, create_link, enroll_sibling, run_operator, start_applicant, start_coordinator,
    wait_for_refusal,
};
use crate::support::command::{Outcome, format_path, run_command, run_json};
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, wait_until};

fn get_user(device: &DeviceProcess) -> String {
    device.get_identity().unwrap().user_id.unwrap().to_string()
}

fn get_contact(device: &DeviceProcess) -> String {
    device.get_identity().unwrap().contact.unwrap()
}

fn create_group(creator: &DeviceProcess, name: &str, members: &[&DeviceProcess]) -> GroupId {
    let contacts = members.iter().map(|member| get_contact(member)).collect();
    let group_id = creator
        .create_group(&NewGroup { name: name.into(), contacts, ..NewGroup::default() })
        .unwrap();
    members.iter().for_each(|member| check_delivery(member, creator, group_id));
    group_id
}

fn run_status(fixture: &Fixture, user: &str) -> Outcome {
    let root = fixture.get_path("network");
    run_command(
        &root,
        &["network", "offboard-status", user, "--json", "--data-dir", format_path(&root)],
    )
}

/// Waits until the operator sees exactly these groups, and returns the exit code.
fn wait_for_states(fixture: &Fixture, user: &str, expected: &[(GroupId, &str)]) -> i32 {
    let (mut expected, mut exit_code) = (expected.to_vec(), None);
    expected.sort();
    let expected = Vec::from_iter(expected.iter().map(|(id, state)| json!([id, state])));
    wait_until(&format!("the operator sees {expected:?}"), || {
        let outcome = run_status(fixture, user);
        exit_code = outcome.exit_code;
        let status: Value = serde_json::from_str(&outcome.stdout).unwrap();
        let groups = status["groups"].as_array().unwrap().iter();
        groups.map(|group| json!([group["group_id"], group["state"]])).eq(expected.iter().cloned())
    });
    exit_code.unwrap()
}

#[test]
fn person_loses_every_credential_and_group() {
    let fixture = Fixture::start(3);
    let (amina, water) = start_coordinator(&fixture, "Amina");
    let link = create_link(&amina, &["Water", "--approve-automatically"]);
    let [eve, mut bao, carlos] =
        ["Eve", "Bao", "Carlos"].map(|it| start_applicant(&fixture, &link, it));
    [&eve, &bao, &carlos].iter().for_each(|it| check_delivery(it, &amina, water));
    run_json(&amina.data_directory, &["group", "set-role", "Water", "Carlos", "admin"]);
    let eve_laptop = enroll_sibling(&fixture, &eve, "Laptop");
    let shelter = create_group(&bao, "Shelter", &[&eve, &carlos]);
    let boats = create_group(&eve, "Boats", &[&amina, &carlos]);
    run_json(&eve.data_directory, &["group", "set-role", "Boats", "Amina", "admin"]);
    check_delivery(&eve, &amina, boats);
    check_delivery(&eve_laptop, &carlos, water);
    bao.restart(OFFLINE).unwrap();

    let user = get_user(&eve);
    run_status(&fixture, &user).expect_failure(3, "is not off-boarded");
    run_operator(&fixture, &["offboard", &get_contact(&eve)]);
    run_operator(&fixture, &["publish"]);
    [&eve, &eve_laptop].into_iter().for_each(wait_for_refusal);
    let states = [(water, "removed"), (shelter, "awaiting_admin"), (boats, "needs_successor")];
    assert_eq!(wait_for_states(&fixture, &user, &states), 6);
    let warnings = run_command(&carlos.data_directory, &["group", "list"]).stderr;
    assert!(warnings.contains("create-successor") && warnings.contains("Shelter"), "{warnings}");
    let error = amina.add_members(water, vec![get_contact(&eve)], Role::Member).unwrap_err();
    assert!(error.code == ErrorCode::NotPermitted && error.message.contains("off-boarded"));

    bao.restart(ONLINE).unwrap();
    let successor = run_json(&amina.data_directory, &["group", "create-successor", "Boats"]);
    let successor = successor["group_id"].as_str().unwrap().parse().unwrap();
    amina.close_group(boats).unwrap();
    let states = [(water, "removed"), (shelter, "removed"), (boats, "closed")];
    assert_eq!(wait_for_states(&fixture, &user, &states), 0);
    for (sender, group_id) in [(&amina, water), (&bao, shelter), (&amina, successor)] {
        check_delivery(sender, &carlos, group_id);
        let members = carlos.get_group(group_id).unwrap().members;
        assert!(members.iter().all(|member| member.name != "Eve"), "{members:?}");
    }
}

#[test]
fn credential_from_a_file_is_pending_until_it_is_revoked() {
    let fixture = Fixture::start(3);
    let amina = fixture.start_user("Amina", ONLINE);
    let file = fixture.get_path("eve.json");
    let credential = run_operator(&fixture, &["issue-credential", "--output", format_path(&file)]);
    run_json(&fixture.get_path("Eve"), &["init", "--name", "Eve", "--network", format_path(&file)]);
    let eve = fixture.start_device("Eve", ONLINE);
    let (water, user) = (create_group(&amina, "Water", &[&eve]), get_user(&eve));
    run_operator(&fixture, &["offboard", &user]);
    run_operator(&fixture, &["publish"]);
    let id = credential["credential"].as_str().unwrap();
    wait_until("the device is reported", || run_status(&fixture, &user).stdout.contains(id));
    assert_eq!(wait_for_states(&fixture, &user, &[(water, "removed")]), 6);

    run_operator(&fixture, &["offboard", &user, "--credential", "eve"]);
    run_operator(&fixture, &["publish"]);
    wait_for_refusal(&eve);
    assert_eq!(wait_for_states(&fixture, &user, &[(water, "removed")]), 0);
}

#[test]
fn addition_by_an_admin_who_has_not_heard_of_it_is_undone() {
    let fixture = Fixture::start(3);
    let [amina, mut bao, eve] = ["Amina", "Bao", "Eve"].map(|it| fixture.start_user(it, ONLINE));
    let water = create_group(&amina, "Water", &[&bao]);
    run_json(&amina.data_directory, &["group", "set-role", "Water", "Bao", "admin"]);
    check_delivery(&amina, &bao, water);
    bao.restart(OFFLINE).unwrap();
    let user = get_user(&eve);
    run_operator(&fixture, &["offboard", &user]);
    run_operator(&fixture, &["publish"]);
    run_status(&fixture, &user).expect_failure(6, "pending steps");

    bao.add_members(water, vec![get_contact(&eve)], Role::Member).unwrap();
    amina.import_from(&bao);
    wait_for_states(&fixture, &user, &[(water, "removed")]);
    assert_eq!(amina.get_group(water).unwrap().members.len(), 2);
}

#[test]
fn removal_is_not_reported_as_done_without_receipts() {
    let fixture = Fixture::start(3);
    let [mut amina, eve] = ["Amina", "Eve"].map(|it| fixture.start_user(it, ONLINE));
    let water = create_group(&amina, "Water", &[&eve]);
    amina.process.stop().unwrap();
    run_operator(&fixture, &["offboard", &get_user(&eve)]);
    let file = fixture.cluster.operator.get_network_file();
    run_json(&amina.data_directory, &["set-network", format_path(&file)]);
    amina.restart(OFFLINE).unwrap();
    let get_state = |device: &DeviceProcess| device.list_offboardings().unwrap()[0].state;
    wait_until("the group is checked", || !amina.list_offboardings().unwrap().is_empty());
    eve.import_from(&amina);
    assert_eq!(amina.get_group(water).unwrap().members.len(), 1);
    assert_eq!(get_state(&amina), OffboardingState::Removing);
    amina.restart(ONLINE).unwrap();
    wait_until("the removal is binding", || get_state(&amina) == OffboardingState::Removed);
}

#[test]
fn holder_of_a_link_off_boards_nobody() {
    let fixture = Fixture::start(3);
    let (amina, _) = start_coordinator(&fixture, "Amina");
    let mut link = create_link(&amina, &["--approve-automatically"]);
    let mut altered: hoska_group::EnrollmentLink = link.link.parse().unwrap();
    let mut directory = altered.relays.verify(&altered.id()).unwrap().clone();
    let user = amina.get_identity().unwrap().user_id.unwrap();
    directory.revoked_credentials.push(hoska_wire::credential::derive_user_tag(&user.0));
    altered.relays = directory.sign(&altered.key);
    link.link = altered.to_string();

    let bao = start_applicant(&fixture, &link, "Bao");
    crate::enrollment::wait_for_state(&bao, RequestState::Approved);
    create_group(&bao, "Shelter", &[&amina]);
}

#[test]
fn name_or_prefix_off_boards_nobody() {
    let fixture = Fixture::start(1);
    let root = fixture.get_path("network");
    for user in ["Eve", "5be1a0", "hoska-contact-AAAA"] {
        let arguments = ["network", "offboard", user, "--data-dir", format_path(&root)];
        run_command(&root, &arguments).expect_failure(2, "whole user ID or a contact");
    }
}
