//! `hoska device` and `hoska relay`, which run until SIGINT or SIGTERM, and `hoska web`.

use std::io::{self, IsTerminal};
use std::net::SocketAddr;

use clap::Args;
use hoska::arguments::{parse_peer_address, parse_socket_address};
use hoska::server::{Server, build_runtime};
use hoska::{Error, api};
use hoska_device::{Device, DeviceOptions, LanOptions};
use serde_json::json;

use super::connection::DataDirectory;
use super::output::{Output, print_lines};

#[derive(Args)]
pub struct DeviceCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
    /// Make no connections to relays
    #[arg(long)]
    offline: bool,
    /// Check only one of the two idle connections every few seconds, which saves some idle traffic
    #[arg(long)]
    low_power: bool,
    /// Let other devices synchronize directly, for example on 0.0.0.0:7450
    #[arg(long, value_name = "IP:PORT", value_parser = parse_socket_address)]
    lan_listen: Option<SocketAddr>,
    /// Synchronize directly with the device that listens at this address. May be repeated
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_peer_address)]
    lan_peer: Vec<String>,
    /// Announce this device on the local network, and synchronize directly with those it finds
    #[arg(long)]
    lan_discover: bool,
    /// The loopback port of the HTTP API [default: the same free one at each start, if possible]
    #[arg(long)]
    port: Option<u16>,
}

#[derive(Args)]
pub struct WebCommand {
    #[command(flatten)]
    data_directory: DataDirectory,
}

#[cfg(unix)]
#[derive(Args)]
pub struct RelayCommand {
    /// The relay.toml that `hoska network` wrote
    #[arg(long, value_name = "FILE")]
    config: std::path::PathBuf,
}

impl DeviceCommand {
    pub fn run(self) -> Result<(), Error> {
        let directory = &self.data_directory.path;
        let mut engine = match self.data_directory.open_store() {
            // The web client asks for the passphrase.
            Err(error) if error.code == hoska::ErrorCode::Locked => None,
            engine => Some(engine?),
        };
        build_runtime()?.block_on(async {
            let termination = listen_for_termination()?;
            let server = match (self.port, &mut engine) {
                (Some(port), _) => Server::bind(port).await?,
                (None, Some(engine)) => Server::bind_usual_port(engine.get_identity()?.device_id).await?,
                (None, None) => {
                    let hash = blake3::hash(std::path::absolute(directory)?.as_os_str().as_encoded_bytes());
                    Server::bind_usual_port(hoska_device::model::DeviceId(hash.into())).await?
                }
            };
            let lan = LanOptions {
                listen_address: self.lan_listen,
                peer_addresses: self.lan_peer,
                discover: self.lan_discover,
            };
            let options = DeviceOptions {
                offline: self.offline,
                low_power: self.low_power,
                lan,
                ..DeviceOptions::default()
            };
            // On a full disk, the first commits of a started device can take all free space.
            let staged_endpoint = server.endpoint().stage_file(directory)?;
            let (token, started) = (&server.endpoint().token, tokio::sync::watch::Sender::new(None));
            let router = match engine {
                Some(engine) => {
                    let device = Device::start(engine, options)?;
                    started.send_replace(Some(device.clone()));
                    api::build_router(device, token)
                }
                None => {
                    tracing::warn!("the store is locked; enter its passphrase in the web client, or run `hoska lock open`");
                    api::build_locked_router(api::LockedDevice::new(directory.clone(), options, started.clone()), token)
                }
            };
            let get_device = || started.borrow().clone();
            let wait_for_stop = async {
                drop(started.subscribe().wait_for(Option::is_some).await);
                if let Some(device) = get_device() {
                    device.wait_for_stop().await;
                }
            };
            let published_endpoint = staged_endpoint.publish()?;
            tracing::info!(url = server.endpoint().url, "device is ready");
            // The link yields the token, and must not end up in a log file.
            if io::stdout().is_terminal() {
                print_lines([format!("Web client: {}", server.endpoint().get_web_link())])?;
            } else {
                tracing::info!("`hoska web` prints the link to the web client");
            }
            let result = tokio::select! {
                result = server.serve_router(router) => result,
                () = termination => Ok(()),
                // The writer thread has panicked. Exiting lets a supervisor restart the device.
                () = wait_for_stop => Err(hoska_device::Error::Stopped.into()),
            };
            drop(published_endpoint);
            if let Some(device) = get_device() {
                device.shutdown().await;
            }
            result
        })
    }
}

impl WebCommand {
    pub fn run(self, output: Output) -> Result<(), Error> {
        let connection = self.data_directory.connect()?;
        connection.require_running_device("the web client")?;
        let link = connection.endpoint().get_web_link();
        output.print(&json!({ "link": link }), [&link])
    }
}

#[cfg(unix)]
impl RelayCommand {
    pub fn run(self) -> Result<(), Error> {
        let config = hoska_relay::RelayConfig::load(&self.config)?;
        build_runtime()?
            .block_on(async { Ok(hoska_relay::serve(config, listen_for_termination()?).await?) })
    }
}

/// Installs the handlers now, and returns a future that completes on SIGINT or SIGTERM, or on
/// Windows on Ctrl-C or when the console closes.
pub fn listen_for_termination() -> Result<impl Future<Output = ()>, Error> {
    #[cfg(unix)]
    let (mut interrupt, mut terminate) = {
        use tokio::signal::unix::{SignalKind, signal};
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    #[cfg(windows)]
    let (mut interrupt, mut terminate) =
        (tokio::signal::windows::ctrl_c()?, tokio::signal::windows::ctrl_close()?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
