//! Rosters, and text as people type and paste it. [`hoska_device::text`] documents the parsers.

use hoska_device::model::*;
use hoska_device::text;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Record)]
struct InviteeList {
    contacts: Vec<String>,
    people: Vec<Invitee>,
    skipped_rows: Vec<SkippedRow>,
}

#[uniffi::remote(Record)]
struct Invitee {
    user_id: UserId,
    name: String,
    contact: String,
    status: InviteeStatus,
    row: Option<u32>,
    label: Option<String>,
}

#[uniffi::remote(Enum)]
enum InviteeStatus {
    New,
    Unchanged,
    Updated,
    Duplicate,
    Removed,
}

#[uniffi::remote(Record)]
struct SkippedRow {
    row: u32,
    text: String,
}

#[uniffi::export]
impl Device {
    /// Returns what adding a CSV roster to a group, or to a new one, would do.
    #[uniffi::method(default(group_id = None))]
    async fn parse_roster(
        &self,
        content: Vec<u8>,
        group_id: Option<GroupId>,
    ) -> Result<InviteeList, HoskaError> {
        let list = text::parse_roster(&content)?;
        self.call(move |engine| engine.review_contacts(group_id, list)).await
    }

    /// Like `parse_roster`, for the contacts in pasted text.
    #[uniffi::method(default(group_id = None))]
    async fn parse_contacts(
        &self,
        text: String,
        group_id: Option<GroupId>,
    ) -> Result<InviteeList, HoskaError> {
        let list = text::parse_contacts(&text)?;
        self.call(move |engine| engine.review_contacts(group_id, list)).await
    }
}

/// Parses coordinates in any common notation.
#[uniffi::export]
fn parse_location(text: &str) -> Result<Location, HoskaError> {
    Ok(text::parse_location(text)?)
}

/// Returns the indices of the names that contain `query`, whatever their letter case and accents.
#[uniffi::export]
fn match_names(query: &str, names: Vec<String>) -> Result<Vec<u64>, HoskaError> {
    Ok(text::match_names(query, &names)?.into_iter().map(|index| index as u64).collect())
}
