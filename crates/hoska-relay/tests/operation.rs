//! Relays beside health checks, hung disks and other processes with their keys.

#![allow(clippy::unwrap_used)]

mod support;

use std::net::SocketAddr;
use std::time::Duration;

use hoska_relay::RelayConfig;
use hoska_relay::admin;
use hoska_relay::ports::reserve_loopback_address;
use hoska_relay::provision::{Operator, RelaySpec};
use support::client::{
    RunningRelay, TIMEOUT, create_network, load_config, wait_for_status, wait_until_ready,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// Sends `request` and closes the sending half, as `nc` does. A failure gives an empty response.
async fn send_request(address: SocketAddr, request: &str) -> String {
    let mut response = String::new();
    if let Ok(mut socket) = TcpStream::connect(address).await {
        socket.write_all(format!("{request} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        socket.shutdown().await.unwrap();
        socket.read_to_string(&mut response).await.unwrap();
    }
    response
}

async fn wait_for_response(address: SocketAddr, request: &str, condition: impl Fn(&str) -> bool) {
    let poll = async {
        while !condition(&send_request(address, request).await) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, poll).await.expect(request);
}

#[tokio::test]
async fn health_checks_may_use_any_common_method_and_close_their_half() {
    let root = tempfile::tempdir().unwrap();
    let operator = create_network(root.path(), 1);
    let config = load_config(&operator, 0);
    let (address, relay) = (config.metrics_address.unwrap(), RunningRelay::start(config));
    wait_for_response(address, "GET /health", |response| !response.is_empty()).await;
    for method in ["GET", "HEAD", "OPTIONS"] {
        for path in ["/health", "/ready", "/ready?probe=1"] {
            let response = send_request(address, &format!("{method} {path}")).await;
            let is_ready = path == "/health" || response.starts_with("HTTP/1.0 200");
            let expected = if is_ready { "HTTP/1.0 200" } else { "HTTP/1.0 503" };
            assert!(response.starts_with(expected), "{method} {path}: {response}");
        }
    }
    relay.stop().await.unwrap();
}

#[tokio::test]
async fn second_process_with_a_relays_key_gets_no_link_even_if_it_was_first() {
    let root = tempfile::tempdir().unwrap();
    let operator = create_network(root.path(), 3);
    let configs = [0, 1, 2].map(|index| load_config(&operator, index));
    let metrics_address = reserve_loopback_address().unwrap();
    let duplicate = RunningRelay::start(RelayConfig {
        listen_address: reserve_loopback_address().unwrap(),
        metrics_address: Some(metrics_address),
        data_dir: root.path().join("duplicate"),
        ..load_config(&operator, 0)
    });
    let [listed, others @ ..] = configs;
    let others = others.map(RunningRelay::start);
    let has_links = |count: usize| {
        move |response: &str| response.contains(&format!("connected_relays {count}\n"))
    };
    wait_for_response(metrics_address, "GET /metrics", has_links(2)).await;
    let listed = RunningRelay::start(listed);
    wait_until_ready(&operator).await;
    wait_for_response(metrics_address, "GET /metrics", has_links(0)).await;

    // A relay dials every other at least once in five seconds.
    for _ in 0..120 {
        assert!(has_links(0)(&send_request(metrics_address, "GET /metrics").await));
        sleep(Duration::from_millis(50)).await;
    }
    let status = admin::get_status(&operator.get_network(), &operator.directory().relays[0]).await;
    assert_eq!(status.unwrap().connected_relay_count, 2);
    for relay in others.into_iter().chain([listed, duplicate]) {
        relay.stop().await.unwrap();
    }
}

/// An expected failure: only the listed process can refute another. See `journal/duplicate-relays.md`.
#[tokio::test]
#[should_panic(expected = "the second process is taken for the relay")]
async fn second_process_with_the_key_of_a_relay_that_is_down_gets_no_link() {
    let root = tempfile::tempdir().unwrap();
    let operator = create_network(root.path(), 3);
    let duplicate = RunningRelay::start(RelayConfig {
        listen_address: reserve_loopback_address().unwrap(),
        data_dir: root.path().join("duplicate"),
        ..load_config(&operator, 0)
    });
    let others = [1, 2].map(|index| RunningRelay::start(load_config(&operator, index)));
    let (network, relay) = (operator.get_network(), &operator.directory().relays[1]);
    // A relay dials every other at least once in five seconds.
    let has_both_links = wait_for_status(&network, relay, |it| it.connected_relay_count == 2);
    let is_linked = timeout(Duration::from_secs(20), has_both_links).await.is_ok();
    for relay in others.into_iter().chain([duplicate]) {
        relay.stop().await.unwrap();
    }
    assert!(!is_linked, "the second process is taken for the relay");
}

#[tokio::test]
async fn network_whose_settings_have_changed_is_ready_after_an_upgrade_without_a_zone() {
    let root = tempfile::tempdir().unwrap();
    let specs = ["a", "a", "b", "b", "c", "c"].map(|zone| RelaySpec {
        zone: zone.to_owned(),
        ..RelaySpec::new(reserve_loopback_address().unwrap())
    });
    let mut operator = Operator::create(root.path(), &specs).unwrap();
    operator.set_retention(Some(90)).unwrap();
    let start_relay = |index| RunningRelay::start(load_config(&operator, index));
    let relays = Vec::from_iter((0..6).map(start_relay));
    for relay in &operator.directory().relays {
        wait_for_status(&operator.get_network(), relay, |_| true).await;
        admin::publish_directory(&operator.get_publishing_network(), relay).await.unwrap();
    }
    wait_until_ready(&operator).await;
    for (index, relay) in relays.into_iter().enumerate() {
        relay.stop().await.unwrap();
        // A store of version 1 has the same files, and no transfer in its index.
        let data_dir = load_config(&operator, index).data_dir;
        std::fs::write(data_dir.join("format-version"), "1\n").unwrap();
        std::fs::remove_dir_all(data_dir.join("index")).unwrap();
    }
    // The first start ends before any relay has recovered.
    for index in 0..4 {
        let relay = start_relay(index);
        let entry = &operator.directory().relays[index];
        wait_for_status(&operator.get_network(), entry, |_| true).await;
        relay.stop().await.unwrap();
    }
    let relays = Vec::from_iter((0..4).map(start_relay));
    for relay in &operator.directory().relays[..4] {
        wait_for_status(&operator.get_network(), relay, |status| status.is_ready).await;
    }
    for relay in relays {
        relay.stop().await.unwrap();
    }
}
