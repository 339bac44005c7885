//! A blocking client with one method per route of the HTTP API.

mod administration;
mod attention;
mod compositions;
mod corrections;
mod enrollment;
mod files;
mod invitees;
mod reading;
mod record;
mod sealing;
mod storage;
mod store_lock;
mod transport;
mod wait;

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use hoska_device::model::*;
use hoska_device::sync::Connectivity;
use hoska_device::transfer::ImportReport;
use serde::de::DeserializeOwned;
use ureq::http::{Method, header};
use ureq::{BodyReader, SendBody};

use self::transport::{Transport, describe_invalid_response, parse_json, parse_response};
use crate::Error;
use crate::api::devices::{DeviceList, DeviceName, LinkRequest, LinkResponse, PowerMode};
use crate::api::events::{EventStatus, MissingList};
use crate::api::feed::{EVENT_STREAM_TYPE, FeedItem, FeedPage};
use crate::api::groups::{AffectedGroups, CreatedGroup, GroupList, NewMembers};
use crate::api::messages::{MessageBatch, SentBatch, SentMessage};
use crate::api::operations::OperationList;
use crate::api::transfer::{BackupRequest, ExportRequest, NDJSON_TYPE, SEQUENCE_HEADER};
use crate::endpoint::Endpoint;

/// Each page sorts an epoch of about 500 messages again, and keeps the device from its other work.
const STREAMED_PAGE_LENGTH: usize = 2000;

/// The JSON of a page of messages.
pub struct EncodedPage(Vec<u8>);

impl EncodedPage {
    /// Returns its messages.
    pub fn parse_messages(&self) -> Result<Vec<Message>, Error> {
        Ok(parse_json::<MessagePage>(&self.0)?.messages)
    }
}

fn build_messages_path(
    group_id: GroupId,
    query: &MessageQuery,
    limit: usize,
) -> Result<String, Error> {
    let query = serde_urlencoded::to_string(query).map_err(Error::invalid_argument)?;
    Ok(format!("/v1/groups/{group_id}/messages?limit={limit}&{query}"))
}

/// Calls one device. Clones share a pool of connections.
#[derive(Clone)]
pub struct Client(Transport);

/// An export that is being downloaded.
pub struct Export {
    /// The `after` of the next incremental export.
    pub sequence: Sequence,
    /// The NDJSON. Reading fails if the device stops before the end.
    pub reader: BodyReader<'static>,
}

impl Client {
    /// Creates a client. It connects on the first call.
    pub fn new(endpoint: Endpoint) -> Self {
        Self(Transport::new(endpoint))
    }

    /// Returns the URL and the token.
    pub fn endpoint(&self) -> &Endpoint {
        &self.0.endpoint
    }

    /// Returns who the device is.
    pub fn get_identity(&self) -> Result<Identity, Error> {
        self.0.get("/v1/me")
    }

    /// Returns the connections to relays and the progress of catch-up.
    pub fn get_connectivity(&self) -> Result<Connectivity, Error> {
        self.0.get("/v1/connectivity")
    }

    /// Lists the user's devices.
    pub fn list_devices(&self) -> Result<Vec<LinkedDevice>, Error> {
        Ok(self.0.get::<DeviceList>("/v1/devices")?.devices)
    }

    /// Links a device.
    pub fn link_device(&self, link_request: String) -> Result<DeviceId, Error> {
        self.link_named_device(&LinkRequest { link_request, name: None })
    }

    /// Links a device, and names it if `request` has a name.
    pub fn link_named_device(&self, request: &LinkRequest) -> Result<DeviceId, Error> {
        Ok(self.0.post::<LinkResponse>("/v1/devices", request)?.device_id)
    }

    /// Enters or leaves low-power mode.
    pub fn set_low_power(&self, is_low_power: bool) -> Result<(), Error> {
        self.0.send_json(Method::PUT, "/v1/power-mode", &PowerMode { is_low_power }).map(drop)
    }

    /// Names one of the user's devices.
    pub fn rename_device(&self, device_id: DeviceId, name: String) -> Result<(), Error> {
        let path = format!("/v1/devices/{device_id}/name");
        self.0.send_json(Method::PUT, &path, &DeviceName { name }).map(drop)
    }

    /// Revokes a sibling in every group.
    pub fn revoke_device(&self, device_id: DeviceId) -> Result<(), Error> {
        self.0.delete(&format!("/v1/devices/{device_id}")).map(drop)
    }

    /// Creates a group.
    pub fn create_group(&self, group: &NewGroup) -> Result<GroupId, Error> {
        Ok(self.0.post::<CreatedGroup>("/v1/groups", group)?.group_id)
    }

    /// Lists groups.
    pub fn list_groups(&self) -> Result<Vec<GroupSummary>, Error> {
        Ok(self.0.get::<GroupList>("/v1/groups")?.groups)
    }

    /// Returns a group.
    pub fn get_group(&self, group_id: GroupId) -> Result<GroupDetails, Error> {
        self.0.get(&format!("/v1/groups/{group_id}"))
    }

    /// Adds members in one event.
    pub fn add_members(
        &self,
        group_id: GroupId,
        contacts: Vec<String>,
        role: Role,
    ) -> Result<(), Error> {
        let path = format!("/v1/groups/{group_id}/members");
        self.0.send_json(Method::POST, &path, &NewMembers { contacts, role: Some(role) }).map(drop)
    }

    /// Removes a member or leaves. With `recovery_key`, a creator's leave cannot be undone.
    pub fn remove_member(
        &self,
        group_id: GroupId,
        user_id: UserId,
        recovery_key: Option<String>,
    ) -> Result<(), Error> {
        let path = format!("/v1/groups/{group_id}/members/{user_id}");
        let options = LeaveOptions { recovery_key, ..LeaveOptions::default() };
        self.0.send_json(Method::DELETE, &path, &options).map(drop)
    }

    /// Removes a user from every group in which the caller may, and returns those groups.
    pub fn remove_user(&self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        Ok(self.remove_user_everywhere(user_id)?.group_ids)
    }

    /// Like [`Self::remove_user`], and also returns the groups in which the user stays.
    pub fn remove_user_everywhere(&self, user_id: UserId) -> Result<AffectedGroups, Error> {
        parse_response(self.0.delete(&format!("/v1/users/{user_id}/memberships"))?)
    }

    /// Sends a message.
    pub fn send_message(
        &self,
        group_id: GroupId,
        message: &NewMessage,
    ) -> Result<OperationId, Error> {
        let path = format!("/v1/groups/{group_id}/messages");
        Ok(self.0.post::<SentMessage>(&path, message)?.operation_id)
    }

    /// Sends all of `messages` or none.
    pub fn send_batch(
        &self,
        group_id: GroupId,
        messages: Vec<NewMessage>,
    ) -> Result<Vec<OperationId>, Error> {
        let path = format!("/v1/groups/{group_id}/messages/batch");
        Ok(self.0.post::<SentBatch>(&path, &MessageBatch { messages })?.operation_ids)
    }

    /// Returns a send.
    pub fn get_operation(&self, operation_id: OperationId) -> Result<Operation, Error> {
        self.0.get(&format!("/v1/operations/{operation_id}"))
    }

    /// Cancels a queued send, or deletes a failed one.
    pub fn discard_operation(&self, operation_id: OperationId) -> Result<(), Error> {
        self.0.delete(&format!("/v1/operations/{operation_id}")).map(drop)
    }

    /// Lists a group's queued, sealed and failed sends, oldest first.
    pub fn list_unsaved_operations(&self, group_id: GroupId) -> Result<Vec<Operation>, Error> {
        Ok(self.0.get::<OperationList>(&format!("/v1/groups/{group_id}/operations"))?.operations)
    }

    /// Lists messages in display order. `cursor` is the `next_cursor` of the previous page.
    pub fn list_messages(
        &self,
        group_id: GroupId,
        cursor: Option<&str>,
        order: Order,
        limit: usize,
    ) -> Result<MessagePage, Error> {
        let cursor = cursor.map(str::to_owned);
        let query = MessageQuery { cursor, order, ..MessageQuery::default() };
        self.query_messages(group_id, &query, limit)
    }

    /// Lists the messages that `query` selects.
    pub fn query_messages(
        &self,
        group_id: GroupId,
        query: &MessageQuery,
        limit: usize,
    ) -> Result<MessagePage, Error> {
        self.0.get(&build_messages_path(group_id, query, limit)?)
    }

    /// Iterates over all pages of the messages that `query` selects.
    pub fn iter_message_pages(
        &self,
        group_id: GroupId,
        query: MessageQuery,
    ) -> impl Iterator<Item = Result<Vec<Message>, Error>> {
        self.iter_encoded_pages(group_id, query).map(|page| page?.parse_messages())
    }

    /// Like [`Self::iter_message_pages`], for a caller that parses the pages on another thread.
    pub fn iter_encoded_pages(
        &self,
        group_id: GroupId,
        mut query: MessageQuery,
    ) -> impl Iterator<Item = Result<EncodedPage, Error>> {
        #[derive(serde::Deserialize)]
        struct Continuation {
            next_cursor: Option<String>,
        }
        let mut next_cursor = Some(query.cursor.take().unwrap_or_default());
        std::iter::from_fn(move || {
            query.cursor = Some(next_cursor.take()?);
            let path = build_messages_path(group_id, &query, STREAMED_PAGE_LENGTH);
            Some(path.and_then(|path| self.0.get_bytes(&path)).and_then(|json| {
                next_cursor = parse_json::<Continuation>(&json)?.next_cursor;
                Ok(EncodedPage(json))
            }))
        })
    }

    /// Lists all messages of a group from the oldest.
    pub fn list_all_messages(&self, group_id: GroupId) -> Result<Vec<Message>, Error> {
        Ok(self
            .iter_message_pages(group_id, MessageQuery::default())
            .collect::<Result<Vec<_>, _>>()?
            .concat())
    }

    /// Returns one message.
    pub fn get_message(&self, group_id: GroupId, event_id: EventId) -> Result<Message, Error> {
        self.0.get(&format!("/v1/groups/{group_id}/messages/{event_id}"))
    }

    /// Reads up to `limit` entries of the feed after `after`.
    pub fn read_feed(&self, after: Sequence, limit: usize) -> Result<Vec<FeedEntry>, Error> {
        let page: FeedPage = self.0.get(&format!("/v1/feed?after={after}&limit={limit}"))?;
        Ok(page.entries.into_iter().map(|item| item.entry).collect())
    }

    /// Reads the feed from its start to its current end.
    pub fn read_whole_feed(&self) -> Result<Vec<FeedEntry>, Error> {
        let mut entries: Vec<FeedEntry> = Vec::new();
        loop {
            let page =
                self.read_feed(entries.last().map_or(0, |it| it.sequence), MAX_PAGE_LENGTH)?;
            if page.is_empty() {
                return Ok(entries);
            }
            entries.extend(page);
        }
    }

    /// Iterates over the feed after `after`, blocking for new entries until the device stops.
    pub fn follow_feed(
        &self,
        after: Sequence,
    ) -> Result<impl Iterator<Item = Result<FeedEntry, Error>> + use<>, Error> {
        self.open_stream(format!("/v1/feed?after={after}"))
    }

    /// Like [`Client::follow_feed`], with the content of each applied message.
    pub fn follow_messages(
        &self,
        after: Sequence,
    ) -> Result<impl Iterator<Item = Result<FeedItem, Error>> + use<>, Error> {
        self.open_stream(format!("/v1/feed?after={after}&messages=true"))
    }

    fn open_stream<T: DeserializeOwned>(
        &self,
        path: String,
    ) -> Result<impl Iterator<Item = Result<T, Error>> + use<T>, Error> {
        let request = self.0.build_request(Method::GET, &path);
        let response =
            self.0.send_request(request.header(header::ACCEPT, EVENT_STREAM_TYPE), ())?;
        let lines = BufReader::with_capacity(64 << 10, response.into_body().into_reader()).lines();
        Ok(lines.filter_map(|line| match line {
            Ok(line) => {
                let data = line.strip_prefix("data:")?;
                Some(serde_json::from_str(data).map_err(describe_invalid_response))
            }
            Err(error) => Some(Err(describe_invalid_response(error))),
        }))
    }

    /// Returns the state of a received event.
    pub fn get_event_state(&self, event_id: EventId) -> Result<EventState, Error> {
        Ok(self.0.get::<EventStatus>(&format!("/v1/events/{event_id}"))?.state)
    }

    /// Counts events by state, and outstanding work.
    pub fn get_status(&self) -> Result<Status, Error> {
        self.0.get("/v1/status")
    }

    /// Lists what held events wait for.
    pub fn list_missing(&self, limit: usize) -> Result<Vec<Missing>, Error> {
        Ok(self.0.get::<MissingList>(&format!("/v1/held?limit={limit}"))?.missing)
    }

    /// Seals queued drafts, and exports held events and the events of the feed after `after`.
    pub fn export_events(&self, after: Sequence) -> Result<Export, Error> {
        self.start_export(&ExportRequest { after, checksums: false })
    }

    /// Like [`Client::export_events`], with the checksums that a file needs.
    pub fn export_file(&self, after: Sequence) -> Result<Export, Error> {
        self.start_export(&ExportRequest { after, checksums: true })
    }

    fn start_export(&self, request: &ExportRequest) -> Result<Export, Error> {
        let response = self.0.send_json(Method::POST, "/v1/export", request)?;
        let sequence = (response.headers().get(SEQUENCE_HEADER))
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .ok_or_else(|| describe_invalid_response(format_args!("no {SEQUENCE_HEADER}")))?;
        Ok(Export { sequence, reader: response.into_body().into_reader() })
    }

    /// Returns the lines of [`Client::export_events`], without their line feeds.
    pub fn export_lines(&self, after: Sequence) -> Result<Vec<String>, Error> {
        let lines = BufReader::new(self.export_events(after)?.reader).lines();
        lines.collect::<Result<_, _>>().map_err(describe_invalid_response)
    }

    /// Imports NDJSON, and returns once its events are durable.
    pub fn import_events(&self, mut reader: impl Read) -> Result<ImportReport, Error> {
        let request = self.0.build_request(Method::POST, "/v1/import");
        let request = request.header(header::CONTENT_TYPE, NDJSON_TYPE);
        parse_response(self.0.send_request(request, SendBody::from_reader(&mut reader))?)
    }

    /// Writes a backup into `directory`, encrypted to `passphrase` or else to the recovery key.
    pub fn create_backup(&self, directory: &Path, passphrase: Option<String>) -> Result<(), Error> {
        let directory = std::path::absolute(directory).map_err(Error::for_path(directory))?;
        self.0
            .without_read_timeout()
            .send_json(Method::POST, "/v1/backup", &BackupRequest { directory, passphrase })
            .map(drop)
    }
}
