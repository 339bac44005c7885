//! Downloads that a full store has refused.

use std::time::Duration;

use hoska_device::model::{AttachmentContent, GroupId, NewMessage, Order};
use hoska_device::{Device, DeviceOptions, Engine};

use crate::fixture::*;

/// Exceeds the longest delay of a refused download that does not wait for space.
const OBSERVATION_TIME: Duration = Duration::from_secs(7);
/// Heartbeats and checkpoints stay below it, and a page does not.
const MAX_IDLE_BYTES: u64 = 4 << 10;

async fn start_group() -> (Fixture, [Device; 2], GroupId) {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let devices = ["ana", "ben"].map(|name| fixture.start_device(name, DeviceOptions::default()));
    let group = create_group(&devices[0], &[&devices[1]]).await;
    (fixture, devices, group)
}

async fn wait_until_full_and_idle(device: &Device) {
    wait_until(async || device.get_connectivity().last_error.is_some()).await;
    wait_until(async || {
        let previous_bytes = device.get_connectivity().received_bytes;
        tokio::time::sleep(OBSERVATION_TIME).await;
        device.get_connectivity().received_bytes - previous_bytes < MAX_IDLE_BYTES
    })
    .await;
}

#[tokio::test]
async fn refused_backlog_waits_for_space_and_an_urgent_reply_does_not() {
    let (_fixture, [ana, ben], group) = start_group().await;
    send_messages(&ana, group, 1).await;
    wait_for_messages(&ben, group, 1).await;
    ben.call(|engine| engine.set_storage_limit(Some(0))).await.unwrap();
    send_messages(&ana, group, 2_000).await;
    wait_until_saved(&ana).await;
    wait_until_full_and_idle(&ben).await;
    assert!(!ben.get_connectivity().is_caught_up);

    let get_last_message = move |engine: &mut Engine| {
        Ok(engine.list_messages(group, None, Order::Descending, 1)?.messages.remove(0))
    };
    let parent = Some(ana.call(get_last_message).await.unwrap().event_id);
    let reply = NewMessage { parent, urgent: true, text: "help".into(), ..NewMessage::default() };
    ana.call(move |engine| engine.send_messages(group, vec![reply])).await.unwrap();
    wait_until(async || ben.call(get_last_message).await.unwrap().parent == parent).await;

    ben.call(|engine| engine.set_storage_limit(None)).await.unwrap();
    wait_for_messages(&ben, group, 2_002).await;
    wait_until(async || ben.get_connectivity().is_caught_up).await;
}

#[tokio::test]
async fn refused_file_waits_for_space_and_then_arrives_without_a_further_request() {
    const FILE_LENGTH: usize = 500_000;
    let (_fixture, [ana, ben], group) = start_group().await;
    send_file(&ana, group, FILE_LENGTH).await;
    wait_until_saved(&ana).await;
    wait_for_messages(&ben, group, 1).await;
    let request_file = move |engine: &mut Engine| {
        let id = engine.list_messages(group, None, Order::Ascending, 1)?.messages[0].event_id;
        engine.read_attachment(group, id)?;
        engine.set_storage_limit(Some(0)).map(|()| id)
    };
    let id = ben.call(request_file).await.unwrap();
    let get_received_bytes = || ben.get_connectivity().received_bytes as usize;
    wait_until(async || get_received_bytes() > FILE_LENGTH).await;
    tokio::time::sleep(OBSERVATION_TIME).await;
    assert!(get_received_bytes() < 3 * FILE_LENGTH, "received {} bytes", get_received_bytes());

    ben.call(|engine| engine.set_storage_limit(None)).await.unwrap();
    wait_until(async || {
        let content = ben.call(move |engine| engine.read_stored_attachment(group, id)).await;
        matches!(content, Ok(AttachmentContent::Complete(_)))
    })
    .await;
    assert!(read_first_file(&ben, group, FILE_LENGTH).await);
}
