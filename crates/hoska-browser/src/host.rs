//! Starts the origin's device, and has the `/app` routes, which replace `hoska init`, `hoska backup`,
//! `hoska restore` and `hoska set-network`.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::{NoContent, Response};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use hoska_api::store_lock::Passphrase;
use hoska_api::{Error, ErrorCode, JsonBody};
use hoska_device::driver::{FileSystem, OpenMode, Platform};
use hoska_device::model::{DeviceId, LinkPreview};
use hoska_device::setup::{NewDevice, SetupMode};
use hoska_device::text::is_blank;
use hoska_device::{
    BACKUP_FILE_NAME, BackupReader, Device, DeviceOptions, Engine, Environment, StagedStore,
    StoreSecret,
};
use hoska_wire::Network;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::{Mutex, watch};
use tower_service::Service;

use crate::logging::report_device_failure;
use crate::platform::BrowserPlatform;
use crate::storage::PoolFileSystem;
use crate::websocket::WebSocketConnector;

const DATA_DIRECTORY: &str = "device";
/// Has the uploaded backup until it is restored.
const BACKUP_DIRECTORY: &str = "backup";

/// The device, or the lack of one.
#[derive(Clone)]
pub struct Host {
    state: watch::Sender<DeviceState>,
    /// Locked by each route that creates or reopens the store.
    staged: Arc<Mutex<Option<NewDevice>>>,
}

#[derive(Default)]
enum DeviceState {
    #[default]
    Missing,
    /// The store waits for its passphrase.
    Locked,
    Restarting,
    Running(RunningDevice),
}

struct RunningDevice {
    device: Device,
    router: Router,
    /// While this exists, a stop of the device is a failure.
    _supervision: Arc<()>,
}

#[derive(Deserialize)]
#[serde(tag = "mode", rename_all = "snake_case")]
enum SetupRequest {
    RecoveryWithLink {
        link: String,
        name: String,
        recovery_key: String,
        previous_contact: Option<String>,
    },
    Enrollment {
        link: String,
        name: Option<String>,
    },
    NewUser {
        network: String,
        name: String,
    },
    Link {
        network: String,
    },
    Recovery {
        network: String,
        name: String,
        recovery_key: String,
        previous_contact: Option<String>,
    },
}

#[derive(Deserialize)]
struct StageRequest {
    #[serde(flatten)]
    setup: SetupRequest,
    device_name: String,
}

#[derive(Deserialize)]
struct CommitRequest {
    /// Another tab may have staged another device, with another recovery key.
    device_id: DeviceId,
}

#[derive(Deserialize)]
struct SecretRequest {
    /// A passphrase or a recovery key.
    secret: Option<String>,
}

#[derive(Deserialize)]
struct LinkRequest {
    link: String,
}

#[derive(Deserialize)]
struct NetworkRequest {
    network: String,
    /// That of a locked store.
    passphrase: Option<String>,
}

impl Host {
    /// Starts the device if the storage has one.
    pub fn start() -> Result<Self, Error> {
        let host = Self { state: watch::Sender::default(), staged: Arc::default() };
        PoolFileSystem.remove_directory(Path::new(BACKUP_DIRECTORY))?;
        match open_engine(None) {
            Err(hoska_device::Error::StoreMissing(_)) => {}
            Err(hoska_device::Error::SecretRequired(_)) => host.set_state(DeviceState::Locked),
            engine => host.start_device(engine?)?,
        }
        Ok(host)
    }

    pub async fn handle_request(&self, request: Request) -> Response {
        let mut router = match &*self.state.borrow() {
            _ if request.uri().path().starts_with("/app/") => self.build_router(),
            DeviceState::Running(running) => running.router.clone(),
            state => {
                let error = state.create_error();
                hoska_api::build_scanner_route()
                    .route("/v1/unlock", post(unlock_store).with_state(self.clone()))
                    .fallback(async || error)
            }
        };
        let Ok(response) = router.call(request).await;
        response
    }

    fn set_state(&self, state: DeviceState) {
        self.state.send_replace(state);
    }

    fn build_router(&self) -> Router {
        Router::new()
            .route("/app/device", get(get_device_state).put(commit_device))
            .route("/app/link-preview", post(preview_link))
            .route("/app/staged-device", put(stage_device))
            .route("/app/backup", post(create_backup).put(upload_backup))
            .route("/app/restore", post(restore_backup))
            .route("/app/network", put(set_network))
            .fallback(hoska_api::reject_path)
            .with_state(self.clone())
    }

    fn start_device(&self, engine: Engine) -> Result<(), Error> {
        let device = Device::start(engine, create_options())?;
        let routes = hoska_api::build_routes().fallback(hoska_api::reject_path);
        let (router, supervision) = (routes.with_state(device.clone()), Arc::new(()));
        let (supervised_device, weak_supervision) = (device.clone(), Arc::downgrade(&supervision));
        let running = RunningDevice { device, router, _supervision: supervision };
        self.set_state(DeviceState::Running(running));
        wasm_bindgen_futures::spawn_local(async move {
            supervised_device.wait_for_stop().await;
            if weak_supervision.strong_count() > 0 {
                report_device_failure("a commit has failed");
            }
        });
        Ok(())
    }

    /// Opens a store that exists, applies `change`, and starts the device even if that fails.
    fn restart_device(
        &self,
        passphrase: Option<String>,
        change: impl FnOnce(&mut Engine) -> Result<(), hoska_device::Error>,
    ) -> Result<NoContent, Error> {
        let has_passphrase = passphrase.is_some();
        let result = open_engine(passphrase).map_err(Error::from).and_then(|mut engine| {
            let result = change(&mut engine);
            self.start_device(engine).map(|()| result)
        });
        match &result {
            Err(error) if has_passphrase || error.code == ErrorCode::Locked => {
                self.set_state(DeviceState::Locked)
            }
            Err(error) => report_device_failure(&error.message),
            Ok(_) => {}
        }
        Ok(result?.map(|()| NoContent)?)
    }

    fn get_device(&self) -> Result<Device, Error> {
        match &*self.state.borrow() {
            DeviceState::Running(running) => Ok(running.device.clone()),
            state => Err(state.create_error()),
        }
    }
}

impl DeviceState {
    /// Says why there is no running device.
    fn create_error(&self) -> Error {
        match self {
            Self::Missing => Error::new(ErrorCode::Unavailable, "this browser has no device yet"),
            Self::Locked => Error::new(ErrorCode::Locked, "the device waits for its passphrase"),
            _ => Error::new(ErrorCode::Unavailable, "the device is restarting"),
        }
    }
}

fn create_options() -> DeviceOptions {
    DeviceOptions::new(Arc::new(WebSocketConnector))
}

fn create_environment() -> Environment {
    Environment::new(Arc::new(BrowserPlatform), rand::make_rng())
}

fn open_engine(passphrase: Option<String>) -> Result<Engine, hoska_device::Error> {
    let store_secret = passphrase.map(StoreSecret::from_passphrase);
    Engine::open(Path::new(DATA_DIRECTORY), Environment { store_secret, ..create_environment() })
}

fn parse_network(json: &str) -> Result<Network, Error> {
    let network = Network::from_json(json.trim_start_matches('\u{feff}').as_bytes());
    network.map_err(|error| Error::invalid_argument(error).add_context("invalid network file"))
}

fn check_name(name: String) -> Result<String, Error> {
    if is_blank(&name) { Err(Error::invalid_argument("name must not be blank")) } else { Ok(name) }
}

async fn get_device_state(State(host): State<Host>) -> Json<Value> {
    let _staged = host.staged.lock().await;
    Json(json!({ "exists": !matches!(*host.state.borrow(), DeviceState::Missing) }))
}

async fn preview_link(
    JsonBody(LinkRequest { link }): JsonBody<LinkRequest>,
) -> Result<Json<LinkPreview>, Error> {
    Ok(Json(hoska_device::preview_link(&link)?))
}

/// Creates a device that counts only after [`commit_device`], and returns a new user's recovery key.
async fn stage_device(
    State(host): State<Host>,
    JsonBody(request): JsonBody<StageRequest>,
) -> Result<Json<Value>, Error> {
    let mode = match request.setup {
        SetupRequest::Enrollment { link, name } => {
            SetupMode::Enrollment { link, name: name.map(check_name).transpose()? }
        }
        SetupRequest::NewUser { network, name } => {
            SetupMode::NewUser { network: parse_network(&network)?, name: check_name(name)? }
        }
        SetupRequest::RecoveryWithLink { link, name, recovery_key, previous_contact } => {
            let name = check_name(name)?;
            SetupMode::RecoveryWithLink { link, name, recovery_key, previous_contact }
        }
        SetupRequest::Link { network } => {
            SetupMode::Link { network: parse_network(&network)?, user_id: None }
        }
        SetupRequest::Recovery { network, name, recovery_key, previous_contact } => {
            let (network, name) = (parse_network(&network)?, check_name(name)?);
            SetupMode::Recovery { network, name, recovery_key, previous_contact }
        }
    };
    let mut staged = host.staged.lock().await;
    *staged = None;
    let platform: Arc<dyn Platform> = Arc::new(BrowserPlatform);
    let store = StagedStore::create_on_platform(&platform, Path::new(DATA_DIRECTORY))?;
    let name = Some(&*request.device_name);
    let device = NewDevice::stage(store, mode, name, platform, create_options()).await?;
    let NewDevice { identity, recovery_key, .. } = staged.insert(device);
    Ok(Json(json!({ "device_id": identity.device_id, "recovery_key": recovery_key })))
}

async fn commit_device(
    State(host): State<Host>,
    JsonBody(CommitRequest { device_id }): JsonBody<CommitRequest>,
) -> Result<NoContent, Error> {
    let mut staged = host.staged.lock().await;
    let Some(device) = staged.take_if(|device| device.identity.device_id == device_id) else {
        let message = "the setup was interrupted, and its recovery key is void; start again";
        return Err(Error::new(ErrorCode::Conflict, message));
    };
    device.commit()?;
    host.restart_device(None, |_| Ok(()))
}

/// Streams a backup that is encrypted to the passphrase, or else to the recovery key.
async fn create_backup(
    State(host): State<Host>,
    JsonBody(SecretRequest { secret }): JsonBody<SecretRequest>,
) -> Result<Body, Error> {
    let reader = BackupReader::start(host.get_device()?, secret).await?;
    Ok(Body::from_stream(stream::try_unfold(reader, async |mut reader| {
        reader.read_chunk().await.map(|chunk| Some((chunk?, reader)))
    })))
}

async fn upload_backup(State(host): State<Host>, body: Body) -> Result<NoContent, Error> {
    let _staged = host.staged.lock().await;
    let path = Path::new(BACKUP_DIRECTORY).join(BACKUP_FILE_NAME);
    let mut file = PoolFileSystem.open_file(&path, OpenMode::Create)?;
    file.set_length(0)?;
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.next().await {
        file.write_all(&chunk.map_err(Error::invalid_argument)?)?;
    }
    Ok(NoContent)
}

/// Creates the device from the uploaded backup.
async fn restore_backup(
    State(host): State<Host>,
    JsonBody(SecretRequest { secret }): JsonBody<SecretRequest>,
) -> Result<NoContent, Error> {
    let mut staged = host.staged.lock().await;
    *staged = None;
    let [backup, directory] = [BACKUP_DIRECTORY, DATA_DIRECTORY].map(Path::new);
    let read_secret = |_| Ok(secret.unwrap_or_default());
    let result =
        Engine::restore_backup_in_environment(backup, directory, read_secret, create_environment());
    PoolFileSystem.remove_directory(backup)?;
    result?;
    host.restart_device(None, |_| Ok(()))
}

/// Restarts the device with another credential and directory.
async fn set_network(
    State(host): State<Host>,
    JsonBody(NetworkRequest { network, passphrase }): JsonBody<NetworkRequest>,
) -> Result<NoContent, Error> {
    let network = parse_network(&network)?;
    let _staged = host.staged.lock().await;
    let device = host.get_device()?;
    host.set_state(DeviceState::Restarting);
    device.shutdown().await;
    host.restart_device(passphrase, |engine| engine.set_network(network))
}

async fn unlock_store(
    State(host): State<Host>,
    JsonBody(Passphrase { passphrase }): JsonBody<Passphrase>,
) -> Result<NoContent, Error> {
    let _staged = host.staged.lock().await;
    if !matches!(*host.state.borrow(), DeviceState::Locked) {
        return host.get_device().map(|_| NoContent);
    }
    host.restart_device(Some(passphrase), |_| Ok(()))
}
