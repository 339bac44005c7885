//! A network in a temporary directory, and its users.

use std::path::PathBuf;
use std::time::Duration;

use hoska_device::model::{AttachmentContent, GroupId, NewFile, NewGroup, NewMessage, Order};
use hoska_device::{Device, DeviceOptions, Engine, Environment};
use hoska_relay::RelayConfig;
use hoska_relay::ports::reserve_loopback_address;
use hoska_relay::provision::{Operator, RelaySpec};
use tempfile::TempDir;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// Only ends a test that has failed.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub operator: Operator,
    /// Dropping a sender stops its relay.
    pub relays: Vec<(oneshot::Sender<()>, JoinHandle<()>)>,
    root: TempDir,
}

impl Fixture {
    /// Creates a network of three relays without starting them.
    pub fn new() -> Self {
        let root = TempDir::new().unwrap();
        let specs = [(); 3].map(|()| RelaySpec::new(reserve_loopback_address().unwrap()));
        let operator = Operator::create(&root.path().join("network"), &specs).unwrap();
        Self { operator, relays: Vec::new(), root }
    }

    pub fn start_relays(&mut self) {
        for files in self.operator.list_relays() {
            let config = RelayConfig::load(&files.config_file).unwrap();
            let (stop, stopped) = oneshot::channel();
            let serve = hoska_relay::serve(config, async { drop(stopped.await) });
            self.relays.push((stop, tokio::spawn(async { serve.await.unwrap() })));
        }
    }

    pub fn get_store_directory(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn create_engine(&self, name: &str) -> Engine {
        let (directory, network) =
            (self.get_store_directory(name), self.operator.issue_credential());
        Engine::create_user(&directory, network, name, Environment::default()).unwrap().0
    }

    pub fn start_device(&self, name: &str, options: DeviceOptions) -> Device {
        Device::start(self.create_engine(name), options).unwrap()
    }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, poll).await.expect("condition did not hold");
}

pub async fn create_group(creator: &Device, members: &[&Device]) -> GroupId {
    let mut contacts = Vec::new();
    for member in members {
        contacts.extend(member.call(Engine::get_identity).await.unwrap().contact);
    }
    let group = NewGroup { name: "Shelter".to_owned(), contacts, ..NewGroup::default() };
    creator.create_group(group).await.unwrap()
}

pub async fn send_messages(device: &Device, group: GroupId, count: usize) {
    let messages =
        vec![NewMessage { text: "Water is rising".to_owned(), ..NewMessage::default() }; count];
    device.call(move |engine| engine.send_messages(group, messages)).await.unwrap();
}

/// Returns 0 for a group that the device does not know.
pub async fn count_messages(device: &Device, group: GroupId) -> usize {
    let page =
        device.call(move |engine| engine.list_messages(group, None, Order::Ascending, 10_000));
    page.await.map_or(0, |page| page.messages.len())
}

pub async fn wait_for_messages(device: &Device, group: GroupId, count: usize) {
    wait_until(async || count_messages(device, group).await == count).await;
}

pub async fn wait_until_saved(device: &Device) {
    wait_until(async || device.call(Engine::get_status).await.unwrap().unsaved == 0).await;
}

pub async fn send_file(device: &Device, group: GroupId, length: usize) {
    let (name, media_type) = ("map".to_owned(), "application/octet-stream".to_owned());
    let file = NewFile { name, media_type, bytes: vec![7; length].into() };
    device.call(move |engine| engine.send_file(group, NewMessage::default(), file)).await.unwrap();
}

/// Requests the file of the first message in `group`, and returns whether it is that of [`send_file`].
pub async fn read_first_file(device: &Device, group: GroupId, length: usize) -> bool {
    let read_file = move |engine: &mut Engine| {
        let page = engine.list_messages(group, None, Order::Ascending, 1)?;
        engine.read_attachment(group, page.messages[0].event_id)
    };
    device.call(read_file).await.unwrap() == AttachmentContent::Complete(vec![7; length])
}
