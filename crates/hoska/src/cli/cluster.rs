//! `hoska cluster`: relays on this machine, and the state of any network's relays.

use std::num::NonZeroU16;
use std::path::PathBuf;

use clap::{Args, Subcommand};
use futures_util::future::join_all;
use hoska::process::LocalCluster;
use hoska::server::build_runtime;
use hoska::{Error, ErrorCode};
use hoska_device::text::{describe_error, parse_value};
use hoska_relay::admin::{self, AdminError, RelayStatus};
use hoska_relay::provision::Operator;
use hoska_wire::{Network, RelayEntry};
use indicatif::HumanBytes;
use serde::Serialize;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::daemon::listen_for_termination;
use super::input::read_network_file;
use super::output::{Output, abbreviate_id};

const DEFAULT_RELAY_COUNT: u16 = 3;
const MAX_RELAY_COUNT: u16 = 256;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run relays on free loopback ports until SIGINT or SIGTERM
    Up(UpCommand),
    /// Ask every relay for its state; exit with 6 unless all are ready
    Status(StatusCommand),
}

#[derive(Args)]
pub struct UpCommand {
    /// The directory for the network's keys, the relays' stores and cluster.json
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: PathBuf,
    /// The number of relays [default: 3, or the number that the directory has]
    #[arg(long, value_name = "COUNT", value_parser = parse_relay_count)]
    relays: Option<NonZeroU16>,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct StatusCommand {
    /// A network file
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// The directory of `hoska cluster up` or `hoska network create`
    #[arg(long, value_name = "DIRECTORY")]
    data_dir: Option<PathBuf>,
}

/// One relay's response to an operator request.
#[derive(Serialize)]
pub struct RelayReport {
    #[serde(flatten)]
    pub entry: RelayEntry,
    pub status: Option<RelayStatus>,
    error: Option<String>,
}

impl ClusterCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        match self {
            Self::Up(command) => command.run(output),
            Self::Status(command) => command.run(output),
        }
    }
}

impl UpCommand {
    fn run(self, output: Output) -> Result<(), Error> {
        self.check_relay_count()?;
        let runtime = build_runtime()?;
        // The handlers come first, so that a signal during start-up does not orphan the relays.
        let (termination, mut child_exits) = runtime.block_on(async {
            Ok::<_, Error>((listen_for_termination()?, signal(SignalKind::child())?))
        })?;
        let relay_count = self.relays.map_or(DEFAULT_RELAY_COUNT, NonZeroU16::get).into();
        let mut cluster =
            LocalCluster::start(&std::env::current_exe()?, &self.data_dir, relay_count)?;
        let manifest = cluster.write_manifest()?;
        let (relay_count, network_file) = (manifest.relays.len(), manifest.network.display());
        output.print(
            &manifest,
            [format!("{relay_count} relays are ready. Network file: {network_file}")],
        )?;

        let mut running: Vec<_> = cluster.relays.iter_mut().collect();
        let reap_relays = async {
            while child_exits.recv().await.is_some() {
                running.retain_mut(|relay| {
                    (relay.process.check_running())
                        .inspect_err(|error| tracing::warn!(id = %relay.files.id, "{error}"))
                        .is_ok()
                });
            }
        };
        runtime.block_on(async {
            tokio::select! {
                () = termination => {}
                () = reap_relays => {}
            }
        });
        cluster.stop()
    }

    fn check_relay_count(&self) -> Result<(), Error> {
        let Some(expected) = self.relays.filter(|_| Operator::exists(&self.data_dir)) else {
            return Ok(());
        };
        let actual = Operator::open(&self.data_dir)?.directory().relays.len();
        if actual == usize::from(expected.get()) {
            return Ok(());
        }
        let path = self.data_dir.display();
        let message =
            format!("--relays is {expected}, but the network in {path} has {actual} relays");
        Err(Error::new(ErrorCode::Conflict, message))
    }
}

impl StatusCommand {
    fn run(self, output: Output) -> Result<(), Error> {
        let mut network = match self.network {
            Some(path) => read_network_file(&path)?,
            None => Operator::open(&self.data_dir.unwrap_or_default())?.get_network(),
        };
        let mut reports = request_from_relays(&network, admin::get_status)?;
        let has_outdated_file = fetch_newer_directory(&mut network, &reports)?;
        if has_outdated_file {
            reports = request_from_relays(&network, admin::get_status)?;
        }
        print_reports(&reports, output)?;
        let version = network.verify_directory().map_err(Error::invalid_argument)?.version;
        if has_outdated_file {
            output.print_note(format!(
                "The relays have directory version {version}, which is newer than the file's."
            ));
        }
        note_other_directories(&network, &reports, output)?;
        let is_ready = |report: &&RelayReport| report.status.as_ref().is_some_and(|it| it.is_ready);
        let ready_count = reports.iter().filter(is_ready).count();
        if ready_count < reports.len() {
            let message = format!("{ready_count} of {} relays are ready", reports.len());
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }
}

/// Names the remedy for the relays of `reports` whose directory differs from that of `network`.
fn note_other_directories(
    network: &Network,
    reports: &[RelayReport],
    output: Output,
) -> Result<(), Error> {
    let newest = network.verify_directory().map_err(Error::invalid_argument)?;
    let version = newest.version;
    let responders = reports.iter().filter_map(|report| Some((report, report.status.as_ref()?)));
    let requests = responders.clone().map(|(it, _)| admin::get_directory(network, &it.entry));
    let mut needs_publish = false;
    for ((report, status), signed) in responders.zip(build_runtime()?.block_on(join_all(requests)))
    {
        let directory =
            signed.as_ref().ok().and_then(|signed| signed.verify(&network.operator_key).ok());
        let is_related = |other| {
            newest == other || newest.may_descend_from(other) || other.may_descend_from(newest)
        };
        if directory.is_none_or(is_related) {
            needs_publish |= status.directory_version < version;
        } else {
            output.print_note(format!(
                "The relay at {} has changes that directory version {version} lacks, so one of the two is from an outdated copy of the operator's files. See the runbook.",
                report.entry.address
            ));
        }
    }
    if needs_publish {
        output.print_note(format!(
            "Some relays lack directory version {version}. Run `hoska network publish`."
        ));
    }
    Ok(())
}

/// Replaces the directory of `network` with the newest that a relay of `reports` uses, since that
/// may list further relays. Returns whether there is one.
fn fetch_newer_directory(network: &mut Network, reports: &[RelayReport]) -> Result<bool, Error> {
    let versions = reports
        .iter()
        .filter_map(|report| Some((report.status.as_ref()?.directory_version, report)));
    let newest = versions.max_by_key(|(version, _)| *version);
    let Some((_, report)) =
        newest.filter(|(version, _)| *version > network.directory.get_version())
    else {
        return Ok(false);
    };
    let directory = build_runtime()?
        .block_on(admin::get_directory(network, &report.entry))
        .map_err(|error| Error::new(ErrorCode::Unavailable, describe_error(&error)))?;
    let newer = Network { directory, ..network.clone() };
    if !newer.has_newer_directory(network) {
        let message = format!("relay at {} has sent an invalid directory", report.entry.address);
        return Err(Error::new(ErrorCode::Unavailable, message));
    }
    *network = newer;
    Ok(true)
}

/// Sends `request` to all relays of `network` concurrently.
pub fn request_from_relays(
    network: &Network,
    request: impl AsyncFn(&Network, &RelayEntry) -> Result<RelayStatus, AdminError>,
) -> Result<Vec<RelayReport>, Error> {
    let directory = network.verify_directory().map_err(Error::invalid_argument)?;
    let requests = directory.relays.iter().map(async |entry| {
        let result = request(network, entry).await;
        let error = result.as_ref().err().map(describe_error);
        RelayReport { entry: entry.clone(), status: result.ok(), error }
    });
    Ok(build_runtime()?.block_on(join_all(requests)))
}

pub fn print_reports(reports: &[RelayReport], output: Output) -> Result<(), Error> {
    output.print(&json!({ "relays": reports }), reports.iter().map(format_report))
}

fn parse_relay_count(text: &str) -> Result<NonZeroU16, String> {
    let count = parse_value(text).ok().filter(|count: &NonZeroU16| count.get() <= MAX_RELAY_COUNT);
    count.ok_or_else(|| format!("expected a number from 1 to {MAX_RELAY_COUNT}"))
}

fn format_report(RelayReport { entry, status, error }: &RelayReport) -> String {
    let relay = format!("{}  {}  {}", abbreviate_id(entry.id), entry.address, entry.zone);
    let Some(status) = status else {
        return format!("{relay}  {}", error.as_deref().unwrap_or_default());
    };
    let state = match status {
        RelayStatus { is_full: true, .. } => "full",
        RelayStatus { is_draining: true, .. } => "draining",
        RelayStatus { is_ready: true, .. } => "ready",
        _ => "not ready",
    };
    let awaited_relays =
        Vec::from_iter(status.awaited_relays.iter().map(|id| abbreviate_id(*id).to_string()));
    let awaited_relays = match &awaited_relays[..] {
        [] => String::new(),
        ids => format!("; waits for {}", ids.join(", ")),
    };
    format!(
        "{relay}  {state}: directory version {}, {} peers, {} connections, {} events in {}, \
         {} partitions catching up, {} under-replicated{awaited_relays}",
        status.directory_version,
        status.connected_relay_count,
        status.device_connection_count,
        status.event_count,
        HumanBytes(status.stored_bytes),
        status.catching_up_partition_count,
        status.under_replicated_partition_count,
    )
}
