//! Ordinary membership faults after which nobody may read more than they should.

use std::thread;
use std::time::Duration;

use hoska::process::Signal;
use hoska_device::model::*;
use hoska_group::{Contact, DeviceSecrets};

use crate::support::command::{format_path, run_command, run_json, run_with_input};
use crate::support::device::build_message;
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT, wait_until};

/// The most bytes in a QR code.
const MAX_QR_CODE_LENGTH: usize = 2953;
/// Half of the time after which a sender assumes a partition and seals on one relay's word.
const RELAY_PAUSE: Duration = Duration::from_millis(1500);

fn signal_current_relays(fixture: &mut Fixture, signal: Signal) {
    for relay in &mut fixture.cluster.relays[1..] {
        relay.process.send_signal(signal).unwrap();
    }
}

#[test]
fn removal_binds_senders_that_reconnect_together_with_a_relay_that_lacks_it() {
    let mut fixture = Fixture::start(3);
    let [alice, mallory] = ["alice", "mallory"].map(|name| fixture.start_user(name, ONLINE));
    let mut senders =
        Vec::from_iter((0..9).map(|index| fixture.start_user(&format!("sender-{index}"), ONLINE)));
    let members = Vec::from_iter(senders.iter().chain([&mallory]).map(|device| &**device));
    // Each group has its own order of relays, so the stale one is first for some.
    let group_ids = [(); 3].map(|()| alice.create_group_with("Shelter", &members));
    for group_id in group_ids {
        alice.send_text(group_id, "before");
        members.iter().for_each(|device| device.wait_for_text(group_id, "before"));
    }
    for sender in &mut senders {
        sender.restart(OFFLINE).unwrap();
        for group_id in group_ids {
            sender.send_batch(group_id, vec![build_message("secret"); 4]).unwrap();
        }
        sender.process.kill().unwrap();
    }
    fixture.kill_relays(&[0]);
    let remove = ["group", "remove-everywhere", &mallory.get_user_id().to_string()];
    run_command(&alice.data_directory, &remove).expect_success();
    alice.wait_until_all_saved();

    // Otherwise the stale relay catches up before a sender can ask it.
    signal_current_relays(&mut fixture, Signal::STOP);
    fixture.restart_relays(&[0]);
    wait_until("the stale relay responds", || fixture.cluster.get_relay_status(0).is_ok());
    thread::scope(|scope| {
        for sender in &mut senders {
            scope.spawn(|| sender.restart(ONLINE).unwrap());
        }
        thread::sleep(RELAY_PAUSE);
        signal_current_relays(&mut fixture, Signal::CONT);
    });
    for group_id in group_ids {
        wait_until("all drafts arrive", || alice.list_texts(group_id).len() == 1 + 9 * 4);
    }
    mallory.import_from(&alice);
    assert_eq!(group_ids.map(|group_id| mallory.list_texts(group_id)), [["before"]; 3]);
}

#[test]
fn grant_of_an_offline_admin_waits_for_its_earlier_messages() {
    let fixture = Fixture::start(3);
    let (mut alice, bob) =
        (fixture.start_user("alice", OFFLINE), fixture.start_user("bob", ONLINE));
    let group_id = alice.create_group_with("Shelter", &[]);
    alice.send_batch(group_id, vec![build_message("before"); 5]).unwrap();
    let group = run_json(&alice.data_directory, &["group", "add", "Shelter", &bob.get_contact()]);
    assert_eq!(group["queued_changes"][0]["name"], "bob");
    alice.send_text(group_id, "after");

    alice.restart(ONLINE).unwrap();
    bob.wait_for_text(group_id, "after");
    bob.import_from(&alice);
    assert_eq!(bob.list_texts(group_id), ["after"]);
}

#[test]
fn recovered_device_lists_every_group_and_revokes_the_lost_phone_in_each() {
    let fixture = Fixture::start(3);
    let [mut phone, bob, carol] =
        ["alice", "bob", "carol"].map(|it| fixture.start_user(it, ONLINE));
    let groups = [&bob, &carol].map(|admin| (admin, admin.create_group_with("Shelter", &[&phone])));
    for (admin, group_id) in groups {
        admin.send_text(group_id, "before");
        phone.wait_for_text(group_id, "before");
    }
    phone.wait_until_all_saved();
    phone.restart(OFFLINE).unwrap();

    let network_file = fixture.cluster.operator.get_network_file();
    let init = ["init", "--recover", "--name", "alice", "--network", format_path(&network_file)];
    run_with_input(&fixture.get_path("recovered"), &init, &fixture.get_recovery_key("alice"))
        .expect_success();
    let recovered = fixture.start_device("recovered", ONLINE);
    // Only one of the admins readmits it.
    run_json(&bob.data_directory, &["group", "add", "Shelter", &recovered.get_contact()]);
    for (_, group_id) in groups {
        recovered.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    }
    let stdout = run_command(&recovered.data_directory, &["group", "list"]).expect_success();
    assert_eq!(stdout.matches("Shelter").count(), groups.len(), "{stdout}");
    run_json(&recovered.data_directory, &["devices", "revoke", &phone.get_device_id().to_string()]);
    for (admin, group_id) in groups {
        recovered.send_text(group_id, "revoked");
        admin.wait_for_text(group_id, "revoked");
        admin.send_text(group_id, "secret");
        recovered.wait_for_text(group_id, "secret");
        phone.import_from(admin);
        assert_eq!(phone.list_texts(group_id), ["before"]);
    }
}

#[test]
fn reset_excludes_a_thief_that_links_a_device_revokes_the_owner_and_fills_the_log() {
    let fixture = Fixture::start(3);
    let [mut phone, bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = phone.create_group_with("Shelter", &[&bob]);
    let [laptop, tablet, accomplice] =
        ["laptop", "tablet", "accomplice"].map(|name| fixture.link_sibling(&phone, name));
    phone.revoke_device(laptop.get_device_id()).unwrap();
    wait_until("the laptop is revoked", || laptop.get_identity().unwrap().is_revoked);
    phone.restart(OFFLINE).unwrap();
    // Bob gets this counter-revocation, and the rest of the log, only after the reset.
    phone.revoke_device(tablet.get_device_id()).unwrap();
    let is_log_full = (0..=u8::MAX).any(|seed| {
        let link_request = DeviceSecrets::from_seed(&[seed; 32]).to_link_request().to_string();
        phone.link_device(link_request).and_then(|id| phone.revoke_device(id)).is_err()
    });
    assert!(is_log_full);

    let reset = ["devices", "reset", "--keep", &tablet.get_device_id().to_string()];
    run_with_input(&laptop.data_directory, &reset, &fixture.get_recovery_key("bob"))
        .expect_failure(2, "recovery_key");
    run_with_input(&laptop.data_directory, &reset, &fixture.get_recovery_key("alice"))
        .expect_success();
    laptop.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    laptop.send_text(group_id, "reset");
    bob.wait_for_text(group_id, "reset");
    bob.import_from(&phone);
    bob.send_text(group_id, "secret");
    [&laptop, &tablet].iter().for_each(|device| device.wait_for_text(group_id, "secret"));
    for device in [&phone, &accomplice] {
        device.import_from(&bob);
        assert_eq!(device.list_texts(group_id), [""; 0]);
    }
}

#[test]
fn contact_after_a_revocation_names_no_group_and_fits_a_qr_code() {
    let fixture = Fixture::start(3);
    let laptop = fixture.start_user("alice", ONLINE);
    let group_ids = [(); 25].map(|()| laptop.create_group_with("Private", &[]));
    let phone = fixture.link_sibling(&laptop, "phone");
    group_ids.iter().for_each(|&group_id| _ = phone.send_text(group_id, "hello"));
    group_ids.iter().for_each(|&group_id| laptop.wait_for_text(group_id, "hello"));
    run_json(&laptop.data_directory, &["devices", "revoke", &phone.get_device_id().to_string()]);
    laptop.wait_until_all_saved();

    let contact = laptop.get_contact();
    let stdout = run_command(&laptop.data_directory, &["me", "--contact"]).expect_success();
    assert_eq!(stdout.trim_end(), contact);
    // The sibling key takes 222 characters, however many devices the user has had.
    assert!(contact.len() - 222 < MAX_QR_CODE_LENGTH / 4, "{}", contact.len());
    let bytes = hoska_wire::codec::encode(&contact.parse::<Contact>().unwrap());
    let is_revealed = |group_id: &GroupId| bytes.windows(32).any(|window| window == group_id.0);
    assert!(!group_ids.iter().any(is_revealed));
}

#[test]
fn revoked_phone_that_a_fork_of_an_admin_adds_reads_no_grant_of_the_original() {
    let fixture = Fixture::start(3);
    let [mut alice, mut phone, dave] =
        ["alice", "carol", "dave"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[]);
    alice.process.kill().unwrap();
    let fork = fixture.start_copy(&alice, "fork");
    alice.restart(ONLINE).unwrap();
    run_json(&fork.data_directory, &["group", "add", "Shelter", &phone.get_contact(), "--admin"]);

    // Alice learns the revocation in another group.
    let other_group_id = phone.create_group_with("Depot", &[&alice]);
    let laptop = fixture.link_sibling(&phone, "laptop");
    phone.restart(OFFLINE).unwrap();
    run_json(&laptop.data_directory, &["devices", "revoke", &phone.get_device_id().to_string()]);
    laptop.send_text(other_group_id, "revoked");
    alice.wait_for_text(other_group_id, "revoked");
    run_json(&alice.data_directory, &["group", "add", "Shelter", &dave.get_contact()]);
    alice.send_text(group_id, "secret");
    dave.wait_for_text(group_id, "secret");

    phone.import_from(&fork);
    phone.import_from(&alice);
    assert_eq!(phone.list_member_names(group_id), ["alice", "carol"]);
    assert_eq!(phone.list_texts(group_id), [""; 0]);
}

#[test]
fn saved_removal_binds_a_member_that_a_stale_admin_adds() {
    let fixture = Fixture::start(3);
    let [mut alice, mut bob, mut carol, mut dave, mallory] =
        ["alice", "bob", "carol", "dave", "mallory"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&mallory]);
    alice.add_members(group_id, vec![bob.get_contact()], Role::Admin).unwrap();
    wait_until("bob is an admin", || bob.get_group(group_id).is_ok_and(|it| it.members.len() == 3));
    [&mut bob, &mut carol].into_iter().for_each(|device| device.restart(OFFLINE).unwrap());
    // The removal is then under a key that neither of them has.
    alice.add_members(group_id, vec![dave.get_contact()], Role::Member).unwrap();
    alice.remove_member(group_id, mallory.get_user_id(), None).unwrap();
    alice.wait_until_all_saved();
    alice.restart(OFFLINE).unwrap();
    dave.process.kill().unwrap();

    run_json(&bob.data_directory, &["group", "add", "Shelter", &carol.get_contact()]);
    bob.restart(ONLINE).unwrap();
    wait_until("bob has the removal", || {
        !bob.list_member_names(group_id).contains(&"mallory".into())
    });
    bob.wait_until_all_saved();
    bob.process.kill().unwrap();
    carol.restart(ONLINE).unwrap();
    carol.wait_for_membership(group_id, true, TIMEOUT).unwrap();
    run_json(&carol.data_directory, &["send", "Shelter", "secret", "--wait"]);
    alice.import_from(&carol);
    mallory.import_from(&carol);
    assert_eq!(alice.list_texts(group_id), ["secret"]);
    assert_eq!(mallory.list_texts(group_id), [""; 0]);
}

#[test]
fn restored_backup_refuses_a_reset_that_would_keep_the_lost_original() {
    let fixture = Fixture::start(2);
    let (backup, restored) = (fixture.get_path("backup"), fixture.get_path("restored"));
    fixture.start_user("alice", ONLINE).create_backup(&backup, None).unwrap();
    let key = fixture.get_recovery_key("alice");
    run_with_input(&restored, &["restore", format_path(&backup)], &key).expect_success();
    let _device = fixture.start_device("restored", ONLINE);
    run_with_input(&restored, &["devices", "reset"], &key).expect_failure(4, "init --recover");
}
