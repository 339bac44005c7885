//! The removals of a group's creator that this device has had in effect. It never seals for that user
//! again without a further grant, whatever later events conclude. See `journal/no-implicit-readmission.md`.

use hoska_base::Error;
use hoska_gate::Batch;
use hoska_group::Group;
use hoska_wire::EventId;

/// Call it after each change of `group`.
pub fn record_creator_removals(batch: &Batch<'_>, group: &Group) -> Result<(), Error> {
    for id in group.list_creator_removals_in_effect() {
        let insert = "INSERT OR IGNORE INTO creator_removals VALUES (?, ?)";
        batch.execute(insert, (group.id().0, id.0))?;
    }
    Ok(())
}

/// Lists the removals in spite of which the creator is a member, although nobody has added it.
pub fn list_reverted_removals(batch: &Batch<'_>, group: &Group) -> Result<Vec<EventId>, Error> {
    if !group.may_have_reverted_removals() {
        return Ok(Vec::new());
    }
    let query = "SELECT id FROM creator_removals WHERE topic = ?";
    let ids = batch.query_all(query, [group.id().0], |row| row.get(0).map(EventId))?;
    Ok(group.list_reverted_removals(&ids))
}
