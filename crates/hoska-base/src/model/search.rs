//! Searches of messages.

use serde::{Deserialize, Serialize};

use super::{GroupId, Message};

/// What to search for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SearchQuery {
    /// Up to 1,024 bytes. Each of its words must occur in a message's text or file name, also as a
    /// part of a word. Letter case, accents and the script of digits do not matter.
    pub text: String,
    /// The default is every group.
    #[serde(default)]
    pub group_id: Option<GroupId>,
    /// The `next_cursor` of the previous page.
    #[serde(default)]
    pub cursor: Option<String>,
}

/// The first match in a message, with the text around it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Excerpt {
    /// What precedes the match. It starts with an ellipsis if it is cut.
    pub before: String,
    /// The match, as the message spells it.
    pub matched: String,
    /// What follows the match. It ends with an ellipsis if it is cut.
    pub after: String,
}

/// A message that a search has found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SearchHit {
    /// The group.
    pub group_id: GroupId,
    /// The message.
    #[serde(flatten)]
    pub message: Message,
    /// Where it matches.
    pub excerpt: Excerpt,
}

/// Consecutive results of a search.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct SearchPage {
    /// The messages, latest arrival first. An edited one arrives with its edit.
    pub messages: Vec<SearchHit>,
    /// Continues a search that has reached its limit of results or of time, so a page without
    /// messages can have one. `None` once all stored messages are searched.
    pub next_cursor: Option<String>,
    /// False if there is a `next_cursor`, or if `unavailable_count` is not 0.
    pub is_complete: bool,
    /// The events that cannot be searched yet, because a catch-up has not downloaded them, they
    /// wait for a key or a parent, or their stored copy is damaged.
    pub unavailable_count: u64,
}
