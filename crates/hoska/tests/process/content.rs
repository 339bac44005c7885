//! Files, locations, urgent messages and read markers.

use std::fs;

use hoska::ErrorCode;
use hoska::api::files::FileParameters;
use hoska::process::DeviceProcess;
use hoska_device::model::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::command::{format_path, run_command};
use crate::support::*;

const GROUP: &str = "Shelter";

fn start_pair(fixture: &Fixture, is_offline: bool) -> (DeviceProcess, DeviceProcess, GroupId) {
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, is_offline));
    let group_id = alice.create_group_with(GROUP, &[&bob]);
    (alice, bob, group_id)
}

fn get_last_message(device: &DeviceProcess, group_id: GroupId) -> Message {
    device.list_all_messages(group_id).unwrap().pop().unwrap()
}

#[test]
fn largest_file_is_fetched_on_demand_across_a_restart_without_its_sender() {
    let fixture = Fixture::start(3);
    let (mut alice, mut bob, group_id) = start_pair(&fixture, ONLINE);
    let mut bytes = vec![0; MAX_ATTACHMENT_SIZE];
    StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    let source = fixture.get_path("flood map.png");
    fs::write(&source, &bytes).unwrap();
    let arguments = ["send", GROUP, "Depth & flow", "--file", format_path(&source), "--wait=90"];
    run_command(&alice.data_directory, &arguments).expect_success();
    // A saved message must not depend on its sender, so its chunks are saved too.
    alice.process.kill().unwrap();

    bob.wait_for_text(group_id, "Depth & flow");
    let Message { event_id, attachment, .. } = get_last_message(&bob, group_id);
    let (name, media_type) = ("flood map.png".to_owned(), "image/png".to_owned());
    assert_eq!(attachment, Some(Attachment { name, media_type, size: bytes.len() as u64 }));
    let content = bob.read_attachment(group_id, event_id).unwrap();
    assert!(matches!(content, AttachmentContent::Partial { received_count: 0, .. }));

    bob.restart(ONLINE).unwrap();
    let (event_id, destination) = (event_id.to_string(), fixture.get_path("copy.png"));
    let arguments = ["download", GROUP, &event_id, format_path(&destination), "--timeout=90"];
    run_command(&bob.data_directory, &arguments).expect_success();
    assert!(fs::read(&destination).unwrap() == bytes, "the downloaded file differs");
    run_command(&bob.data_directory, &arguments).expect_failure(5, "already exists");
}

#[test]
fn attachment_is_never_served_as_a_page() {
    let fixture = Fixture::start(1);
    let (alice, _bob, group_id) = start_pair(&fixture, OFFLINE);
    let (name, media_type) = ("a.html".to_owned(), Some("text/html".to_owned()));
    let parameters = FileParameters { name, media_type, ..FileParameters::default() };
    alice.send_file(group_id, &parameters, b"<script>alert(1)</script>").unwrap();
    alice.seal_drafts();

    let (endpoint, event_id) = (alice.endpoint(), get_last_message(&alice, group_id).event_id);
    let url = format!("{}/v1/groups/{group_id}/messages/{event_id}/attachment", endpoint.url);
    let request = ureq::get(url).header("authorization", format!("Bearer {}", endpoint.token));
    let response = request.config().proxy(None).build().call().unwrap();
    let headers = response.headers();
    assert_eq!(headers["content-type"], "application/octet-stream");
    assert_eq!(headers["content-disposition"], "attachment");
    assert_eq!(headers["content-security-policy"], "default-src 'none'; sandbox");
    assert_eq!(headers["x-content-type-options"], "nosniff");
}

#[test]
fn empty_file_is_sent_and_oversized_file_is_refused() {
    let fixture = Fixture::start(1);
    let (alice, bob, group_id) = start_pair(&fixture, OFFLINE);
    let parameters = FileParameters { name: "file".to_owned(), ..FileParameters::default() };
    let error = alice.send_file(group_id, &parameters, &vec![0; MAX_ATTACHMENT_SIZE + 1]);
    assert_eq!(error.unwrap_err().code, ErrorCode::BodyTooLarge);
    assert_eq!(alice.list_unsaved_operations(group_id).unwrap(), []);

    alice.send_file(group_id, &parameters, b"").unwrap();
    bob.import_from(&alice);
    let content = bob.read_attachment(group_id, get_last_message(&bob, group_id).event_id);
    assert_eq!(content, Ok(AttachmentContent::Complete(Vec::new())));
}

#[test]
fn urgent_location_arrives_and_its_sender_learns_who_has_it() {
    let fixture = Fixture::start(3);
    let (alice, bob, group_id) = start_pair(&fixture, ONLINE);
    let mut carol = fixture.start_user("carol", OFFLINE);
    alice.add_members(group_id, vec![carol.get_contact()], Role::Member).unwrap();
    let send = |location| {
        let arguments = ["send", GROUP, "Roof", "--urgent", "--location", location];
        run_command(&alice.data_directory, &arguments)
    };
    send("north").expect_failure(2, "two decimal numbers");
    send("91,0").expect_failure(2, "latitude");
    send("-19.8333, 34.85").expect_success();

    bob.wait_for_text(group_id, "Roof");
    let Message { urgent, location, .. } = get_last_message(&bob, group_id);
    assert_eq!(
        (urgent, location),
        (true, Some(Location { latitude: -19.8333, longitude: 34.85, accuracy_meters: None }))
    );
    let list_recipients = || get_last_message(&alice, group_id).acknowledged_by;
    wait_until("only bob has acknowledged", || list_recipients() == [bob.get_user_id()]);
    carol.restart(ONLINE).unwrap();
    wait_until("carol has acknowledged", || list_recipients().contains(&carol.get_user_id()));
    let output = run_command(&alice.data_directory, &["read", GROUP]).expect_success();
    assert!(output.contains("[delivered to "), "{output}");
}

#[test]
fn read_marker_spares_new_arrivals_and_survives_a_restart() {
    let fixture = Fixture::start(1);
    let (alice, mut bob, group_id) = start_pair(&fixture, OFFLINE);
    alice.send_text(group_id, "first");
    alice.send_text(group_id, "second");
    bob.import_from(&alice);
    assert_eq!(bob.mark_read(group_id, Some(1)).unwrap().unread_count, 2);
    run_command(&bob.data_directory, &["read", GROUP, "--mark-read"]).expect_success();

    alice.send_text(group_id, "third");
    bob.import_from(&alice);
    bob.restart(OFFLINE).unwrap();
    let summary = bob.get_group(group_id).unwrap().summary;
    let mut unread = bob.list_all_messages(group_id).unwrap();
    unread.retain(|message| message.sequence > summary.read_sequence);
    assert_eq!((summary.unread_count, unread.len()), (1, 1));
    assert_eq!(unread[0].text.as_deref(), Some("third"));
    assert_eq!(bob.mark_read(group_id, None).unwrap().unread_count, 0);
}

#[test]
fn web_link_opens_the_client_and_stays_out_of_the_log() {
    let fixture = Fixture::start(1);
    let alice = fixture.start_user("alice", OFFLINE);
    let endpoint = alice.endpoint();
    let link = run_command(&alice.data_directory, &["web"]).expect_success();
    let code = link.trim().strip_prefix(&format!("{}/#code=", endpoint.url)).unwrap();
    assert!(!link.contains(&endpoint.token));
    let redeem_code = |code: &str| {
        let request = ureq::post(format!("{}/token", endpoint.url)).config().proxy(None).build();
        let response = request.header("authorization", format!("Bearer {code}")).send_empty();
        response.ok().map(|mut response| response.body_mut().read_to_string().unwrap())
    };
    for invalid_code in
        ["", &code[..32], &code[..94], &format!("{}{}", "0".repeat(32), &code[32..])]
    {
        assert_eq!(redeem_code(invalid_code), None);
    }
    assert_eq!(redeem_code(code).as_ref(), Some(&endpoint.token));
    assert_eq!(redeem_code(code), None);
    assert_eq!(redeem_code(&code.to_uppercase()), None);
    let log = fs::read_to_string(alice.data_directory.join("device.log")).unwrap();
    assert!(!log.contains(&endpoint.token) && !log.contains(code));

    let response = ureq::get(&endpoint.url).config().proxy(None).build().call().unwrap();
    let policy = response.headers()["content-security-policy"].to_str().unwrap();
    assert!(policy.starts_with("default-src 'none'; script-src 'self';"), "{policy}");
}
