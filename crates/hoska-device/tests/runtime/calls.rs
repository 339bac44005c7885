//! Concurrent calls, which share one fsync.

use hoska_device::model::{GroupId, NewMessage};
use hoska_device::{Device, DeviceOptions, Engine, Environment, Error};
use tokio::task::JoinSet;

use crate::fixture::*;

#[tokio::test]
async fn failed_call_rolls_back_alone_among_concurrent_ones() {
    let fixture = Fixture::new();
    let options = DeviceOptions { offline: true, ..DeviceOptions::default() };
    let device = fixture.start_device("ana", options);
    let group = create_group(&device, &[]).await;
    let unsaved_count = device.call(Engine::get_status).await.unwrap().unsaved;

    let calls = (0..200).map(|index| send_pair(device.clone(), group, index % 4 == 0));
    let results = calls.collect::<JoinSet<_>>().join_all().await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 150);

    device.shutdown().await;
    let mut engine =
        Engine::open(&fixture.get_store_directory("ana"), Environment::default()).unwrap();
    assert_eq!(engine.get_status().unwrap().unsaved, unsaved_count + 300);
}

#[tokio::test]
async fn calls_commit_if_the_database_is_a_symbolic_link() {
    let fixture = Fixture::new();
    drop(fixture.create_engine("ana"));
    let directory = fixture.get_store_directory("ana");
    let (link, target) = (directory.join("device.db"), directory.with_file_name("moved.db"));
    std::fs::rename(&link, &target).unwrap();
    std::os::unix::fs::symlink(target, link).unwrap();

    let engine = Engine::open(&directory, Environment::default()).unwrap();
    let options = DeviceOptions { offline: true, ..DeviceOptions::default() };
    let device = Device::start(engine, options).unwrap();
    create_group(&device, &[]).await;
    assert_eq!(device.call(Engine::list_groups).await.unwrap().len(), 1);
}

/// Sends two messages in one call. If `is_invalid`, the second fails after the first is written.
async fn send_pair(device: Device, group: GroupId, is_invalid: bool) -> Result<(), Error> {
    let first = NewMessage { text: "Bridge is closed".to_owned(), ..NewMessage::default() };
    let second = NewMessage { idempotency_key: is_invalid.then(String::new), ..first.clone() };
    device.call(move |engine| engine.send_messages(group, vec![first, second]).map(drop)).await
}

#[tokio::test]
async fn connected_user_refuses_a_link_request_that_a_stranger_has_used() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let [ana, ben] =
        ["ana", "ben"].map(|name| fixture.start_device(name, DeviceOptions::default()));
    let [used, unused] = [1, 2].map(|byte| {
        hoska_group::DeviceSecrets::from_seed(&[byte; 32]).to_link_request().to_string()
    });
    let device_id = ana.link_device(used.clone(), None).await.unwrap();
    wait_until_saved(&ana).await;
    wait_until(async || ben.get_connectivity().standby.is_some()).await;
    let error = ben.link_device(used.clone(), None).await.unwrap_err();
    assert!(error.to_string().contains("already belongs to another user"), "{error}");
    assert_eq!(ana.link_device(used, None).await.unwrap(), device_id);
    ben.link_device(unused, None).await.unwrap();
}
