//! Measures the CPU time that relays spend on fan-out. The receivers only count and time what they
//! get, so this is a tool for profiling; `hoska-bench` measures whole devices. Linux only.
//!
//! `cargo run --release -p hoska-relay --example fan_out -- --help`

#![allow(clippy::unwrap_used)]

mod relays;
#[path = "../../tests/support/mod.rs"]
mod support;
mod totals;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use clap::Parser;
use hoska_relay::RelayConfig;
use hoska_relay::provision::Operator;
use hoska_wire::Class;
use hoska_wire::frame::{DeviceFrame, Subscription, SubscriptionMode};
use hoska_wire::placement::{PRIMARY_COUNT, get_partition, rank_relays};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use relays::{measure_connection_usage, read_cpu_seconds, report_cpu_time, start_relay};
use support::client::{Client, create_network, wait_until_ready};
use support::{Group, WRAP_HINT, assemble};
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until};
use totals::{Totals, find_quantile_ms};

const WARM_UP: Duration = Duration::from_secs(2);
const MIN_PUBLISHER_COUNT: usize = 24;
/// More groups at once would be refused.
const GROUPS_PER_ROUND: usize = 500;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 3)]
    relays: usize,
    /// Connect the devices only to this many relays, which store nothing, and report only their CPU time.
    /// An edge can then receive as many events as in a network that does not fit on this machine.
    #[arg(long)]
    edges: Option<usize>,
    #[arg(long, default_value_t = 4800)]
    devices: usize,
    #[arg(long, default_value_t = 16)]
    groups: usize,
    #[arg(long, default_value_t = 1)]
    groups_per_device: usize,
    /// Events per second, open loop.
    #[arg(long, default_value_t = 600)]
    rate: u32,
    /// The exponent of the Zipf distribution of events over groups.
    #[arg(long, default_value_t = 0.0)]
    skew: f64,
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    #[arg(long, default_value_t = 30)]
    max_coalescing_delay_ms: u32,
    #[arg(long)]
    shards: Option<NonZeroUsize>,
    /// Subscribe to each group at one of its primary replicas, and not to all groups at one edge.
    #[arg(long)]
    connect_to_primaries: bool,
    /// Connect through plain WebSockets, as a reverse proxy does.
    #[arg(long)]
    websocket: bool,
    /// Connect through `wss`. The file has a certificate and its key.
    #[arg(long, value_name = "PEM_FILE", conflicts_with = "websocket")]
    certificate: Option<PathBuf>,
    /// Another build of this program that runs the relays.
    #[arg(long)]
    relay_program: Option<PathBuf>,
    /// Run one relay with this configuration.
    #[arg(long, hide = true)]
    serve: Option<PathBuf>,
}

fn main() {
    let (arguments, mut runtime) =
        (Arguments::parse(), tokio::runtime::Builder::new_multi_thread());
    if let Some(path) = arguments.serve {
        let relay = hoska_relay::serve(RelayConfig::load(&path).unwrap(), std::future::pending());
        return runtime.worker_threads(1).enable_all().build().unwrap().block_on(relay).unwrap();
    }
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    let limit = rustix::process::Rlimit { current: limit, maximum: limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    runtime.worker_threads(8).enable_all().build().unwrap().block_on(run_benchmark(&arguments));
}

async fn run_benchmark(arguments: &Arguments) {
    let root = tempfile::tempdir().unwrap();
    let mut operator = create_network(root.path(), arguments.relays);
    let scheme =
        arguments.certificate.as_ref().map(|_| "wss").or(arguments.websocket.then_some("ws"));
    for (relay, scheme) in
        operator.directory().relays.clone().into_iter().flat_map(|it| Some((it, scheme?)))
    {
        operator
            .set_websocket_url(relay.id, Some(format!("{scheme}://{}", relay.address)))
            .unwrap();
    }
    let edge_count = arguments.edges.unwrap_or(0);
    for index in 0..edge_count {
        operator.drain_relay(operator.directory().relays[index].id).unwrap();
    }
    let relays: Vec<_> =
        operator.list_relays().iter().map(|files| start_relay(files, arguments)).collect();
    wait_until_ready(&operator).await;
    let totals = Arc::new(Totals::new());
    let groups: Vec<Group> = (0..arguments.groups as u64).map(Group::new).collect();
    let mut publishers = Vec::new();
    for index in 0..MIN_PUBLISHER_COUNT.max(arguments.relays) {
        let relay = edge_count + index % (arguments.relays - edge_count);
        publishers.push(connect_client(&operator, relay, &totals).await);
    }
    let mut receipt_count = 0;
    for groups in groups.chunks(GROUPS_PER_ROUND) {
        for (group, publisher) in groups.iter().zip(publishers.iter().cycle()) {
            let envelopes = group.control_events.iter().map(|it| it.bytes().clone()).collect();
            publisher
                .send(DeviceFrame::Publish { request_id: 0, envelopes, is_repair: false })
                .unwrap();
        }
        receipt_count += (groups.len() * PRIMARY_COUNT) as u64;
        while totals.receipt_count.load(Relaxed) < receipt_count {
            sleep(Duration::from_millis(10)).await;
        }
    }
    let usage_before = measure_connection_usage(&relays);
    let (subscribers, member_counts) =
        connect_devices(&operator, &groups, arguments, &totals).await;
    sleep(Duration::from_secs(1)).await;
    let usage = measure_connection_usage(&relays);
    let [seconds, kibibytes] =
        [0, 1].map(|it| (usage[it] - usage_before[it]) / subscribers.len() as f64);
    println!("a connection takes {:.0} µs to establish, and {kibibytes:.1} KiB", seconds * 1e6);

    let weights =
        WeightedIndex::new((1..=groups.len()).map(|rank| (rank as f64).powf(-arguments.skew)))
            .unwrap();
    let (mut rng, mut due) = (StdRng::seed_from_u64(1), totals.started_at.elapsed());
    let mut publish_for = async |duration| {
        let (end, mut delivery_count) = (due + duration, 0);
        while due < end {
            due += Duration::from_secs_f64(
                -(1.0 - rng.random::<f64>()).ln() / f64::from(arguments.rate),
            );
            if due > totals.started_at.elapsed() {
                sleep_until((totals.started_at + due).into()).await;
            }
            let index = rng.sample(&weights);
            let ciphertext = [&[0; 294][..], &(due.as_micros() as u64).to_be_bytes()].concat();
            let event =
                assemble(&groups[index].build_header(Class::Message, Vec::new()), &ciphertext);
            let frame = DeviceFrame::Publish {
                is_repair: false,
                request_id: 0,
                envelopes: [event.bytes().clone()].into_iter().collect(),
            };
            publishers[rng.random_range(0..publishers.len())].send(frame).unwrap();
            delivery_count += member_counts[index];
        }
        delivery_count
    };
    let warm_up_count = publish_for(WARM_UP).await;
    let counts_before = totals.take_latency_counts();
    let edges = &relays[..arguments.edges.unwrap_or(arguments.relays)];
    let times_before: Vec<_> = edges.iter().map(read_cpu_seconds).collect();
    let delivery_count = publish_for(Duration::from_secs(arguments.seconds)).await;
    let times_after: Vec<_> = edges.iter().map(read_cpu_seconds).collect();
    sleep(Duration::from_secs(2)).await;

    let counts = totals.take_latency_counts();
    let missing_count = (warm_up_count + delivery_count) as i64
        - counts.iter().chain(&counts_before).sum::<u64>() as i64;
    print!(
        "{} connections, {} deliveries/s, ",
        subscribers.len(),
        delivery_count / arguments.seconds
    );
    print!(
        "p50 {} ms, p99 {} ms, ",
        find_quantile_ms(&counts, 0.5),
        find_quantile_ms(&counts, 0.99)
    );
    println!(
        "{missing_count} missing, {:?} refusals, {:?} skips, {:?} checkpoints",
        totals.refusal_count, totals.skip_count, totals.checkpoint_count
    );
    report_cpu_time(&times_before, &times_after, delivery_count, arguments.seconds as f64);
}

type Sender = mpsc::UnboundedSender<DeviceFrame>;

/// Returns the connections, and the number of members of each group.
async fn connect_devices(
    operator: &Operator,
    groups: &[Group],
    arguments: &Arguments,
    totals: &Arc<Totals>,
) -> (Vec<Sender>, Vec<u64>) {
    let (directory, mut rng) = (operator.directory(), StdRng::seed_from_u64(2));
    let (mut senders, mut member_counts) = (Vec::new(), vec![0; groups.len()]);
    let edge_count = arguments.edges.unwrap_or(arguments.relays);
    for _ in 0..arguments.devices {
        let (edge, mut subscriptions) =
            (rng.random_range(0..edge_count), BTreeMap::<_, Vec<_>>::new());
        for index in rand::seq::index::sample(&mut rng, groups.len(), arguments.groups_per_device) {
            let topic = groups[index].topic;
            let primary =
                rank_relays(directory, get_partition(&topic))[rng.random_range(0..PRIMARY_COUNT)];
            let primary = directory.relays.iter().position(|relay| relay.id == primary).unwrap();
            let subscription = Subscription { handle: index as u32, topic, wrap_hint: WRAP_HINT };
            subscriptions
                .entry(if arguments.connect_to_primaries { primary } else { edge })
                .or_default()
                .push(subscription);
            member_counts[index] += 1;
        }
        for (relay, subscriptions) in subscriptions {
            let sender = connect_client(operator, relay, totals).await;
            sender
                .send(DeviceFrame::Subscribe { mode: SubscriptionMode::Deliver, subscriptions })
                .unwrap();
            sender
                .send(DeviceFrame::Heartbeat { interval_ms: 500, idle_interval_ms: 500 })
                .unwrap();
            senders.push(sender);
        }
    }
    (senders, member_counts)
}

async fn connect_client(operator: &Operator, relay: usize, totals: &Arc<Totals>) -> Sender {
    let mut client =
        Client::connect(&operator.issue_credential(), &operator.directory().relays[relay]).await;
    let ((sender, mut frames), totals) = (mpsc::unbounded_channel(), totals.clone());
    tokio::spawn(async move {
        loop {
            tokio::select! {
                Some(frame) = frames.recv() => client.send_frame(&frame).await,
                frame = client.receive_frame() => match frame {
                    Some(frame) => totals.record_frame(&frame),
                    None => return,
                },
            }
        }
    });
    sender
}
