//! `hoska network`: the operator's commands. Only `publish` connects to relays.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use clap::{Args, Subcommand};
use hoska::arguments::parse_relay_spec;
use hoska::{Error, ErrorCode};
use hoska_device::text::is_name_match;
use hoska_relay::provision::{CredentialRecord, Operator, RelayFiles, RelaySpec};
use hoska_relay::{admin, files};
use hoska_wire::placement::{PARTITION_COUNT, Placement, SAVED_RECEIPT_COUNT};
use hoska_wire::signature::PublicKey;
use hoska_wire::{Directory, RelayId};
use serde_json::json;

use super::cluster::{RelayReport, print_reports, request_from_relays};
use super::lookup::find_unique;
use super::offboarding::{parse_user, print_status};
use super::output::Output;

#[derive(Subcommand)]
pub enum NetworkCommand {
    /// Create the operator key, a network file, and a key and configuration for each relay
    Create(NewRelays),
    /// Write a network file with a new credential
    IssueCredential {
        #[command(flatten)]
        root: OperatorDirectory,
        /// The network file to create. Its name, without the extension, becomes the credential's name
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Let its holder enroll people with links. Revoking it also revokes their credentials
        #[arg(long)]
        coordinator: bool,
    },
    /// List the credentials that were issued
    ListCredentials(OperatorDirectory),
    /// List a credential as revoked in the directory
    RevokeCredential {
        #[command(flatten)]
        root: OperatorDirectory,
        /// The credential's name, its ID or at least the first 12 characters of its ID
        credential: String,
        /// Accept an ID that `list-credentials` lacks, as after restoring the directory from a backup
        #[arg(long)]
        unlisted: bool,
    },
    /// Revoke a person's credentials from enrollment links, and make admins' devices remove that person
    ///
    /// This is permanent for the user ID. Then run `publish` and `offboard-status`.
    Offboard {
        #[command(flatten)]
        user: OffboardedUser,
        /// Also revoke this credential from `issue-credential`, by name or ID. May be repeated
        #[arg(long)]
        credential: Vec<String>,
    },
    /// Show what relays and devices have confirmed of an off-boarding; exit with 6 if any is pending
    OffboardStatus(OffboardedUser),
    /// Create a key and configuration for new relays, and add them to the directory
    AddRelay(NewRelays),
    /// Move a relay's events to the other relays while it keeps running
    DrainRelay(ExistingRelay),
    /// Remove a drained or destroyed relay from the directory
    RemoveRelay(ExistingRelay),
    /// Set the WebSocket of a relay, for browsers and for networks that allow only HTTPS
    SetUrl {
        #[command(flatten)]
        relay: ExistingRelay,
        /// Such as wss://relay1.example.org
        #[arg(required_unless_present = "remove")]
        url: Option<String>,
        /// List no URL for the relay
        #[arg(long, conflicts_with = "url")]
        remove: bool,
    },
    /// Set how long relays keep messages and attachments
    SetRetention {
        #[command(flatten)]
        root: OperatorDirectory,
        /// The period, at least 30
        #[arg(long, required_unless_present = "unlimited")]
        days: Option<u32>,
        /// Delete nothing, as in a new network
        #[arg(long, conflicts_with = "days")]
        unlimited: bool,
    },
    /// Send the directory to the relays; exit with 6 unless all confirm it
    Publish(OperatorDirectory),
}

#[derive(Args)]
pub struct OperatorDirectory {
    /// The directory of the operator key and the signed relay directory
    #[arg(long = "data-dir", id = "data_dir", value_name = "DIRECTORY")]
    path: PathBuf,
}

#[derive(Args)]
pub struct NewRelays {
    #[command(flatten)]
    root: OperatorDirectory,
    /// HOST:PORT[,zone=NAME][,listen=IP:PORT][,metrics=IP:PORT][,url=wss://HOST]
    #[arg(required = true, value_name = "RELAY", value_parser = parse_relay_spec)]
    relays: Vec<RelaySpec>,
}

#[derive(Args)]
pub struct ExistingRelay {
    #[command(flatten)]
    root: OperatorDirectory,
    /// The relay's address, its ID or a prefix of its ID
    relay: String,
}

#[derive(Args)]
pub struct OffboardedUser {
    #[command(flatten)]
    root: OperatorDirectory,
    /// The person's whole user ID, or a contact
    user: String,
}

impl NetworkCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        match self {
            Self::Create(NewRelays { root, relays }) => {
                let operator = Operator::create(&root.path, &relays)?;
                if relays.len() < SAVED_RECEIPT_COUNT {
                    output.print_note("Warning: one relay delivers messages but can never report them saved. Add a second.");
                    output.print_note(
                        "On another machine, it admits devices only after `hoska network publish`.",
                    );
                }
                print_new_relays(&operator, &operator.list_relays(), output)
            }
            Self::IssueCredential { root, output: path, coordinator } => {
                issue_credential(&root.open()?, &path, coordinator, output)
            }
            Self::ListCredentials(root) => print_credentials(&root.open()?, output),
            Self::RevokeCredential { root, credential, unlisted } => {
                let mut operator = root.open()?;
                operator.revoke_credential(find_credential(&operator, &credential, unlisted)?)?;
                print_new_version(&operator, output)
            }
            Self::Offboard { user: OffboardedUser { root, user }, credential } => {
                let mut operator = root.open()?;
                let keys = credential.iter().map(|query| find_credential(&operator, query, false));
                let mut ids = keys.collect::<Result<Vec<_>, _>>()?;
                ids.push(hoska_wire::credential::derive_user_tag(&parse_user(&user)?.0));
                operator.add_revocations(&ids)?;
                print_new_version(&operator, output)
            }
            Self::OffboardStatus(OffboardedUser { root, user }) => {
                print_status(&root.open()?, parse_user(&user)?, output)
            }
            Self::AddRelay(NewRelays { root, relays }) => {
                let mut operator = root.open()?;
                let added = operator.add_relays(&relays)?;
                print_new_relays(&operator, &added, output)?;
                note_unpublished_change(output);
                Ok(())
            }
            Self::DrainRelay(relay) => {
                let (mut operator, id) = relay.open()?;
                operator.drain_relay(id)?;
                print_new_version(&operator, output)
            }
            Self::RemoveRelay(relay) => {
                let (mut operator, id) = relay.open()?;
                operator.remove_relay(id)?;
                print_new_version(&operator, output)
            }
            Self::SetUrl { relay, url, .. } => {
                let (mut operator, id) = relay.open()?;
                operator.set_websocket_url(id, url)?;
                print_new_version(&operator, output)
            }
            Self::SetRetention { root, days, .. } => {
                let mut operator = root.open()?;
                operator.set_retention(days)?;
                print_new_version(&operator, output)
            }
            Self::Publish(root) => publish_directory(&root.open()?, output),
        }
    }
}

impl OperatorDirectory {
    fn open(&self) -> Result<Operator, Error> {
        Ok(Operator::open(&self.path)?)
    }
}

impl ExistingRelay {
    fn open(&self) -> Result<(Operator, RelayId), Error> {
        let operator = self.root.open()?;
        let relays = operator.directory().relays.iter().map(|it| (it.id, it.address.clone()));
        let id = find_unique("relay", &self.relay, || Ok(relays))?;
        Ok((operator, id))
    }
}

fn issue_credential(
    operator: &Operator,
    path: &Path,
    is_coordinator: bool,
    output: Output,
) -> Result<(), Error> {
    if path.exists() {
        let message = format!("--output {} already exists", path.display());
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    let network = if is_coordinator {
        operator.issue_coordinator_credential()
    } else {
        operator.issue_credential()
    };
    let id = network.credential.key.public_key();
    let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    // The record comes first, so that no usable credential is unlisted.
    operator.record_credential(CredentialRecord { name, id })?;
    files::write_json(path, &network)?;
    let line = format!("Wrote {} with the credential {id}", path.display());
    output.print(&json!({ "network": path.to_string_lossy(), "credential": id }), [line])
}

fn print_credentials(operator: &Operator, output: Output) -> Result<(), Error> {
    let revoked_ids: HashSet<_> = operator.directory().revoked_credentials.iter().collect();
    let (mut values, mut lines) = (Vec::new(), Vec::new());
    for CredentialRecord { name, id } in operator.list_credentials()? {
        let is_revoked = revoked_ids.contains(&id);
        lines.push(format!("{id}  {:7}  {name}", if is_revoked { "revoked" } else { "valid" }));
        values.push(json!({ "id": id, "name": name, "is_revoked": is_revoked }));
    }
    output.print(&json!({ "credentials": values }), lines)
}

/// A shorter prefix of a credential's ID can equal a mistyped name, such as a number.
const MIN_CREDENTIAL_PREFIX_LENGTH: usize = 12;

/// Revoking a mistyped ID would succeed and leave the intended credential valid.
fn find_credential(
    operator: &Operator,
    query: &str,
    allows_unlisted: bool,
) -> Result<PublicKey, Error> {
    let records = operator.list_credentials()?;
    let candidates = records.iter().map(|record| (record.id, record.name.clone()));
    let id = find_unique("credential", query, || Ok(candidates))?;
    if query.len() < MIN_CREDENTIAL_PREFIX_LENGTH
        && id.to_string().starts_with(&query.to_ascii_lowercase())
        && !records.iter().any(|record| is_name_match(query, &record.name))
    {
        let message = format!(
            "no credential has the name {query:?}; an ID needs at least {MIN_CREDENTIAL_PREFIX_LENGTH} characters"
        );
        return Err(Error::new(ErrorCode::NotFound, message));
    }
    if allows_unlisted || records.iter().any(|record| record.id == id) {
        return Ok(id);
    }
    let message = format!("no issued credential has the ID {id}; --unlisted revokes it anyway");
    Err(Error::new(ErrorCode::NotFound, message))
}

/// Fails unless every relay confirms the version, because any other may still admit a revoked device.
fn publish_directory(operator: &Operator, output: Output) -> Result<(), Error> {
    let reports =
        request_from_relays(&operator.get_publishing_network(), admin::publish_directory)?;
    print_reports(&reports, output)?;
    let version = operator.directory().version;
    let has_directory = |report: &&RelayReport| {
        report.status.as_ref().is_some_and(|status| status.directory_version == version)
    };
    let ids = HashSet::from_iter(reports.iter().filter(has_directory).map(|it| it.entry.id));
    let confirmed_count = ids.len();
    if confirmed_count == reports.len() {
        return Ok(());
    }
    let mut message = format!(
        "{confirmed_count} of {} relays confirm directory version {version}",
        reports.len()
    );
    if confirmed_count > 0 {
        message.push_str("; any that is only unreachable adopts it from one of those");
    }
    let unprotected_count = count_partitions_without(operator.directory(), &ids);
    if operator.directory().retention_seconds.is_some() && unprotected_count > 0 {
        message.push_str(&format!(
            "; {unprotected_count} of {PARTITION_COUNT} partitions have no replica that confirms \
             it, and may still delete messages after an earlier retention period"
        ));
    }
    Err(Error::new(ErrorCode::Unavailable, message))
}

/// Counts the partitions none of whose replicas is in `relay_ids`.
fn count_partitions_without(directory: &Directory, relay_ids: &HashSet<RelayId>) -> usize {
    let placements = (0..PARTITION_COUNT).map(|it| Placement::new(directory, it));
    placements.filter(|it| it.replicas().iter().all(|id| !relay_ids.contains(id))).count()
}

fn print_new_relays(
    operator: &Operator,
    relays: &[RelayFiles],
    output: Output,
) -> Result<(), Error> {
    let network_file = operator.get_network_file();
    let mut lines = vec![format!("Network file: {}", network_file.display())];
    let mut values = Vec::new();
    for RelayFiles { id, config_file, .. } in relays {
        let address = operator.directory().find_relay(id).map_or("", |entry| &entry.address);
        lines.push(format!("{address}: hoska relay --config {}", config_file.display()));
        values.push(
            json!({ "id": id, "address": address, "config_file": config_file.to_string_lossy() }),
        );
    }
    let version = operator.directory().version;
    let value = json!({ "network": network_file.to_string_lossy(), "directory_version": version, "relays": values });
    output.print(&value, lines)
}

fn print_new_version(operator: &Operator, output: Output) -> Result<(), Error> {
    let version = operator.directory().version;
    let line = format!("Signed directory version {version}");
    output.print(&json!({ "directory_version": version }), [line])?;
    note_unpublished_change(output);
    Ok(())
}

fn note_unpublished_change(output: Output) {
    output.print_note("Run `hoska network publish` to send the directory to the relays.");
}
