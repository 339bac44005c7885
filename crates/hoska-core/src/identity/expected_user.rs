//! The user that a new device was created for. Its link request names that user, so no other user
//! links it by mistake or takes it over. See `journal/bugs/used-link-request.md`.

use hoska_base::Error;
use hoska_gate::Batch;
use hoska_group::UserId;

pub(crate) fn store_expected_user(batch: &Batch<'_>, user: UserId) -> Result<(), Error> {
    batch.execute("INSERT INTO expected_user VALUES (?)", [user.0])?;
    Ok(())
}

/// Returns `None` if any user may link the device.
pub(crate) fn find_expected_user(batch: &Batch<'_>) -> Result<Option<UserId>, Error> {
    let query = "SELECT user_id FROM expected_user";
    Ok(batch.query_optional(query, [], |row| row.get(0).map(UserId))?)
}
