//! Serves a device's HTTP API on loopback.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::serve::Listener;
use hoska_device::Device;
use hoska_device::model::DeviceId;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, oneshot};

use crate::endpoint::Endpoint;
use crate::{Error, api};

/// A connection is closed unless it sends a complete request head with the token in this time.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// With [`MAX_HEAD_SIZE`], this bounds the memory that callers without the token can occupy.
const MAX_UNAUTHENTICATED_COUNT: u64 = 256;
const MAX_HEAD_SIZE: usize = 128 << 10;
/// No service is assigned these ports, and Linux does not use them for outgoing connections.
const USUAL_PORTS: Range<u16> = 61_000..u16::MAX;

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
            version: crate::endpoint::get_program_version(),
            url: format!("http://{}", listener.local_addr()?),
            token: hex::encode(rand::random::<[u8; 32]>()),
        };
        Ok(Self { listener, endpoint })
    }

    /// Listens on a port that is derived from `device_id`, or on any free one if that is in use. A
    /// browser keeps unsent input per port, so a tab can continue that of the device's previous run.
    pub async fn bind_usual_port(device_id: DeviceId) -> Result<Self, Error> {
        let hash = blake3::hash(device_id.to_string().as_bytes());
        let number = u16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]]);
        let port = USUAL_PORTS.start + number % (USUAL_PORTS.end - USUAL_PORTS.start);
        match Self::bind(port).await {
            Ok(server) => Ok(server),
            Err(_) => Self::bind(0).await,
        }
    }

    /// Returns the URL and the token.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Accepts connections until the future is dropped.
    pub async fn serve(self, device: Device) -> Result<(), Error> {
        let router = api::build_router(device, &self.endpoint.token);
        self.serve_router(router).await
    }

    /// Like [`Self::serve`], with any router that has this server's token.
    pub async fn serve_router(mut self, router: Router) -> Result<(), Error> {
        let token: Arc<str> = self.endpoint.token.into();
        let max_unauthenticated_count = get_max_unauthenticated_count();
        // Dropping a sender closes its connection, unless that has presented the token.
        let mut unauthenticated = VecDeque::<oneshot::Sender<()>>::new();
        loop {
            let (stream, _) = Listener::accept(&mut self.listener).await;
            let (eviction_sender, eviction) = oneshot::channel();
            unauthenticated.retain(|sender| !sender.is_closed());
            if unauthenticated.len() >= max_unauthenticated_count {
                unauthenticated.pop_front();
            }
            unauthenticated.push_back(eviction_sender);
            tokio::spawn(serve_connection(stream, router.clone(), token.clone(), eviction));
            // In a burst, a connection must read its request before the next ones can evict it.
            tokio::task::yield_now().await;
        }
    }
}

/// Leaves three quarters of the file descriptors to the store, the relays and the token's holders.
fn get_max_unauthenticated_count() -> usize {
    #[cfg(unix)]
    let descriptor_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    #[cfg(windows)]
    let descriptor_limit = None;
    descriptor_limit.map_or(u64::MAX, |limit: u64| limit / 4).min(MAX_UNAUTHENTICATED_COUNT)
        as usize
}

/// hyper's own header timeout would also close the idle connections of the token's holders.
async fn serve_connection(
    stream: TcpStream,
    router: Router,
    token: Arc<str>,
    eviction: oneshot::Receiver<()>,
) {
    // Nagle's algorithm would delay a feed entry until the previous one is acknowledged.
    if let Err(error) = stream.set_nodelay(true) {
        tracing::debug!(%error, "cannot set TCP_NODELAY");
    }
    let (authentication, router) = (Notify::new(), TowerToHyperService::new(router));
    let service = service_fn(|request: Request<Incoming>| {
        if api::has_token(request.headers(), &token) {
            authentication.notify_one();
        }
        let response = (measure_head(&request) <= MAX_HEAD_SIZE).then(|| router.call(request));
        async {
            match response {
                Some(response) => response.await,
                None => Ok(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE.into_response()),
            }
        }
    });
    let mut builder = http1::Builder::new();
    let builder = builder.max_buf_size(MAX_HEAD_SIZE);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let result = tokio::select! {
        biased;
        result = &mut connection => Some(result),
        () = authentication.notified() => None,
        _ = tokio::time::timeout(AUTHENTICATION_TIMEOUT, eviction) => return,
    };
    if let Err(error) = match result {
        Some(result) => result,
        None => connection.await,
    } {
        tracing::debug!(%error, "API connection failed");
    }
}

/// hyper checks its limit only while a head is incomplete, so one read can exceed it.
fn measure_head(request: &Request<Incoming>) -> usize {
    let fields = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    request.uri().path_and_query().map_or(0, |target| target.as_str().len()) + fields.sum::<usize>()
}

/// Builds a runtime without worker threads. A device's store has its own thread, and its sockets
/// need no more than one.
pub fn build_runtime() -> Result<Runtime, Error> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn device_gets_its_port_again_or_else_a_free_one() {
        let bind = async |id| Server::bind_usual_port(id).await.unwrap();
        let get_port = |server: &Server| server.listener.local_addr().unwrap().port();
        build_runtime().unwrap().block_on(async {
            // Another process may have the port of any one device.
            for id in (0..10).map(|_| DeviceId(rand::random())) {
                let first = bind(id).await;
                let port = get_port(&first);
                assert_ne!(get_port(&bind(id).await), port);
                drop(first);
                if USUAL_PORTS.contains(&port) && get_port(&bind(id).await) == port {
                    return;
                }
            }
            panic!("no device got its port again");
        });
    }
}
