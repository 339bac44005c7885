//! The rows of a log, in the words that both formats use.

use hoska_base::model::{EventId, GroupAction, GroupChange, Location, Message, NamedUser, UserId};
use jiff::Timestamp;
use jiff::tz::Offset;

#[derive(Default)]
pub(super) struct Row {
    /// Empty for a change, which has none.
    pub time: String,
    pub kind: &'static str,
    pub author_name: String,
    pub author_id: String,
    pub text: String,
    pub file: String,
    pub location: Option<Location>,
    pub remarks: Vec<String>,
    pub event_id: Option<EventId>,
    pub parent: Option<EventId>,
}

impl Row {
    pub fn from_message(message: Message, offset: Offset) -> Self {
        let remarks = [
            message
                .edit
                .as_ref()
                .map(|it| format!("Edited {}", format_time(it.sent_at_ms, offset))),
            message.retraction.as_ref().map(|it| {
                let time = format_time(it.sent_at_ms, offset);
                format!("Retracted {time} by {}", format_user(it.user_id, &it.name))
            }),
            message
                .is_content_missing
                .then(|| "Erased for a retraction that no longer counts".into()),
            (message.text.is_none() && message.retraction.is_none() && !message.is_content_missing)
                .then(|| "Needs a newer version of Hoska".into()),
            message.after_removal.then(|| "May have been sent after the author's removal".into()),
            message.follows_gap.then(|| "An earlier message of this author is missing".into()),
        ];
        let file = message.attachment.map(|file| format!("{} ({} bytes)", file.name, file.size));
        Self {
            time: format_time(message.sent_at_ms, offset),
            kind: if message.urgent { "urgent" } else { "message" },
            author_name: message.author_name,
            author_id: abbreviate_id(message.author_user_id),
            text: message.text.unwrap_or_default(),
            file: file.unwrap_or_default(),
            location: message.location,
            remarks: remarks.into_iter().flatten().collect(),
            event_id: Some(message.event_id),
            parent: message.parent,
        }
    }

    pub fn from_change(change: &GroupChange) -> Self {
        Self {
            kind: "change",
            author_name: change.actor.name.clone(),
            author_id: abbreviate_id(change.actor.user_id),
            text: describe_change(change),
            event_id: Some(change.event_id),
            ..Self::default()
        }
    }
}

/// Says in English what the actor of `change` has done. Anyone can choose any name, so each follows
/// the start of its user's ID.
pub fn describe_change(change: &GroupChange) -> String {
    let format_target = |NamedUser { user_id, name }: &NamedUser| format_user(*user_id, name);
    let users = Vec::from_iter(change.users.iter().map(format_target)).join(", ");
    let name = change.name.as_deref().unwrap_or_default();
    let text = match change.action {
        GroupAction::Create => format!("created the group “{name}”"),
        GroupAction::Add => format!("added {users}"),
        GroupAction::Promote => format!("gave the admin role to {users}"),
        GroupAction::Demote => format!("took the admin role from {users}"),
        GroupAction::Remove => format!("removed {users}"),
        GroupAction::Rename => format!("renamed the group to “{name}”"),
        GroupAction::Close => "closed the group".to_owned(),
        GroupAction::Leave => "left".to_owned(),
    };
    match change.is_void {
        true => format!("(without effect, because of a concurrent removal or demotion) {text}"),
        false => text,
    }
}

/// Lists why the log may lack messages.
pub(super) fn list_notes(missed_count: u64, waiting_count: u64) -> Vec<String> {
    let notes = [
        (missed_count, "Messages that relays deleted before this device had them"),
        (waiting_count, "Events of any conversation that this device still waits for"),
    ];
    let notes = notes.into_iter().filter(|(count, _)| *count > 0);
    Vec::from_iter(
        notes.map(|(count, text)| format!("This log may be incomplete. {text}: {count}")),
    )
}

pub(super) fn format_offset(offset: Offset) -> String {
    if offset == Offset::UTC { "UTC".to_owned() } else { format!("UTC{offset}") }
}

fn format_user(user_id: UserId, name: &str) -> String {
    format!("{} {name}", abbreviate_id(user_id))
}

fn abbreviate_id(user_id: UserId) -> String {
    format!("{:.12}", user_id.to_string())
}

/// Another device's clock can have any value.
fn format_time(unix_milliseconds: u64, offset: Offset) -> String {
    let time =
        i64::try_from(unix_milliseconds).ok().and_then(|it| Timestamp::from_millisecond(it).ok());
    time.map_or("invalid time".to_owned(), |it| {
        offset.to_datetime(it).strftime("%F %T").to_string()
    })
}
