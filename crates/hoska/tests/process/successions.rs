//! A group that loses its last admins gets a new one.

use hoska_device::model::{Membership, Role};

use crate::support::command::{format_path, run_command, run_json};
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT, wait_until};

#[test]
fn most_senior_member_succeeds_two_admins_that_leave_by_files_and_manages_the_group() {
    let fixture = Fixture::start(3);
    let [mut alice, mut bob, mut carol, dave, erin] =
        ["alice", "bob", "carol", "dave", "erin"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&carol]);
    run_json(&alice.data_directory, &["group", "add", "Shelter", &dave.get_contact()]);
    run_json(&alice.data_directory, &["group", "add", "Shelter", &bob.get_contact(), "--admin"]);
    alice.send_text(group_id, "before");
    [&bob, &carol, &dave].iter().for_each(|member| member.wait_for_text(group_id, "before"));

    // Each admin sees that the other one remains.
    carol.process.kill().unwrap();
    let paths = ["alice.ndjson", "bob.ndjson"].map(|name| fixture.get_path(name));
    for (admin, path) in [&mut alice, &mut bob].into_iter().zip(&paths) {
        admin.restart(OFFLINE).unwrap();
        run_json(&admin.data_directory, &["group", "leave", "Shelter"]);
        run_json(&admin.data_directory, &["export", format_path(path)]);
    }
    for path in &paths {
        run_json(&dave.data_directory, &["import", format_path(path)]);
    }
    dave.send_text(group_id, "without an admin");
    dave.wait_for_text(group_id, "without an admin");
    dave.wait_until_all_saved();
    let list_admins = || {
        let members = dave.get_group(group_id).unwrap().members.into_iter();
        Vec::from_iter(members.filter(|member| member.role == Role::Admin).map(|it| it.name))
    };
    assert_eq!(dave.list_member_names(group_id), ["carol", "dave"]);
    assert_eq!(list_admins(), [""; 0]);
    let add_erin = ["group", "add", "Shelter", &erin.get_contact()];
    run_command(&dave.data_directory, &add_erin).expect_failure(4, "admin");

    carol.restart(ONLINE).unwrap();
    wait_until("carol is the only admin", || list_admins() == ["carol"]);
    run_json(&carol.data_directory, &add_erin);
    run_json(&carol.data_directory, &["group", "remove", "Shelter", "dave"]);
    carol.send_text(group_id, "secret");
    erin.wait_for_text(group_id, "secret");
    carol.wait_for_text(group_id, "without an admin");
    dave.wait_for_membership(group_id, false, TIMEOUT).unwrap();
    assert_eq!(erin.list_texts(group_id), ["secret"]);
    assert!(carol.list_all_messages(group_id).unwrap().iter().all(|it| !it.after_removal));
    for former in [&alice, &bob, &dave] {
        former.import_from(&carol);
        assert_ne!(former.get_group(group_id).unwrap().summary.membership, Membership::Member);
        assert!(!former.list_texts(group_id).contains(&"secret".to_owned()));
    }
    assert_eq!([&alice, &bob].map(|former| former.list_texts(group_id)), [["before"]; 2]);
}
