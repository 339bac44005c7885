//! The API of a device whose store waits for its passphrase.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, NoContent, Response};
use axum::routing::post;
use hoska_api::store_lock::Passphrase;
use hoska_api::{Error, ErrorCode, JsonBody, build_routes, reject_method, reject_path};
use hoska_device::{Device, DeviceOptions, Engine, Environment, StoreSecret};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tokio::sync::{Mutex, watch};

/// A device that starts once it has its passphrase.
pub struct LockedDevice {
    directory: PathBuf,
    options: DeviceOptions,
    device: watch::Sender<Option<Device>>,
    routes: OnceLock<Router>,
    /// Each attempt takes 128 MiB.
    attempt: Mutex<()>,
}

impl LockedDevice {
    /// `device` gets the device when it starts.
    pub fn new(
        directory: PathBuf,
        options: DeviceOptions,
        device: watch::Sender<Option<Device>>,
    ) -> Self {
        Self { directory, options, device, routes: OnceLock::new(), attempt: Mutex::default() }
    }

    pub(super) fn into_routes(self) -> Router {
        Router::new()
            .route("/v1/unlock", post(unlock_store))
            .method_not_allowed_fallback(reject_method)
            .fallback(forward_request)
            .with_state(Arc::new(self))
    }

    async fn start_device(self: Arc<Self>, passphrase: String) -> Result<(), Error> {
        let _attempt = self.attempt.lock().await;
        if self.routes.get().is_some() {
            return Ok(());
        }
        let (directory, store_secret) =
            (self.directory.clone(), Some(StoreSecret::from_passphrase(passphrase)));
        let open_store = move || {
            Engine::open(&directory, Environment { store_secret, ..Environment::default() })
        };
        let engine = tokio::task::spawn_blocking(open_store).await.map_err(convert_panic)??;
        let device = Device::start(engine, self.options.clone())?;
        self.routes.get_or_init(|| build_routes().fallback(reject_path).with_state(device.clone()));
        self.device.send_replace(Some(device));
        Ok(())
    }
}

async fn unlock_store(
    State(locked): State<Arc<LockedDevice>>,
    JsonBody(Passphrase { passphrase }): JsonBody<Passphrase>,
) -> Result<NoContent, Error> {
    // The attempt keeps its turn if its client disconnects.
    tokio::spawn(locked.start_device(passphrase)).await.map_err(convert_panic)??;
    Ok(NoContent)
}

async fn forward_request(State(locked): State<Arc<LockedDevice>>, request: Request) -> Response {
    let Some(routes) = locked.routes.get() else {
        let message = "the device waits for the passphrase of its store; enter it in the web client, or run `hoska lock open`";
        return Error::new(ErrorCode::Locked, message).into_response();
    };
    let Ok(response) = TowerToHyperService::new(routes.clone()).call(request).await;
    response
}

fn convert_panic(error: tokio::task::JoinError) -> Error {
    Error::new(ErrorCode::Internal, error)
}
