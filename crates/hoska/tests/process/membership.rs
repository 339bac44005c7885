//! Membership rules, revocations and key repair.

use hoska_device::model::{MissingReason, NewGroup, Role};
use hoska_device::transfer::{decode_line, encode_line};
use hoska_wire::Envelope;
use hoska_wire::envelope::WRAP_LENGTH;

use crate::support::command::{run_command, run_json};
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, wait_until};

#[test]
fn revoked_phone_reads_nothing_in_its_groups_or_in_those_that_use_its_old_contact() {
    let fixture = Fixture::start(3);
    let mut laptop = fixture.start_user("laptop", ONLINE);
    let phone = fixture.link_sibling(&laptop, "phone");
    let own_groups = ["First", "Second"].map(|name| laptop.create_group_with(name, &[]));
    for group_id in own_groups {
        laptop.send_text(group_id, "before");
        phone.wait_for_text(group_id, "before");
    }
    let contacts = vec![laptop.get_contact()];
    laptop.revoke_device(phone.get_identity().unwrap().device_id).unwrap();
    own_groups.iter().for_each(|&group_id| _ = laptop.send_text(group_id, "after"));
    laptop.wait_until_all_saved();
    phone.import_from(&laptop);
    assert_eq!(own_groups.map(|group_id| phone.list_texts(group_id)), [["before"]; 2]);

    // Only the relays can now tell the admins of the revocation.
    laptop.process.kill().unwrap();
    let [creator, granter] = ["creator", "granter"].map(|name| fixture.start_user(name, ONLINE));
    let mut offline_creator = fixture.start_user("offline", OFFLINE);
    let group = NewGroup { name: "Shelter".to_owned(), contacts, ..NewGroup::default() };
    let group_ids = [
        creator.create_group(&group).unwrap(),
        granter.create_group_with("Shelter", &[]),
        offline_creator.create_group(&group).unwrap(),
    ];
    granter.add_members(group_ids[1], group.contacts, Role::Member).unwrap();
    for (admin, group_id) in [&creator, &granter, &offline_creator].into_iter().zip(group_ids) {
        admin.send_text(group_id, "secret");
    }
    offline_creator.restart(ONLINE).unwrap();
    for admin in [&creator, &granter, &offline_creator] {
        admin.wait_until_all_saved();
        phone.import_from(admin);
    }
    // The offline creator's first key has a wrap for the phone, and seals no message.
    assert_eq!(group_ids.map(|group_id| phone.get_group(group_id).is_ok()), [false, false, true]);
    assert_eq!(phone.list_texts(group_ids[2]), [""; 0]);
    laptop.restart(ONLINE).unwrap();
    group_ids.iter().for_each(|&group_id| laptop.wait_for_text(group_id, "secret"));
}

#[test]
fn removed_admin_backdates_only_a_void_grant_and_a_marked_message_until_it_is_readmitted() {
    let fixture = Fixture::start(2);
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|it| fixture.start_user(it, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[]);
    alice.add_members(group_id, vec![bob.get_contact()], Role::Admin).unwrap();
    bob.import_from(&alice);
    run_command(&bob.data_directory, &["group", "remove", "Shelter", "alice"])
        .expect_failure(4, "not junior");

    alice.remove_member(group_id, bob.get_user_id(), None).unwrap();
    alice.send_text(group_id, "absent");
    alice.seal_drafts();
    bob.add_members(group_id, vec![carol.get_contact()], Role::Member).unwrap();
    bob.send_text(group_id, "backdated");
    alice.import_from(&bob);
    assert_eq!(alice.list_member_names(group_id), ["alice"]);
    let list_marked_texts = || {
        let messages = alice.list_all_messages(group_id).unwrap().into_iter();
        Vec::from_iter(messages.filter(|it| it.after_removal).filter_map(|it| it.text))
    };
    assert_eq!(list_marked_texts(), ["backdated"]);

    alice.add_members(group_id, vec![bob.get_contact()], Role::Member).unwrap();
    alice.send_text(group_id, "readmitted");
    [&bob, &carol].iter().for_each(|device| _ = device.import_from(&alice));
    assert_eq!(bob.list_member_names(group_id), ["alice", "bob"]);
    assert_eq!(bob.list_texts(group_id), ["backdated", "readmitted"]);
    assert_eq!(carol.list_texts(group_id), ["backdated"]);
    assert_eq!(list_marked_texts(), [""; 0]);
}

#[test]
fn one_command_removes_a_user_from_a_group_and_from_its_successor() {
    let fixture = Fixture::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let foreign_id = bob.create_group_with("Foreign", &[&alice]);
    alice.import_from(&bob);
    let first_id = alice.create_group_with("First", &[&bob]);
    let arguments = ["group", "create", "Second", &bob.get_contact(), "--predecessor", "First"];
    let created = run_json(&alice.data_directory, &arguments);
    let second_id = created["group_id"].as_str().unwrap().parse().unwrap();

    let user_id = bob.get_user_id().to_string();
    run_command(&alice.data_directory, &["group", "remove-everywhere", &user_id])
        .expect_failure(4, &foreign_id.to_string()[..12]);
    bob.import_from(&alice);
    let names = [first_id, second_id, foreign_id].map(|id| bob.list_member_names(id).join(" "));
    assert_eq!(names, ["alice", "alice", "alice bob"]);
    assert_eq!(bob.get_group(second_id).unwrap().predecessor, Some(first_id));
}

#[test]
fn linked_device_gets_the_keyring_and_requests_a_concurrent_key_from_a_member() {
    let fixture = Fixture::start(3);
    let [mut alice, mut bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "before the link");
    bob.wait_for_text(group_id, "before the link");
    bob.restart(OFFLINE).unwrap();
    alice.add_members(group_id, vec![bob.get_contact()], Role::Admin).unwrap();
    alice.send_text(group_id, "concurrent");
    alice.wait_until_all_saved();
    alice.process.kill().unwrap();

    let laptop = fixture.link_sibling(&bob, "laptop");
    laptop.wait_for_text(group_id, "before the link");
    wait_until("the laptop has requested the key", || {
        let missing = laptop.list_missing(10).unwrap();
        missing.iter().any(|it| it.reason == MissingReason::Key && it.request_count > 0)
    });
    let output = run_command(&laptop.data_directory, &["held"]).expect_success();
    assert!(output.contains("wait for the secret of key"), "{output}");
    alice.restart(ONLINE).unwrap();
    laptop.wait_for_text(group_id, "concurrent");
}

#[test]
fn message_behind_corrupt_wraps_is_held_until_a_correct_copy_of_its_key_arrives() {
    let fixture = Fixture::start(2);
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "held");
    let mut export = Vec::new();
    for line in alice.export_lines(0).unwrap() {
        let envelope = decode_line(line.as_bytes()).unwrap();
        let mut bytes = envelope.bytes().to_vec();
        let trailer = &mut bytes[envelope.core_bytes().len()..];
        let wraps = trailer.chunks_mut(WRAP_LENGTH).take(envelope.iter_wraps().count());
        wraps.for_each(|wrap| wrap[WRAP_LENGTH - 1] ^= 1);
        encode_line(&Envelope::parse(bytes.into()).unwrap(), &mut export);
    }
    bob.import_events(&export[..]).unwrap();
    let status = bob.wait_for_cascade();
    assert_eq!((status.held, status.rejected), (3, 0));
    bob.import_from(&alice);
    assert_eq!(bob.list_texts(group_id), ["held"]);
}
