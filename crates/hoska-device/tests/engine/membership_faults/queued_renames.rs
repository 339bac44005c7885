//! A rename waits for what relays know.

use super::*;

#[test]
fn offline_rename_is_hidden_from_a_member_whose_removal_is_saved() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut bob] = ["alice", "admin", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut bob);
    relay.connect(&mut [&mut alice]);
    assert!(admin.request_rename(group, " ").is_err());
    for name in ["Food", "Water"] {
        admin.request_rename(group, name).unwrap();
    }
    assert_eq!(admin.get_group(group).unwrap().queued_rename, None);
    admin.request_rename(group, "Depot").unwrap();
    let mut admin = admin.restart("restarted");
    assert_eq!(admin.get_group(group).unwrap().queued_rename.unwrap().name, "Depot");
    let mut restored = admin.restore_backup("restored");
    assert!(restored.get_group(group).unwrap().queued_rename.unwrap().error.is_some());
    relay.connect(&mut [&mut admin, &mut alice]);
    bob.deliver(relay.envelopes.clone());
    let names = [alice, bob].map(|mut peer| peer.get_group_summary(group).unwrap().name);
    assert_eq!(names, ["Depot", "Water"]);
    assert_eq!(admin.get_group(group).unwrap().queued_rename, None);
}

#[test]
fn offline_rename_of_an_admin_whose_demotion_is_saved_fails() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin] = ["alice", "admin"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.set_role(group, admin.get_user_id(), Role::Member).unwrap();
    relay.connect(&mut [&mut alice]);
    admin.request_rename(group, "Depot").unwrap();
    relay.connect(&mut [&mut admin]);
    assert!(admin.get_group(group).unwrap().queued_rename.unwrap().error.is_some());
    admin.request_rename(group, "Water").unwrap();
    assert_eq!(admin.get_group(group).unwrap().queued_rename, None);
}
