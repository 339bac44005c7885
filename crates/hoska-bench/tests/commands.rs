//! Runs each benchmark at a small size with real processes. The benchmarks check their own answers.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use hoska_relay::RelayConfig;
use serde_json::Value;

const SMOKE: &str = "run ../../scenarios/smoke.toml";

fn start_command(arguments: &str, output_directory: Option<&Path>) -> std::io::Result<Child> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_hoska-bench"));
    command.args(arguments.split_whitespace());
    if let Some(directory) = output_directory {
        command.arg("--output").arg(directory);
    }
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()
}

/// Waits until the command succeeds, and returns its standard output.
fn finish_command(child: std::io::Result<Child>) -> String {
    let output = child.and_then(Child::wait_with_output).expect("the command runs");
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{stdout}{stderr}");
    stdout.into_owned()
}

fn read_report(directory: &Path) -> Value {
    let json = std::fs::read(directory.join("report.json")).expect("the report exists");
    serde_json::from_slice(&json).expect("the report is JSON")
}

/// Runs `scenarios/NAME.toml`, expects every message on every device, and returns the report.
fn run_fault_scenario(name: &str) -> Value {
    let output = tempfile::tempdir().expect("a temporary directory is created");
    finish_command(start_command(&format!("run ../../scenarios/{name}.toml"), Some(output.path())));
    let report = read_report(output.path());
    assert_eq!(report["is_clean"], true);
    assert_eq!(report["latency_ms"]["missing_count"], 0);
    assert!(report["totals"]["delivery_count"].as_u64() > Some(1000));
    report
}

#[test]
fn smoke_scenario_is_clean_on_two_shards_and_a_relay_node() {
    let output = tempfile::tempdir().unwrap();
    // A loopback address of the test's own keeps concurrent runs apart.
    let host = Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 0).to_bits() | std::process::id());
    let nodes = [0, 1, 2].map(|index| {
        let arguments = format!(
            "{SMOKE} --node-index {index} --node-count 3 --relay-node-count 1 \
             --coordinator {host} --host {host}"
        );
        start_command(&arguments, Some(output.path()))
    });
    nodes.into_iter().for_each(|node| drop(finish_command(node)));

    let report = read_report(output.path());
    assert_eq!(report["is_clean"], true);
    assert_eq!(report["failures"]["count"], 0);
    assert_eq!(report["nodes"].as_array().unwrap().len(), 3);
    assert!(report["totals"]["delivery_count"].as_u64().unwrap() > 100);
    let page = std::fs::read_to_string(output.path().join("report.html")).unwrap();
    assert!(page.contains("<svg") && page.contains("kill relay"));
}

#[test]
fn relay_restarts_on_the_store_that_a_run_has_left() {
    let work = tempfile::tempdir().unwrap();
    let options = "--set clients=light --set links=[] --set timeline=[] --set duration_s=1 --keep";
    let arguments = format!("{SMOKE} {options} --work-directory {}", work.path().display());
    finish_command(start_command(&arguments, None));
    let run_directory = std::fs::read_dir(&work).unwrap().next().unwrap().unwrap().path();
    let directory = run_directory.join("relay-0");
    let config = RelayConfig::load(&directory.join("relay.toml")).unwrap();

    let mut relay = start_command(&format!("restart-relay {}", directory.display()), None).unwrap();
    let has_stored_events = (0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        read_stored_event_count(config.metrics_address.unwrap()) > Some(0)
    });
    relay.kill().and_then(|()| relay.wait()).unwrap();
    assert!(has_stored_events);
}

fn read_stored_event_count(metrics_address: SocketAddr) -> Option<u64> {
    let mut stream = TcpStream::connect(metrics_address).ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let page = std::io::read_to_string(stream).ok()?;
    page.lines().find_map(|line| line.strip_prefix("hoska_relay_stored_events ")?.parse().ok())
}

#[test]
fn relay_outages_violate_no_promise() {
    run_fault_scenario("relay-outages");
}

#[test]
fn partitions_violate_no_promise_and_each_side_saves() {
    let report = run_fault_scenario("partitions");
    // Without fallback replicas, the small side would save nothing for the 15 s of a partition.
    assert!(report["max_save_delay_s"].as_f64().unwrap() < 10.0, "{}", report["slowest_sends"]);
}

#[test]
fn lost_disks_and_replaced_relays_violate_no_promise() {
    run_fault_scenario("relay-replacement");
}

#[test]
fn relays_hand_over_the_history_while_no_member_is_connected() {
    run_fault_scenario("relay-handover");
}

#[test]
fn dishonest_relay_violates_no_promise() {
    let report = run_fault_scenario("dishonest-relay");
    assert!(report["totals"]["rejected_event_count"].as_u64().unwrap() > 0);
}

#[test]
fn sends_over_the_quota_are_refused_and_then_delivered() {
    let report = run_fault_scenario("overload");
    assert!(report["refused_count"].as_u64().unwrap() > 0);
}

#[test]
fn grants_that_wait_for_drafts_violate_no_promise() {
    let timeline = "[{at_s=1,duration_s=4,action='disconnect_devices',share=1},\
                    {at_s=4,action='change_members',count=6}]";
    finish_command(start_command(&format!("{SMOKE} --set timeline={timeline}"), None));
}

#[test]
#[ignore = "needs iproute2, and root or `unshare --map-root-user`"]
fn packet_links_carry_messages_across_an_address_change_and_a_partition() {
    let output = tempfile::tempdir().unwrap();
    let timeline = "[{at_s=1,action='change_addresses',link=1},\
                    {at_s=14,duration_s=3,action='partition',region=1}]";
    let arguments = format!(
        "run ../../scenarios/t11-address-change.toml --set duration_s=18 \
         --set population.regions=2 --set timeline={timeline}"
    );
    finish_command(start_command(&arguments, Some(output.path())));
    let links = &read_report(output.path())["links"];
    let latencies = links["latencies"].as_array().unwrap();
    let reference = latencies.iter().find(|row| row["from"] == "plain TCP").unwrap();
    assert_eq!(reference["latency_ms"]["missing_count"], 0);
    // No packet is faster than half of the link's round trip.
    assert!(reference["latency_ms"]["p50"].as_f64().unwrap() >= 50.0);
    assert!(links["traffic"][1]["up_bytes_per_hour"].as_f64().unwrap() > 0.0);
}

#[test]
fn light_clients_receive_every_message() {
    let output = tempfile::tempdir().unwrap();
    let options = "--set clients=light --set links=[] --set timeline=[] --set duration_s=1";
    let arguments = format!("{SMOKE} {options} --set name=<script>");
    finish_command(start_command(&arguments, Some(output.path())));
    let latency = &read_report(output.path())["latency_ms"];
    assert!(latency["count"].as_u64().unwrap() > 0 && latency["missing_count"] == 0);
    let page = std::fs::read_to_string(output.path().join("report.html")).unwrap();
    assert!(page.contains("light clients") && !page.contains("<script>"));
}

#[test]
fn storeless_clients_receive_every_message_while_relays_fail() {
    let output = tempfile::tempdir().unwrap();
    let timeline = "[{at_s=1,action='pause_relay',relay=0},\
                    {at_s=2,duration_s=1,action='kill_relay',relay=1}]";
    let options = format!("--set clients=storeless --set relays.count=6 --set timeline={timeline}");
    finish_command(start_command(&format!("{SMOKE} {options}"), Some(output.path())));
    let report = read_report(output.path());
    assert!(report["latency_ms"]["count"].as_u64() > Some(100));
    assert_eq!(report["latency_ms"]["missing_count"], 0);
    assert!(report["windows"][0]["connections_per_device"].as_f64().unwrap() > 1.5);
}

#[test]
fn device_benchmarks_verify_their_results() {
    for arguments in [
        "unblock --messages 600 --rotations 6 --orphans 1000",
        "catch-up --messages 1200 --cores 1",
        "start-up --orphans 1000",
    ] {
        let output = finish_command(start_command(arguments, None));
        assert!(output.contains("peak RSS"), "{output}");
    }
}
