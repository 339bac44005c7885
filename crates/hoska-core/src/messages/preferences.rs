//! The groups that the user has pinned or muted on this device.

use hoska_base::Error;
use hoska_base::model::PreferenceChange;
use hoska_gate::Tables;
use hoska_wire::Topic;

/// Returns whether the group is pinned, and whether it is muted.
pub fn get_preferences(tables: &Tables, topic: Topic) -> Result<(bool, bool), Error> {
    let query = "SELECT is_pinned, is_muted FROM group_preferences WHERE topic = ?";
    Ok(tables.query_optional(query, [topic.0], |row| row.try_into())?.unwrap_or_default())
}

pub fn set_preferences(
    tables: &Tables,
    topic: Topic,
    change: PreferenceChange,
) -> Result<(), Error> {
    let (is_pinned, is_muted) = get_preferences(tables, topic)?;
    let row = (topic.0, change.is_pinned.unwrap_or(is_pinned), change.is_muted.unwrap_or(is_muted));
    Ok(tables.execute("REPLACE INTO group_preferences VALUES (?, ?, ?)", row).map(drop)?)
}
