//! The writer thread with relays.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use hoska_device::model::{EventKind, GroupId, LeaveOptions, NewGroup, Order, Role, UserId};
use hoska_device::sync::store::SyncStore;
use hoska_device::transfer::Exporter;
use hoska_device::{
    ConnectFuture, Connector, Device, DeviceOptions, Engine, Environment, Error, LanOptions,
    TcpConnector,
};
use hoska_group::{Contact, DeviceSecrets, Notice, RevocationInbox, seal_notice};
use hoska_wire::EventId;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::fixture::*;

#[derive(Default)]
struct CountingConnector(AtomicUsize);

impl Connector for CountingConnector {
    fn connect(&self, address: &str) -> ConnectFuture {
        self.0.fetch_add(1, Ordering::Relaxed);
        TcpConnector.connect(address)
    }
}

#[tokio::test]
async fn drafts_are_delivered_once_relays_start_and_after_the_edge_stops() {
    let mut fixture = Fixture::new();
    let [ana, ben] =
        ["ana", "ben"].map(|name| fixture.start_device(name, DeviceOptions::default()));
    let group = create_group(&ana, &[&ben]).await;
    send_messages(&ana, group, 1_200).await;
    fixture.start_relays();
    wait_for_messages(&ben, group, 1_200).await;
    wait_until_saved(&ana).await;
    wait_until(async || *ben.watch_feed().borrow() > 1_200).await;

    let edge = ben.get_connectivity().edge.unwrap();
    let index = fixture.operator.list_relays().iter().position(|relay| relay.id == edge).unwrap();
    let (stop, relay) = fixture.relays.remove(index);
    drop(stop);
    relay.await.unwrap();
    send_messages(&ana, group, 1).await;
    wait_for_messages(&ben, group, 1_201).await;
    wait_until_saved(&ana).await;
}

#[tokio::test]
async fn busy_writer_keeps_its_connections() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let device = fixture.start_device("ana", DeviceOptions::default());
    let group = create_group(&device, &[]).await;
    wait_until_saved(&device).await;
    wait_until(async || device.get_connectivity().standby.is_some()).await;
    let before = device.get_connectivity();

    // Longer than the timeouts of the edge and of the standby.
    let block_writer = |_: &mut Engine| {
        std::thread::sleep(Duration::from_secs(4));
        Ok(())
    };
    device.call(block_writer).await.unwrap();
    send_messages(&device, group, 1).await;
    wait_until_saved(&device).await;
    let after = device.get_connectivity();
    assert_eq!((after.edge, after.failover_count), (before.edge, before.failover_count));
}

#[tokio::test]
async fn full_store_catches_up_when_space_returns() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let [ana, ben] =
        ["ana", "ben"].map(|name| fixture.start_device(name, DeviceOptions::default()));
    let group = create_group(&ana, &[&ben]).await;
    send_messages(&ana, group, 1).await;
    wait_for_messages(&ben, group, 1).await;

    ben.call(|engine| engine.set_storage_limit(Some(0))).await.unwrap();
    send_messages(&ana, group, 2_000).await;
    wait_until_saved(&ana).await;
    wait_until(async || ben.get_connectivity().last_error.is_some()).await;
    ben.call(|engine| engine.set_storage_limit(None)).await.unwrap();
    wait_for_messages(&ben, group, 2_001).await;
}

#[tokio::test]
async fn offline_device_opens_no_connection_and_shutdown_unlocks_its_store() {
    let (fixture, connector) = (Fixture::new(), Arc::new(CountingConnector::default()));
    let options =
        DeviceOptions { offline: true, connector: connector.clone(), ..DeviceOptions::default() };
    let device = fixture.start_device("ana", options);
    send_messages(&device, create_group(&device, &[]).await, 1).await;
    device.shutdown().await;

    assert_eq!(connector.0.load(Ordering::Relaxed), 0);
    assert!(matches!(device.call(Engine::get_status).await, Err(Error::Stopped)));
    Engine::open(&fixture.get_store_directory("ana"), Environment::default()).unwrap();
}

#[tokio::test]
async fn revoked_credential_is_reported() {
    let mut fixture = Fixture::new();
    let engine = fixture.create_engine("ana");
    let key =
        hoska_device::sync::store::SyncStore::get_network(&engine).credential.key.public_key();
    fixture.operator.revoke_credential(key).unwrap();
    fixture.start_relays();
    let device = hoska_device::Device::start(engine, DeviceOptions::default()).unwrap();
    let is_reported = |error: String| error.contains("credential is invalid or revoked");
    wait_until(async || device.get_connectivity().last_error.is_some_and(is_reported)).await;
}

/// Links a sibling of `device` without starting it.
async fn link_sibling(fixture: &Fixture, device: &Device) -> Engine {
    let (directory, network) =
        (fixture.get_store_directory("sibling"), fixture.operator.issue_credential());
    let mut sibling = Engine::create_unlinked(&directory, network, Environment::default()).unwrap();
    let request = sibling.get_identity().unwrap().link_request.unwrap();
    device.call(move |engine| engine.link_device(&request)).await.unwrap();
    sibling
}

#[tokio::test]
async fn revocation_right_after_the_start_covers_the_messages_at_relays() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let phone = fixture.start_device("ana", DeviceOptions::default());
    let phone_id = phone.call(Engine::get_identity).await.unwrap().device_id;
    let group = create_group(&phone, &[]).await;
    let laptop = link_sibling(&fixture, &phone).await;
    send_messages(&phone, group, 3).await;
    wait_until_saved(&phone).await;

    let laptop = Device::start(laptop, DeviceOptions::default()).unwrap();
    laptop.revoke_device(phone_id).await.unwrap();
    let page = laptop.call(move |engine| engine.list_messages(group, None, Order::Ascending, 10));
    let marks = page.await.unwrap().messages.into_iter().map(|message| message.after_removal);
    assert_eq!(Vec::from_iter(marks), [false; 3]);
}

#[tokio::test]
async fn lookup_finds_a_revocation_behind_many_pages_of_other_notices() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let [admin, laptop] =
        ["admin", "ana"].map(|it| fixture.start_device(it, DeviceOptions::default()));
    let phone_id = link_sibling(&fixture, &laptop).await.get_identity().unwrap().device_id;
    let get_contact = async || laptop.call(Engine::get_identity).await.unwrap().contact.unwrap();
    let old_contact = get_contact().await;

    let inbox = RevocationInbox::new(&old_contact.parse::<Contact>().unwrap().log);
    let (sender, rng) = (DeviceSecrets::from_seed(&[0; 32]), &mut StdRng::seed_from_u64(0));
    let notice = Notice::Acknowledgment { group: inbox.topic(), ids: vec![EventId([0; 32]); 100] };
    let notices =
        (0..200).map(|_| seal_notice(&sender, &inbox.public_keys(), &notice, rng).unwrap());
    let notices = notices.collect();
    laptop.call(|engine| engine.import(notices)).await.unwrap();
    let list_topics = async || laptop.call(Engine::list_topics).await.unwrap();
    wait_until(async || list_topics().await.iter().all(|topic| !topic.has_imports)).await;
    laptop.revoke_device(phone_id).await.unwrap();
    wait_until_saved(&laptop).await;
    let new_contact = get_contact().await;
    laptop.shutdown().await;

    let group = NewGroup { contacts: vec![old_contact], ..NewGroup::default() };
    let group = admin.create_group(group).await.unwrap();
    let members = admin.call(move |engine| engine.get_group(group)).await.unwrap().members;
    let expected = new_contact.parse::<Contact>().unwrap().log.without_sibling_keys();
    assert!(
        members.iter().any(|member| member.contact.parse::<Contact>().unwrap().log == expected)
    );
}

struct PendingConnector;

impl Connector for PendingConnector {
    fn connect(&self, _: &str) -> ConnectFuture {
        Box::pin(std::future::pending())
    }
}

#[tokio::test]
async fn revocation_completes_although_no_relay_answers() {
    let fixture = Fixture::new();
    let options =
        DeviceOptions { connector: Arc::new(PendingConnector), ..DeviceOptions::default() };
    let device = fixture.start_device("ana", options);
    let sibling_id = link_sibling(&fixture, &device).await.get_identity().unwrap().device_id;
    tokio::time::timeout(TEST_TIMEOUT, device.revoke_device(sibling_id)).await.unwrap().unwrap();
}

#[tokio::test]
async fn rename_after_a_restart_is_hidden_from_a_member_whose_removal_is_saved() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let [creator, admin, target] = ["creator", "admin", "target"]
        .map(|name| fixture.start_device(name, DeviceOptions::default()));
    let restart_device = |name| {
        let engine = Engine::open(&fixture.get_store_directory(name), Environment::default());
        Device::start(engine.unwrap(), DeviceOptions::default()).unwrap()
    };
    let group = create_group(&creator, &[&target]).await;
    let get_name = async |device: &Device| {
        device.call(move |engine| engine.get_group_summary(group)).await.unwrap().name
    };
    let contacts = Vec::from_iter(admin.call(Engine::get_identity).await.unwrap().contact);
    let user = target.call(Engine::get_identity).await.unwrap().user_id.unwrap();
    creator.add_members(group, contacts, Role::Admin).await.unwrap();
    send_messages(&creator, group, 1).await;
    for device in [admin, target] {
        wait_for_messages(&device, group, 1).await;
        device.shutdown().await;
    }
    creator.exclude(move |engine| engine.remove_member(group, user, None)).await.unwrap();
    wait_until_saved(&creator).await;

    let admin = restart_device("admin");
    admin.rename_group(group, "Depot".to_owned()).await.unwrap();
    wait_until_saved(&admin).await;
    wait_until(async || get_name(&creator).await == "Depot").await;
    let target = restart_device("target");
    wait_until(async || target.get_connectivity().is_caught_up).await;
    assert_eq!(get_name(&target).await, "Shelter");
}

#[tokio::test]
async fn demotion_by_a_device_that_lacks_the_promotion_takes_effect_or_fails() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let [ana, ben, dana] =
        ["ana", "ben", "dana"].map(|name| fixture.start_device(name, DeviceOptions::default()));
    let group = create_group(&ana, &[&ben, &dana]).await;
    let get_user_id =
        async |device: &Device| device.call(Engine::get_identity).await.unwrap().user_id.unwrap();
    let dana_id = get_user_id(&dana).await;
    let count_admins = async |device: &Device| {
        let details = device.call(move |engine| engine.get_group(group)).await;
        details.map_or(0, |it| it.members.iter().filter(|it| it.role == Role::Admin).count())
    };
    ana.set_role(group, get_user_id(&ben).await, Role::Admin).await.unwrap();
    wait_until(async || count_admins(&ben).await == 2).await;
    ana.shutdown().await;
    ben.set_role(group, dana_id, Role::Admin).await.unwrap();
    wait_until_saved(&ben).await;

    for offline in [true, false] {
        let engine = Engine::open(&fixture.get_store_directory("ana"), Environment::default());
        let options = DeviceOptions { offline, ..DeviceOptions::default() };
        let ana = Device::start(engine.unwrap(), options).unwrap();
        if offline {
            let result = ana.set_role(group, dana_id, Role::Member).await;
            assert!(matches!(result, Err(Error::NotPermitted(_))), "{result:?}");
        } else {
            // On a loaded machine, the catch-up can outlast a call.
            wait_until(async || ana.set_role(group, dana_id, Role::Member).await.is_ok()).await;
            wait_until(async || count_admins(&ben).await == 2).await;
        }
        ana.shutdown().await;
    }
}

/// Delays each connection, so that a call after the start precedes the catch-up.
struct SlowConnector;

impl Connector for SlowConnector {
    fn connect(&self, address: &str) -> ConnectFuture {
        let connection = TcpConnector.connect(address);
        Box::pin(async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            connection.await
        })
    }
}

/// Starts a member with `role` that lacks a saved removal, and runs `seal` at once. That must add
/// events to the group, all of them after the removal.
async fn check_sealing_follows_removal(role: Role, seal: impl AsyncFnOnce(&Device, GroupId)) {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let [creator, author, target] = ["creator", "author", "target"]
        .map(|name| fixture.start_device(name, DeviceOptions::default()));
    let get_user_id =
        async |device: &Device| device.call(Engine::get_identity).await.unwrap().user_id.unwrap();
    let group = create_group(&creator, &[&author, &target]).await;
    let list_event_ids = async |device: &Device| {
        let feed = device.call(|engine| engine.read_feed(0, 1000)).await.unwrap().into_iter();
        let events =
            feed.filter(|it| matches!(it.kind, EventKind::Message | EventKind::Membership));
        Vec::from_iter(events.map(|entry| entry.event_id))
    };
    if role == Role::Admin {
        creator.set_role(group, get_user_id(&author).await, role).await.unwrap();
    }
    send_messages(&creator, group, 1).await;
    wait_for_messages(&author, group, 1).await;
    let known_count = list_event_ids(&author).await.len();
    author.shutdown().await;
    let user = get_user_id(&target).await;
    creator.exclude(move |engine| engine.remove_member(group, user, None)).await.unwrap();
    wait_until_saved(&creator).await;
    let earlier_ids = list_event_ids(&creator).await;

    let engine = Engine::open(&fixture.get_store_directory("author"), Environment::default());
    let options = DeviceOptions { connector: Arc::new(SlowConnector), ..DeviceOptions::default() };
    let author = Device::start(engine.unwrap(), options).unwrap();
    seal(&author, group).await;
    let ids = list_event_ids(&author).await;
    assert_eq!(ids[known_count], earlier_ids[known_count], "expected the removal first");
    assert!(ids.iter().any(|id| !earlier_ids.contains(id)), "nothing was sealed");
}

#[tokio::test]
async fn export_seals_drafts_after_a_removal_that_reachable_relays_have() {
    check_sealing_follows_removal(Role::Member, async |author, group| {
        send_messages(author, group, 1).await;
        Exporter::start(author.clone(), 0, false).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn closure_follows_a_removal_that_reachable_relays_have() {
    let close = async |author: &Device, group| author.close_group(group).await.unwrap();
    check_sealing_follows_removal(Role::Admin, close).await;
}

#[tokio::test]
async fn leave_follows_a_removal_that_reachable_relays_have() {
    check_sealing_follows_removal(Role::Member, async |author, group| {
        author.leave_group(group, LeaveOptions::default()).await.unwrap();
    })
    .await;
}

async fn find_member_id(device: &Device, group: GroupId, name: &str) -> Option<UserId> {
    let members = device.call(move |engine| engine.get_group(group)).await.unwrap().members;
    members.into_iter().find(|member| member.name == name).map(|member| member.user_id)
}

/// Returns a creator, a member, and a group whose second admin has been stopped.
async fn create_group_with_stopped_admin(fixture: &mut Fixture) -> (Device, Device, GroupId) {
    fixture.start_relays();
    let [creator, admin, target] = ["creator", "admin", "target"]
        .map(|name| fixture.start_device(name, DeviceOptions::default()));
    let group = create_group(&creator, &[&admin, &target]).await;
    let admin_id = find_member_id(&creator, group, "admin").await.unwrap();
    creator.set_role(group, admin_id, Role::Admin).await.unwrap();
    send_messages(&creator, group, 1).await;
    wait_for_messages(&admin, group, 1).await;
    wait_for_messages(&target, group, 1).await;
    admin.shutdown().await;
    (creator, target, group)
}

fn restart_admin(fixture: &Fixture, connector: impl Connector + 'static) -> Device {
    let engine = Engine::open(&fixture.get_store_directory("admin"), Environment::default());
    let options = DeviceOptions { connector: Arc::new(connector), ..DeviceOptions::default() };
    Device::start(engine.unwrap(), options).unwrap()
}

#[tokio::test]
async fn interrupted_removal_binds_an_earlier_draft_after_a_restart() {
    let mut fixture = Fixture::new();
    let (creator, target, group) = create_group_with_stopped_admin(&mut fixture).await;
    let user = find_member_id(&creator, group, "target").await.unwrap();
    let admin = restart_admin(&fixture, PendingConnector);
    send_messages(&admin, group, 1).await;
    let removal = admin.remove_member(group, user);
    drop(tokio::time::timeout(Duration::from_millis(100), removal).await);
    admin.shutdown().await;

    let admin = restart_admin(&fixture, TcpConnector);
    wait_for_messages(&creator, group, 2).await;
    let read_export =
        |engine: &mut Engine| engine.start_export(0).and_then(|mut it| engine.read_export(&mut it));
    let envelopes = admin.call(read_export).await.unwrap();
    target.call(|engine| engine.import(envelopes)).await.unwrap();
    assert_eq!(find_member_id(&creator, group, "target").await, None);
    assert_eq!(count_messages(&target, group).await, 1);
}

/// An expected failure for a documented limit. The uplink may return with each peer.
#[tokio::test]
#[should_panic(expected = "the draft is still queued")]
async fn peer_that_connects_briefly_gets_a_draft_whose_attempts_have_failed() {
    let mut fixture = Fixture::new();
    let (_creator, peer, group) = create_group_with_stopped_admin(&mut fixture).await;
    peer.shutdown().await;
    let restart_device = |name, lan, connector: Arc<dyn Connector>| {
        let engine = Engine::open(&fixture.get_store_directory(name), Environment::default());
        Device::start(engine.unwrap(), DeviceOptions { connector, lan, ..Default::default() })
    };
    let listen_address = Some("127.0.0.1:0".parse().unwrap());
    let lan = LanOptions { listen_address, ..LanOptions::default() };
    let admin = restart_device("admin", lan, Arc::new(PendingConnector)).unwrap();
    send_messages(&admin, group, 1).await;
    tokio::time::sleep(Duration::from_secs(10)).await;

    let peer_addresses = Vec::from_iter(admin.get_connectivity().lan_address);
    let lan = LanOptions { peer_addresses, ..LanOptions::default() };
    let _peer = restart_device("target", lan, Arc::new(TcpConnector)).unwrap();
    wait_until(async || admin.get_connectivity().lan_peer_count == 1).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(count_messages(&admin, group).await == 2, "the draft is still queued");
}

#[tokio::test]
async fn export_does_not_wait_for_drafts_that_follow_its_call() {
    let fixture = Fixture::new();
    let mut engine = fixture.create_engine("ana");
    let group = NewGroup { name: "Shelter".to_owned(), ..NewGroup::default() };
    let groups = [(); 200].map(|()| engine.create_group(&group).unwrap());
    engine.start_export(0).unwrap();
    let device = Device::start(engine, DeviceOptions::default()).unwrap();
    send_messages(&device, groups[0], 1).await;
    // Each group's first draft starts a redial before the previous one has ended.
    let write_drafts = async {
        for &group in &groups[1..] {
            tokio::time::sleep(Duration::from_millis(250)).await;
            send_messages(&device, group, 1).await;
        }
    };
    tokio::select! {
        () = wait_until(async || Exporter::start(device.clone(), 0, false).await.is_ok()) => {}
        () = write_drafts => panic!("the export has waited for every later draft"),
    }
    assert_eq!(count_messages(&device, groups[0]).await, 1);
}

#[tokio::test]
async fn export_seals_drafts_once_no_relay_has_answered() {
    let fixture = Fixture::new();
    let options =
        DeviceOptions { connector: Arc::new(PendingConnector), ..DeviceOptions::default() };
    let device = fixture.start_device("ana", options);
    let group = create_group(&device, &[]).await;
    send_messages(&device, group, 1).await;
    // On a loaded machine, a presumed suspension can restart the attempts.
    wait_until(async || Exporter::start(device.clone(), 0, false).await.is_ok()).await;
    assert_eq!(count_messages(&device, group).await, 1);
}

#[tokio::test]
async fn export_does_not_rely_on_the_failed_attempts_for_an_earlier_draft() {
    let fixture = Fixture::new();
    let device = fixture.start_device("ana", DeviceOptions::default());
    send_messages(&device, create_group(&device, &[]).await, 1).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    // New attempts take 2.5 s if they are refused.
    let start_time = std::time::Instant::now();
    wait_until(async || Exporter::start(device.clone(), 0, false).await.is_ok()).await;
    assert!(start_time.elapsed() >= Duration::from_secs(2));
}
