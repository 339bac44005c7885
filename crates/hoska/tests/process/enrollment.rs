//! Enrollment links, between devices and relays that run as processes.

use hoska::ErrorCode;
use hoska::process::DeviceProcess;
use hoska_device::model::*;
use hoska_wire::signature::PublicKey;

use crate::support::command::{format_path, run_command, run_json, run_with_input};
use crate::support::device::build_message;
use crate::support::{Fixture, OFFLINE, ONLINE, TIMEOUT, wait_until};

/// Starts a user with a coordinator's credential of its own, who is the admin of the group `Water`.
pub fn start_coordinator(fixture: &Fixture, name: &str) -> (DeviceProcess, GroupId) {
    let file = fixture.get_path(&format!("{name}.json"));
    run_operator(fixture, &["issue-credential", "--coordinator", "--output", format_path(&file)]);
    run_json(&fixture.get_path(name), &["init", "--name", name, "--network", format_path(&file)]);
    let device = fixture.start_device(name, ONLINE);
    let group = NewGroup { name: "Water".into(), ..NewGroup::default() };
    let group_id = device.create_group(&group).unwrap();
    (device, group_id)
}

pub fn run_operator(fixture: &Fixture, arguments: &[&str]) -> serde_json::Value {
    let root = fixture.get_path("network");
    run_json(&root, &[&["network"], arguments, &["--data-dir", format_path(&root)]].concat())
}

pub fn create_link(device: &DeviceProcess, arguments: &[&str]) -> EnrollmentLink {
    let arguments = [&["enroll", "create-link"], arguments].concat();
    serde_json::from_value(run_json(&device.data_directory, &arguments)).unwrap()
}

pub fn start_applicant(fixture: &Fixture, link: &EnrollmentLink, name: &str) -> DeviceProcess {
    let option = if link.kind == LinkKind::Device { "--device-name" } else { "--name" };
    run_json(&fixture.get_path(name), &["init", "--enroll", &link.link, option, name]);
    fixture.start_device(name, ONLINE)
}

/// Adds a device to the user of `device` through a link.
pub fn enroll_sibling(fixture: &Fixture, device: &DeviceProcess, name: &str) -> DeviceProcess {
    let link = create_link(device, &["--device", "--label", name]);
    let sibling = start_applicant(fixture, &link, name);
    wait_for_pending(device, 1);
    assert_eq!(sibling.get_identity().unwrap().user_id, None);
    run_json(&device.data_directory, &["enroll", "approve", name, name]);
    wait_for_state(&sibling, RequestState::Approved);
    sibling
}

pub fn wait_for_state(device: &DeviceProcess, state: RequestState) {
    let get_state = || device.get_enrollment_status().unwrap().own_request.unwrap().state;
    wait_until(&format!("the request is {state:?}"), || get_state() == state);
}

pub fn wait_for_refusal(device: &DeviceProcess) {
    wait_until("relays refuse the device", || {
        let connectivity = device.get_connectivity().unwrap();
        connectivity.is_credential_refused && connectivity.edge.is_none()
    });
}

fn wait_for_pending(device: &DeviceProcess, count: u32) {
    let count_pending = || device.get_enrollment_status().unwrap().pending_count;
    wait_until("the requests have arrived", || count_pending() == count);
}

/// Checks that `sender` can save a message, and that `reader` gets it.
pub fn check_delivery(sender: &DeviceProcess, reader: &DeviceProcess, group_id: GroupId) {
    for device in [sender, reader] {
        wait_until("the device is a member", || {
            device.get_group(group_id).is_ok_and(|it| it.summary.is_member)
        });
    }
    let text = format!("Message {}", rand::random::<u64>());
    let operation = sender.send_message(group_id, &build_message(&text)).unwrap();
    sender.wait_until_saved(operation, TIMEOUT).unwrap();
    let arguments = ["read", &group_id.to_string()];
    wait_until("the message arrives", || {
        run_command(&reader.data_directory, &arguments).stdout.contains(&text)
    });
}

#[test]
fn approved_people_join_and_add_their_own_devices() {
    // The link names only three of the relays.
    let fixture = Fixture::start(7);
    let (amina, group_id) = start_coordinator(&fixture, "Amina");
    let link =
        create_link(&amina, &["Water", "--label", "Team", "--app-url", "https://a.example/"]);
    assert!(link.link.starts_with("https://a.example/#hoska-enroll-"));
    let [bao, carlos, eve] =
        ["Bao", "Carlos", "Eve"].map(|name| start_applicant(&fixture, &link, name));
    wait_for_pending(&amina, 3);
    wait_for_state(&bao, RequestState::Pending);
    let code = bao.get_enrollment_status().unwrap().own_request.unwrap().verification_code;
    let requests = run_command(&amina.data_directory, &["enroll", "requests", "Team"]);
    assert!(requests.expect_success().contains(&format!("{code}  pending       Bao")));
    assert_eq!(amina.get_group(group_id).unwrap().members.len(), 1);

    run_json(&amina.data_directory, &["enroll", "decline", "Team", "Eve"]);
    run_json(&amina.data_directory, &["enroll", "approve", "Team", "--all"]);
    check_delivery(&bao, &carlos, group_id);
    wait_for_state(&eve, RequestState::Declined);
    assert_eq!(amina.get_group(group_id).unwrap().members.len(), 3);
    let eve_id = eve.get_identity().unwrap().device_id;
    assert_eq!(
        amina.approve_enrollments(link.link_id, vec![eve_id]).unwrap_err().code,
        ErrorCode::NotPermitted
    );

    run_command(&bao.data_directory, &["enroll", "create-link"])
        .expect_failure(4, "not a coordinator");
    let laptop = enroll_sibling(&fixture, &bao, "Laptop");
    assert_eq!(laptop.get_identity().unwrap().user_id, bao.get_identity().unwrap().user_id);
    check_delivery(&laptop, &amina, group_id);
}

#[test]
fn use_limit_holds_for_requests_that_were_sent_while_the_issuer_was_offline() {
    let fixture = Fixture::start(3);
    let (mut amina, group_id) = start_coordinator(&fixture, "Amina");
    amina.restart(OFFLINE).unwrap();
    let link = create_link(&amina, &["Water", "--max-uses", "2", "--approve-automatically"]);
    let applicants = ["A", "B", "C", "D"].map(|name| start_applicant(&fixture, &link, name));
    applicants.iter().for_each(|device| wait_for_state(device, RequestState::Pending));
    amina.restart(ONLINE).unwrap();
    let count_state = |state| {
        let requests = applicants.iter().map(|it| it.get_enrollment_status().unwrap().own_request);
        requests.flatten().filter(|request| request.state == state).count()
    };
    wait_until("all have an answer", || count_state(RequestState::Pending) == 0);
    assert_eq!([RequestState::Approved, RequestState::LinkUsedUp].map(count_state), [2, 2]);
    wait_until("two have joined", || amina.get_group(group_id).unwrap().members.len() == 3);
    assert_eq!(amina.list_enrollment_links().unwrap()[0].state, LinkState::UsedUp);
}

#[test]
fn revoked_link_admits_nobody_and_another_one_does() {
    let fixture = Fixture::start(3);
    let (amina, group_id) = start_coordinator(&fixture, "Amina");
    let link = create_link(&amina, &["Water", "--label", "Old"]);
    let bao = start_applicant(&fixture, &link, "Bao");
    wait_for_pending(&amina, 1);
    run_json(&amina.data_directory, &["enroll", "revoke-link", "Old"]);
    let carlos = start_applicant(&fixture, &link, "Carlos");
    [&bao, &carlos].iter().for_each(|it| wait_for_state(it, RequestState::LinkRevoked));

    // What an applicant writes stays on the device until its approval.
    let own_group =
        bao.create_group(&NewGroup { name: "Notes".into(), ..NewGroup::default() }).unwrap();
    let operation = bao.send_message(own_group, &build_message("Early")).unwrap();
    let next_link = create_link(&amina, &["Water", "--label", "New"]);
    run_json(&bao.data_directory, &["enroll", "join", &next_link.link]);
    wait_for_pending(&amina, 1);
    assert_ne!(bao.get_operation(operation).unwrap().state, OperationState::Saved);
    run_json(&amina.data_directory, &["enroll", "approve", "New", "Bao"]);
    bao.wait_until_saved(operation, TIMEOUT).unwrap();
    check_delivery(&bao, &amina, group_id);

    run_operator(
        &fixture,
        &["revoke-credential", "--unlisted", &PublicKey(link.link_id.0).to_string()],
    );
    run_operator(&fixture, &["publish"]);
    wait_for_refusal(&carlos);
    check_delivery(&amina, &bao, group_id);
}

#[test]
fn expired_link_takes_no_request() {
    let fixture = Fixture::start(3);
    let (amina, _) = start_coordinator(&fixture, "Amina");
    let settings = NewEnrollmentLink { lifetime_seconds: Some(5), ..NewEnrollmentLink::default() };
    let link = amina.create_enrollment_link(&settings).unwrap();
    let init = ["init", "--enroll", &link.link, "--name", "Bao"];
    run_json(&fixture.get_path("Bao"), &init);
    wait_until("the link expires", || {
        amina.list_enrollment_links().unwrap()[0].state == LinkState::Expired
    });
    run_command(&fixture.get_path("Carlos"), &init).expect_failure(2, "has expired");
    let bao = fixture.start_device("Bao", ONLINE);
    wait_until("the device has caught up", || bao.get_connectivity().unwrap().is_caught_up);
    wait_for_state(&bao, RequestState::LinkExpired);

    bao.request_enrollment(create_link(&amina, &["--approve-automatically"]).link).unwrap();
    wait_for_state(&bao, RequestState::Approved);
    assert_eq!(amina.list_enrollment_requests(link.link_id).unwrap(), []);
}

#[test]
fn people_of_a_revoked_coordinator_return_through_another_link() {
    let fixture = Fixture::start(3);
    let (amina, _) = start_coordinator(&fixture, "Amina");
    let bao = start_applicant(&fixture, &create_link(&amina, &["--approve-automatically"]), "Bao");
    wait_for_state(&bao, RequestState::Approved);
    run_operator(&fixture, &["revoke-credential", "Amina"]);
    run_operator(&fixture, &["publish"]);
    wait_for_refusal(&bao);

    let (dana, group_id) = start_coordinator(&fixture, "Dana");
    bao.request_enrollment(create_link(&dana, &["Water", "--approve-automatically"]).link).unwrap();
    check_delivery(&bao, &dana, group_id);
}

#[test]
fn request_from_before_the_refusal_replaces_the_credential() {
    let fixture = Fixture::start(3);
    let (amina, _) = start_coordinator(&fixture, "Amina");
    let link = create_link(&amina, &["--approve-automatically"]);
    let mut bao = start_applicant(&fixture, &link, "Bao");
    wait_for_state(&bao, RequestState::Approved);
    bao.restart(OFFLINE).unwrap();
    run_operator(&fixture, &["revoke-credential", "Amina"]);
    run_operator(&fixture, &["publish"]);
    wait_for_refusal(&amina);

    let (dana, group_id) = start_coordinator(&fixture, "Dana");
    bao.request_enrollment(create_link(&dana, &["Water", "--approve-automatically"]).link).unwrap();
    bao.restart(ONLINE).unwrap();
    check_delivery(&bao, &dana, group_id);
}

#[test]
fn approval_of_an_earlier_request_admits_the_device() {
    let fixture = Fixture::start(3);
    let (amina, group_id) = start_coordinator(&fixture, "Amina");
    let link = create_link(&amina, &["Water", "--label", "First"]);
    let bao = start_applicant(&fixture, &link, "Bao");
    wait_for_pending(&amina, 1);
    let request = bao.request_enrollment(create_link(&amina, &[]).link).unwrap();
    wait_for_pending(&amina, 2);
    run_json(&amina.data_directory, &["enroll", "approve", "First", &request.verification_code]);
    check_delivery(&bao, &amina, group_id);
    assert_eq!(bao.request_enrollment(link.link).unwrap().state, RequestState::Approved);
}

#[test]
fn recovery_key_and_link_restore_a_user_who_has_lost_every_device() {
    let fixture = Fixture::start(3);
    let (amina, group_id) = start_coordinator(&fixture, "Amina");
    let link = create_link(&amina, &["Water", "--approve-automatically"]);
    let init = ["init", "--enroll", &link.link, "--name", "Bao"];
    let identity = run_json(&fixture.get_path("Lost"), &init);
    check_delivery(&fixture.start_device("Lost", ONLINE), &amina, group_id);

    let (directory, recover) = (fixture.get_path("Bao"), [&init[..], &["--recover"]].concat());
    run_with_input(&directory, &recover, "not a key").expect_failure(2, "recovery");
    run_with_input(&directory, &recover, identity["recovery_key"].as_str().unwrap())
        .expect_success();
    let bao = fixture.start_device("Bao", ONLINE);
    check_delivery(&bao, &amina, group_id);
    check_delivery(&amina, &bao, group_id);
    assert_eq!(amina.get_group(group_id).unwrap().members.len(), 2);
}

#[test]
fn removed_person_is_not_approved_automatically() {
    let fixture = Fixture::start(3);
    let (amina, group_id) = start_coordinator(&fixture, "Amina");
    let arguments = ["Water", "--approve-automatically"];
    let bao = start_applicant(&fixture, &create_link(&amina, &arguments), "Bao");
    check_delivery(&bao, &amina, group_id);
    run_json(&amina.data_directory, &["group", "remove", "Water", "Bao"]);

    let link = create_link(&amina, &arguments);
    bao.request_enrollment(link.link.clone()).unwrap();
    wait_for_pending(&amina, 1);
    wait_for_state(&start_applicant(&fixture, &link, "Carlos"), RequestState::Approved);
    let approval = run_command(
        &amina.data_directory,
        &["enroll", "approve", &link.link_id.to_string(), "--all"],
    );
    assert!(approval.stderr.contains("was removed from a group"), "{approval:?}");
    assert_eq!(amina.get_enrollment_status().unwrap().pending_count, 1);
}

#[test]
fn restored_store_has_no_active_link() {
    let fixture = Fixture::start(1);
    let (mut amina, _) = start_coordinator(&fixture, "Amina");
    create_link(&amina, &["Water", "--approve-automatically"]);
    amina.process.stop().unwrap();
    assert_eq!(
        fixture.start_copy(&amina, "Copy").list_enrollment_links().unwrap()[0].state,
        LinkState::Revoked
    );
}

#[test]
fn bad_input_names_its_cause_and_creates_nothing() {
    let fixture = Fixture::start(1);
    let (amina, _) = start_coordinator(&fixture, "Amina");
    for (arguments, cause) in [
        (&["--max-uses", "0"][..], "max_uses: 0 is not between 1 and 10000"),
        (&["--hours", "9999"], "lifetime_seconds"),
        (&["--app-url", "javascript:alert(1)"], "app_url"),
        (&["--device", "Water"], "cannot be used with"),
    ] {
        let arguments = [&["enroll", "create-link"], arguments].concat();
        run_command(&amina.data_directory, &arguments).expect_failure(2, cause);
    }
    let (link, directory) = (create_link(&amina, &["Water"]).link, fixture.get_path("Bao"));
    let device_link = create_link(&amina, &["--device"]).link;
    for (arguments, cause) in [
        (&["--enroll", &link[..300], "--name", "Bao"][..], "truncated or mistyped"),
        (&["--enroll", "Hello", "--name", "Bao"], "hoska-enroll-"),
        (&["--enroll", &link], "needs a name"),
        (&["--enroll", &device_link, "--name", "Bao"], "adds a device"),
    ] {
        run_command(&directory, &[&["init"], arguments].concat()).expect_failure(2, cause);
    }
    let pasted = format!("Join us: <{}\r\n{}>. Thanks!", &link[..76], &link[76..]);
    run_json(&directory, &["init", "--enroll", &pasted, "--name", "Bao"]);
    run_command(&directory, &["enroll", "join", &device_link]).expect_failure(2, "another user");
    run_command(&amina.data_directory, &["enroll", "join", &link])
        .expect_failure(2, "has created it");
}

#[test]
fn link_of_a_network_with_120_relays_fits_a_qr_code() {
    let root = tempfile::tempdir().unwrap();
    let (network, device) = (root.path().join("network"), root.path().join("Amina"));
    let relays = Vec::from_iter(
        (0..120).map(|it| format!("relay-{it}.relief.example:7400,zone=zone-{}", it % 3)),
    );
    let arguments = ["network", "create", "--data-dir", format_path(&network)];
    run_json(
        &device,
        &Vec::from_iter(arguments.into_iter().chain(relays.iter().map(String::as_str))),
    );
    let file = network.join("network.json");
    run_json(&device, &["init", "--name", "Amina Okafor", "--network", format_path(&file)]);
    let link = run_json(&device, &["enroll", "create-link", "--label", "Flood team, north"]);
    // The capacity of a QR code of version 22, which has 105 modules per side.
    assert!(link["link"].as_str().unwrap().len() <= 1003, "{link}");
}
