//! Read state, urgent marks, unsent input and status, through the command line and the API.

use std::path::Path;

use hoska::api::compositions::FileDescription;
use hoska::process::DeviceProcess;
use hoska_device::model::*;
use serde_json::Value;

use crate::cli::create_store;
use crate::support::command::*;
use crate::support::device::build_message;
use crate::support::{DeviceExt, Fixture, OFFLINE, copy_directory, get_binary};

fn build_urgent(text: &str) -> NewMessage {
    NewMessage { urgent: true, ..build_message(text) }
}

fn run_text(device: &DeviceProcess, arguments: &[&str]) -> String {
    run_command(&device.data_directory, arguments).expect_success()
}

fn list_printed_texts(device: &DeviceProcess, arguments: &[&str]) -> Vec<String> {
    let output = run_text(device, &[arguments, &["--json"]].concat());
    let messages = output.lines().map(|line| serde_json::from_str::<Message>(line).unwrap());
    messages.filter_map(|message| message.text).collect()
}

#[test]
fn read_marks_only_what_it_prints_and_never_dismisses_an_urgent_message() {
    let fixture = Fixture::start(2);
    let [alice, mut bob, carol] =
        ["alice", "bob", "carol"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Water", &[&bob, &carol]);
    carol.import_from(&alice);
    carol.send_message(group_id, &build_urgent("EVACUATE NOW")).unwrap();
    let messages = (0..101).map(|index| build_message(index.to_string()));
    alice.send_batch(group_id, messages.collect()).unwrap();
    bob.import_from(&alice);
    bob.import_from(&carol);
    let count_unread = |device: &DeviceProcess| device.count_unread(group_id, None).unwrap().count;

    assert_eq!(list_printed_texts(&bob, &["read", "Water", "--mark-read"]).len(), 50);
    assert_eq!(count_unread(&bob), 52);
    let outcome = run_command(&bob.data_directory, &["read", "Water", "--mark-read"]);
    assert!(outcome.stdout.contains("EVACUATE NOW"), "{outcome:?}");
    assert!(outcome.stderr.contains("Still unread: 51"), "{outcome:?}");
    assert!(outcome.stderr.contains("not dismissed: 1"), "{outcome:?}");
    let arguments = ["read", "Water", "--unread", "--limit", "2", "--mark-read"];
    assert_eq!(list_printed_texts(&bob, &arguments), ["0", "1"]);
    bob.restart(OFFLINE).unwrap();
    assert!(run_text(&bob, &["group", "list"]).contains("[49 unread]  [1 URGENT]"));
    let arguments = ["read", "Water", "--unread", "--all", "--mark-read"];
    assert_eq!((list_printed_texts(&bob, &arguments).len(), count_unread(&bob)), (49, 0));

    let urgent = run_json(&bob.data_directory, &["urgent"]);
    let event_id = urgent["event_id"].as_str().unwrap();
    let arguments = ["read", "Water", "--from", event_id, "--limit", "1"];
    assert_eq!(list_printed_texts(&bob, &arguments), ["EVACUATE NOW"]);
    run_text(&bob, &["dismiss", event_id]);
    run_command(&bob.data_directory, &["dismiss", event_id]).expect_failure(3, "no urgent mark");
    assert_eq!(list_printed_texts(&alice, &["urgent", "--dismiss"]), [""; 0]);
    alice.import_from(&carol);
    assert_eq!(list_printed_texts(&alice, &["urgent", "--dismiss"]), ["EVACUATE NOW"]);
    assert_eq!(alice.list_urgent_messages(None, 1).unwrap().count, 0);

    let dave = fixture.start_user("dave", OFFLINE);
    alice.add_members(group_id, vec![dave.get_contact()], Role::Member).unwrap();
    carol.import_from(&alice);
    let output = run_text(&carol, &["read", "Water", "--from", event_id, "--limit", "1"]);
    let missing = Vec::from_iter(output.lines().filter(|line| line.contains("not yet delivered")));
    assert!(missing.len() == 1 && missing[0].contains("bob"), "{output}");
}

#[test]
fn queued_send_is_shown_recovered_and_cancelled() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let group_id = alice.create_group_with("Water", &[]);
    let description = FileDescription { name: "map.txt".into(), ..FileDescription::default() };
    let file_id = alice.add_composition_file(group_id, &description, b"north").unwrap().file_id;
    assert_eq!(alice.read_composition_file(group_id, &file_id).unwrap(), b"north");
    let location =
        Some(Location { latitude: 23.81234, longitude: 90.41234, accuracy_meters: Some(2500) });
    let fields =
        CompositionFields { text: "wrong".into(), urgent: true, location, ..Default::default() };
    assert_eq!(alice.set_composition(group_id, &fields).unwrap().fields, fields);
    let request = CompositionSend { fields, file_ids: vec![file_id], ..CompositionSend::default() };
    let operation_ids = alice.send_composition(group_id, &request).unwrap();
    assert_eq!(alice.get_composition(group_id).unwrap(), Composition::default());
    let outbox = run_text(&alice, &["outbox", "Water"]);
    for expected in [r#"urgent  at 23.81, 90.41 ± 2500 m  "wrong""#, r#"file "map.txt" of 5 bytes"#]
    {
        assert!(outbox.contains(expected), "{outbox}");
    }

    let file_operation = operation_ids[1].to_string();
    assert_eq!(run_text(&alice, &["recover-file", &file_operation, "-"]), "north");
    run_text(&alice, &["cancel", &file_operation]);
    assert_eq!(alice.edit_operation(operation_ids[0], None).unwrap().fields, request.fields);
    let sealed = alice.send_text(group_id, "right").to_string();
    alice.seal_drafts();
    assert_eq!(alice.list_texts(group_id), ["right"]);
    run_command(&alice.data_directory, &["cancel", &sealed]).expect_failure(4, "already sealed");
}

#[test]
fn photo_in_a_composition_loses_its_metadata_unless_it_is_kept() {
    const PHOTO: &[u8] = include_bytes!("../../../hoska-device/tests/photos/fixtures/photo.jpg");
    const STRIPPED: &[u8] =
        include_bytes!("../../../hoska-device/tests/photos/fixtures/stripped/photo.jpg");
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let group_id = alice.create_group_with("Water", &[]);
    for (keep_metadata, expected) in [(false, STRIPPED), (true, PHOTO)] {
        let description = FileDescription { name: "a.jpg".into(), media_type: None, keep_metadata };
        let file_ids =
            vec![alice.add_composition_file(group_id, &description, PHOTO).unwrap().file_id];
        let request = CompositionSend { file_ids, ..CompositionSend::default() };
        let operation_id = alice.send_composition(group_id, &request).unwrap()[0];
        assert_eq!(alice.read_operation_file(operation_id).unwrap(), expected);
    }
}

#[test]
fn second_direct_conversation_with_a_contact_is_the_first() {
    let fixture = Fixture::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let arguments = ["group", "create", "Bob", &bob.get_contact(), "--direct"];
    assert_eq!(run_text(&alice, &arguments), run_text(&alice, &arguments));
    assert_eq!(alice.list_groups().unwrap().len(), 1);
}

#[test]
fn devices_are_listed_by_name_and_a_revoked_one_says_so() {
    let fixture = Fixture::start(2);
    let (_, laptop_identity) =
        create_store(&fixture, "laptop", &["--name", "Alice", "--device-name", "Work laptop"]);
    let (_, identity) = create_store(&fixture, "phone", &["--link"]);
    let [laptop, phone] = ["laptop", "phone"].map(|name| fixture.start_device(name, OFFLINE));
    let group_id = laptop.create_group_with("Water", &[]);
    let request = identity["link_request"].as_str().unwrap();
    run_text(&laptop, &["devices", "link", request, "--name", "Phone"]);
    phone.import_from(&laptop);
    run_text(&phone, &["devices", "rename", "phone", "Red phone"]);
    laptop.import_from(&phone);
    assert_eq!(laptop.list_devices().unwrap(), phone.list_devices().unwrap());
    let list = run_text(&phone, &["devices", "list"]);
    for name in ["Work laptop", "Red phone"] {
        assert!(
            list.lines().any(|line| line.ends_with(name) && line.contains("linked 2")),
            "{list}"
        );
    }

    let reset = ["devices", "reset", "--keep", "red phone"];
    let outcome = run_with_input(
        &laptop.data_directory,
        &reset,
        laptop_identity["recovery_key"].as_str().unwrap(),
    );
    outcome.expect_failure(3, "not a name");
    run_text(&laptop, &["devices", "revoke", "red phone"]);
    phone.import_from(&laptop);
    for arguments in [&["me"][..], &["status"], &["group", "list"]] {
        assert!(run_text(&phone, arguments).contains("revoked"), "{arguments:?}");
    }
    let (group, own_id) = (group_id.to_string(), phone.get_user_id().to_string());
    let (_, unlinked) = create_store(&fixture, "tablet", &["--link"]);
    let contact = fixture.start_user("bob", OFFLINE).get_contact();
    for arguments in [
        &["send", &group, "text"][..],
        &["group", "create", "New"],
        &["group", "add", &group, &contact],
        &["group", "remove", &group, &own_id],
        &["devices", "link", unlinked["link_request"].as_str().unwrap()],
        &["devices", "revoke", "work laptop"],
    ] {
        run_command(&phone.data_directory, arguments).expect_failure(4, "this device was revoked");
    }
}

/// `device` was read in part, and `unclean` has another user's unread urgent message.
#[test]
fn version_1_store_keeps_its_read_state_and_marks_unread_urgent_messages() {
    let (directory, mut urgent_total) = (tempfile::tempdir().unwrap(), 0);
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/v1");
    let expected: Value = hoska_relay::files::read_json(&fixtures.join("expected.json")).unwrap();
    let group_id = expected["group_id"].as_str().unwrap().parse().unwrap();
    for name in ["device", "unclean"] {
        let path = directory.path().join(name);
        copy_directory(&fixtures.join(name), &path);
        let device = DeviceProcess::start(get_binary(), &path, OFFLINE).unwrap();
        let (summary, own_id) = (device.get_group(group_id).unwrap().summary, device.get_user_id());
        let mut unread_ids = Vec::new();
        for message in device.list_all_messages(group_id).unwrap() {
            let is_unread = message.author_user_id != own_id
                && !message.after_removal
                && message.sequence > summary.read_sequence;
            let expected = (is_unread, is_unread && message.urgent);
            assert_eq!((message.is_unread, message.has_urgent_mark), expected, "{message:?}");
            unread_ids.extend(is_unread.then_some(message.event_id));
        }
        let expected =
            UnreadMessages { count: summary.unread_count, first_event_id: Some(unread_ids[0]) };
        assert_eq!(device.count_unread(group_id, None).unwrap(), expected);
        assert_eq!(summary.unread_count, unread_ids.len() as u64);
        urgent_total += summary.urgent_count;
    }
    assert_eq!(urgent_total, 1);
}
