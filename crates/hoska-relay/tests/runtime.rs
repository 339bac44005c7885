//! Relays with threads, TLS sockets and disks. `tests/core` covers the protocol in depth.

#![allow(clippy::unwrap_used)]

mod support;

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use hoska_net::tls;
use hoska_relay::admin::{self, AdminError};
use hoska_relay::ports::reserve_loopback_address;
use hoska_relay::provision::{Operator, RelaySpec};
use hoska_relay::{RelayConfig, ServeError, files};
use hoska_wire::fragment::MAX_FRAGMENT_LENGTH;
use hoska_wire::frame::{
    DeviceFrame, Refusal, RelayFrame, Replica, Subscription, SubscriptionMode,
};
use hoska_wire::query::Query;
use hoska_wire::signature::SigningKey;
use hoska_wire::{
    Class, Credential, Directory, Envelope, Network, RelayEntry, SignedDirectory, Topic,
};
use support::client::{
    Client, RunningRelay, TIMEOUT, create_network, load_config, wait_for_status, wait_until_ready,
};
use support::{Group, WRAP_HINT, list_ids};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

struct Cluster {
    operator: Operator,
    relays: Vec<RunningRelay>,
    root: TempDir,
}

impl Cluster {
    async fn start() -> Self {
        let root = tempfile::tempdir().unwrap();
        let operator = create_network(root.path(), 3);
        let relays =
            (0..3).map(|index| RunningRelay::start(load_config(&operator, index))).collect();
        wait_until_ready(&operator).await;
        Self { operator, relays, root }
    }

    async fn connect(&self, index: usize) -> Client {
        Client::connect(&self.operator.get_network(), &self.operator.directory().relays[index])
            .await
    }

    async fn connect_subscriber(&self, index: usize, topic: Topic) -> Client {
        let (mut client, wrap_hint) = (self.connect(index).await, WRAP_HINT);
        let subscriptions = vec![Subscription { handle: 300, topic, wrap_hint }];
        let (mode, replica, query) =
            (SubscriptionMode::Deliver, Replica::Any, Query::Compare(Vec::new()));
        client.send_frame(&DeviceFrame::Subscribe { mode, subscriptions }).await;
        client
            .send_frame(&DeviceFrame::Query { request_id: 0, topic, wrap_hint, replica, query })
            .await;
        client
            .wait_for_frame(|frame| matches!(frame, RelayFrame::Answer { .. }).then_some(()))
            .await;
        client
    }

    /// Publishes, retrying after refusals as a device would.
    async fn save(&self, index: usize, envelopes: &[Envelope]) {
        let mut client = self.connect(index).await;
        let batch = envelopes.iter().map(|envelope| envelope.bytes().clone()).collect();
        let (publish, mut relays) = (
            DeviceFrame::Publish { request_id: 1, envelopes: batch, is_repair: false },
            Vec::new(),
        );
        client.send_frame(&publish).await;
        while relays.len() < 2 {
            match client.wait_for_frame(Some).await {
                RelayFrame::Receipt { receipt, .. } if !relays.contains(&receipt.relay) => {
                    assert_eq!(receipt.verify(&list_ids(envelopes)), Ok(()));
                    relays.push(receipt.relay);
                }
                RelayFrame::Refused {
                    refusal: Refusal::Unavailable { .. } | Refusal::Overloaded { .. },
                    ..
                } => {
                    client.send_frame(&publish).await;
                }
                frame => assert!(!matches!(frame, RelayFrame::Refused { .. }), "{frame:?}"),
            }
        }
    }

    /// Makes `directory` the configured one of a relay.
    fn write_directory(&self, config: &RelayConfig, directory: &Directory) {
        let key = files::read_key(&self.root.path().join("operator.key")).unwrap();
        files::write_json(&config.directory_file, &directory.clone().sign(&key)).unwrap();
    }

    async fn stop(self) {
        for relay in self.relays {
            relay.stop().await.unwrap();
        }
    }
}

#[tokio::test]
async fn events_larger_than_socket_buffers_reach_subscribers_at_every_relay() {
    let (cluster, group) = (Cluster::start().await, Group::new(1));
    let mut subscribers = Vec::new();
    for index in [0, 0, 1, 2] {
        subscribers.push(cluster.connect_subscriber(index, group.topic).await);
    }
    let large_event = group.create_event(Class::Message, 1_000_000);
    let events =
        [group.control_events.clone(), vec![large_event], group.create_messages(500)].concat();
    cluster.save(1, &events).await;
    for subscriber in &mut subscribers {
        // A primary replica that obtains the events by replication pushes them in another order.
        let mut expected = BTreeSet::from_iter(events.iter().map(|it| it.trim_wraps(WRAP_HINT)));
        let (mut previous, mut prefix) = (Bytes::new(), Vec::new());
        while !expected.is_empty() {
            match subscriber.wait_for_frame(Some).await {
                RelayFrame::Deliver { handle: 300, envelope } => {
                    previous = envelope.expand(&previous).unwrap();
                    assert!(expected.remove(&previous), "a delivery is corrupt or repeated");
                }
                RelayFrame::OfferEvent { handle: 300, manifest } => {
                    for offset in (0..manifest.length).step_by(MAX_FRAGMENT_LENGTH) {
                        let request =
                            DeviceFrame::RequestFragment { manifest, offset, length: u32::MAX };
                        subscriber.send_frame(&request).await;
                    }
                }
                RelayFrame::Fragment(fragment) => {
                    fragment.extend_prefix(&mut prefix);
                    expected.remove(&prefix[..]);
                }
                _ => {}
            }
        }
    }
    cluster.stop().await;
}

#[tokio::test]
async fn relay_closes_connections_on_shutdown_and_catches_up_from_an_empty_disk() {
    let (mut cluster, group) = (Cluster::start().await, Group::new(1));
    cluster.save(0, &group.control_events).await;
    let mut client = cluster.connect_subscriber(2, group.topic).await;
    cluster.relays.pop().unwrap().stop().await.unwrap();
    client
        .wait_for_frame(|frame| {
            matches!(frame, RelayFrame::Close(Refusal::Unavailable { .. })).then_some(())
        })
        .await;
    assert_eq!(client.receive_frame().await, None);

    cluster.save(0, &group.create_messages(3000)).await;
    let config = load_config(&cluster.operator, 2);
    fs::remove_dir_all(&config.data_dir).unwrap();
    cluster.relays.push(RunningRelay::start(config));
    wait_until_ready(&cluster.operator).await;
    let (network, relay) =
        (cluster.operator.get_network(), &cluster.operator.directory().relays[2]);
    assert_eq!(admin::get_status(&network, relay).await.unwrap().event_count, 3002);
    cluster.stop().await;
}

#[tokio::test]
async fn published_revocation_reaches_every_relay() {
    let mut cluster = Cluster::start().await;
    let (revoked, relays) =
        (cluster.operator.issue_credential(), cluster.operator.directory().relays.clone());
    let mut client = Client::connect(&revoked, &relays[2]).await;
    assert_eq!(client.receive_frame().await, Some(RelayFrame::Welcome));
    // As if the relays were on other machines, where the operator does not update their files.
    for relay in cluster.operator.list_relays() {
        fs::remove_file(relay.config_file).unwrap();
    }
    cluster.operator.revoke_credential(revoked.credential.key.public_key()).unwrap();
    let network = cluster.operator.get_network();
    assert_eq!(admin::publish_directory(&network, &relays[0]).await.unwrap().directory_version, 2);
    client
        .wait_for_frame(|frame| (frame == RelayFrame::Close(Refusal::Unauthorized)).then_some(()))
        .await;
    wait_for_status(&network, &relays[1], |status| status.directory_version == 2).await;
    assert!(matches!(
        admin::get_status(&revoked, &relays[1]).await,
        Err(AdminError::Unauthorized { .. })
    ));
    cluster.stop().await;
}

#[tokio::test]
async fn relay_on_an_empty_disk_admits_no_device_until_a_peer_has_shown_its_directory() {
    let mut cluster = Cluster::start().await;
    let configs = [0, 1].map(|index| load_config(&cluster.operator, index));
    let first_directory = fs::read(&configs[0].directory_file).unwrap();
    let (revoked, entry) =
        (cluster.operator.issue_credential(), cluster.operator.directory().relays[0].clone());
    for relay in cluster.relays.drain(..) {
        relay.stop().await.unwrap();
    }
    cluster.operator.revoke_credential(revoked.credential.key.public_key()).unwrap();
    let network = cluster.operator.get_network();
    fs::write(&configs[0].directory_file, first_directory).unwrap();
    fs::remove_dir_all(&configs[0].data_dir).unwrap();
    // The first run must not save its directory, or the second would trust that.
    for _ in 0..2 {
        if let Some(relay) = cluster.relays.pop() {
            relay.stop().await.unwrap();
        }
        cluster.relays.push(RunningRelay::start(configs[0].clone()));
        wait_for_status(&network, &entry, |_| true).await;
        let frame = Client::connect(&revoked, &entry).await.receive_frame().await;
        assert!(matches!(frame, Some(RelayFrame::Close(Refusal::Unavailable { .. }))), "{frame:?}");
    }
    cluster.relays.push(RunningRelay::start(configs[1].clone()));
    wait_for_status(&network, &entry, |status| status.is_ready).await;
    let frame = Client::connect(&revoked, &entry).await.receive_frame().await;
    assert_eq!(frame, Some(RelayFrame::Close(Refusal::Unauthorized)));
    assert_eq!(cluster.connect(0).await.receive_frame().await, Some(RelayFrame::Welcome));
    cluster.stop().await;
}

#[tokio::test]
async fn two_of_five_relays_on_empty_disks_do_not_confirm_each_other() {
    let root = tempfile::tempdir().unwrap();
    let operator = create_network(root.path(), 5);
    let (network, entry) = (operator.get_network(), &operator.directory().relays[0]);
    let mut relays =
        Vec::from_iter((0..2).map(|it| RunningRelay::start(load_config(&operator, it))));
    wait_for_status(&network, entry, |status| status.connected_relay_count == 1).await;
    let frame = Client::connect(&network, entry).await.receive_frame().await;
    assert!(matches!(frame, Some(RelayFrame::Close(Refusal::Unavailable { .. }))), "{frame:?}");
    relays.push(RunningRelay::start(load_config(&operator, 2)));
    wait_for_status(&network, entry, |status| status.connected_relay_count == 2).await;
    while Client::connect(&network, entry).await.receive_frame().await != Some(RelayFrame::Welcome)
    {
    }
    for relay in relays {
        relay.stop().await.unwrap();
    }
}

#[tokio::test]
async fn network_without_a_history_adopts_no_branch_from_a_relay_of_an_outdated_copy() {
    for is_added in [true, false] {
        let mut cluster = Cluster::start().await;
        let (own, config) =
            (cluster.operator.directory().clone(), load_config(&cluster.operator, 2));
        cluster.relays.pop().unwrap().stop().await.unwrap();
        fs::remove_dir_all(&config.data_dir).unwrap();
        let mut branch = Directory { version: 9, retention_seconds: Some(1 << 30), ..own.clone() };
        if is_added {
            let key = SigningKey::from_seed(&[7; 32]);
            let text = fs::read_to_string(&config.key_file).unwrap();
            let prefix = text.split_inclusive(':').next().unwrap();
            fs::write(&config.key_file, [prefix, &"07".repeat(32)].concat()).unwrap();
            branch.relays[2] = RelayEntry { id: key.public_key(), ..own.relays[2].clone() };
        }
        cluster.write_directory(&config, &branch);
        cluster.relays.push(RunningRelay::start(config.clone()));
        // It dials every relay within a second.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let network = cluster.operator.get_network();
        for relay in &own.relays[..2] {
            let status = admin::get_status(&network, relay).await.unwrap();
            assert_eq!(status.directory_version, own.version, "is_added {is_added}");
        }
        assert!(!config.data_dir.join("directory.json").exists());
        cluster.stop().await;
    }
}

#[tokio::test]
async fn relays_that_have_missed_a_change_of_an_earlier_release_adopt_it() {
    let mut cluster = Cluster::start().await;
    let (own, network) = (cluster.operator.directory().clone(), cluster.operator.get_network());
    for relay in cluster.relays.drain(..) {
        relay.stop().await.unwrap();
    }
    let configs = [0, 1, 2].map(|index| load_config(&cluster.operator, index));
    let changed = Directory { version: 9, retention_seconds: Some(1 << 30), ..own.clone() };
    cluster.write_directory(&configs[0], &changed);
    fs::copy(&configs[0].directory_file, configs[0].data_dir.join("directory.json")).unwrap();
    fs::remove_dir_all(&configs[1].data_dir).unwrap();
    cluster.relays.extend(configs.map(RunningRelay::start));
    for relay in &own.relays {
        wait_for_status(&network, relay, |it| it.is_ready && it.directory_version == 9).await;
    }
    cluster.stop().await;
}

/// Starts a network that an earlier release has grown from one relay to three. Also returns the first
/// relay's first directory, and a revoked credential.
async fn start_grown_network() -> (Cluster, Directory, Network) {
    let root = tempfile::tempdir().unwrap();
    let mut operator = create_network(root.path(), 1);
    let (first_directory, revoked) = (operator.directory().clone(), operator.issue_credential());
    operator
        .add_relays(&[(); 2].map(|()| RelaySpec::new(reserve_loopback_address().unwrap())))
        .unwrap();
    operator.revoke_credential(revoked.credential.key.public_key()).unwrap();
    let grown = Directory { history: Vec::new(), ..operator.directory().clone() };
    let mut cluster = Cluster { operator, relays: Vec::new(), root };
    let configs = [0, 1, 2].map(|index| load_config(&cluster.operator, index));
    for config in &configs {
        cluster.write_directory(config, &grown);
        fs::copy(&config.directory_file, config.data_dir.join("directory.json")).unwrap();
    }
    cluster.write_directory(&configs[0], &first_directory);
    cluster.relays.extend(configs.map(RunningRelay::start));
    wait_until_ready(&cluster.operator).await;
    (cluster, first_directory, revoked)
}

async fn wait_for_directory_file(path: &Path, version: u64) {
    let poll = async {
        while !files::read_json(path).is_ok_and(|it: SignedDirectory| it.get_version() == version) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.expect("the file has the expected version");
}

#[tokio::test]
async fn first_relay_of_a_grown_network_admits_no_device_on_an_empty_disk() {
    let (mut cluster, _, revoked) = start_grown_network().await;
    let (config, directory) =
        (load_config(&cluster.operator, 0), cluster.operator.directory().clone());
    wait_for_directory_file(
        &config.directory_file.with_added_extension("newest"),
        directory.version,
    )
    .await;
    for relay in cluster.relays.drain(..) {
        relay.stop().await.unwrap();
    }
    fs::remove_dir_all(&config.data_dir).unwrap();
    cluster.relays.push(RunningRelay::start(config));
    wait_for_status(&cluster.operator.get_network(), &directory.relays[0], |_| true).await;
    let frame = Client::connect(&revoked, &directory.relays[0]).await.receive_frame().await;
    assert_eq!(frame, Some(RelayFrame::Close(Refusal::Unauthorized)));
    let frame = cluster.connect(0).await.receive_frame().await;
    assert!(matches!(frame, Some(RelayFrame::Close(Refusal::Unavailable { .. }))), "{frame:?}");
    cluster.stop().await;
}

#[tokio::test]
async fn only_relay_of_a_copied_directory_admits_no_device_until_the_operator_publishes() {
    let [root, machine] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let operator = create_network(root.path(), 1);
    let (network, entry) = (operator.issue_credential(), &operator.directory().relays[0]);
    let directory_file = machine.path().join("directory.json");
    files::write_json(&directory_file, &network.directory).unwrap();
    let relay = RunningRelay::start(RelayConfig { directory_file, ..load_config(&operator, 0) });
    wait_for_status(&network, entry, |_| true).await;
    // A later directory may have revoked this credential.
    assert!(!admin::publish_directory(&network, entry).await.unwrap().is_ready);
    let frame = Client::connect(&network, entry).await.receive_frame().await;
    assert!(matches!(frame, Some(RelayFrame::Close(Refusal::Unavailable { .. }))), "{frame:?}");
    admin::publish_directory(&operator.get_publishing_network(), entry).await.unwrap();
    wait_until_ready(&operator).await;
    relay.stop().await.unwrap();
}

#[tokio::test]
async fn relay_confirms_only_a_directory_that_survives_its_restart() {
    let mut cluster = Cluster::start().await;
    let (mut config, entry) =
        (load_config(&cluster.operator, 0), cluster.operator.directory().relays[0].clone());
    let (saved_file, first_directory) =
        (config.data_dir.join("directory.json"), cluster.operator.get_network().directory);
    wait_for_directory_file(&saved_file, 1).await;
    for relay in cluster.relays.drain(..) {
        relay.stop().await.unwrap();
    }
    config.directory_file = cluster.root.path().join("installed.json");
    files::write_json(&config.directory_file, &first_directory).unwrap();
    let relay = RunningRelay::start(config.clone());
    cluster.operator.set_retention(Some(90)).unwrap();
    let network = cluster.operator.get_network();
    wait_for_status(&network, &entry, |_| true).await;
    let first_network = Network { directory: first_directory.clone(), ..network.clone() };
    admin::publish_directory(&first_network, &entry).await.unwrap();

    // A file cannot replace a directory, so both writes fail.
    let newest_file = config.directory_file.with_added_extension("newest");
    fs::remove_file(&saved_file).unwrap();
    [&saved_file, &newest_file].into_iter().try_for_each(fs::create_dir).unwrap();
    let result = admin::publish_directory(&network, &entry).await;
    assert!(
        result.as_ref().is_err_and(|error| error.to_string().contains("cannot save")),
        "{result:?}"
    );
    fs::remove_dir(&newest_file).unwrap();
    wait_for_directory_file(&newest_file, 2).await;
    relay.stop().await.unwrap();

    fs::remove_dir(&saved_file).unwrap();
    files::write_json(&saved_file, &first_directory).unwrap();
    let relay = RunningRelay::start(config);
    wait_for_status(&network, &entry, |status| status.directory_version == 2).await;
    relay.stop().await.unwrap();
}

#[tokio::test]
async fn presumed_first_directory_yields_to_that_of_an_upgraded_network() {
    let (mut cluster, first_directory, revoked) = start_grown_network().await;
    let configs = [0, 1, 2].map(|index| load_config(&cluster.operator, index));
    let (network, directory) =
        (cluster.operator.get_network(), cluster.operator.directory().clone());
    let newest_file = configs[0].directory_file.with_added_extension("newest");
    wait_for_directory_file(&newest_file, directory.version).await;
    for relay in cluster.relays.drain(..) {
        relay.stop().await.unwrap();
    }
    fs::remove_dir_all(&configs[0].data_dir).unwrap();
    fs::remove_file(newest_file).unwrap();
    let lone_relay = RunningRelay::start(configs[0].clone());
    wait_for_status(&network, &directory.relays[0], |_| true).await;
    let key = files::read_key(&cluster.root.path().join("operator.key")).unwrap();
    let outdated_network = Network {
        directory: first_directory.clone().sign(&key),
        credential: Credential::issue(&key, key.clone()),
        ..network.clone()
    };
    admin::publish_directory(&outdated_network, &directory.relays[0]).await.unwrap();
    wait_for_directory_file(&configs[0].data_dir.join("directory.json"), first_directory.version)
        .await;
    lone_relay.stop().await.unwrap();

    cluster.relays.extend(configs.map(RunningRelay::start));
    let entry = &directory.relays[0];
    wait_for_status(&network, entry, |it| it.is_ready && it.directory_version == directory.version)
        .await;
    let frame = Client::connect(&revoked, entry).await.receive_frame().await;
    assert_eq!(frame, Some(RelayFrame::Close(Refusal::Unauthorized)));
    cluster.stop().await;
}

#[tokio::test]
async fn relay_counts_a_peer_that_refuses_its_protocol_version() {
    let root = tempfile::tempdir().unwrap();
    let operator = create_network(root.path(), 2);
    let [config, peer_config] = [0, 1].map(|index| load_config(&operator, index));
    let listener = TcpListener::bind(peer_config.listen_address).await.unwrap();
    let key = hoska_relay::files::read_key(&peer_config.key_file).unwrap();
    let acceptor = TlsAcceptor::from(tls::build_server_config(&key, &[b"hoska-relay/1"]));
    let (address, relay) = (config.metrics_address.unwrap(), RunningRelay::start(config));
    // A relay dials again only after it has handled the previous failure.
    for _ in 0..2 {
        assert!(acceptor.accept(listener.accept().await.unwrap().0).await.is_err());
    }
    let (mut socket, mut metrics) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut metrics).await.unwrap();
    assert!(
        metrics.contains("incompatible_links_total")
            && !metrics.contains("incompatible_links_total 0")
    );
    relay.stop().await.unwrap();
}

#[tokio::test]
async fn http_endpoints_report_health_readiness_and_metrics() {
    let cluster = Cluster::start().await;
    cluster.save(0, &Group::new(1).control_events).await;
    let config = load_config(&cluster.operator, 0);
    let get = async |address, path: &str| {
        let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        let _ = socket.read_to_end(&mut response).await;
        String::from_utf8_lossy(&response).into_owned()
    };
    assert!(!get(config.listen_address, "/metrics").await.contains("HTTP"));
    let address = config.metrics_address.unwrap();
    assert!(get(address, "/health").await.starts_with("HTTP/1.0 200"));
    assert!(get(address, "/ready").await.contains(r#""is_ready":true"#));
    assert!(
        get(address, "/metrics").await.contains("hoska_relay_acknowledgment_seconds_count 1\n")
    );
    cluster.stop().await;
}

#[tokio::test]
async fn excess_http_connections_close_the_oldest_ones() {
    let cluster = Cluster::start().await;
    let address = load_config(&cluster.operator, 0).metrics_address.unwrap();
    let mut sockets = Vec::new();
    for _ in 0..100 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    let mut response = String::new();
    sockets[99].write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
    sockets[99].read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.0 200"));
    let read = sockets[0].read_to_string(&mut response);
    assert_eq!(
        tokio::time::timeout(std::time::Duration::from_secs(10), read).await.unwrap().unwrap(),
        0
    );
    cluster.stop().await;
}

#[tokio::test]
async fn excess_handshakes_are_closed_at_once_and_the_relay_recovers() {
    let root = tempfile::tempdir().unwrap();
    let operator = create_network(root.path(), 1);
    let mut config = load_config(&operator, 0);
    config.limits.max_connections = 960;
    let (address, relay) = (config.listen_address, RunningRelay::start(config));
    wait_until_ready(&operator).await;
    let mut sockets = Vec::new();
    for _ in 0..1100 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    assert_eq!(sockets[1099].read(&mut [0]).await.unwrap(), 0);
    assert_eq!(sockets[1000].try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    drop(sockets);
    wait_until_ready(&operator).await;
    relay.stop().await.unwrap();
}

#[tokio::test]
async fn idle_connections_give_way_to_an_operator() {
    let root = tempfile::tempdir().unwrap();
    let operator = create_network(root.path(), 1);
    let mut config = load_config(&operator, 0);
    config.limits.max_connections = 1;
    let (address, relay) = (config.listen_address, RunningRelay::start(config));
    wait_until_ready(&operator).await;
    let mut sockets = Vec::new();
    for _ in 0..100 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    wait_until_ready(&operator).await;
    // Their own timeout would have closed them together.
    assert_eq!(sockets[50].try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    relay.stop().await.unwrap();
}

#[tokio::test]
async fn second_relay_on_one_store_is_refused() {
    let cluster = Cluster::start().await;
    let error = RunningRelay::start(load_config(&cluster.operator, 0)).stop().await.unwrap_err();
    assert!(
        matches!(error, ServeError::Storage(_)) && error.to_string().contains("in use"),
        "{error}"
    );
    cluster.stop().await;
}

#[tokio::test]
async fn unfinished_operator_requests_of_a_credential_are_limited_and_block_no_other() {
    let cluster = Cluster::start().await;
    let (network, relay) =
        (cluster.operator.issue_credential(), &cluster.operator.directory().relays[0]);
    let config = tls::build_client_config_for(b"hoska-admin/2", &network.credential.key, relay.id);
    let mut streams = Vec::new();
    for _ in 0..100 {
        let socket = TcpStream::connect(&relay.address).await.unwrap();
        // Otherwise each signature waits for a delayed ACK, and the request below can overtake them all.
        socket.set_nodelay(true).unwrap();
        let connection = TlsConnector::from(config.clone()).connect(tls::get_server_name(), socket);
        let mut stream = connection.await.unwrap();
        stream.write_all(&network.credential.signature.0).await.unwrap();
        stream.flush().await.unwrap();
        streams.push(stream);
    }
    let error = admin::get_status(&network, relay).await.unwrap_err();
    assert!(error.to_string().contains("too many requests"), "{error}");
    wait_until_ready(&cluster.operator).await;
    drop(streams);
    wait_for_status(&network, relay, |_| true).await;
    cluster.stop().await;
}
