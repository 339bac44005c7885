//! The passphrase that locks the store's files.

use axum::Json;
use axum::extract::State;
use axum::response::NoContent;
use hoska_device::{Device, StoreSecret};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::JsonBody;
use crate::Error;

/// Whether a store's files are encrypted.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct StoreLock {
    /// If true, each start of the device needs the passphrase.
    pub is_locked: bool,
}

/// A change of the passphrase.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LockChange {
    /// Required if the store is locked.
    pub current_passphrase: Option<String>,
    /// One line of at least ten characters. Nothing recovers a forgotten one.
    pub passphrase: String,
}

/// The passphrase of a locked store.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Passphrase {
    /// As it was set.
    pub passphrase: String,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_store_lock, set_store_lock, remove_store_lock))
        .routes(routes!(unlock_store))
}

/// Returns whether the store's files are encrypted.
#[utoipa::path(get, path = "/v1/store-lock", responses((status = OK, body = StoreLock)))]
async fn get_store_lock(State(device): State<Device>) -> Result<Json<StoreLock>, Error> {
    Ok(Json(StoreLock { is_locked: device.call(|engine| Ok(engine.is_store_locked())).await? }))
}

/// Encrypts the store's files, or changes their passphrase. The device does nothing else meanwhile.
#[utoipa::path(put, path = "/v1/store-lock", request_body = LockChange, responses((status = NO_CONTENT)))]
async fn set_store_lock(
    State(device): State<Device>,
    JsonBody(change): JsonBody<LockChange>,
) -> Result<NoContent, Error> {
    let current = change.current_passphrase.map(StoreSecret::from_passphrase);
    let new = StoreSecret::from_passphrase(change.passphrase);
    device.call(move |engine| engine.set_store_secret(current.as_ref(), Some(&new))).await?;
    Ok(NoContent)
}

/// Decrypts the store's files.
#[utoipa::path(delete, path = "/v1/store-lock", request_body = Passphrase, responses((status = NO_CONTENT)))]
async fn remove_store_lock(
    State(device): State<Device>,
    JsonBody(Passphrase { passphrase }): JsonBody<Passphrase>,
) -> Result<NoContent, Error> {
    let current = StoreSecret::from_passphrase(passphrase);
    device.call(move |engine| engine.set_store_secret(Some(&current), None)).await?;
    Ok(NoContent)
}

/// Starts a device that waits for its passphrase, and answers every other route with `locked` until
/// then. A device that runs already ignores it.
#[utoipa::path(post, path = "/v1/unlock", request_body = Passphrase, responses((status = NO_CONTENT)))]
async fn unlock_store(_: JsonBody<Passphrase>) -> NoContent {
    NoContent
}
