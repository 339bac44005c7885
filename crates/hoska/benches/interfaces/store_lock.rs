//! Times locking and unlocking the whole store.

use std::fs;

use hoska::api::store_lock::LockChange;

use crate::Result;
use crate::fixture::Fixture;
use crate::timer::Timer;

const PASSPHRASE: &str = "seven wet sandbags";

/// Leaves the store unlocked.
pub fn time_store_lock(timer: &Timer, fixture: &mut Fixture) -> Result {
    let change = LockChange { current_passphrase: None, passphrase: PASSPHRASE.into() };
    fs::write(fixture.get_path("passphrase"), PASSPHRASE)?;
    timer.time_once("PUT /v1/store-lock", || Ok(fixture.device.set_store_lock(&change)?))?;
    timer.time("GET /v1/store-lock", |_| Ok(fixture.device.is_store_locked()?))?;
    timer.time("hoska lock status", |_| fixture.run_command("lock status"))?;
    fixture.device.restart(true)?;
    timer.time_once("POST /v1/unlock", || Ok(fixture.device.unlock_store(PASSPHRASE.into())?))?;
    timer.time_once("DELETE /v1/store-lock", || {
        Ok(fixture.device.remove_store_lock(PASSPHRASE.into())?)
    })?;
    timer.time_once("hoska lock set", || {
        fixture.run_command("lock set --new-passphrase-file passphrase")
    })?;
    fixture.device.restart(true)?;
    timer.time_once("hoska lock open", || {
        fixture.run_command("lock open --passphrase-file passphrase")
    })?;
    timer.time_once("hoska lock remove", || {
        fixture.run_command("lock remove --passphrase-file passphrase")
    })
}
