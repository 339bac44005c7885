//! Serves a device's HTTP API on loopback.

use std::net::Ipv4Addr;
use std::path::Path;

use axum::serve::ListenerExt;
use hoska_device::Device;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

use crate::{Error, api};

/// The file in a data directory that holds the [`Endpoint`] of the running device.
pub const ENDPOINT_FILE: &str = "api.json";

/// Where a device's API listens, and the secret that admits a caller.
#[derive(Clone, Serialize, Deserialize)]
pub struct Endpoint {
    /// `http://127.0.0.1:PORT`.
    pub url: String,
    /// The bearer token. Every start of a device generates a new one.
    pub token: String,
}

impl Endpoint {
    /// Reads the endpoint file of `data_directory`.
    pub fn load(data_directory: &Path) -> Result<Self, Error> {
        Ok(hoska_relay::files::read_json(&data_directory.join(ENDPOINT_FILE))?)
    }

    /// Atomically writes the endpoint file of `data_directory`, with mode 0600.
    pub fn save(&self, data_directory: &Path) -> Result<(), Error> {
        Ok(hoska_relay::files::write_json(&data_directory.join(ENDPOINT_FILE), self)?)
    }
}

/// Removes the endpoint file of `data_directory` if there is one. Hold the store's lock meanwhile.
pub fn remove_endpoint_file(data_directory: &Path) -> Result<(), Error> {
    remove_file_if_present(&data_directory.join(ENDPOINT_FILE))
}

/// Removes a file that announced a process which is no longer running.
pub fn remove_file_if_present(path: &Path) -> Result<(), Error> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(Error::for_path(path)),
    }
}

/// A bound socket for the API of one device.
pub struct Server {
    listener: TcpListener,
    endpoint: Endpoint,
}

impl Server {
    /// Listens on `port` of 127.0.0.1, or on a free port if it is 0.
    pub async fn bind(port: u16) -> Result<Self, Error> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await.map_err(|error| {
            Error::from(error).add_context(format_args!("cannot listen on port {port}"))
        })?;
        let endpoint = Endpoint {
            url: format!("http://{}", listener.local_addr()?),
            token: hex::encode(rand::random::<[u8; 32]>()),
        };
        Ok(Self { listener, endpoint })
    }

    /// Returns the URL and the token.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Accepts connections until the future is dropped.
    pub async fn serve(self, device: Device) -> Result<(), Error> {
        // Nagle's algorithm would delay a feed entry until the previous one is acknowledged.
        let listener = self.listener.tap_io(|stream| {
            if let Err(error) = stream.set_nodelay(true) {
                tracing::debug!(%error, "cannot set TCP_NODELAY");
            }
        });
        Ok(axum::serve(listener, api::build_router(device, &self.endpoint.token)).await?)
    }
}

/// Builds a runtime without worker threads. A device's store has its own thread, and its sockets
/// need no more than one.
pub fn build_runtime() -> Result<Runtime, Error> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}
