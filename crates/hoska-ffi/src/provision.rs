//! Creates device stores. These functions write to disk and block, and need no connection. With
//! a `secret`, the store is locked from its first byte.

use std::path::Path;

use hoska_device::model::UserId;
use hoska_device::setup::{NewDevice, SetupMode};
use hoska_device::text::is_blank;
use hoska_device::{Engine, StagedStore};
use hoska_wire::Network;

use crate::error::HoskaError;
use crate::store_lock::{StoreSecret, build_environment, convert_secret};

/// Creates a store with a new user, and returns the recovery key, which is not stored.
/// `network` is the content of the operator's network file.
#[uniffi::export(default(secret = None))]
fn create_user(
    directory: &str,
    network: &str,
    name: &str,
    secret: Option<StoreSecret>,
) -> Result<String, HoskaError> {
    check_name(name)?;
    let (directory, network) = (Path::new(directory), parse_network(network)?);
    Ok(Engine::create_user(directory, network, name, build_environment(secret)?)?.1)
}

/// Creates a store with a device that waits to be linked by another device of its user. With
/// `user_id`, no other user can link it.
#[uniffi::export(default(user_id = None, secret = None))]
fn create_unlinked_device(
    directory: &str,
    network: &str,
    user_id: Option<UserId>,
    secret: Option<StoreSecret>,
) -> Result<(), HoskaError> {
    let (directory, network) = (Path::new(directory), parse_network(network)?);
    match user_id {
        Some(user) => {
            Engine::create_unlinked_for_user(directory, network, user, build_environment(secret)?)?
        }
        None => Engine::create_unlinked(directory, network, build_environment(secret)?)?,
    };
    Ok(())
}

/// Creates a store with a new device of the user that owns `recovery_key`. With the user's
/// `previous_contact`, a stolen device that is revoked there cannot revoke the new one. It waits up to
/// five seconds for relays to show the user's devices and resets.
#[uniffi::export(default(previous_contact = None, secret = None))]
fn recover_user(
    directory: &str,
    network: &str,
    name: &str,
    recovery_key: &str,
    previous_contact: Option<String>,
    secret: Option<StoreSecret>,
) -> Result<(), HoskaError> {
    check_name(name)?;
    let (network, store) = (parse_network(network)?, stage_store(directory, secret)?);
    let (name, recovery_key) = (name.to_owned(), recovery_key.to_owned());
    let mode = SetupMode::Recovery { network, name, recovery_key, previous_contact };
    Ok(NewDevice::stage_natively(store, mode, None)?.commit()?)
}

/// Creates a store that asks the issuer of an enrollment `link` for admission once it is connected. A
/// link for a person needs the new user's `name`, and the result is then the recovery key.
#[uniffi::export(default(name = None, device_name = None, secret = None))]
fn create_from_link(
    directory: &str,
    link: String,
    name: Option<String>,
    device_name: Option<String>,
    secret: Option<StoreSecret>,
) -> Result<Option<String>, HoskaError> {
    name.as_deref().map(check_name).transpose()?;
    let (store, mode) = (stage_store(directory, secret)?, SetupMode::Enrollment { link, name });
    let device = NewDevice::stage_natively(store, mode, device_name.as_deref())?;
    let recovery_key = device.recovery_key.clone();
    Ok(device.commit().map(|()| recovery_key)?)
}

/// Like `recover_user`, with an enrollment `link` for people instead of a network file.
#[uniffi::export(default(previous_contact = None, secret = None))]
fn recover_with_link(
    directory: &str,
    link: String,
    name: String,
    recovery_key: String,
    previous_contact: Option<String>,
    secret: Option<StoreSecret>,
) -> Result<(), HoskaError> {
    check_name(&name)?;
    let mode = SetupMode::RecoveryWithLink { link, name, recovery_key, previous_contact };
    Ok(NewDevice::stage_natively(stage_store(directory, secret)?, mode, None)?.commit()?)
}

/// Gives the closed store in `directory` the credential and the relays of a new network file.
#[uniffi::export(default(secret = None))]
fn set_network(
    directory: &str,
    network: &str,
    secret: Option<StoreSecret>,
) -> Result<(), HoskaError> {
    let mut engine = Engine::open(Path::new(directory), build_environment(secret)?)?;
    Ok(engine.set_network(parse_network(network)?)?)
}

fn stage_store(directory: &str, secret: Option<StoreSecret>) -> Result<StagedStore, HoskaError> {
    let mut store = StagedStore::create(Path::new(directory))?;
    store.secret = convert_secret(secret)?;
    Ok(store)
}

fn check_name(name: &str) -> Result<(), HoskaError> {
    match is_blank(name) {
        true => Err(HoskaError::InvalidArgument("name must not be blank".into())),
        false => Ok(()),
    }
}

fn parse_network(json: &str) -> Result<Network, HoskaError> {
    Network::from_json(json.trim_start_matches('\u{feff}').as_bytes())
        .map_err(|error| HoskaError::InvalidArgument(format!("invalid network: {error}")))
}
