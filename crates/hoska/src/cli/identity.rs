//! `hoska init`, `hoska set-network` and `hoska me`.

use std::path::PathBuf;

use clap::{ArgGroup, Args};
use hoska::Error;
use hoska::arguments::parse_name;
use hoska_device::StagedStore;
use hoska_device::model::{Identity, UserId};
use hoska_device::setup::{NewDevice, SetupMode};
use serde::Serialize;
use serde_json::json;

use super::connection::DataDirectory;
use super::input::{read_network_file, read_recovery_key};
use super::output::Output;
use super::standard_output::write_checked;

#[derive(Args)]
#[command(group(ArgGroup::new("mode")))]
pub struct InitCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The network file from the operator
    #[arg(long, value_name = "FILE", required_unless_present = "enroll", requires = "mode")]
    network: Option<PathBuf>,
    /// Ask to join with this link from a coordinator, or from another device of the user
    #[arg(long, value_name = "LINK", conflicts_with_all = ["network", "link", "user"])]
    enroll: Option<String>,
    /// Create a user with this display name
    #[arg(long, group = "mode", value_parser = parse_name)]
    name: Option<String>,
    /// Create a device that waits for `hoska devices link` on another device of the user
    #[arg(long, group = "mode")]
    link: bool,
    /// The ID of the only user that may link the device, from `hoska me` on another device
    #[arg(long, value_name = "USER_ID", requires = "link", conflicts_with = "name")]
    user: Option<UserId>,
    /// Create a device for the user whose recovery key is on standard input
    #[arg(long, requires = "name", conflicts_with = "link")]
    recover: bool,
    /// The user's newest contact, so that the devices revoked in it cannot revoke the new one
    #[arg(long, value_name = "CONTACT", requires = "recover")]
    previous_contact: Option<String>,
    /// The name by which the user's devices list this one [default: the host name]
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    device_name: Option<String>,
    /// Lock the store's files with a passphrase
    #[arg(long)]
    lock: bool,
}

#[derive(Args)]
pub struct SetNetworkCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// The new network file from the same operator
    file: PathBuf,
}

#[derive(Args)]
pub struct MeCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// Print only the contact, or the link request of an unlinked device
    #[arg(long, conflicts_with = "json")]
    contact: bool,
}

#[derive(Serialize)]
struct NewIdentity {
    #[serde(flatten)]
    identity: Identity,
    recovery_key: Option<String>,
}

impl InitCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let network = self.network.as_deref().map(read_network_file).transpose()?;
        let mut store = StagedStore::create(&self.data_directory.path)?;
        store.secret = self.data_directory.read_new_secret(self.lock)?;
        let is_enrollment = network.is_none();
        let mode = match (network, self.name) {
            (None, Some(name)) if self.recover => SetupMode::RecoveryWithLink {
                link: self.enroll.unwrap_or_default(),
                name,
                recovery_key: read_recovery_key(output)?,
                previous_contact: self.previous_contact,
            },
            (None, name) => SetupMode::Enrollment { link: self.enroll.unwrap_or_default(), name },
            (Some(network), Some(name)) if self.recover => SetupMode::Recovery {
                network,
                name,
                recovery_key: read_recovery_key(output)?,
                previous_contact: self.previous_contact,
            },
            (Some(network), Some(name)) => SetupMode::NewUser { network, name },
            (Some(network), None) => SetupMode::Link { network, user_id: self.user },
        };
        let device_name = self.device_name.unwrap_or_else(hoska_native::get_host_name);
        let device = NewDevice::stage_natively(store, mode, Some(&device_name))?;
        let (identity, recovery_key) = (device.identity.clone(), device.recovery_key.clone());
        let has_recovery_key = recovery_key.is_some();
        let mut lines = format_identity(&identity);
        lines.extend(recovery_key.iter().map(|key| format!("Recovery key: {key}")));
        let text = output.format(&NewIdentity { identity, recovery_key }, lines)?;
        write_checked(&text).map_err(|error| {
            Error::from(error).add_context("no device was created: cannot write standard output")
        })?;
        device.commit()?;
        let notes = [
            (
                has_recovery_key,
                "Write the recovery key down and keep it secret. It is not stored and is shown only once.",
            ),
            (
                self.link,
                "Run `hoska devices link` with the link request on another device of the user.",
            ),
            (
                self.recover,
                "Run `hoska device`: it finds the user's groups. Then revoke the lost devices.",
            ),
            (
                is_enrollment,
                "Run `hoska device`: it sends the request. `hoska enroll status` shows the answer.",
            ),
        ];
        notes.iter().filter(|(is_due, _)| *is_due).for_each(|(_, note)| output.print_note(note));
        Ok(())
    }
}

impl SetNetworkCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let network = read_network_file(&self.file)?;
        let credential = network.credential.key.public_key();
        self.data_directory.open_store()?.set_network(network)?;
        let line = format!("The device now has the credential {credential}");
        output.print(&json!({ "credential": credential }), [line])
    }
}

impl MeCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let identity = self.data_directory.connect()?.get_identity()?;
        if self.contact {
            return output.print(&identity, identity.contact.iter().chain(&identity.link_request));
        }
        output.print(&identity, format_identity(&identity))
    }
}

fn format_identity(identity: &Identity) -> Vec<String> {
    let fields = [
        ("Name:", identity.name.clone()),
        ("User:", identity.user_id.map(|id| id.to_string())),
        ("Device:", Some(identity.device_id.to_string())),
        ("State:", identity.is_revoked.then(|| "this device was revoked".to_owned())),
        ("WARNING:", identity.warning.clone()),
        ("Contact:", identity.contact.clone()),
        ("Link request:", identity.link_request.clone()),
    ];
    fields.into_iter().filter_map(|(label, value)| Some(format!("{label:13} {}", value?))).collect()
}
