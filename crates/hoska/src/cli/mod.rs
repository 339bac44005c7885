//! The command line, with one module per group of commands. `docs/cli.md` describes it.

mod alerts;
mod attention;
mod bidirectional;
mod blockers;
#[cfg(unix)]
mod cluster;
mod connection;
mod corrections;
mod daemon;
#[cfg(unix)]
mod demo;
mod destination;
mod devices;
mod direct;
mod enrollment;
mod files;
mod groups;
mod identity;
mod input;
mod invitees;
mod logging;
mod lookup;
mod message_printer;
mod messages;
#[cfg(unix)]
mod network;
#[cfg(unix)]
mod offboarding;
mod outbox;
mod output;
mod parser;
mod passphrase;
mod reading;
mod record;
mod removals;
mod search;
mod standard_output;
mod status;
mod storage;
mod store_lock;
mod transfer;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use hoska::{Error, ErrorCode};
use tracing::level_filters::LevelFilter;

use self::output::Output;

/// An end-to-end encrypted group messenger that works over untrusted relays, or none.
#[derive(Parser)]
#[command(name = "hoska", version)]
struct Arguments {
    /// Print results and errors as JSON
    #[arg(long, global = true)]
    json: bool,
    /// The most detailed log records to print: off, error, warn, info, debug or trace
    #[arg(long, global = true, env = "HOSKA_LOG", value_name = "LEVEL")]
    log_level: Option<LevelFilter>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run relays and devices on this machine, and show the main guarantees under faults
    #[cfg(unix)]
    Demo(demo::DemoCommand),
    /// Create a device: from an enrollment link, for a new user, to be linked, or from a recovery key
    Init(identity::InitCommand),
    /// Give a stopped device the credential and the relays of a new network file
    SetNetwork(identity::SetNetworkCommand),
    /// Run a device, with its HTTP API and web client
    Device(daemon::DeviceCommand),
    /// Print the link that opens the running device in a browser
    Web(daemon::WebCommand),
    /// Show this device's IDs, and its contact or link request
    Me(identity::MeCommand),
    /// List, link, name, revoke and reset the user's devices
    #[command(subcommand)]
    Devices(devices::DevicesCommand),
    /// Invite people or another device with a link, approve their requests, or join with a link
    #[command(subcommand)]
    Enroll(enrollment::EnrollCommand),
    /// Create, show, rename and close groups, and manage their members
    #[command(subcommand)]
    Group(groups::GroupCommand),
    /// Send a message
    Send(messages::SendCommand),
    /// Print a group's messages in display order
    Read(reading::ReadCommand),
    /// Find messages by their words, in all conversations
    Search(search::SearchCommand),
    /// Replace the text of one of your messages
    Edit(corrections::EditCommand),
    /// Remove the text and file of your message or, as an admin, of anyone's
    Retract(corrections::RetractCommand),
    /// Send a copy of a message to another conversation
    Forward(attention::ForwardCommand),
    /// Send one urgent message to several groups
    Announce(attention::AnnounceCommand),
    /// List this device's announcements, or show who has one
    Announcements(attention::AnnouncementsCommand),
    /// Write a conversation and its changes as a readable page or spreadsheet
    Log(record::LogCommand),
    /// Print the urgent messages that have not been dismissed
    Urgent(reading::UrgentCommand),
    /// Remove the marks of urgent messages
    Dismiss(reading::DismissCommand),
    /// Fetch a message's file
    Download(files::DownloadCommand),
    /// Print messages as they are applied
    Follow(messages::FollowCommand),
    /// List a group's messages that are queued, not saved yet, or failed
    Outbox(outbox::OutboxCommand),
    /// Delete a message that is queued or has failed
    Cancel(outbox::CancelCommand),
    /// Save the file of a message that is queued or has failed
    RecoverFile(outbox::RecoverFileCommand),
    /// Show counts of events, and the connections to relays
    Status(status::StatusCommand),
    /// List the events and keys that held events wait for
    Held(status::HeldCommand),
    /// Show what takes space on this device, and delete it
    #[command(subcommand)]
    Storage(storage::StorageCommand),
    /// Lock the store's files with a passphrase, against the loss of this machine
    #[command(subcommand)]
    Lock(store_lock::LockCommand),
    /// Write encrypted events to a file
    Export(transfer::ExportCommand),
    /// Read encrypted events from a file
    Import(transfer::ImportCommand),
    /// Write a copy of the store, encrypted to the recovery key or a passphrase
    Backup(transfer::BackupCommand),
    /// Create a device from a backup, with its recovery key or passphrase on standard input
    Restore(transfer::RestoreCommand),
    /// Run a relay
    #[cfg(unix)]
    Relay(daemon::RelayCommand),
    /// Run relays on this machine, or show the state of a network's relays
    #[command(subcommand)]
    #[cfg(unix)]
    Cluster(cluster::ClusterCommand),
    /// Create a network, and manage its relays and credentials
    #[command(subcommand)]
    #[cfg(unix)]
    Network(network::NetworkCommand),
    /// Print the OpenAPI document of the HTTP API
    Openapi,
    /// Print a completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// Runs the command that the process's arguments name.
pub fn run() -> ExitCode {
    let Arguments { json, log_level, command } = parser::parse_arguments();
    let is_daemon = match command {
        Command::Device(_) => true,
        #[cfg(unix)]
        Command::Relay(_) | Command::Cluster(cluster::ClusterCommand::Up(_)) => true,
        _ => false,
    };
    let default_level = if is_daemon { LevelFilter::INFO } else { LevelFilter::ERROR };
    let logging = logging::start_logging(log_level.unwrap_or(default_level), is_daemon);

    let output = Output::new(json);
    let exit_code = match logging.map_err(Error::from).and_then(|()| command.run(output)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let exit_code = get_exit_code(error.code);
            output.print_error(error);
            exit_code.into()
        }
    };
    logging::flush_log();
    exit_code
}

impl Command {
    fn run(self, output: Output) -> Result<(), Error> {
        match self {
            #[cfg(unix)]
            Self::Demo(command) => command.run(output),
            Self::Init(command) => command.run(output),
            Self::SetNetwork(command) => command.run(output),
            Self::Device(command) => command.run(),
            Self::Web(command) => command.run(output),
            Self::Me(command) => command.run(output),
            Self::Devices(command) => command.run(output),
            Self::Enroll(command) => command.run(output),
            Self::Group(command) => command.run(output),
            Self::Send(command) => command.run(output),
            Self::Read(command) => command.run(output),
            Self::Search(command) => command.run(output),
            Self::Edit(command) => command.run(output),
            Self::Retract(command) => command.run(output),
            Self::Forward(command) => command.run(output),
            Self::Announce(command) => command.run(output),
            Self::Announcements(command) => command.run(output),
            Self::Log(command) => command.run(output),
            Self::Urgent(command) => command.run(output),
            Self::Dismiss(command) => command.run(output),
            Self::Download(command) => command.run(output),
            Self::Follow(command) => command.run(output),
            Self::Outbox(command) => command.run(output),
            Self::Cancel(command) => command.run(output),
            Self::RecoverFile(command) => command.run(output),
            Self::Status(command) => command.run(output),
            Self::Held(command) => command.run(output),
            Self::Storage(command) => command.run(output),
            Self::Lock(command) => command.run(output),
            Self::Export(command) => command.run(output),
            Self::Import(command) => command.run(output),
            Self::Backup(command) => command.run(output),
            Self::Restore(command) => command.run(output),
            #[cfg(unix)]
            Self::Relay(command) => command.run(),
            #[cfg(unix)]
            Self::Cluster(command) => command.run(output),
            #[cfg(unix)]
            Self::Network(command) => command.run(output),
            Self::Openapi => output::print_json(&hoska::api::build_openapi_document()),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Arguments::command(), "hoska", &mut script);
                output::write_stdout(&script)
            }
        }
    }
}

/// clap also exits with 2 for invalid arguments.
fn get_exit_code(code: ErrorCode) -> u8 {
    match code {
        ErrorCode::Internal | ErrorCode::MethodNotAllowed => 1,
        ErrorCode::InvalidArgument | ErrorCode::BodyTooLarge => 2,
        ErrorCode::NotFound => 3,
        ErrorCode::NotPermitted
        | ErrorCode::Locked
        | ErrorCode::Unauthorized
        | ErrorCode::ForbiddenOrigin => 4,
        ErrorCode::Conflict => 5,
        ErrorCode::Unavailable => 6,
        ErrorCode::StorageFull => 7,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        Arguments::command().debug_assert();
    }
}
