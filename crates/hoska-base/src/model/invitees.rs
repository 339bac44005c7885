//! The people on a roster or in pasted text, before they are added to a group.

use hoska_group::Contact;
use serde::{Deserialize, Serialize};

use super::UserId;

/// The result of `text::parse_roster` or `text::parse_contacts`.
#[derive(Clone, Debug, Default)]
pub struct ContactList {
    /// The contacts, in the order of the input.
    pub contacts: Vec<ListedContact>,
    /// The rows that yielded no contact.
    pub skipped_rows: Vec<SkippedRow>,
}

/// One entry of a [`ContactList`].
#[derive(Clone, Debug)]
pub struct ListedContact {
    /// The decoded contact.
    pub contact: Contact,
    /// The row number, if the input is a roster.
    pub row: Option<u32>,
    /// The name that the roster gives the contact.
    pub label: Option<String>,
}

impl ContactList {
    /// Returns the contacts in their order, with duplicates.
    pub fn to_texts(&self) -> Vec<String> {
        self.contacts.iter().map(|listed| listed.contact.to_string()).collect()
    }
}

/// What adding a list of contacts would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InviteeList {
    /// The distinct contacts to add: those of the `new` and `updated` people.
    pub contacts: Vec<String>,
    /// One entry for each contact in the input, in its order.
    pub people: Vec<Invitee>,
    /// The rows of a roster that were read as titles and headers.
    pub skipped_rows: Vec<SkippedRow>,
}

/// A person on a roster or in pasted text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Invitee {
    /// The user.
    pub user_id: UserId,
    /// The name in the contact.
    pub name: String,
    /// The contact.
    pub contact: String,
    /// The person's relation to the group.
    pub status: InviteeStatus,
    /// The spreadsheet's row, from 1.
    pub row: Option<u32>,
    /// The name in that row.
    pub label: Option<String>,
}

/// How a listed person relates to a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum InviteeStatus {
    /// Not a member.
    New,
    /// A member, or this device's user.
    Unchanged,
    /// A member whose contact has changes to devices that the group lacks.
    Updated,
    /// The same user is earlier in the list.
    Duplicate,
    /// Left or was removed: from this group, or from another one while being in no group that this
    /// device's user administers. Add such a person only on request.
    Removed,
}

/// A row of a roster that lists no person.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SkippedRow {
    /// The spreadsheet's row, from 1.
    pub row: u32,
    /// The start of its text.
    pub text: String,
}
