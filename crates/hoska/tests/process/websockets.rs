//! Devices on networks that block the relays' addresses. `.ci/check-platforms` runs the ignored
//! tests, which need `openssl`, `nginx` and `tinyproxy`.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use hoska::process::{ChildProcess, DeviceProcess};
use hoska_relay::config::{CertificateFiles, RelayConfig};
use hoska_relay::files::{read_key, write_json};
use hoska_relay::ports::reserve_loopback_address;
use hoska_wire::Network;

use crate::support::command::{format_path, run_command};
use crate::support::{DeviceExt, Fixture, ONLINE, get_binary, wait_until};

/// Starts a device whose directory has what `get_address` and `get_url` return for each
/// relay's index. Its environment has only `variables`.
fn start_filtered_device(
    fixture: &Fixture,
    name: &str,
    get_address: impl Fn(usize) -> SocketAddr,
    get_url: impl Fn(usize) -> String,
    variables: &[(&str, &str)],
) -> DeviceProcess {
    let operator = &fixture.cluster.operator;
    let mut directory = operator.directory().clone();
    for (index, relay) in directory.relays.iter_mut().enumerate() {
        relay.address = get_address(index).to_string();
        relay.websocket_url = Some(get_url(index));
    }
    let key = read_key(&operator.get_network_file().with_file_name("operator.key")).unwrap();
    let (network_file, path) = (fixture.get_path("filtered.json"), fixture.get_path(name));
    let network = Network { directory: directory.sign(&key), ..operator.get_network() };
    write_json(&network_file, &network).unwrap();
    DeviceProcess::create_store(get_binary(), &path, &network_file, Some(name)).unwrap();
    let mut command = Command::new(get_binary());
    command.env_clear().envs(variables.iter().copied());
    DeviceProcess::start_command(command, &path, ONLINE).unwrap()
}

/// Returns an address that refuses connections.
fn reserve_address(_index: usize) -> SocketAddr {
    reserve_loopback_address().unwrap()
}

/// Exchanges enough text with `direct` to fill the sockets' buffers.
fn exchange_messages(direct: &DeviceProcess, filtered: &DeviceProcess) {
    filtered.wait_for_edge();
    let group_id = direct.create_group_with("Shelter", &[filtered]);
    for (sender, receiver, name) in [(direct, filtered, "a"), (filtered, direct, "b")] {
        let texts = Vec::from_iter((0..40).map(|index| format!("{name}{index}").repeat(4000)));
        texts.iter().for_each(|text| _ = sender.send_text(group_id, text));
        sender.wait_until_all_saved();
        texts.iter().for_each(|text| receiver.wait_for_text(group_id, text));
    }
}

#[test]
fn device_uses_websockets_where_connections_are_refused_or_get_no_answer() {
    let mut fixture = Fixture::start(3);
    let (alice, relays) =
        (fixture.start_user("alice", ONLINE), &fixture.cluster.operator.directory().relays);
    let get_url = |index: usize| relays[index].websocket_url.clone().unwrap();
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let get_silent_address = |index: usize| listeners[index].local_addr().unwrap();
    let bob = start_filtered_device(&fixture, "bob", get_silent_address, get_url, &[]);
    let carol = start_filtered_device(&fixture, "carol", reserve_address, get_url, &[]);
    exchange_messages(&alice, &bob);
    exchange_messages(&alice, &carol);

    fixture.kill_relays(&[fixture.find_relay_index(carol.wait_for_edge())]);
    exchange_messages(&alice, &carol);
}

#[test]
fn proxy_gets_a_domain_user_and_a_password_with_spaces() {
    let fixture = Fixture::start(2);
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    proxy.set_nonblocking(true).unwrap();
    let proxy_url = format!(" http://RELIEF\\amina:open sesame@{} ", proxy.local_addr().unwrap());
    let get_url = |index| format!("wss://{}", reserve_address(index));
    let variables = [("HTTPS_PROXY", &*proxy_url)];
    let _device = start_filtered_device(&fixture, "bob", reserve_address, get_url, &variables);
    let mut socket = None;
    wait_until("the device connects to the proxy", || {
        socket = proxy.accept().ok();
        socket.is_some()
    });
    let lines = BufReader::new(socket.unwrap().0).lines().map(Result::unwrap);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let credentials = BASE64.encode("RELIEF\\amina:open sesame");
    assert!(head.contains(&format!("Proxy-Authorization: Basic {credentials}")), "{head:?}");
}

#[test]
fn invalid_proxy_is_reported_without_its_password() {
    let fixture = Fixture::start(2);
    let proxy_url = format!("http://amina:sesame<>@{}", reserve_address(0));
    let get_url = |index| format!("wss://{}", reserve_address(index));
    let variables = [("HTTPS_PROXY", &*proxy_url)];
    let device = start_filtered_device(&fixture, "bob", reserve_address, get_url, &variables);
    let get_error = || device.get_connectivity().unwrap().last_error.unwrap_or_default();
    wait_until("the error names the variable", || get_error().contains("HTTPS_PROXY is invalid"));
    assert!(!get_error().contains("sesame"), "{}", get_error());
}

#[test]
fn request_without_an_upgrade_gets_status_426() {
    let fixture = Fixture::start(1);
    let address = &fixture.cluster.operator.directory().relays[0].address;
    let (mut socket, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n").unwrap();
    socket.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 426 "), "{response}");
}

#[test]
fn operator_sets_and_removes_a_url() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let run = |arguments: &[&str]| {
        run_command(root, &[&["network"], arguments, &["--data-dir", format_path(root)]].concat())
    };
    run(&["create", "a.invalid:1,url=https://a.invalid"]).expect_failure(2, "wss://");
    run(&["create", "a.invalid:1,url=wss://a.invalid", "b.invalid:1"]).expect_success();
    run(&["set-url", "b.invalid:1", "b.invalid"]).expect_failure(2, "wss://");
    run(&["set-url", "b.invalid:1", "wss://b.invalid/Relay"]).expect_success();
    run(&["set-url", "a.invalid:1", "--remove"]).expect_success();
    let network = Network::from_json(&fs::read(root.join("network.json")).unwrap()).unwrap();
    let relays = &network.verify_directory().unwrap().relays;
    let urls = Vec::from_iter(relays.iter().map(|relay| relay.websocket_url.as_deref()));
    assert_eq!(urls, [None, Some("wss://b.invalid/Relay")]);
}

pub fn create_certificate(fixture: &Fixture, name: &str) -> CertificateFiles {
    let [chain_file, key_file] = ["chain.pem", "key.pem"].map(|name| fixture.get_path(name));
    let mut command = Command::new("openssl");
    command.args("req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj".split(' '));
    command.arg(format!("/CN={name}")).args(["-addext", "basicConstraints=CA:FALSE"]);
    command
        .args(["-addext", "subjectAltName=IP:127.0.0.1"])
        .arg("-out")
        .arg(&chain_file)
        .arg("-keyout")
        .arg(&key_file);
    assert!(command.output().unwrap().status.success());
    CertificateFiles { chain_file, key_file }
}

/// Starts `program` with the configuration `text`, and waits until it listens at `address`.
fn start_server(
    fixture: &Fixture,
    (program, options): (&str, &[&str]),
    text: &str,
    address: SocketAddr,
) -> (ChildProcess, PathBuf) {
    let [config_file, log_file] =
        ["conf", "log"].map(|extension| fixture.get_path(&format!("{program}.{extension}")));
    fs::write(&config_file, text).unwrap();
    let mut command = Command::new(program);
    command.env_clear().env("PATH", "/usr/sbin:/usr/bin").args(options).arg("-c").arg(config_file);
    let mut process = ChildProcess::spawn(&mut command, &log_file).unwrap();
    wait_until("the server listens", || {
        process.check_running().unwrap();
        TcpStream::connect(address).is_ok()
    });
    (process, log_file)
}

fn count_matches(log_file: &Path, text: &str) -> usize {
    fs::read_to_string(log_file).unwrap().matches(text).count()
}

#[test]
#[ignore = "needs openssl and tinyproxy"]
fn relay_terminates_https_for_a_proxy_and_adopts_a_renewed_certificate() {
    let mut fixture = Fixture::start(2);
    let (certificate, addresses) =
        (create_certificate(&fixture, "old"), [0, 1].map(reserve_address));
    for (relay, address) in fixture.cluster.relays.iter().zip(addresses) {
        let mut config = RelayConfig::load(&relay.files.config_file).unwrap();
        config.websocket.listen_address = Some(address);
        config.websocket.certificate = Some(certificate.clone());
        config.save(&relay.files.config_file).unwrap();
    }
    fixture.restart_relays(&[0, 1]);
    let proxy = reserve_address(0);
    let text = format!("Listen 127.0.0.1\nPort {}\nBasicAuth guest secret\n", proxy.port());
    let (_process, log_file) = start_server(&fixture, ("tinyproxy", &["-d"]), &text, proxy);

    let alice = fixture.start_user("alice", ONLINE);
    let get_url = |index: usize| format!("wss://localhost:{}", addresses[index].port());
    let proxy_url = format!("http://guest:secret@{proxy}");
    let variables = [("HTTPS_PROXY", &*proxy_url), ("NO_PROXY", "localhost")];
    let bob = start_filtered_device(&fixture, "bob", reserve_address, get_url, &variables);
    exchange_messages(&alice, &bob);
    assert_eq!(count_matches(&log_file, "CONNECT localhost:"), 0);
    let carol = start_filtered_device(&fixture, "carol", reserve_address, get_url, &variables[..1]);
    exchange_messages(&alice, &carol);
    assert_ne!(count_matches(&log_file, "CONNECT localhost:"), 0);

    create_certificate(&fixture, "renewed");
    wait_until("the relay presents the renewed certificate", || {
        let mut command = Command::new("openssl");
        command.args(["s_client", "-connect", &addresses[0].to_string()]).stdin(Stdio::null());
        String::from_utf8_lossy(&command.output().unwrap().stdout).contains("renewed")
    });
}

#[test]
#[ignore = "needs openssl and nginx"]
fn device_reaches_relays_behind_nginx() {
    let fixture = Fixture::start(2);
    let CertificateFiles { chain_file, key_file } = create_certificate(&fixture, "localhost");
    let (address, root) = (reserve_address(0), fixture.get_path(""));
    let relays = fixture.cluster.operator.directory().relays.iter().enumerate();
    let locations = String::from_iter(relays.map(|(index, relay)| {
        format!("location /{index} {{ proxy_pass http://{}; }}\n", relay.address)
    }));
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|name| format!("{name}_temp_path {name};"))
        .concat();
    // The `proxy_` directives are those of docs/websockets-and-push.md.
    let text = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{ access_log off; {temporary_paths} server {{
            listen {address} ssl; ssl_protocols TLSv1.3;
            ssl_certificate {chain_file:?}; ssl_certificate_key {key_file:?};
            proxy_http_version 1.1;
            proxy_set_header Upgrade $http_upgrade;
            proxy_set_header Connection upgrade;
            proxy_set_header X-Forwarded-For $remote_addr;
            proxy_read_timeout 5m;
            {locations}
        }} }}"
    );
    let options = ["-e", "stderr", "-p", format_path(&root)];
    let _server = start_server(&fixture, ("nginx", &options), &text, address);
    let get_url = |index| format!("wss://{address}/{index}");
    let bob = start_filtered_device(&fixture, "bob", reserve_address, get_url, &[]);
    exchange_messages(&fixture.start_user("alice", ONLINE), &bob);
}
