//! `hoska devices`.

use clap::Subcommand;
use hoska::Error;
use hoska::api::devices::{DeviceList, LinkRequest, LinkResponse};
use hoska::arguments::parse_name;
use hoska::client::Client;
use hoska_device::model::{DeviceId, LinkedDevice};
use jiff::tz::TimeZone;

use super::alerts::{note_alerts, wait_for_exclusions};
use super::connection::DataDirectory;
use super::input::read_recovery_key;
use super::lookup::find_unique;
use super::message_printer::format_time;
use super::output::Output;

#[derive(Subcommand)]
pub enum DevicesCommand {
    /// List the user's devices
    List(DataDirectory),
    /// Link a device to the user, and admit it to every group
    Link {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// The link request that `hoska init --link` printed
        link_request: String,
        /// Name the new device [default: the name that it gave itself]
        #[arg(long, value_parser = parse_name)]
        name: Option<String>,
    },
    /// Name one of the user's devices. Only the user's devices learn the name.
    Rename {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// The device's name, its ID or a prefix of its ID
        device: String,
        /// The new name
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Revoke another device of the user in every group
    ///
    /// This device obeys it at once, and it is pending for others until enough relays confirm it. The
    /// messages and members that the revoked device had saved stand once this device has caught up.
    Revoke {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// The device's name, its ID or a prefix of its ID
        device: String,
    },
    /// Exclude all other devices of the user, with the recovery key on standard input
    ///
    /// It overrules whatever a stolen device has done or does, and works on a revoked device too.
    Reset {
        #[command(flatten)]
        data_directory: DataDirectory,
        /// Keep this device too: the ID that `hoska me` shows on it, or a prefix of that ID
        #[arg(long, value_name = "DEVICE")]
        keep: Vec<String>,
    },
}

impl DevicesCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        match self {
            Self::List(data_directory) => print_devices(&*data_directory.connect()?, output),
            Self::Link { data_directory, link_request, name } => {
                let connection = data_directory.connect()?;
                let device_id =
                    connection.link_named_device(&LinkRequest { link_request, name })?;
                connection.note_pending_upload(output);
                output.print(&LinkResponse { device_id }, [format!("Linked {device_id}")])
            }
            Self::Rename { data_directory, device, name } => {
                let connection = data_directory.connect()?;
                let device_id = find_device(&connection, &device)?;
                connection.rename_device(device_id, name)?;
                output.print(&LinkResponse { device_id }, [format!("Renamed {device_id}")])
            }
            Self::Revoke { data_directory, device } => {
                let connection = data_directory.connect()?;
                let device_id = find_device(&connection, &device)?;
                connection.revoke_device(device_id)?;
                connection.note_pending_upload(output);
                output.print_note(
                    "A revocation can miss a group that only the lost device knew. If it was lost \
                     or stolen, also run `hoska devices reset`.",
                );
                wait_for_exclusions(&connection, output)?;
                note_alerts(&connection, output)?;
                output.print(&LinkResponse { device_id }, [format!("Revoked {device_id}")])
            }
            Self::Reset { data_directory, keep } => {
                let recovery_key = read_recovery_key(output)?;
                let connection = data_directory.connect()?;
                let kept = keep.iter().map(|query| find_kept_device(&connection, query));
                connection.reset_devices(recovery_key, kept.collect::<Result<_, _>>()?)?;
                connection.note_pending_upload(output);
                output.print_note(
                    "Every snapshot or disk image of this device has its keys, and is kept too. If \
                     one is lost, run `hoska init --recover` in a new directory and reset there.",
                );
                wait_for_exclusions(&connection, output)?;
                print_devices(&connection, output)
            }
        }
    }
}

fn print_devices(client: &Client, output: Output) -> Result<(), Error> {
    let own_id = client.get_identity()?.device_id;
    note_alerts(client, output)?;
    let list = DeviceList { devices: client.list_devices()? };
    output.print(&list, list.devices.iter().map(|device| format_device(device, own_id)))
}

fn find_device(client: &Client, query: &str) -> Result<DeviceId, Error> {
    find_unique("device", query, || {
        let devices = client.list_devices()?.into_iter();
        Ok(devices.map(|device| {
            (device.device_id, device.name.unwrap_or_else(|| device.device_id.to_string()))
        }))
    })
}

/// Takes no name, because a stolen device can rename itself and its siblings.
fn find_kept_device(client: &Client, query: &str) -> Result<DeviceId, Error> {
    let list_ids = || {
        let devices = client.list_devices()?.into_iter();
        Ok(devices.map(|device| (device.device_id, device.device_id.to_string())))
    };
    find_unique("device", query, list_ids).map_err(|error| {
        error.add_context("--keep takes the ID that `hoska me` shows on that device, not a name")
    })
}

fn format_device(device: &LinkedDevice, own_id: DeviceId) -> String {
    let state = if device.is_live { "live" } else { "revoked" };
    let suffix = if device.device_id == own_id { " (this device)" } else { "" };
    let fields = [
        Some(format!("{}  {state}{suffix}", device.device_id)),
        device
            .linked_at_ms
            .map(|time| format!("linked {}", format_time(&TimeZone::system(), time))),
        device.name.clone(),
    ];
    fields.into_iter().flatten().collect::<Vec<_>>().join("  ")
}
