//! Formats messages for `hoska read` and `hoska follow`.

use std::collections::HashMap;

use hoska::client::Client;
use hoska::{Error, ErrorCode};
use hoska_device::model::{DeviceId, GroupDetails, GroupId, Location, Message, UserId};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Serialize;

use super::output::{Output, abbreviate_id, format_json, print_lines, write_stdout};
use super::standard_output::check_open;

pub const UNSYNCED_REMARK: &str = "sent without a check for removals";

/// Prints messages with the names of their authors.
pub struct MessagePrinter<'a> {
    client: &'a Client,
    output: Output,
    pub shows_group: bool,
    pub shows_ids: bool,
    time_zone: TimeZone,
    names: HashMap<GroupId, Names>,
    /// The lines of the queued messages.
    lines: Vec<String>,
}

struct Names {
    group: String,
    /// The live devices of each member.
    members: HashMap<UserId, Vec<DeviceId>>,
    provisionally_marked_device_ids: Vec<DeviceId>,
}

#[derive(Serialize)]
struct GroupMessage<'a> {
    group_id: GroupId,
    #[serde(flatten)]
    message: &'a Message,
}

impl<'a> MessagePrinter<'a> {
    pub fn new(client: &'a Client, output: Output) -> Self {
        let (time_zone, names) = (TimeZone::system(), HashMap::new());
        Self {
            client,
            output,
            shows_group: false,
            shows_ids: false,
            time_zone,
            names,
            lines: Vec::new(),
        }
    }

    /// Makes the next message of the group load its members again.
    pub fn invalidate_names(&mut self, group_id: GroupId) {
        self.names.remove(&group_id);
    }

    pub fn print(&mut self, group_id: GroupId, messages: &[Message]) -> Result<(), Error> {
        messages.iter().try_for_each(|message| self.queue_message(group_id, message))?;
        self.flush()
    }

    /// Formats `message` for the next [`Self::flush`].
    pub fn queue_message(&mut self, group_id: GroupId, message: &Message) -> Result<(), Error> {
        if self.output.is_json() {
            self.lines.push(format_json(&GroupMessage { group_id, message })?);
        } else {
            let lines = self.format(group_id, message)?;
            self.lines.extend(lines);
        }
        Ok(())
    }

    /// Prints the queued messages in one write.
    pub fn flush(&mut self) -> Result<(), Error> {
        // The caller may mark the printed messages as read, or dismiss them.
        check_open().map_err(|error| {
            Error::new(ErrorCode::Internal, format!("cannot write standard output: {error}"))
        })?;
        match self.output.is_json() {
            true => {
                write_stdout(String::from_iter(self.lines.drain(..).map(|it| it + "\n")).as_bytes())
            }
            false => print_lines(self.lines.drain(..)),
        }
    }

    /// The text is indented, and the author's ID precedes the name that the author chose, so
    /// neither can imitate another message's first line.
    fn format(&mut self, group_id: GroupId, message: &Message) -> Result<Vec<String>, Error> {
        if !self.names.contains_key(&group_id) {
            let GroupDetails { summary, members, provisionally_marked_device_ids, .. } =
                self.client.get_group(group_id)?;
            let members = members.into_iter().map(|it| (it.user_id, it.device_ids)).collect();
            self.names.insert(
                group_id,
                Names { group: summary.name, members, provisionally_marked_device_ids },
            );
        }
        let names = &self.names[&group_id];
        let mut heading = format!(
            "{}  {} {}",
            format_time(&self.time_zone, message.sent_at_ms),
            abbreviate_id(message.author_user_id),
            message.author_name,
        );
        heading += match names.members.get(&message.author_user_id) {
            None => " (former member)",
            Some(device_ids) if !device_ids.contains(&message.author_device_id) => {
                " (revoked device)"
            }
            Some(_) => "",
        };
        if self.shows_group {
            heading += &format!(" in {}", names.group);
        }
        let placeholder = match message.retraction {
            Some(_) => "",
            None if message.is_content_missing => {
                "(erased for a retraction that no longer counts; requested again)"
            }
            None => "(content of an unknown type)",
        };
        let text = message.text.as_deref().unwrap_or(placeholder);
        let is_provisional =
            names.provisionally_marked_device_ids.contains(&message.author_device_id);
        let remarks = list_remarks(message, is_provisional)
            .chain(self.describe_correction(message))
            .chain(self.shows_ids.then(|| format!("event {}", message.event_id)))
            .chain(self.list_missing_recipients(group_id, message)?);
        let remarks = remarks.map(|remark| format!("  [{remark}]"));
        let text_lines = text.lines().map(|line| format!("    {line}"));
        Ok([heading].into_iter().chain(remarks).chain(text_lines).collect())
    }

    fn describe_correction(&self, message: &Message) -> Option<String> {
        let correction = message.retraction.as_ref().or(message.edit.as_ref())?;
        let time = format_time(&self.time_zone, correction.sent_at_ms);
        Some(match message.retraction {
            None => format!("edited {time}"),
            Some(_) => {
                format!(
                    "retracted {time} by {} {}",
                    abbreviate_id(correction.user_id),
                    correction.name
                )
            }
        })
    }

    /// The sender of an urgent message must reach these members in another way.
    fn list_missing_recipients(
        &self,
        group_id: GroupId,
        message: &Message,
    ) -> Result<Vec<String>, Error> {
        let recipient_count = message.recipient_count.unwrap_or(0) as usize;
        if !message.urgent || message.acknowledged_by.len() >= recipient_count {
            return Ok(Vec::new());
        }
        let recipients = self.client.list_recipients(group_id, message.event_id)?.into_iter();
        let missing = recipients.filter(|user| user.is_member && !user.is_acknowledged);
        Ok(Vec::from_iter(missing.map(|user| {
            format!("not yet delivered to {} {}", abbreviate_id(user.user_id), user.name)
        })))
    }
}

/// Formats another device's clock, which can have any value.
pub fn format_time(time_zone: &TimeZone, unix_milliseconds: u64) -> String {
    let time = (i64::try_from(unix_milliseconds).ok())
        .and_then(|milliseconds| Timestamp::from_millisecond(milliseconds).ok());
    time.map_or("(invalid time)".to_owned(), |time| {
        time_zone.to_datetime(time).strftime("%F %T").to_string()
    })
}

/// Omits the decimals that the accuracy does not support.
pub fn format_location(Location { latitude, longitude, accuracy_meters }: Location) -> String {
    let Some(meters) = accuracy_meters else {
        // Minutes and seconds convert to numbers such as 23.810000000000002.
        let round_degrees = |degrees: f64| (degrees * 1e7).round() / 1e7;
        return format!("at {}, {}", round_degrees(latitude), round_degrees(longitude));
    };
    // The fifth decimal of a degree is about one meter.
    let decimal_count = 5usize.saturating_sub(meters.max(1).ilog10() as usize);
    format!("at {latitude:.decimal_count$}, {longitude:.decimal_count$} ± {meters} m")
}

fn list_remarks(message: &Message, is_provisional: bool) -> impl Iterator<Item = String> {
    let Message { urgent, after_removal, follows_gap, parent, location, attachment, .. } = message;
    let remarks = [
        urgent.then(|| "urgent".to_owned()),
        message.has_urgent_mark.then(|| format!("not dismissed: {}", message.event_id)),
        after_removal.then(|| "may have been sent after the author's removal".to_owned()),
        (*after_removal && is_provisional)
            .then(|| "that can change when an admin connects".to_owned()),
        message.sealed_unsynced.then(|| UNSYNCED_REMARK.to_owned()),
        follows_gap.then(|| "an earlier message of this author is missing".to_owned()),
        parent.map(|parent| format!("reply to {parent}")),
        location.map(format_location),
        attachment.as_ref().map(|file| {
            format!("file of {} bytes in {}: {}", file.size, message.event_id, file.name)
        }),
        (!message.acknowledged_by.is_empty()).then(|| {
            let users = message.acknowledged_by.iter().map(|id| abbreviate_id(id).to_string());
            format!("delivered to {}", users.collect::<Vec<_>>().join(", "))
        }),
    ];
    remarks.into_iter().flatten()
}
