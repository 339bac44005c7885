//! Requests and connections that exceed the limits of the HTTP API.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use hoska::api::MAX_BATCH_BODY_SIZE;
use hoska::client::Client;
use hoska::endpoint::Endpoint;
use hoska::process::ChildProcess;

use crate::cli::create_store;
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, TIMEOUT, get_binary, wait_until};

fn connect(device: &Client) -> BufReader<TcpStream> {
    let stream = TcpStream::connect(device.endpoint().url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    BufReader::new(stream)
}

/// Sends a request head and `body`, whatever its length, and returns the response's head and body.
fn send_request(
    stream: &mut BufReader<TcpStream>,
    device: &Client,
    route: &str,
    content_length: u64,
    body: &str,
) -> String {
    let authorization = format!("Authorization: Bearer {}", device.endpoint().token);
    let headers = format!("Host: localhost\r\n{authorization}\r\nContent-Length: {content_length}");
    write!(stream.get_mut(), "{route} HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
    let mut response = String::new();
    while !response.ends_with("\r\n\r\n") {
        assert_ne!(stream.read_line(&mut response).unwrap(), 0, "{response}");
    }
    let length = response.lines().find_map(|line| line.strip_prefix("content-length: "));
    let length = length.unwrap().parse().unwrap();
    stream.take(length).read_to_string(&mut response).unwrap();
    response
}

#[test]
fn oversized_content_length_is_refused_without_the_body() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let group = format!("groups/{}", alice.create_group_with("Shelter", &[]));
    for path in [
        "groups",
        "rosters/parse",
        "qr-codes/decode?width=1&height=1",
        &format!("{group}/messages/batch"),
        &format!("{group}/files?name=a&text_size={}", u64::MAX),
    ] {
        let route = format!("POST /v1/{path}");
        let response = send_request(&mut connect(&alice), &alice, &route, 1 << 40, "");
        assert!(response.starts_with("HTTP/1.1 413") && response.contains("body_too_large"));
    }
}

/// The list never ends, so only a limit that applies during parsing can be the error.
#[test]
fn parsing_of_a_batch_stops_at_the_limit() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let route = format!("POST /v1/groups/{}/messages/batch", alice.create_group_with("A", &[]));
    let body = format!(r#"{{"messages":[{}"#, r#"{"text":""},"#.repeat(20_000));
    let response = send_request(&mut connect(&alice), &alice, &route, body.len() as u64, &body);
    assert!(response.contains("exceeds the limit of 10000"), "{response}");
}

/// `100 Continue` shows that the device has started to read a body.
#[test]
fn large_body_waits_for_memory_and_a_message_does_not() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let group_id = alice.create_group_with("Shelter", &[]);
    let start_batch = || {
        let (mut stream, token) = (connect(&alice), &alice.endpoint().token);
        let head = format!(
            "POST /v1/groups/{group_id}/messages/batch HTTP/1.1\r\nHost: localhost\r\n\
             Authorization: Bearer {token}\r\nExpect: 100-continue\r\n\
             Content-Length: {MAX_BATCH_BODY_SIZE}\r\n\r\n"
        );
        stream.get_mut().write_all(head.as_bytes()).unwrap();
        stream
    };
    let mut first = start_batch();
    assert!(first.fill_buf().unwrap().starts_with(b"HTTP/1.1 100"));
    let mut second = start_batch();
    alice.send_text(group_id, "not delayed");
    let (mut chunked, token) = (connect(&alice), &alice.endpoint().token);
    chunked.get_ref().set_read_timeout(Some(Duration::from_secs(25))).unwrap();
    let request = format!(
        "POST /v1/groups/{group_id}/messages HTTP/1.1\r\nHost: localhost\r\n\
         Authorization: Bearer {token}\r\nTransfer-Encoding: chunked\r\n\r\n\
         c\r\n{{\"text\":\"a\"}}\r\n0\r\n\r\n"
    );
    chunked.get_mut().write_all(request.as_bytes()).unwrap();
    assert!(chunked.fill_buf().unwrap().starts_with(b"HTTP/1.1 200"));
    second.get_ref().set_nonblocking(true).unwrap();
    assert_eq!(second.fill_buf().unwrap_err().kind(), ErrorKind::WouldBlock);
    second.get_ref().set_nonblocking(false).unwrap();
    drop(first);
    assert!(second.fill_buf().unwrap().starts_with(b"HTTP/1.1 100"));
}

#[test]
fn request_head_above_its_limit_is_refused() {
    let fixture = Fixture::start(2);
    let alice = fixture.start_user("alice", OFFLINE);
    let (mut stream, token) = (connect(&alice), &alice.endpoint().token);
    let request = format!(
        "GET /v1/me HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
         Padding: {}\r\n\r\n",
        "a".repeat(132_000)
    );
    stream.get_mut().write_all(request.as_bytes()).unwrap();
    assert!(stream.fill_buf().unwrap().starts_with(b"HTTP/1.1 431"));
}

#[test]
fn connections_without_the_token_are_closed_and_do_not_block_the_api() {
    let fixture = Fixture::start(2);
    let (directory, _) = create_store(&fixture, "alice", &["--name", "alice"]);
    let mut command = Command::new("sh");
    let script = r#"ulimit -n 256 && exec "$0" device --offline --data-dir "$1""#;
    command.args(["-c", script]).arg(get_binary()).arg(&directory);
    let _process = ChildProcess::spawn(&mut command, &directory.join("device.log")).unwrap();
    let endpoint = hoska::poll::wait_until("ready", TIMEOUT, || Endpoint::find(&directory));
    let device = Client::new(endpoint.unwrap());
    let expect_status = |stream: &mut _| {
        assert!(send_request(stream, &device, "GET /v1/status", 0, "").starts_with("HTTP/1.1 200"));
    };
    let mut authenticated = connect(&device);
    expect_status(&mut authenticated);

    let mut idle_streams = Vec::from_iter((0..300).map(|_| connect(&device)));
    idle_streams[299].get_mut().write_all(b"GET /v1/status HTTP/1.1\r\n").unwrap();
    expect_status(&mut connect(&device));
    for stream in &mut idle_streams {
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    }
    expect_status(&mut authenticated);
    let log = std::fs::read_to_string(directory.join("device.log")).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
}

#[test]
fn revocation_takes_effect_although_its_client_disconnects() {
    let mut fixture = Fixture::start(2);
    let mut laptop = fixture.start_user("laptop", ONLINE);
    let phone_id = fixture.link_sibling(&laptop, "phone").get_identity().unwrap().device_id;
    fixture.kill_relays(&[0, 1]);
    laptop.process.kill().unwrap();
    laptop.restart(ONLINE).unwrap();
    let mut stream = connect(&laptop).into_inner();
    let headers = format!("Host: localhost\r\nAuthorization: Bearer {}", laptop.endpoint().token);
    write!(stream, "DELETE /v1/devices/{phone_id} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    // The device reads the request before it answers those of later connections.
    for _ in 0..10 {
        Client::new(laptop.endpoint().clone()).get_status().unwrap();
    }
    drop(stream);
    wait_until("the phone is revoked", || {
        laptop.list_devices().unwrap().iter().all(|it| it.device_id != phone_id || !it.is_live)
    });
}
