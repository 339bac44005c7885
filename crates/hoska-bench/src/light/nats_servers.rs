//! Runs a NATS JetStream cluster in place of the relays: file storage, three replicas, the default
//! sync interval and no TLS.

use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::json;
use tokio::process::Command;
use tokio::time::timeout;

use super::nats::{NatsConnection, STREAM_COUNT, find_api_error};
use crate::clock::RunClock;
use crate::node::{Node, Servers, UsageMeter};
use crate::report::Measurements;
use crate::worker::Process;

const MAX_REPLICA_COUNT: usize = 3;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ATTEMPT_COUNT: usize = 60;

/// The servers of one node.
pub struct NatsServers {
    servers: Vec<(usize, Process, UsageMeter)>,
}

impl NatsServers {
    /// Starts this node's servers. When the streams exist, returns the addresses of all servers.
    pub async fn start(node: &mut Node<'_>) -> Result<(Self, Vec<String>)> {
        let relays = &node.schedule.scenario.relays;
        let addresses = node.layout.gather_addresses(&mut node.hub, relays.count).await?;
        let routes: Vec<_> =
            addresses.iter().map(|it| format!("nats://{}:{}", it.host, it.second_port)).collect();
        let mut servers = Vec::new();
        for index in node.layout.list_local_relays(relays.count) {
            let (address, directory) =
                (&addresses[index], node.directory.join(format!("nats-{index}")));
            let route_address = format!("{}:{}", address.listen_address.ip(), address.second_port);
            let config = json!({
                "server_name": format!("server-{index}"),
                "listen": address.listen_address,
                "jetstream": { "store_dir": directory },
                "cluster": { "name": "benchmark", "listen": route_address, "routes": routes },
            });
            let config_file = directory.with_extension("conf");
            std::fs::write(&config_file, serde_json::to_string_pretty(&config)?)?;
            let mut command = Command::new("nats-server");
            command.arg("--config").arg(config_file);
            command.envs(relays.cores.map(|cores| ("GOMAXPROCS", cores.to_string())));
            let process = Process::spawn(command, &directory.with_extension("log"))?;
            servers.push((index, process, UsageMeter::default()));
        }
        let addresses: Vec<_> = addresses.iter().map(|it| it.format_public_address()).collect();
        if node.layout.index == 0 {
            for stream in 0..STREAM_COUNT.min(node.schedule.groups.len() as u32) {
                create_stream(&addresses[0], stream, relays.count.min(MAX_REPLICA_COUNT)).await?;
            }
        }
        node.hub.synchronize().await?;
        Ok((Self { servers }, addresses))
    }
}

impl Servers for NatsServers {
    async fn run(&mut self, clock: RunClock) -> Result<()> {
        clock.sleep_until(0).await;
        self.servers.iter_mut().for_each(|(_, process, meter)| meter.start(process));
        Ok(())
    }

    fn read_usage(&mut self) -> Measurements {
        let relays = self.servers.iter_mut().map(|(index, process, meter)| {
            meter.stop(process);
            meter.to_relay_usage(*index)
        });
        Measurements { relays: relays.collect(), ..Measurements::default() }
    }
}

/// Creates a stream, retrying while the cluster elects its leader.
async fn create_stream(address: &str, stream: u32, replica_count: usize) -> Result<()> {
    let subjects = format!("in.{stream}.>");
    let config = json!({
        "name": format!("S{stream}"),
        "subjects": [subjects],
        "storage": "file",
        "num_replicas": replica_count,
        "republish": { "src": subjects, "dest": "out.>" },
    });
    let mut last_error = String::new();
    for attempt in 0..MAX_ATTEMPT_COUNT {
        let request = async {
            let mut connection = NatsConnection::open(address, format!("admin{attempt}")).await?;
            let subject = format!("$JS.API.STREAM.CREATE.S{stream}");
            find_api_error(
                &timeout(REQUEST_TIMEOUT, connection.call_api(&subject, &config)).await??,
            )
        };
        match request.await.unwrap_or_else(|error| Some(format!("{error:#}"))) {
            Some(error) => last_error = error,
            None => return Ok(()),
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    bail!("cannot create a JetStream stream: {last_error}")
}
