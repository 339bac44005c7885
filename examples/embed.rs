//! Embeds two devices in one process and sends a message from one to the other through relays.
//!
//! ```sh
//! hoska cluster up --data-dir relays &
//! cargo run --example embed -- relays/network.json
//! ```

use std::error::Error;
use std::path::Path;
use std::time::Duration;

use hoska_device::model::{Change, EventKind, Message, NewGroup, NewMessage, Sequence};
use hoska_device::{Device, DeviceOptions, Engine, Environment};
use hoska_wire::Network;

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let network_file = std::env::args_os().nth(1).ok_or("usage: embed NETWORK_FILE")?;
    let network = Network::from_json(&std::fs::read(network_file)?)?;
    let root = tempfile::tempdir()?;
    let amina = start_user(root.path(), &network, "Amina")?;
    let bao = start_user(root.path(), &network, "Bao")?;

    // People exchange contacts out of band, as text or as a QR code.
    let contacts = bao.call(Engine::get_identity).await?.contact.into_iter().collect();
    let group = NewGroup { name: "Water".to_owned(), contacts, ..NewGroup::default() };
    let group_id = amina.create_group(group).await?;

    // The message is durable when the call returns, with or without a connection.
    let text = "The truck arrives at noon.".to_owned();
    let message = NewMessage { text, ..NewMessage::default() };
    amina.call(move |engine| engine.send_messages(group_id, vec![message])).await?;

    let received = tokio::time::timeout(DELIVERY_TIMEOUT, wait_for_message(&bao, 0)).await??;
    println!("Bao received {:?}", received.text.unwrap_or_default());

    amina.shutdown().await;
    bao.shutdown().await;
    Ok(())
}

fn start_user(root: &Path, network: &Network, name: &str) -> Result<Device, Box<dyn Error>> {
    // An application shows the recovery key to its user, because nothing stores it.
    let (engine, _recovery_key) =
        Engine::create_user(&root.join(name), network.clone(), name, Environment::default())?;
    Ok(Device::start(engine, DeviceOptions::default())?)
}

/// Returns the first message that `device` applies after the feed sequence `after`.
async fn wait_for_message(device: &Device, mut after: Sequence) -> Result<Message, Box<dyn Error>> {
    let mut feed_sequence = device.watch_feed();
    loop {
        feed_sequence.wait_for(|&newest| newest > after).await?;
        for entry in device.call(move |engine| engine.read_feed(after, 100)).await? {
            if let (Change::Applied, EventKind::Message, Some(group_id)) =
                (entry.change, entry.kind, entry.group_id)
            {
                let event_id = entry.event_id;
                return Ok(device
                    .call(move |engine| engine.get_message(group_id, event_id))
                    .await?);
            }
            after = entry.sequence;
        }
    }
}
