//! Serves a device's HTTP API on loopback.

use std::net::Ipv4Addr;

use axum::serve::ListenerExt;
use hoska_device::Device;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

use crate::endpoint::Endpoint;
use crate::{Error, api};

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
