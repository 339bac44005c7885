//! Ordinary membership faults that must cost no member its membership or its messages.

use hoska::process::DeviceProcess;
use hoska_device::model::*;

use crate::support::command::{run_command, run_json};
use crate::support::device::build_message;
use crate::support::slow_link::start_slow_link;
use crate::support::user::MemoryUser;
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT, wait_until};

const ADDED_COUNT: usize = 42;

/// Makes `author` send, and add carol and 41 others, itself or through an admin that it adds.
/// It adds one at a time, so that a slow link has only some. Returns carol once everything is saved.
fn add_people(
    fixture: &Fixture,
    author: &DeviceProcess,
    group_id: GroupId,
    is_through_admin: bool,
) -> DeviceProcess {
    author.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    author.send_text(group_id, "saved");
    let carol = fixture.start_user("carol", ONLINE);
    let helper = is_through_admin.then(|| fixture.start_user("helper", ONLINE));
    if let Some(helper) = &helper {
        author.add_members(group_id, vec![helper.get_contact()], Role::Admin).unwrap();
        helper.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    }
    let seeds = 1 + u64::from(is_through_admin)..ADDED_COUNT as u64;
    let contacts = seeds.map(|seed| MemoryUser::generate(seed).contact.to_string());
    let granter = helper.as_ref().unwrap_or(author);
    for contact in contacts.chain([carol.get_contact()]) {
        granter.add_members(group_id, vec![contact], Role::Member).unwrap();
    }
    carol.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    carol.send_text(group_id, "help");
    author.wait_for_text(group_id, "help");
    [author, granter, &carol].iter().for_each(|device| device.wait_until_all_saved());
    carol
}

/// Checks that `admin` and `carol` agree on `member_count` members, with nobody dropped and no
/// message marked, and that `excluded` reads nothing new.
#[track_caller]
fn check_nothing_is_lost(
    [admin, carol, excluded]: [&DeviceProcess; 3],
    group_id: GroupId,
    member_count: usize,
) {
    let has_all_members = |device: &DeviceProcess| {
        let group = device.get_group(group_id).unwrap();
        group.members.len() == member_count && group.dropped_users.is_empty()
    };
    wait_until("the admin has all members", || has_all_members(admin));
    admin.send_text(group_id, "secret");
    carol.wait_for_text(group_id, "secret");
    carol.send_text(group_id, "secret reply");
    for text in ["saved", "help", "secret reply"] {
        admin.wait_for_text(group_id, text);
    }
    wait_until("carol has all members", || has_all_members(carol));
    admin.wait_until_all_saved();
    carol.import_from(admin);
    for device in [admin, carol] {
        let messages = device.list_all_messages(group_id).unwrap();
        assert!(messages.iter().all(|message| !message.after_removal), "{messages:?}");
    }
    excluded.import_from(admin);
    assert_eq!(excluded.list_texts(group_id), ["saved", "help"]);
}

/// The state of the laptop when it revokes.
enum LaptopState {
    Stopped,
    Offline,
    OnSlowLink,
}

fn revoke_phone_from_a_stale_laptop(state: LaptopState, is_through_admin: bool) {
    let fixture = Fixture::start(3);
    let [phone, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = phone.create_group_with("Shelter", &[&bob]);
    let network_file = match state {
        LaptopState::OnSlowLink => start_slow_link(&fixture),
        _ => fixture.cluster.operator.get_network_file(),
    };
    let mut laptop = fixture.link_sibling_on(&network_file, &phone, "laptop");
    laptop.restart(OFFLINE).unwrap();
    let carol = add_people(&fixture, &phone, group_id, is_through_admin);
    match state {
        LaptopState::Stopped => _ = laptop.process.kill().unwrap(),
        LaptopState::Offline => {}
        LaptopState::OnSlowLink => laptop.restart(ONLINE).unwrap(),
    }
    run_json(&laptop.data_directory, &["devices", "revoke", &phone.get_device_id().to_string()]);
    if !matches!(state, LaptopState::OnSlowLink) {
        laptop.restart(ONLINE).unwrap();
    }
    check_nothing_is_lost([&laptop, &carol, &phone], group_id, ADDED_COUNT + 2);
}

#[test]
fn stopped_laptop_revokes_a_phone_that_has_added_people() {
    revoke_phone_from_a_stale_laptop(LaptopState::Stopped, false);
}

#[test]
fn stopped_laptop_revokes_a_phone_whose_admin_has_added_people() {
    revoke_phone_from_a_stale_laptop(LaptopState::Stopped, true);
}

#[test]
fn offline_laptop_revokes_a_phone_that_has_added_people() {
    revoke_phone_from_a_stale_laptop(LaptopState::Offline, false);
}

#[test]
fn offline_laptop_revokes_a_phone_whose_admin_has_added_people() {
    revoke_phone_from_a_stale_laptop(LaptopState::Offline, true);
}

#[test]
fn laptop_on_a_slow_link_revokes_a_phone_that_has_added_people() {
    revoke_phone_from_a_stale_laptop(LaptopState::OnSlowLink, false);
}

#[test]
fn laptop_on_a_slow_link_revokes_a_phone_whose_admin_has_added_people() {
    revoke_phone_from_a_stale_laptop(LaptopState::OnSlowLink, true);
}

/// Returns alice, the creator, and an admin that she has added.
fn start_admins(fixture: &Fixture) -> (DeviceProcess, DeviceProcess, GroupId) {
    let [alice, admin] = ["alice", "admin"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[]);
    alice.add_members(group_id, vec![admin.get_contact()], Role::Admin).unwrap();
    admin.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    alice.wait_until_all_saved();
    (alice, admin, group_id)
}

#[test]
fn offline_creator_removes_an_admin_who_has_added_people() {
    let fixture = Fixture::start(3);
    let (mut alice, admin, group_id) = start_admins(&fixture);
    alice.restart(OFFLINE).unwrap();
    let carol = add_people(&fixture, &admin, group_id, false);
    run_json(&alice.data_directory, &["group", "remove", "Shelter", "admin"]);
    alice.restart(ONLINE).unwrap();
    check_nothing_is_lost([&alice, &carol, &admin], group_id, ADDED_COUNT + 1);
}

#[test]
fn admin_who_has_added_people_leaves_from_a_stale_sibling() {
    let fixture = Fixture::start(3);
    let (alice, phone, group_id) = start_admins(&fixture);
    let mut laptop = fixture.link_sibling(&phone, "laptop");
    laptop.restart(OFFLINE).unwrap();
    let carol = add_people(&fixture, &phone, group_id, false);
    run_json(&laptop.data_directory, &["group", "leave", "Shelter"]);
    laptop.restart(ONLINE).unwrap();
    phone.wait_for_membership(group_id, false, TIMEOUT).unwrap();
    check_nothing_is_lost([&alice, &carol, &phone], group_id, ADDED_COUNT + 1);
}

#[test]
fn admin_who_has_added_people_leaves_replaces_its_phone_and_rejoins() {
    let fixture = Fixture::start(3);
    let (alice, phone, group_id) = start_admins(&fixture);
    let carol = add_people(&fixture, &phone, group_id, false);
    run_json(&phone.data_directory, &["group", "leave", "Shelter"]);
    wait_until("alice has the leave", || {
        let names = alice.list_member_names(group_id);
        names.contains(&"carol".into()) && !names.contains(&"admin".into())
    });
    let replacement = fixture.link_sibling(&phone, "replacement");
    let phone_id = phone.get_device_id().to_string();
    run_json(&replacement.data_directory, &["devices", "revoke", &phone_id]);
    let add = ["group", "add", "Shelter", &replacement.get_contact(), "--admin"];
    run_json(&alice.data_directory, &add);
    check_nothing_is_lost([&alice, &carol, &phone], group_id, ADDED_COUNT + 2);
    replacement.wait_for_text(group_id, "secret reply");
}

#[test]
fn messages_arrive_after_two_users_replace_their_phones_concurrently() {
    let fixture = Fixture::start(3);
    let mut old_phones = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = old_phones[0].create_group_with("Shelter", &[&old_phones[1]]);
    old_phones[1].wait_for_membership(group_id, true, TIMEOUT).unwrap();
    old_phones.iter_mut().for_each(|phone| phone.restart(OFFLINE).unwrap());
    let mut new_phones = [0, 1].map(|index| {
        let mut phone = fixture.link_sibling(&old_phones[index], &format!("new-{index}"));
        old_phones[index].process.kill().unwrap();
        phone.wait_for_membership(group_id, true, TIMEOUT).unwrap();
        (0..5).for_each(|_| _ = run_json(&phone.data_directory, &["send", "Shelter", "hello"]));
        phone.wait_until_all_saved();
        phone.process.kill().unwrap();
        phone
    });
    new_phones.iter_mut().for_each(|phone| phone.restart(ONLINE).unwrap());
    for phone in &new_phones {
        wait_until("all messages arrive", || phone.list_texts(group_id).len() == 10);
        let stdout = run_command(&phone.data_directory, &["read", "Shelter"]).expect_success();
        assert_eq!(stdout.matches("hello").count(), 10);
    }
}

#[test]
fn member_that_a_backdated_removal_drops_is_told_and_readmitted_with_the_interval() {
    let fixture = Fixture::start(3);
    let (alice, mut admin, group_id) = start_admins(&fixture);
    let [bob, mallory] = ["bob", "mallory"].map(|name| fixture.start_user(name, ONLINE));
    alice.add_members(group_id, vec![bob.get_contact()], Role::Member).unwrap();
    wait_until("the admin has bob", || admin.list_member_names(group_id).len() == 3);
    admin.restart(OFFLINE).unwrap();
    alice.remove_member(group_id, admin.get_user_id(), None).unwrap();
    alice.wait_until_all_saved();
    admin.remove_member(group_id, bob.get_user_id(), None).unwrap();
    admin.add_members(group_id, vec![mallory.get_contact()], Role::Member).unwrap();
    alice.import_from(&admin);
    alice.send_text(group_id, "between");

    let get_membership = || bob.get_group(group_id).map(|group| group.summary.membership);
    wait_until("bob is told", || get_membership() == Ok(Membership::Dropped));
    let outcome = run_command(&bob.data_directory, &["send", "Shelter", "anyone?"]);
    assert!(outcome.stderr.contains("NOT GOING OUT"), "{outcome:?}");
    let stdout = outcome.expect_success();
    assert!(stdout.starts_with("queued") && stdout.contains("suspended"), "{stdout}");
    for command in [&["status"][..], &["group", "list"], &["read", "Shelter"]] {
        let stderr = run_command(&alice.data_directory, command).stderr;
        assert!(stderr.contains("has dropped users, who cannot read or send: 2"), "{stderr}");
    }
    let stdout = run_command(&alice.data_directory, &["group", "show", "Shelter"]).expect_success();
    let granter = format!("added by user {:.12} \"admin\"", admin.get_user_id().to_string());
    let line = stdout.lines().find(|line| line.ends_with("mallory")).unwrap();
    assert!(line.contains("DROPPED") && line.contains(&granter), "{stdout}");

    run_json(&alice.data_directory, &["group", "remove", "Shelter", "mallory"]);
    let group = run_json(&alice.data_directory, &["group", "readmit", "Shelter", "bob"]);
    assert_eq!(group["dropped_count"], 0);
    bob.wait_for_text(group_id, "between");
    alice.wait_for_text(group_id, "anyone?");
    mallory.import_from(&alice);
    assert_eq!(mallory.list_texts(group_id), [""; 0]);
}

#[test]
fn covered_messages_apply_after_more_than_20_000_marked_ones() {
    let fixture = Fixture::start(2);
    let [alice, bob, mallory] =
        ["alice", "bob", "mallory"].map(|it| fixture.start_user(it, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob, &mallory]);
    mallory.import_from(&alice);
    mallory.send_batch(group_id, vec![build_message("covered"); 5]).unwrap();
    alice.import_from(&mallory);
    let covered_ids = Vec::from_iter(alice.get_history(group_id).into_iter().map(|entry| entry.0));
    run_json(&alice.data_directory, &["group", "remove", "Shelter", "mallory"]);
    alice.seal_drafts();
    for _ in 0..3 {
        mallory.send_batch(group_id, vec![build_message("late"); 6_700]).unwrap();
    }
    alice.import_from(&mallory);

    let lines = alice.export_lines(0).unwrap().into_iter();
    let (covered_lines, other_lines): (Vec<_>, Vec<_>) =
        lines.partition(|line| covered_ids.iter().any(|id| line.contains(&id.to_string())));
    for lines in [other_lines, covered_lines] {
        bob.import_lines(&lines);
        bob.wait_for_cascade();
    }
    let [expected, actual] = [&alice, &bob].map(|device| {
        let messages = device.list_all_messages(group_id).unwrap().into_iter();
        Vec::from_iter(messages.map(|message| (message.event_id, message.after_removal)))
    });
    assert_eq!(expected.len(), 5 + 3 * 6_700);
    let unmarked = expected.iter().filter(|(_, is_marked)| !is_marked);
    assert!(unmarked.map(|(id, _)| id).eq(&covered_ids));
    assert!(actual == expected);
    let read = ["read", "Shelter", "--all", "--json"];
    let stdout = run_command(&bob.data_directory, &read).expect_success();
    assert_eq!(stdout.matches(r#""after_removal":false"#).count(), covered_ids.len());
}
