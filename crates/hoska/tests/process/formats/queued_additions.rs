//! Stores before version 4, whose queued additions have no row in `unsaved_grants`.

use hoska_device::model::Role;

use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, wait_until};

#[test]
fn queued_addition_without_a_recorded_lookup_is_sealed() {
    let fixture = Fixture::start(2);
    let [mut amina, bao] = ["Amina", "Bao"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = amina.create_group_with("Water", &[]);
    amina.wait_until_all_saved();
    amina.restart(OFFLINE).unwrap();
    amina.add_members(group_id, vec![bao.get_contact()], Role::Member).unwrap();
    assert_eq!(amina.get_group(group_id).unwrap().queued_changes.len(), 1);
    amina.process.stop().unwrap();
    let store = rusqlite::Connection::open(amina.data_directory.join("device.db")).unwrap();
    assert_ne!(store.execute("DELETE FROM unsaved_grants", []).unwrap(), 0);
    store.execute("DELETE FROM unchecked_grants", []).unwrap();
    drop(store);

    amina.restart(ONLINE).unwrap();
    wait_until("Bao has joined", || bao.get_group(group_id).is_ok());
}
