//! Search, corrections, the log, announcements and shared read marks, between running devices.

use hoska_device::model::*;

use crate::support::command::{run_command, run_json};
use crate::support::device::{build_message, get_line_id};
use crate::support::*;

#[test]
fn corrections_reach_the_search_and_the_log_of_another_device() {
    let fixture = Fixture::start(3);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("<b>Water</b>", &[&bob]);
    let texts = ["48 Willow Crescent", "14 School Road", "rumor", "=HYPERLINK(\"x\") <script>"];
    alice.send_batch(group_id, texts.map(build_message).into()).unwrap();
    bob.wait_for_text(group_id, texts[3]);
    let messages = bob.list_all_messages(group_id).unwrap();
    let ids = Vec::from_iter(messages.iter().map(|message| message.event_id.to_string()));
    let (group, [alice_directory, bob_directory]) =
        (&group_id.to_string(), [&alice, &bob].map(|device| &device.data_directory));

    run_command(bob_directory, &["edit", group, &ids[1], "x"]).expect_failure(4, "only its author");
    run_command(bob_directory, &["retract", group, &ids[1]]).expect_failure(4, "only an admin");
    run_command(alice_directory, &["edit", group, &ids[1], " "]).expect_failure(2, "blank");
    run_command(alice_directory, &["retract", group, &"0".repeat(64)]).expect_failure(3, "message");
    run_command(bob_directory, &["log", group, "log.xlsx"]).expect_failure(2, "html or csv");
    run_command(bob_directory, &["search", " "]).expect_failure(2, "blank");
    run_command(alice_directory, &["retract", group, &ids[2], "--wait"]).expect_success();
    run_command(alice_directory, &["edit", group, &ids[1], "41 School Road"]).expect_success();
    alice.rename_group(group_id, "Flood".into()).unwrap();
    alice.send_text(group_id, "All clear");
    bob.wait_for_text(group_id, "All clear");
    wait_until("the corrections have arrived", || {
        bob.list_all_messages(group_id)
            .unwrap()
            .iter()
            .filter(|it| it.edit.is_some() || it.retraction.is_some())
            .count()
            == 2
    });

    assert_eq!(run_json(bob_directory, &["search", "willow"])["event_id"], ids[0]);
    let found =
        run_command(bob_directory, &["search", "SCHOOL", "--group", "Flood"]).expect_success();
    assert!(found.contains("41 School") && found.contains("[edited") && found.contains(&ids[1]));
    assert_eq!(run_command(bob_directory, &["search", "rumor"]).expect_success(), "");
    let changes = run_command(bob_directory, &["group", "changes", group]).expect_success();
    assert!(changes.contains("alice renamed the group to “Flood”"), "{changes}");
    for (format, escaped) in [("html", "&lt;script&gt;"), ("csv", "\"'=HYPERLINK(\"\"x\"\")")] {
        let log =
            run_command(bob_directory, &["log", group, "-", "--format", format]).expect_success();
        let parts =
            ["created", "bob", "Willow", "41 School", "Retracted", escaped, "renamed", "All clear"];
        let offsets = parts.map(|part| log.find(part).unwrap_or_else(|| panic!("{part}: {log}")));
        assert!(offsets.is_sorted(), "{log}");
        assert!(!log.contains("rumor") && !log.contains("14 School"), "{log}");
        assert!(format == "csv" || !(log.contains("<script") || log.contains("<b>")), "{log}");
    }
    let options = LogOptions { utc_offset_minutes: i32::MIN, ..LogOptions::default() };
    assert!(bob.export_log(group_id, options).is_err());
}

#[test]
fn announcement_is_forwarded_and_read_on_all_devices_of_a_user() {
    let fixture = Fixture::start(3);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let laptop = fixture.link_sibling(&bob, "laptop");
    let [north, south] = ["North", "South"].map(|name| alice.create_group_with(name, &[&bob]));
    let announce = ["announce", "Evacuate", "--to", "North", "--to", "South"];
    let announcement = run_json(&alice.data_directory, &announce);
    let id = announcement["announcement_id"].as_str().unwrap();
    wait_until("the receipt has arrived", || {
        let output = run_command(&alice.data_directory, &["announcements", id]).expect_success();
        output.contains("Delivered to 1 of 1")
    });
    for (device, group_id) in [(&bob, north), (&bob, south), (&laptop, north), (&laptop, south)] {
        device.wait_for_text(group_id, "Evacuate");
    }

    let run = |arguments: &[&str]| run_command(&bob.data_directory, arguments).expect_success();
    run(&["read", "North", "--mark-read"]);
    wait_until("the sibling has the mark", || laptop.count_unread(north, None).unwrap().count == 0);
    assert_eq!(laptop.count_unread(south, None).unwrap().count, 1);
    assert!(run(&["group", "mute", "South"]).contains("[muted]"));
    run(&["group", "pin", "South"]);
    assert!(run(&["group", "list", "--unread"]).lines().next().unwrap().contains("South"));
    run(&["urgent", "--dismiss"]);
    assert_eq!(run(&["group", "list", "--unread"]), "");

    let event_id = bob.list_all_messages(north).unwrap()[0].event_id.to_string();
    run(&["forward", "North", &event_id, "--to", "South"]);
    alice.wait_for_text(south, "Forwarded from alice:\nEvacuate");
}

#[test]
fn running_device_erases_a_retracted_file_by_itself() {
    let fixture = Fixture::start(3);
    let alice = fixture.start_user("alice", ONLINE);
    let group_id = alice.create_group_with("Water", &[]);
    let parameters = hoska::api::files::FileParameters { name: "a".into(), ..Default::default() };
    alice.send_file(group_id, &parameters, &vec![1; 4 << 20]).unwrap();
    alice.wait_for_text(group_id, "");
    let get_size = || alice.measure_storage().unwrap().store_size;
    assert!(get_size() > 4 << 20);
    alice
        .retract_message(group_id, alice.list_all_messages(group_id).unwrap()[0].event_id)
        .unwrap();
    wait_until("the file is erased", || get_size() < 1 << 20);
    alice.wait_until_all_saved();
}

#[test]
fn replies_survive_the_loss_of_all_relays_after_an_erasure() {
    let mut fixture = Fixture::start(3);
    let [alice, bob, mut carol] =
        ["alice", "bob", "carol"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Water", &[&bob, &carol]);
    alice.send_batch(group_id, ["answered", "secret"].map(build_message).into()).unwrap();
    carol.wait_for_text(group_id, "secret");
    carol.restart(OFFLINE).unwrap();
    let ids =
        Vec::from_iter(alice.list_all_messages(group_id).unwrap().iter().map(|it| it.event_id));
    carol
        .send_message(group_id, &NewMessage { parent: Some(ids[0]), ..build_message("reply") })
        .unwrap();
    ids.iter().for_each(|&id| _ = alice.retract_message(group_id, id).unwrap());
    let is_stored = |id| bob.export_lines(0).unwrap().iter().any(|line| get_line_id(line) == id);
    wait_until("both are erased", || {
        let messages = bob.list_all_messages(group_id).unwrap_or_default();
        messages.len() == 2 && !is_stored(ids[0]) && !is_stored(ids[1])
    });

    carol.restart(ONLINE).unwrap();
    bob.wait_for_text(group_id, "reply");
    wait_until("the reply's parent is fetched again", || is_stored(ids[0]));
    carol.wait_until_all_saved();
    drop((alice, carol));
    fixture.wipe_relays(&[0, 1, 2]);
    let network_file = fixture.cluster.operator.get_network_file();
    let directory = fixture.get_path("laptop");
    hoska::process::DeviceProcess::create_store(get_binary(), &directory, &network_file, None)
        .unwrap();
    let laptop = fixture.start_device("laptop", ONLINE);
    bob.link_device(laptop.get_identity().unwrap().link_request.unwrap()).unwrap();
    laptop.wait_for_text(group_id, "reply");
    assert_eq!(
        laptop.list_all_messages(group_id).unwrap().iter().filter(|it| it.text.is_some()).count(),
        1
    );
    bob.wait_until_all_saved();
}
