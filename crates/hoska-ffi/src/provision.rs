//! Creates device stores. These functions write to disk and block, and need no connection.

use std::path::Path;

use hoska_device::model::UserId;
use hoska_device::setup::{NewDevice, SetupMode};
use hoska_device::text::is_blank;
use hoska_device::{Engine, Environment, StagedStore};
use hoska_wire::Network;

use crate::error::HoskaError;

/// Creates a store with a new user, and returns the recovery key, which is not stored.
/// `network` is the content of the operator's network file.
#[uniffi::export]
fn create_user(directory: &str, network: &str, name: &str) -> Result<String, HoskaError> {
    check_name(name)?;
    let (directory, network) = (Path::new(directory), parse_network(network)?);
    Ok(Engine::create_user(directory, network, name, Environment::default())?.1)
}

/// Creates a store with a device that waits to be linked by another device of its user. With
/// `user_id`, no other user can link it.
#[uniffi::export(default(user_id = None))]
fn create_unlinked_device(
    directory: &str,
    network: &str,
    user_id: Option<UserId>,
) -> Result<(), HoskaError> {
    let (directory, network) = (Path::new(directory), parse_network(network)?);
    match user_id {
        Some(user) => {
            Engine::create_unlinked_for_user(directory, network, user, Environment::default())?
        }
        None => Engine::create_unlinked(directory, network, Environment::default())?,
    };
    Ok(())
}

/// Creates a store with a new device of the user that owns `recovery_key`. With the user's
/// `previous_contact`, a stolen device that is revoked there cannot revoke the new one. It waits up to
/// five seconds for relays to show the user's devices and resets.
#[uniffi::export(default(previous_contact = None))]
fn recover_user(
    directory: &str,
    network: &str,
    name: &str,
    recovery_key: &str,
    previous_contact: Option<String>,
) -> Result<(), HoskaError> {
    check_name(name)?;
    let (network, store) = (parse_network(network)?, StagedStore::create(Path::new(directory))?);
    let (name, recovery_key) = (name.to_owned(), recovery_key.to_owned());
    let mode = SetupMode::Recovery { network, name, recovery_key, previous_contact };
    Ok(NewDevice::stage_natively(store, mode, None)?.commit()?)
}

/// Creates a store that asks the issuer of an enrollment `link` for admission once it is connected. A
/// link for a person needs the new user's `name`, and the result is then the recovery key.
#[uniffi::export(default(name = None, device_name = None))]
fn create_from_link(
    directory: &str,
    link: String,
    name: Option<String>,
    device_name: Option<String>,
) -> Result<Option<String>, HoskaError> {
    name.as_deref().map(check_name).transpose()?;
    let (store, mode) =
        (StagedStore::create(Path::new(directory))?, SetupMode::Enrollment { link, name });
    let device = NewDevice::stage_natively(store, mode, device_name.as_deref())?;
    let recovery_key = device.recovery_key.clone();
    Ok(device.commit().map(|()| recovery_key)?)
}

/// Gives the closed store in `directory` the credential and the relays of a new network file.
#[uniffi::export]
fn set_network(directory: &str, network: &str) -> Result<(), HoskaError> {
    let mut engine = Engine::open(Path::new(directory), Environment::default())?;
    Ok(engine.set_network(parse_network(network)?)?)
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
