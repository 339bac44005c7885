//! The record of a group: who has changed it, and its readable log.

use serde::{Deserialize, Serialize};

use super::{EventId, UserId};

/// A user, with its display name at the time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NamedUser {
    /// The user.
    pub user_id: UserId,
    /// A label that the user has chosen.
    pub name: String,
}

/// What a [`GroupChange`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum GroupAction {
    /// Creates the group with `name`.
    Create,
    /// Adds `users`.
    Add,
    /// Makes `users` admins.
    Promote,
    /// Takes the admin role from `users`.
    Demote,
    /// Removes `users`.
    Remove,
    /// Gives the group `name`.
    Rename,
    /// Closes the group.
    Close,
    /// Removes the actor.
    Leave,
}

/// One kind of change in one event. Such events have no time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GroupChange {
    /// The event.
    pub event_id: EventId,
    /// In display order, it follows the messages with this `epoch` and precedes later ones.
    pub epoch: u32,
    /// What it does.
    pub action: GroupAction,
    /// Its author.
    pub actor: NamedUser,
    /// Its targets.
    pub users: Vec<NamedUser>,
    /// The group's name, for `create` and `rename`.
    pub name: Option<String>,
    /// Whether it has no effect, because its author was excluded concurrently. That can change.
    pub is_void: bool,
}

/// The file format of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// One page without scripts or outside resources.
    #[default]
    Html,
    /// UTF-8 with a byte order mark. Text that a spreadsheet would evaluate follows an apostrophe.
    Csv,
}

/// How to write a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct LogOptions {
    /// The default is `html`.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", param(inline))]
    pub format: LogFormat,
    /// The times are this far ahead of UTC, from -1,440 to 1,440.
    #[serde(default)]
    pub utc_offset_minutes: i32,
}
