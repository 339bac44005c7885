//! Imports of several batches into a full store.

use hoska_device::model::{MAX_TEXT_LENGTH, NewMessage};
use hoska_device::transfer::{Exporter, Importer};
use hoska_device::{Device, DeviceOptions, Engine, ErrorCategory};

use crate::fixture::*;

async fn export_events(device: &Device) -> Vec<u8> {
    let (mut exporter, mut bytes) =
        (Exporter::start(device.clone(), 0, true).await.unwrap(), Vec::new());
    while let Some(chunk) = exporter.read_chunk().await.unwrap() {
        bytes.extend(chunk);
    }
    bytes
}

/// Imports an urgent reply that follows its parent by `distance` bytes, and the parent's parent by 3 MiB more.
async fn check_distant_reply(distance: usize) {
    let fixture = Fixture::new();
    let [sender, reader] = ["ana", "ben"].map(|name| {
        fixture.start_device(name, DeviceOptions { offline: true, ..DeviceOptions::default() })
    });
    let group = create_group(&sender, &[&reader]).await;
    let mut parent = None;
    for (urgent, filler_size) in [(false, 3 << 20), (false, distance), (true, 0)] {
        let filler = NewMessage { text: "x".repeat(MAX_TEXT_LENGTH), ..NewMessage::default() };
        let mut messages = vec![NewMessage { urgent, parent, ..filler.clone() }];
        messages.resize(1 + filler_size / MAX_TEXT_LENGTH, filler);
        let id = sender.call(move |engine| engine.send_messages(group, messages)).await.unwrap()[0];
        export_events(&sender).await;
        parent = sender.call(move |engine| engine.get_operation(id)).await.unwrap().event_id;
    }
    reader.call(|engine| engine.set_storage_limit(Some(0))).await.unwrap();
    let mut importer = Importer::new(reader.clone());
    importer.write_chunk(&export_events(&sender).await).await.unwrap();
    assert_eq!(importer.finish().await.unwrap_err().category(), ErrorCategory::StorageFull);
    wait_until(async || reader.call(Engine::get_status).await.unwrap().pending == 0).await;
    assert_eq!(count_messages(&reader, group).await, 3, "the urgent reply is held");
}

#[tokio::test]
async fn full_store_shows_an_urgent_reply_whose_ancestors_are_in_earlier_batches() {
    check_distant_reply(5 << 20).await;
}

#[tokio::test]
#[should_panic = "the urgent reply is held"]
async fn full_store_shows_an_urgent_reply_over_32_mib_behind_its_parent() {
    check_distant_reply(33 << 20).await;
}
