//! Web Push from real relays to a push service on loopback.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Duration;

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use hoska::api::push::NewPushSubscription;
use hoska::client::Client;
use hoska::process::ChildProcess;
use hoska_device::model::NewMessage;
use hoska_relay::config::{PushConfig, RelayConfig};
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use web_push_native::p256::SecretKey;

use crate::support::device::build_message;
use crate::support::{DeviceExt, Fixture, ONLINE, TIMEOUT, get_binary, wait_until};
use crate::websockets::create_certificate;

const AUTH_SECRET: [u8; 16] = [7; 16];
const CONTACT: &str = "mailto:operator@example.org";
/// Longer than a relay waits for a registration.
const QUIET_PERIOD: Duration = Duration::from_secs(6);

/// The head of a request in lines, and its body.
type Request = (Vec<String>, Vec<u8>);

struct MockService {
    origin: String,
    requests: Receiver<Request>,
}

impl MockService {
    /// Answers every request with the status line and headers of `response`.
    fn start(response: String, tls_config: Option<Arc<ServerConfig>>) -> Self {
        let (listener, (sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
        let scheme = if tls_config.is_some() { "https" } else { "http" };
        let origin = format!("{scheme}://{}", listener.local_addr().unwrap());
        let serve = move |socket| match tls_config.clone().map(ServerConnection::new) {
            Some(session) => serve_request(StreamOwned::new(session.unwrap(), socket), &response),
            None => serve_request(socket, &response),
        };
        thread::spawn(move || {
            listener.incoming().flatten().flat_map(serve).try_for_each(|it| sender.send(it))
        });
        Self { origin, requests }
    }

    /// Verifies the next push as a push service does, and decrypts it as a browser does.
    fn receive_push(&self) -> String {
        let (head, body) = self.requests.recv_timeout(TIMEOUT).unwrap();
        assert_eq!(head[0], "POST /push/bob HTTP/1.1");
        let vapid = head.iter().find_map(|line| line.strip_prefix("authorization: vapid t="));
        let (token, key) = vapid.unwrap().split_once(", k=").unwrap();
        let (message, signature) = token.rsplit_once('.').unwrap();
        let decode = |text| BASE64.decode(text).unwrap();
        assert_eq!(decode(key), *get_key(2).public_key().to_sec1_bytes());
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, decode(key));
        key.verify(message.as_bytes(), &decode(signature)).unwrap();
        let claims: serde_json::Value =
            serde_json::from_slice(&decode(message.split_once('.').unwrap().1)).unwrap();
        assert!(claims["aud"] == *self.origin && claims["sub"] == CONTACT, "{claims}");
        let remaining_seconds =
            claims["exp"].as_i64().unwrap() - jiff::Timestamp::now().as_second();
        assert!((1..24 * 3600).contains(&remaining_seconds));
        String::from_utf8(web_push_native::decrypt(body, &get_key(1), &AUTH_SECRET).unwrap())
            .unwrap()
    }
}

fn serve_request(stream: impl Read + Write, response: &str) -> io::Result<Request> {
    let mut reader = BufReader::new(stream);
    let lines = reader.by_ref().lines().take_while(|it| !it.as_ref().is_ok_and(String::is_empty));
    let head: Vec<String> = lines.collect::<Result<_, _>>()?;
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    write!(reader.get_mut(), "HTTP/1.1 {response}\r\nContent-Length: 0\r\n\r\n")?;
    reader.get_mut().flush().map(|()| (head, body))
}

fn get_key(seed: u8) -> SecretKey {
    SecretKey::from_slice(&[seed; 32]).unwrap()
}

fn permit_services(fixture: &mut Fixture, services: &[&MockService]) {
    for relay in &mut fixture.cluster.relays {
        let mut config = RelayConfig::load(&relay.files.config_file).unwrap();
        let services = services.iter().map(|it| it.origin.clone().try_into().unwrap()).collect();
        config.push = Some(PushConfig { contact: CONTACT.to_owned(), services });
        config.save(&relay.files.config_file).unwrap();
        relay.restart().unwrap();
    }
}

fn register(device: &Client, service: &MockService) {
    let subscription = NewPushSubscription {
        endpoint: format!("{}/push/bob", service.origin),
        p256dh: BASE64.encode(get_key(1).public_key().to_sec1_bytes()),
        auth: BASE64.encode(AUTH_SECRET),
        signing_key: BASE64.encode(get_key(2).to_bytes()),
    };
    device.register_push(&subscription).unwrap();
}

fn count_registrations(fixture: &Fixture) -> usize {
    let directories = fixture.cluster.relays.iter().map(|it| it.files.data_dir.join("push"));
    let entries = directories.flat_map(|path| path.read_dir()).flatten().flatten();
    entries.filter(|entry| entry.path().extension().is_some()).count()
}

/// Registers as an open app does, until the relays have `count` registrations and both confirm.
fn wait_for_registrations(fixture: &Fixture, device: &Client, service: &MockService, count: usize) {
    wait_until("two relays confirm the subscription", || {
        register(device, service);
        thread::sleep(Duration::from_millis(600));
        device.get_connectivity().unwrap().push_relay_count == 2
            && count_registrations(fixture) >= count
    });
}

#[test]
fn open_app_gets_no_push_and_a_closed_one_does_after_a_restart_and_a_failure() {
    let (mut fixture, service) =
        (Fixture::start(3), MockService::start("201 Created".into(), None));
    permit_services(&mut fixture, &[&service]);
    let [alice, mut bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "first");
    bob.wait_for_text(group_id, "first");
    wait_for_registrations(&fixture, &bob, &service, 2);
    alice.send_text(group_id, "seen");
    bob.wait_for_text(group_id, "seen");
    alice.wait_until_all_saved();
    wait_for_registrations(&fixture, &bob, &service, 2);
    register(&bob, &service);
    assert!(service.requests.recv_timeout(QUIET_PERIOD).is_err());

    let edge = fixture.find_relay_index(bob.wait_for_edge());
    bob.process.kill().unwrap();
    fixture.restart_relays(&[0, 1, 2]);
    (0..3).for_each(|index| fixture.cluster.wait_until_ready(index).unwrap());
    fixture.kill_relays(&[edge]);
    (0..20).for_each(|_| _ = alice.send_text(group_id, "unseen"));
    assert_eq!(service.receive_push(), "normal");
    alice.send_message(group_id, &NewMessage { urgent: true, ..build_message("fire") }).unwrap();
    assert_eq!(service.receive_push(), "urgent");
}

#[test]
fn relay_calls_only_permitted_services_and_forgets_an_ended_subscription() {
    let mut fixture = Fixture::start(2);
    let unlisted = MockService::start("201 Created".into(), None);
    let redirect = format!("307 Temporary Redirect\r\nLocation: {}/push/bob", unlisted.origin);
    let [redirecting, ended] = [redirect, "410 Gone".into()].map(|it| MockService::start(it, None));
    let [alice, mut bob] = ["alice", "bob"].map(|name| fixture.start_user(name, ONLINE));
    let group_id = alice.create_group_with("Shelter", &[&bob]);
    alice.send_text(group_id, "first");
    bob.wait_for_text(group_id, "first");
    let wait_for_refusal = |reason: &str| {
        wait_until(reason, || {
            register(&bob, &unlisted);
            thread::sleep(Duration::from_millis(600));
            bob.get_connectivity().unwrap().push_error.is_some_and(|it| it.contains(reason))
        })
    };
    wait_for_refusal("sends no Web Push");
    permit_services(&mut fixture, &[&redirecting, &ended]);
    wait_for_refusal("does not permit");
    wait_for_registrations(&fixture, &bob, &redirecting, 2);
    wait_for_registrations(&fixture, &bob, &ended, 4);

    bob.process.kill().unwrap();
    alice.send_text(group_id, "unseen");
    for service in [&redirecting, &redirecting, &ended, &ended] {
        assert_eq!(service.receive_push(), "normal");
    }
    wait_until("the ended subscription is removed", || count_registrations(&fixture) == 2);
    assert!(unlisted.requests.try_recv().is_err());
}

#[test]
#[ignore = "needs openssl"]
fn relay_verifies_the_certificate_of_a_push_service() {
    let mut fixture = Fixture::start(2);
    let files = create_certificate(&fixture, "push");
    let [chain, key] = [&files.chain_file, &files.key_file].map(|it| std::fs::read(it).unwrap());
    let tls_config = hoska_net::websocket::build_server_config(&chain, &key).unwrap();
    let service = MockService::start("201 Created".into(), Some(tls_config));
    permit_services(&mut fixture, &[&service]);
    // Only this relay trusts the certificate.
    let (log_file, relay) = (fixture.get_path("trusting.log"), &mut fixture.cluster.relays[0]);
    let mut command = Command::new(get_binary());
    command.args(&relay.command[1..]).env("SSL_CERT_FILE", &files.chain_file);
    relay.process.kill().unwrap();
    relay.process = ChildProcess::spawn(&mut command, &log_file).unwrap();

    let bob = fixture.start_user("bob", ONLINE);
    let group_id = bob.create_group_with("Shelter", &[]);
    bob.wait_until_all_saved();
    wait_for_registrations(&fixture, &bob, &service, 2);
    bob.send_text(group_id, "without a registration");
    assert_eq!(service.receive_push(), "normal");
    let log_file = fixture.cluster.relays[1].files.config_file.with_file_name("relay.log");
    wait_until("the other relay refuses the certificate", || {
        std::fs::read_to_string(&log_file).unwrap().contains("UnknownIssuer")
    });
}
