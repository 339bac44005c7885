//! What the user has entered in a group's composer and not sent yet.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Attachment, EventId, GroupId, Location, UserId};

/// The most compositions of one group.
pub const MAX_COMPOSITION_COUNT: usize = 256;
/// The most files in one composition.
pub const MAX_COMPOSITION_FILE_COUNT: usize = 32;
/// The largest total size of the files in one composition, in bytes.
pub const MAX_COMPOSITION_SIZE: usize = 64 << 20;

/// Selects one of a group's compositions. A [`GroupId`] alone selects the oldest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompositionAddress {
    /// The group.
    pub group_id: GroupId,
    /// Up to 64 bytes that a client has chosen. `None` selects the group's oldest composition, or
    /// the empty ID if it has none.
    pub composition_id: Option<String>,
}

impl From<GroupId> for CompositionAddress {
    fn from(group_id: GroupId) -> Self {
        Self { group_id, composition_id: None }
    }
}

/// A composition without its files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct CompositionFields {
    /// Up to [`super::MAX_TEXT_LENGTH`] bytes.
    pub text: String,
    /// The message to reply to. Only a send checks it.
    pub parent: Option<EventId>,
    /// Whether the message is to be urgent.
    pub urgent: bool,
    /// The attached location.
    pub location: Option<Location>,
    /// The users whose queued additions an edited draft preceded, or this user for a queued leave. A
    /// send goes ahead of those changes, and is refused if one of the users has been added.
    ///
    /// A request without it keeps the stored list, and only a list replaces that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excluded_user_ids: Option<Vec<UserId>>,
}

/// A file in a composition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CompositionFile {
    /// Unique on this device.
    pub file_id: String,
    /// The name, media type and size.
    #[serde(flatten)]
    pub attachment: Attachment,
}

/// One unsent message of a group. It stays on this device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Composition {
    /// Everything but the files.
    #[serde(flatten)]
    #[serde(serialize_with = "serialize_fields", deserialize_with = "deserialize_fields")]
    pub fields: CompositionFields,
    /// The files, in the order in which they were attached.
    pub files: Vec<CompositionFile>,
    /// Identifies the value of `fields`. It is empty for the default value.
    pub version: String,
    /// Distinguishes it from the group's other compositions.
    #[serde(default)]
    pub composition_id: String,
}

/// A request to send a composition. It states the content, so it sends only what the user saw.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CompositionSend {
    /// The text, parent, urgency and location.
    #[serde(flatten)]
    pub fields: CompositionFields,
    /// The files to send. Any others stay in the composition.
    #[serde(default)]
    pub file_ids: Vec<String>,
    /// A repeated key returns the first operations and changes nothing.
    #[serde(default)]
    pub idempotency_key: Option<String>,
    /// The group to send to. The default is that of the composition.
    #[serde(default)]
    pub group_id: Option<GroupId>,
    /// Refuses the send unless the stored composition has this `version`.
    #[serde(default)]
    pub expected_version: Option<String>,
}

/// In JSON, a stored composition without excluded users has an empty list.
fn serialize_fields<S: Serializer>(
    fields: &CompositionFields,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut fields = fields.clone();
    fields.excluded_user_ids.get_or_insert_default();
    fields.serialize(serializer)
}

fn deserialize_fields<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<CompositionFields, D::Error> {
    let mut fields = CompositionFields::deserialize(deserializer)?;
    fields.excluded_user_ids.take_if(|ids| ids.is_empty());
    Ok(fields)
}
