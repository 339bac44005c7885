//! Devices that synchronize with each other and not with relays.

use std::time::{Duration, Instant};

use hoska_device::model::{
    AttachmentContent, Deletion, GroupId, NewFile, NewGroup, NewMessage, Order, Role,
};
use hoska_device::sync::store::SyncStore;
use hoska_device::{Device, DeviceOptions, Engine, LanOptions, StartError};
use mdns_sd::{ServiceDaemon, ServiceInfo};

use crate::fixture::*;

/// Listens on a free port and dials `peers`.
fn build_options(offline: bool, peers: &[&Device]) -> DeviceOptions {
    let lan = LanOptions {
        listen_address: Some("127.0.0.1:0".parse().unwrap()),
        peer_addresses: peers
            .iter()
            .filter_map(|peer| peer.get_connectivity().lan_address)
            .collect(),
        discover: false,
    };
    DeviceOptions { offline, lan, ..DeviceOptions::default() }
}

#[tokio::test]
async fn invitation_messages_and_a_leave_travel_without_relays() {
    let fixture = Fixture::new();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let ben = fixture.start_device("ben", build_options(true, &[&ana]));
    let group = create_group(&ana, &[&ben]).await;
    send_messages(&ana, group, 3_000).await;
    wait_for_messages(&ben, group, 3_000).await;
    send_messages(&ben, group, 7).await;
    wait_for_messages(&ana, group, 3_007).await;
    assert_eq!(ana.get_connectivity().lan_peer_count, 1);

    let user = ben.call(Engine::get_identity).await.unwrap().user_id.unwrap();
    ben.call(move |engine| engine.remove_member(group, user, None)).await.unwrap();
    wait_until(async || ana.call(move |it| it.get_group(group)).await.unwrap().members.len() == 1)
        .await;
}

#[tokio::test]
async fn queued_addition_is_sealed_when_its_user_is_the_only_peer() {
    let fixture = Fixture::new();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let group = create_group(&ana, &[]).await;
    // A device that has used a relay queues its additions.
    ana.call(|engine| engine.record_uploads(&[])).await.unwrap();
    let ben = fixture.start_device("ben", build_options(true, &[&ana]));
    let contact = ben.call(Engine::get_identity).await.unwrap().contact.unwrap();
    ana.add_members(group, vec![contact], Role::Member).await.unwrap();
    send_messages(&ana, group, 1).await;
    wait_for_messages(&ben, group, 1).await;
}

#[tokio::test]
async fn linked_device_joins_when_it_is_the_only_peer() {
    let fixture = Fixture::new();
    let phone = fixture.start_device("ana", build_options(true, &[]));
    let group = create_group(&phone, &[]).await;
    let (directory, network) =
        (fixture.get_store_directory("laptop"), fixture.operator.issue_credential());
    let mut laptop = Engine::create_unlinked(&directory, network, Default::default()).unwrap();
    let request = laptop.get_identity().unwrap().link_request.unwrap();
    let laptop = Device::start(laptop, build_options(true, &[&phone])).unwrap();
    phone.call(move |engine| engine.link_device(&request)).await.unwrap();
    send_messages(&phone, group, 1).await;
    wait_for_messages(&laptop, group, 1).await;
}

#[tokio::test]
async fn device_with_an_undecided_removal_passes_control_events_between_peers() {
    let fixture = Fixture::new();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let [ben, cleo] =
        ["ben", "cleo"].map(|name| fixture.start_device(name, build_options(true, &[&ana])));
    let dan = fixture.start_device("dan", build_options(true, &[]));
    let group = create_group(&ana, &[&ben, &cleo, &dan]).await;
    for (author, target, member_count) in [(&ana, &dan, 3), (&ben, &ben, 2)] {
        let user = target.call(Engine::get_identity).await.unwrap().user_id.unwrap();
        author.call(move |engine| engine.remove_member(group, user, None)).await.unwrap();
        for device in [&ben, &cleo] {
            wait_until(async || {
                let details = device.call(move |engine| engine.get_group(group)).await;
                details.is_ok_and(|details| details.members.len() == member_count)
            })
            .await;
        }
    }
}

#[tokio::test]
async fn connected_peer_uploads_the_messages_of_a_device_that_is_never_online() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let ben = fixture.start_device("ben", build_options(false, &[&ana]));
    let cleo = fixture.start_device("cleo", DeviceOptions::default());
    let group = create_group(&ben, &[&ana, &cleo]).await;
    send_messages(&ben, group, 1).await;
    wait_for_messages(&ana, group, 1).await;
    send_messages(&ana, group, 600).await;
    wait_for_messages(&cleo, group, 601).await;
}

/// Sends a file between a device on a LAN and a remote one, which only a third member connects.
async fn send_file_across_a_connected_peer(is_sender_on_lan: bool) {
    const FILE_LENGTH: usize = 300_000;
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let ben = fixture.start_device("ben", build_options(false, &[&ana]));
    let cleo = fixture.start_device("cleo", DeviceOptions::default());
    let group = create_group(&ben, &[&ana, &cleo]).await;
    let (sender, reader) = if is_sender_on_lan { (&ana, &cleo) } else { (&cleo, &ana) };
    wait_until(async || sender.call(move |engine| engine.get_group(group)).await.is_ok()).await;
    send_file(sender, group, FILE_LENGTH).await;
    wait_for_messages(reader, group, 1).await;
    wait_until(async || read_first_file(reader, group, FILE_LENGTH).await).await;
}

#[tokio::test]
async fn connected_peer_fetches_a_file_from_relays_for_a_device_on_its_lan() {
    send_file_across_a_connected_peer(false).await;
}

#[tokio::test]
async fn connected_peer_uploads_a_file_from_its_lan_for_a_remote_member() {
    send_file_across_a_connected_peer(true).await;
}

/// An expected failure for a documented limit.
#[tokio::test]
#[should_panic(expected = "the acknowledgment from the LAN is missing")]
async fn acknowledgment_crosses_a_connected_peer() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let ben = fixture.start_device("ben", build_options(false, &[&ana]));
    let cleo = fixture.start_device("cleo", DeviceOptions::default());
    let group = create_group(&ben, &[&ana, &cleo]).await;
    wait_until(async || cleo.call(move |engine| engine.get_group(group)).await.is_ok()).await;
    let message = NewMessage { urgent: true, text: "help".into(), ..NewMessage::default() };
    cleo.call(move |engine| engine.send_messages(group, vec![message])).await.unwrap();
    wait_for_messages(&ana, group, 1).await;
    let wait_for_acknowledgments = wait_until(async || {
        let page = cleo.call(move |it| it.list_messages(group, None, Order::Ascending, 1)).await;
        page.unwrap().messages[0].acknowledged_by.len() == 2
    });
    let result = tokio::time::timeout(Duration::from_secs(10), wait_for_acknowledgments).await;
    result.expect("the acknowledgment from the LAN is missing");
}

/// Returns a device on a LAN and its connected peer, which both have the message of a saved file.
async fn start_peers_with_remote_file(length: usize) -> (Fixture, [Device; 2], GroupId) {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let ben = fixture.start_device("ben", build_options(false, &[&ana]));
    let cleo = fixture.start_device("cleo", DeviceOptions::default());
    let group = create_group(&ben, &[&ana, &cleo]).await;
    wait_until(async || cleo.call(move |engine| engine.get_group(group)).await.is_ok()).await;
    send_file(&cleo, group, length).await;
    wait_until_saved(&cleo).await;
    wait_for_messages(&ana, group, 1).await;
    (fixture, [ana, ben], group)
}

#[tokio::test]
async fn connected_peer_with_little_space_fetches_no_file_for_others() {
    const FILE_LENGTH: usize = 300_000;
    let (_fixture, [ana, ben], group) = start_peers_with_remote_file(FILE_LENGTH).await;
    ben.call(|engine| engine.set_storage_limit(Some(12 << 20))).await.unwrap();
    assert!(!read_first_file(&ana, group, FILE_LENGTH).await);
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(ben.get_connectivity().received_bytes < FILE_LENGTH as u64);
    ben.call(|engine| engine.set_storage_limit(None)).await.unwrap();
    wait_until(async || read_first_file(&ana, group, FILE_LENGTH).await).await;
}

/// An expected failure for a documented limit.
#[tokio::test]
#[should_panic(expected = "the deleted file is missing")]
async fn file_crosses_a_connected_peer_that_has_deleted_it() {
    const FILE_LENGTH: usize = 40_000;
    let (_fixture, [ana, ben], group_id) = start_peers_with_remote_file(FILE_LENGTH).await;
    wait_until(async || read_first_file(&ben, group_id, FILE_LENGTH).await).await;
    ben.delete_content(Deletion::Files { group_id }, true).await.unwrap();
    let wait_for_file = wait_until(async || read_first_file(&ana, group_id, FILE_LENGTH).await);
    let result = tokio::time::timeout(Duration::from_secs(10), wait_for_file).await;
    result.expect("the deleted file is missing");
}

#[tokio::test]
async fn peer_receives_nothing_of_a_group_that_it_is_not_in() {
    let fixture = Fixture::new();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let ben = fixture.start_device("ben", build_options(true, &[&ana]));
    let cleo = fixture.start_device("cleo", build_options(true, &[&ana]));
    let private_group = create_group(&ana, &[&cleo]).await;
    send_messages(&ana, private_group, 5).await;
    wait_for_messages(&cleo, private_group, 5).await;
    let shared_group = create_group(&ana, &[&ben]).await;
    send_messages(&ana, shared_group, 1).await;
    wait_for_messages(&ben, shared_group, 1).await;

    let topics = ben.call(hoska_device::sync::store::SyncStore::list_topics).await.unwrap();
    assert_eq!(topics.len(), 2, "expected the inbox and the shared group");
    assert_eq!(ben.call(Engine::get_status).await.unwrap().held, 0);
}

#[tokio::test]
async fn device_of_another_network_is_not_a_peer() {
    let (fixture, other_fixture) = (Fixture::new(), Fixture::new());
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let stranger = other_fixture.start_device("stranger", build_options(true, &[&ana]));
    let ben = fixture.start_device("ben", build_options(true, &[&ana]));
    let group = create_group(&ana, &[&ben, &stranger]).await;
    send_messages(&ana, group, 1).await;
    wait_for_messages(&ben, group, 1).await;

    assert_eq!(ana.get_connectivity().lan_peer_count, 1);
    assert!(stranger.call(Engine::list_groups).await.unwrap().is_empty());
}

#[tokio::test]
async fn connected_device_drops_a_peer_whose_credential_is_revoked() {
    let mut fixture = Fixture::new();
    fixture.start_relays();
    let ana = fixture.start_device("ana", build_options(false, &[]));
    let ben = fixture.start_device("ben", build_options(true, &[&ana]));
    wait_until(async || {
        let connectivity = ana.get_connectivity();
        connectivity.lan_peer_count == 1 && connectivity.is_caught_up
    })
    .await;
    let get_key = |engine: &mut Engine| Ok(engine.get_network().credential.key.public_key());
    fixture.operator.revoke_credential(ben.call(get_key).await.unwrap()).unwrap();
    wait_until(async || ana.get_connectivity().lan_peer_count == 0).await;
}

#[tokio::test]
async fn address_in_use_is_a_start_error() {
    let fixture = Fixture::new();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let mut options = build_options(true, &[]);
    options.lan.listen_address = ana.get_connectivity().lan_address.map(|it| it.parse().unwrap());
    let result = Device::start(fixture.create_engine("ben"), options);
    assert!(matches!(result, Err(StartError::Listen { .. })));
}

/// Runs the test `name` again in a new network namespace, so that no multicast reaches a real network.
/// Returns false, and does nothing, in that namespace.
fn run_in_namespace(name: &str) -> bool {
    const NAMESPACE_VARIABLE: &str = "HOSKA_TEST_IN_NAMESPACE";
    let is_outside = std::env::var_os(NAMESPACE_VARIABLE).is_none();
    if is_outside {
        let script = "ip link set lo up && ip link add near type veth peer name far \
            && ip address add 192.0.2.1/24 dev near && ip link set near up && ip link set far up \
            && exec \"$0\" --ignored --exact lan::$1";
        let mut command = std::process::Command::new("unshare");
        command.args(["--net", "--map-root-user", "sh", "-c", script]);
        command.arg(std::env::current_exe().unwrap()).arg(name).env(NAMESPACE_VARIABLE, "1");
        assert!(command.status().unwrap().success());
    }
    is_outside
}

/// Returns an mDNS response with a PTR record of the service instance `index`.
fn build_announcement(index: usize) -> Vec<u8> {
    let header = b"\0\0\x84\0\0\0\0\x01\0\0\0\0\x06_hoska\x04_tcp\x05local\0";
    let fields = b"\0\x0c\0\x01\0\0\0\x78\0\x07\x04";
    [&header[..], fields, format!("{index:04}").as_bytes(), b"\xc0\x0c"].concat()
}

#[tokio::test]
#[ignore = "needs unshare, ip and the right to create a network namespace"]
async fn discovery_continues_after_announcements_that_a_blocked_writer_has_not_read() {
    if run_in_namespace(
        "discovery_continues_after_announcements_that_a_blocked_writer_has_not_read",
    ) {
        return;
    }
    let (fixture, lan) = (Fixture::new(), LanOptions { discover: true, ..LanOptions::default() });
    let options = DeviceOptions { offline: true, lan, ..DeviceOptions::default() };
    let ana = fixture.start_device("ana", options);
    let announce_services = |_: &mut Engine| {
        let socket = std::net::UdpSocket::bind("192.0.2.1:5353")
            .or_else(|_| std::net::UdpSocket::bind("192.0.2.1:0"))
            .unwrap();
        for index in 0..1500 {
            socket.send_to(&build_announcement(index), "224.0.0.251:5353").unwrap();
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
        Ok(())
    };
    ana.call(announce_services).await.unwrap();

    let listener = tokio::net::TcpListener::bind("192.0.2.1:7450").await.unwrap();
    // A device dials the names that sort after its own, which is hexadecimal.
    let service = ServiceInfo::new("_hoska._tcp.local.", "z", "z.local.", "192.0.2.1", 7450, None);
    let daemon = ServiceDaemon::new().unwrap();
    daemon.register(service.unwrap()).unwrap();
    tokio::time::timeout(TEST_TIMEOUT, listener.accept()).await.unwrap().unwrap();
}

#[tokio::test]
#[ignore = "needs unshare, ip and the right to create a network namespace"]
async fn devices_discover_each_other() {
    if run_in_namespace("devices_discover_each_other") {
        return;
    }
    let fixture = Fixture::new();
    let [ana, ben] = ["ana", "ben"].map(|name| {
        let lan = LanOptions { discover: true, ..LanOptions::default() };
        fixture.start_device(name, DeviceOptions { offline: true, lan, ..DeviceOptions::default() })
    });
    let group = create_group(&ana, &[&ben]).await;
    send_messages(&ana, group, 1).await;
    wait_for_messages(&ben, group, 1).await;
    assert_eq!(ana.get_connectivity().lan_peer_count, 1);
}

#[tokio::test]
async fn file_and_the_parent_from_before_the_grant_travel_without_relays() {
    let fixture = Fixture::new();
    let ana = fixture.start_device("ana", build_options(true, &[]));
    let [ben, cleo] =
        ["ben", "cleo"].map(|name| fixture.start_device(name, build_options(true, &[&ana])));
    let group = create_group(&ana, &[&cleo]).await;
    let get_first_id = async |device: &Device| {
        wait_for_messages(device, group, 1).await;
        let page = device.call(move |it| it.list_messages(group, None, Order::Ascending, 1)).await;
        page.unwrap().messages[0].event_id
    };
    send_messages(&ana, group, 1).await;
    let parent = Some(get_first_id(&ana).await);
    let contacts = Vec::from_iter(ben.call(Engine::get_identity).await.unwrap().contact);
    ana.call(move |engine| engine.add_members(group, &contacts, Role::Member)).await.unwrap();
    let (name, media_type) = ("map".to_owned(), "application/octet-stream".to_owned());
    let file = NewFile { name, media_type, bytes: vec![7; 100_000].into() };
    let reply = NewMessage { parent, ..NewMessage::default() };
    ana.call(move |engine| engine.send_file(group, reply, file)).await.unwrap();

    let id = get_first_id(&ben).await;
    wait_until(async || {
        let content = ben.call(move |engine| engine.read_attachment(group, id)).await.unwrap();
        matches!(content, AttachmentContent::Complete(bytes) if bytes == [7; 100_000])
    })
    .await;
}

fn create_two_members(fixture: &Fixture) -> (Engine, Engine, GroupId) {
    let (mut ana, mut ben) = (fixture.create_engine("ana"), fixture.create_engine("ben"));
    let contacts = Vec::from_iter(ben.get_identity().unwrap().contact);
    let group = ana.create_group(&NewGroup { contacts, ..NewGroup::default() }).unwrap();
    let mut cursor = ana.start_export(0).unwrap();
    ben.import(ana.read_export(&mut cursor).unwrap()).unwrap();
    (ana, ben, group)
}

#[tokio::test]
async fn closure_is_sealed_beside_a_peer_once_relays_are_unreachable() {
    let fixture = Fixture::new();
    let (ana, ben, group) = create_two_members(&fixture);
    let ana = Device::start(ana, build_options(false, &[])).unwrap();
    let ben = Device::start(ben, build_options(true, &[&ana])).unwrap();
    send_messages(&ana, group, 1).await;
    wait_for_messages(&ben, group, 1).await;
    // On a loaded machine, a presumed suspension can restart the attempts.
    wait_until(async || ana.close_group(group).await.is_ok()).await;
    wait_until(async || ben.call(move |it| it.get_group_summary(group)).await.unwrap().is_closed)
        .await;
}

#[tokio::test]
async fn first_peer_does_not_replace_relays_on_the_failed_attempts_for_an_earlier_draft() {
    let fixture = Fixture::new();
    let (ana, ben, group) = create_two_members(&fixture);
    let ana = Device::start(ana, build_options(false, &[])).unwrap();
    send_messages(&ana, group, 1).await;
    tokio::time::sleep(Duration::from_secs(10)).await;

    // New attempts take 2.5 s if they are refused.
    let start_time = Instant::now();
    let ben = Device::start(ben, build_options(true, &[&ana])).unwrap();
    wait_for_messages(&ben, group, 1).await;
    assert!(start_time.elapsed() >= Duration::from_secs(2));
}
