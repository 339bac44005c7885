//! Shorthands for calls that a test expects to succeed.

use hoska::client::Client;
use hoska::verify::check_feed;
use hoska_device::model::*;
use hoska_device::transfer::{ImportReport, decode_line};

use super::{TIMEOUT, wait_until};

/// What every device of a group must agree on, per message: ID, author, text and parent.
pub type History = Vec<(EventId, UserId, Option<String>, Option<EventId>)>;

pub trait DeviceExt {
    fn get_contact(&self) -> String;
    fn get_user_id(&self) -> UserId;
    fn get_device_id(&self) -> DeviceId;
    fn create_group_with(&self, name: &str, members: &[&Client]) -> GroupId;
    /// Lists the names of the live members, sorted.
    fn list_member_names(&self, group_id: GroupId) -> Vec<String>;
    fn send_text(&self, group_id: GroupId, text: &str) -> OperationId;
    /// Sends a queued or failed text again, as a user must after a restore.
    fn resend_draft(&self, operation_id: OperationId);
    /// Seals queued drafts, as an offline device does only when it exports.
    fn seal_drafts(&self);
    fn import_lines(&self, lines: &[String]) -> ImportReport;
    /// Imports everything that `source` has, and waits for the cascade.
    fn import_from(&self, source: &Client) -> Status;
    fn wait_for_cascade(&self) -> Status;
    fn wait_until_all_saved(&self);
    fn wait_for_edge(&self) -> RelayId;
    fn wait_for_text(&self, group_id: GroupId, text: &str);
    fn get_history(&self, group_id: GroupId) -> History;
    fn list_texts(&self, group_id: GroupId) -> Vec<String>;
    /// Checks the order of the feed, and that the status agrees with it. The device must be idle.
    fn read_checked_feed(&self) -> Vec<FeedEntry>;
}

impl DeviceExt for Client {
    fn get_contact(&self) -> String {
        self.get_identity().unwrap().contact.unwrap()
    }

    fn get_user_id(&self) -> UserId {
        self.get_identity().unwrap().user_id.unwrap()
    }

    fn get_device_id(&self) -> DeviceId {
        self.get_identity().unwrap().device_id
    }

    fn create_group_with(&self, name: &str, members: &[&Client]) -> GroupId {
        let contacts = members.iter().map(|member| member.get_contact()).collect();
        self.create_group(&NewGroup { name: name.to_owned(), contacts, ..NewGroup::default() })
            .unwrap()
    }

    fn list_member_names(&self, group_id: GroupId) -> Vec<String> {
        let members = self.get_group(group_id).unwrap().members;
        let mut names: Vec<_> = members.into_iter().map(|member| member.name).collect();
        names.sort();
        names
    }

    fn send_text(&self, group_id: GroupId, text: &str) -> OperationId {
        self.send_message(group_id, &build_message(text)).unwrap()
    }

    fn resend_draft(&self, operation_id: OperationId) {
        let group_id = self.get_operation(operation_id).unwrap().group_id;
        let fields = self.edit_operation(operation_id, None).unwrap().fields;
        self.send_composition(group_id, &CompositionSend { fields, ..Default::default() }).unwrap();
    }

    fn seal_drafts(&self) {
        self.export_lines(self.get_status().unwrap().sequence).unwrap();
    }

    fn import_lines(&self, lines: &[String]) -> ImportReport {
        self.import_events(lines.join("\n").as_bytes()).unwrap()
    }

    fn import_from(&self, source: &Client) -> Status {
        let report = self.import_events(source.export_events(0).unwrap().reader).unwrap();
        assert_eq!(report.counts.invalid, 0, "{report:?}");
        self.wait_for_cascade()
    }

    #[track_caller]
    fn wait_for_cascade(&self) -> Status {
        self.wait_for_status("pending is 0", TIMEOUT, |status| status.pending == 0).unwrap()
    }

    #[track_caller]
    fn wait_until_all_saved(&self) {
        self.wait_for_status("unsaved is 0", TIMEOUT, |status| status.unsaved == 0).unwrap();
    }

    #[track_caller]
    fn wait_for_edge(&self) -> RelayId {
        let get_edge = || Ok(self.get_connectivity()?.edge);
        hoska::poll::wait_until("the device has an edge", TIMEOUT, get_edge).unwrap()
    }

    #[track_caller]
    fn wait_for_text(&self, group_id: GroupId, text: &str) {
        self.wait_for_membership(group_id, true, TIMEOUT).unwrap();
        wait_until(&format!("the device shows {text:?}"), || {
            self.list_texts(group_id).iter().any(|shown| shown == text)
        });
    }

    fn get_history(&self, group_id: GroupId) -> History {
        let messages = self.list_all_messages(group_id).unwrap().into_iter();
        messages.map(|it| (it.event_id, it.author_user_id, it.text, it.parent)).collect()
    }

    fn list_texts(&self, group_id: GroupId) -> Vec<String> {
        self.list_all_messages(group_id).unwrap().into_iter().filter_map(|it| it.text).collect()
    }

    #[track_caller]
    fn read_checked_feed(&self) -> Vec<FeedEntry> {
        let status = self.get_status().unwrap();
        let mut feed = self.read_whole_feed().unwrap();
        check_feed(&feed).unwrap();
        feed.retain(|entry| entry.sequence <= status.sequence);
        let applied_count = feed.iter().filter(|entry| entry.change == Change::Applied).count();
        assert_eq!((status.applied, status.rejected), (applied_count as u64, 0));
        feed
    }
}

pub fn build_message(text: impl Into<String>) -> NewMessage {
    NewMessage { text: text.into(), ..NewMessage::default() }
}

pub fn get_line_id(line: &str) -> EventId {
    decode_line(line.as_bytes()).unwrap().id()
}

/// Lists the events of one kind that a feed has applied.
pub fn list_applied(feed: &[FeedEntry], kind: EventKind) -> Vec<EventId> {
    let entries = feed.iter().filter(|entry| entry.change == Change::Applied && entry.kind == kind);
    entries.map(|entry| entry.event_id).collect()
}
