//! Arguments as people type and paste them, and the errors that they read.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use hoska_device::model::{
    AttachmentContent, MAX_TEXT_LENGTH, Message, NewGroup, NewMessage, Order,
};

use crate::cli::create_store;
use crate::support::command::{build_command, format_path, run_command, run_json, run_with_input};
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, get_binary, wait_until};

const PHOTO: &[u8] = include_bytes!("../../../hoska-device/tests/photos/fixtures/photo.jpg");
const STRIPPED_PHOTO: &[u8] =
    include_bytes!("../../../hoska-device/tests/photos/fixtures/stripped/photo.jpg");

#[test]
fn text_may_start_with_a_hyphen_and_a_mistyped_option_is_not_sent() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let run = |arguments: &[&str]| run_command(&alice.data_directory, arguments);
    let group_id = run(&["group", "create", "-1 Dépôt"]).expect_success().trim().parse().unwrap();
    let texts = ["-5 degrees", "- water", "-hello there", "--urgent is an option", "->"];
    for text in texts {
        run(&["send", "-1 depot", text, "--urgent"]).expect_success();
    }
    run(&["send", "-1 depot", "--urgnet"]).expect_failure(2, "unexpected argument");
    run(&["send", "-1 depot", "--location=1.5,2.5", "-u"]).expect_failure(2, "unexpected argument");
    run(&["send", "-1 depot", "-height=2 m"]).expect_failure(2, "unexpected argument");
    let outcome = run(&["--json", "send", "-1 depot", "--location", "23,81"]);
    outcome.expect_failure(2, r#"{"error":{"code":"invalid_argument""#);
    run(&["send", "-1 depot", "--location", "23,81"]).expect_failure(2, "decimal comma");
    run(&["send", "--", "-1 depot", "--urgnet"]).expect_success();
    alice.seal_drafts();
    assert_eq!(alice.list_texts(group_id), [&texts[..], &["--urgnet"]].concat());

    let parent = alice.get_history(group_id)[0].0;
    let parent_text = format!("\u{200e}“{}”.", parent.to_string().to_uppercase());
    run(&["send", "-1 depot", "--location", "N ২৩.৮১ E ৯০.৪১", "--parent", &parent_text])
        .expect_success();
    alice.seal_drafts();
    let message = &alice.list_messages(group_id, None, Order::Descending, 1).unwrap().messages[0];
    assert_eq!((message.parent, message.location.unwrap().longitude), (Some(parent), 90.41));
    assert!(run(&["read", "-1 depot", "--limit", "১"]).expect_success().contains("23.81"));
}

#[test]
fn pasted_tokens_are_accepted_by_every_command() {
    let fixture = Fixture::start(2);
    let (directory, identity) = create_store(&fixture, "alice", &["--name", "Alice"]);
    let (_, laptop) = create_store(&fixture, "laptop", &["--link"]);
    let (_, bob) = create_store(&fixture, "bob", &["--name", "Bob"]);
    let quote = |token: &serde_json::Value| {
        let (head, tail) = token.as_str().unwrap().split_at(40);
        format!("Hello,\n> “{}\n> {tail}”.\nThanks", head.replacen('-', "–", 2))
    };
    run_json(&directory, &["devices", "link", &quote(&laptop["link_request"])]);
    let contact = quote(&bob["contact"]);
    run_json(&directory, &["group", "create", "Shelter", &contact]);
    let members = &run_json(&directory, &["group", "show", "Shelter"])["members"];
    assert_eq!(members.as_array().unwrap().len(), 2);
    run_command(&directory, &["group", "add", "Shelter", &contact, &contact[..100]])
        .expect_failure(2, "the one after Bob: contact is truncated");
    let token = bob["contact"].as_str().unwrap();
    for command in ["add", "create"] {
        run_command(&directory, &["group", command, "Shelter", "North", token])
            .expect_failure(2, "\"North\" is no contact");
    }
    for damaged in [&token[1..], &token.replacen('-', "", 1), &token[20..]] {
        for contacts in [[damaged, &contact], [&contact, damaged]] {
            run_command(&directory, &[&["group", "create", "Depot", "--"], &contacts[..]].concat())
                .expect_failure(2, "does not start with `hoska-contact-`");
        }
    }
    run_json(&directory, &["group", "remove", "Shelter", "Bob"]);
    let leave = ["group", "leave", "Shelter", "--recovery-key"];
    run_with_input(&directory, &leave, &quote(&identity["recovery_key"])).expect_success();
}

#[test]
fn photo_with_the_longest_caption_has_metadata_only_on_request() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let (group_id, path) = (alice.create_group_with("Shelter", &[]), fixture.get_path("IMG_1"));
    fs::write(&path, PHOTO).unwrap();
    let caption = "é".repeat(MAX_TEXT_LENGTH / 2);
    for (options, expected) in [(&[][..], STRIPPED_PHOTO), (&["--keep-metadata"], PHOTO)] {
        let arguments = [&["send", "Shelter", "-", "--file", format_path(&path)], options].concat();
        run_with_input(&alice.data_directory, &arguments, &caption).expect_success();
        alice.seal_drafts();
        let (event_id, _, text, _) = alice.get_history(group_id).pop().unwrap();
        assert_eq!(text.as_ref(), Some(&caption));
        let content = alice.read_attachment(group_id, event_id).unwrap();
        assert_eq!(content, AttachmentContent::Complete(expected.to_vec()));
    }
}

#[test]
fn errors_have_no_error_number_and_no_whole_id() {
    let fixture = Fixture::start(2);
    let (directory, _) = create_store(&fixture, "alice", &["--name", "Alice"]);
    let run = |arguments: &[&str]| run_command(&directory, arguments);
    run(&["group", "show", &"a".repeat(64)]).expect_failure(3, "group aaaaaaaaaaaa was not found");
    run(&["group", "create", "A", "--roster", "absent.csv"])
        .expect_failure(3, "absent.csv: No such file or directory\n");
}

#[test]
fn ports_and_counts_may_have_any_digits() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("network");
    let run = |arguments: &[&str]| {
        run_command(&directory, &[arguments, &["--data-dir", format_path(&directory)]].concat())
    };
    run(&["network", "create", "127.0.0.1:১,listen=[::1]:١", "127.0.0.1:2"]).expect_success();
    run(&["cluster", "up", "--relays", "৩"]).expect_failure(5, "--relays is 3");
    run(&["cluster", "up", "--relays", "২৫৭"]).expect_failure(2, "from 1 to 256");
    let addresses = ["--port", "৮০৮০", "--lan-listen", "[::1]:٧٤٥٠", "--lan-peer", "localhost:৭"];
    run(&[&["device"], &addresses[..]].concat()).expect_failure(3, "store");
}

#[test]
fn status_of_stopped_relays_has_no_error_number() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &[&str]| {
        let option = ["--data-dir", format_path(directory.path())];
        run_command(directory.path(), &[arguments, &option].concat())
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    run(&["network", "create", &listener.local_addr().unwrap().to_string()]).expect_success();
    drop(listener);
    let outcome = run(&["cluster", "status"]);
    assert!(outcome.stdout.ends_with("Connection refused\n"), "{outcome:?}");
}

#[test]
fn closed_standard_output_neither_marks_nor_dismisses_a_message() {
    let fixture = Fixture::start(2);
    let (alice, bob) = (fixture.start_user("alice", ONLINE), fixture.start_user("bob", ONLINE));
    let group_id = alice.create_group_with("Water", &[&bob]);
    run_json(&alice.data_directory, &["send", "Water", "Evacuate", "--urgent"]);
    bob.wait_for_text(group_id, "Evacuate");
    for arguments in [&["read", "Water", "--mark-read"][..], &["urgent", "--dismiss"]] {
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec "$0" "$@" >&-"#]).arg(get_binary()).args(arguments);
        let output = command.env("HOSKA_DATA_DIR", &bob.data_directory).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
    }
    let summary = bob.get_group(group_id).unwrap().summary;
    assert_eq!((summary.unread_count, summary.urgent_count), (1, 1));
}

#[test]
fn direct_conversation_that_both_users_started_is_found_by_name_and_hides_no_message() {
    let fixture = Fixture::start(2);
    let [mut alice, mut bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let mut group_ids = [(&alice, &bob), (&bob, &alice)].map(|(creator, peer)| {
        let contacts = vec![peer.get_identity().unwrap().contact.unwrap()];
        let group = NewGroup { name: "Direct".into(), contacts, direct: true, predecessor: None };
        let group_id = creator.create_group(&group).unwrap();
        creator.send_text(group_id, "hello");
        group_id
    });
    for device in [&mut alice, &mut bob] {
        device.process.kill().unwrap();
        device.restart(ONLINE).unwrap();
    }
    alice.wait_for_text(group_ids[1], "hello");
    bob.wait_for_text(group_ids[0], "hello");
    group_ids.sort();
    run_json(&alice.data_directory, &["send", "Bob", "reply"]);
    bob.wait_for_text(group_ids[0], "reply");
    let outcome = run_command(&bob.data_directory, &["read", &group_ids[0].to_string()]);
    let expected = format!("hoska read {:.12}", group_ids[1].to_string());
    assert!(outcome.stdout.contains("reply") && outcome.stderr.contains(&expected), "{outcome:?}");
    let read_texts = |options: &[&str]| {
        let arguments = [&["--json", "read", "Alice"], options].concat();
        let stdout = run_command(&bob.data_directory, &arguments).expect_success();
        let messages = stdout.lines().map(|line| serde_json::from_str::<Message>(line).unwrap());
        Vec::from_iter(messages.map(|message| message.text.unwrap()))
    };
    for options in [&[][..], &["--all"]] {
        assert_eq!(read_texts(options), ["hello", "hello", "reply"]);
    }

    run_json(&alice.data_directory, &["send", &group_ids[1].to_string(), "dam", "--urgent"]);
    bob.wait_for_text(group_ids[1], "dam");
    assert_eq!(run_json(&bob.data_directory, &["urgent", "Alice"])["text"], "dam");
    alice.send_text(group_ids[0], "end");
    bob.wait_for_text(group_ids[0], "end");
    assert_eq!(read_texts(&["--limit", "2"]), ["dam", "end"]);
    assert_eq!(read_texts(&["--unread"]), ["hello", "reply", "dam", "end"]);
    let dam_id = bob.list_all_messages(group_ids[1]).unwrap().pop().unwrap().event_id.to_string();
    assert_eq!(read_texts(&["--from", &dam_id]), ["dam", "end"]);
    run_json(&bob.data_directory, &["send", "Alice", "seen", "--parent", &dam_id]);
    alice.wait_for_text(group_ids[1], "seen");
    let arguments = ["follow", "Alice", "--after", "0"];
    let mut follower = build_command(&bob.data_directory, &arguments).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines().map(Result::unwrap);
    let lines = Vec::from_iter(lines.take_while(|line| line.trim() != "end"));
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert!(lines.iter().any(|line| line.trim() == "dam"), "{lines:?}");

    run_command(&bob.data_directory, &["group", "close", "Alice"])
        .expect_failure(2, "several groups");
    run_json(&bob.data_directory, &["group", "leave", "Alice"]);
    wait_until("bob has left both groups", || {
        bob.list_groups().unwrap().iter().all(|group| !group.is_member)
    });
}

#[test]
fn successor_of_a_direct_conversation_has_its_own_name_and_idempotency_keys() {
    let fixture = Fixture::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let create_group = |name: &str, predecessor| {
        let (name, contacts) = (name.into(), vec![bob.get_contact()]);
        alice.create_group(&NewGroup { name, contacts, direct: true, predecessor }).unwrap()
    };
    let send = |name: &str, text, key| {
        run_json(&alice.data_directory, &["send", name, text, "--idempotency-key", key]);
    };
    // The last successor must not have the lowest ID, which is selected among concurrent groups.
    let mut group_ids = vec![create_group("Month 0", None)];
    while group_ids.iter().min() == group_ids.last() {
        let name = format!("Month {}", group_ids.len());
        group_ids.push(create_group(&name, group_ids.last().copied()));
    }
    let last_index = group_ids.len() - 1;
    send("Month 0", "first", "1");
    bob.wait_for_text(group_ids[0], "first");
    send(&format!("Month {last_index}"), "second", "1");
    bob.wait_for_text(group_ids[last_index], "second");
    send("Bob", "third", "2");
    bob.wait_for_text(group_ids[last_index], "third");
    assert_eq!(create_group("Again", None), group_ids[last_index]);

    run_json(&alice.data_directory, &["group", "leave", "Month 0"]);
    wait_until("alice has left", || !alice.get_group(group_ids[0]).unwrap().summary.is_member);
    send("Bob", "fourth", "3");
    bob.wait_for_text(group_ids[last_index], "fourth");
}

#[test]
fn name_that_could_mean_two_users_selects_neither() {
    let fixture = Fixture::start(2);
    let (directory, _) = create_store(&fixture, "alice", &["--name", "Alice"]);
    let create_group = |group_name: &str, user_name: &str, options: &[&str]| {
        let store_name = format!("{group_name}-{user_name}");
        let (_, user) = create_store(&fixture, &store_name, &["--name", user_name]);
        let arguments = ["group", "create", group_name, user["contact"].as_str().unwrap()];
        run_json(&directory, &[&arguments, options].concat())["group_id"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let send = |name| run_command(&directory, &["send", name, "private"]);
    let first_id = create_group("Bob", "Bob", &["--direct"]);
    send("Bob").expect_success();
    let second_id = create_group("Alice", "Bob", &["--direct"]);
    for group_id in [first_id, second_id] {
        send("Bob").expect_failure(2, &group_id[..12]);
    }
    create_group("Water", "Carol", &[]);
    send("Carol").expect_failure(3, "has no direct conversation");
    create_group("Carol", "Eve", &["--direct"]);
    send("Carol").expect_failure(2, "Carol, without a direct conversation");
    send("Eve").expect_success();
    send("").expect_failure(2, "is blank");
}

#[test]
fn send_to_a_direct_conversation_that_the_peer_has_left_is_refused() {
    let fixture = Fixture::start(2);
    let [alice, dana] = ["alice", "dana"].map(|name| fixture.start_user(name, ONLINE));
    let contacts = vec![dana.get_identity().unwrap().contact.unwrap()];
    let group = NewGroup { name: "Dana".into(), contacts, direct: true, predecessor: None };
    let group_id = alice.create_group(&group).unwrap();
    alice.send_text(group_id, "hello");
    dana.wait_for_text(group_id, "hello");
    run_json(&dana.data_directory, &["group", "leave", "Alice"]);
    wait_until("the leave is applied", || alice.get_group(group_id).unwrap().members.len() == 1);
    run_command(&alice.data_directory, &["send", "Dana", "noon"]).expect_failure(4, "has left");
}

#[test]
fn trace_log_has_no_token_and_no_plaintext() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    alice.send_text(alice.create_group_with("Water", &[]), &"z".repeat(64));
    alice.seal_drafts();
    let outcome = run_command(&alice.data_directory, &["read", "Water", "--log-level", "trace"]);
    assert!(outcome.stdout.contains("zzzz"), "{outcome:?}");
    // A hex dump breaks its lines after 16 characters.
    for secret in ["zzzzzzzz", &alice.endpoint().token[..8], &alice.endpoint().token[8..16]] {
        assert!(!outcome.stderr.contains(secret), "{outcome:?}");
    }
}

#[test]
fn read_prints_its_limit_of_long_messages() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let group_id = alice.create_group_with("Water", &[]);
    let message = NewMessage { text: "a".repeat(MAX_TEXT_LENGTH), ..NewMessage::default() };
    alice.send_batch(group_id, vec![message; 280]).unwrap();
    alice.seal_drafts();
    let first_id =
        alice.list_messages(group_id, None, Order::Ascending, 1).unwrap().messages[0].event_id;
    for options in [&[][..], &["--from", &first_id.to_string()]] {
        let arguments = [&["--json", "read", "Water", "--limit", "270"], options].concat();
        let stdout = run_command(&alice.data_directory, &arguments).expect_success();
        assert_eq!(BTreeSet::from_iter(stdout.lines()).len(), 270);
    }
}

#[test]
fn path_that_is_not_utf8_causes_no_panic() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join(OsStr::from_bytes(b"Donn\xe9es"));
    let mut command =
        build_command(&directory, &["network", "create", "127.0.0.1:1", "--data-dir"]);
    let output = command.arg(&directory).output().unwrap();
    assert_eq!(output.status.code(), Some(0), "{output:?}");
}

#[test]
fn export_of_another_network_is_reported() {
    let (fixture, other) = (Fixture::start(2), Fixture::start(2));
    let (directory, _) = create_store(&fixture, "alice", &["--name", "Alice"]);
    let path = fixture.get_path("export.ndjson");
    run_json(&directory, &["group", "create", "Water"]);
    run_json(&directory, &["export", format_path(&path)]);
    let import = |fixture| {
        let (directory, _) = create_store(fixture, "courier", &["--name", "Courier"]);
        let output = run_command(&directory, &["import", format_path(&path)]);
        (output, run_json(&directory, &["status"])["unsaved_imports"].as_u64().unwrap())
    };
    let (output, counted_event_count) = import(&fixture);
    output.expect_success();
    assert!(counted_event_count > 0);
    // Only the events that count as unsaved are later reported as uploaded.
    let (output, counted_event_count) = import(&other);
    output.expect_failure(2, "from another network");
    assert_eq!(counted_event_count, 0);
}
