//! The engine: every operation of a device, on its store alone.
#![allow(unused_variables, clippy::todo)]

use std::path::Path;
use std::time::{Duration, SystemTime};

use hoska_wire::{Class, Digest, Envelope, Epoch, Network, ShortId, SignedDirectory, Topic};
use rand::rngs::StdRng;

use crate::Error;
use crate::model::*;
use crate::replica::*;

/// The sources of nondeterminism, which a simulator replaces.
pub struct Environment {
    /// Generates keys and nonces.
    pub rng: StdRng,
    /// Labels sent messages with a time. Nothing else depends on it.
    pub clock: Box<dyn Fn() -> SystemTime + Send>,
}

impl Default for Environment {
    fn default() -> Self {
        Self { rng: rand::make_rng(), clock: Box::new(SystemTime::now) }
    }
}

/// A device without its network. Every method that writes is atomic and durable.
pub struct Engine;

/// A position in an export.
#[derive(Clone, Copy, Debug)]
pub struct ExportCursor;

impl Engine {
    /// Creates a store in `directory` with a new user. Returns the recovery key, which is not stored.
    pub fn create_user(
        directory: &Path,
        network: Network,
        name: &str,
        environment: Environment,
    ) -> Result<(Self, String), Error> {
        todo!()
    }
    /// Creates a store with a device that waits to be linked.
    pub fn create_unlinked(
        directory: &Path,
        network: Network,
        environment: Environment,
    ) -> Result<Self, Error> {
        todo!()
    }
    /// Creates a store with a new device of the user that owns `recovery_key`.
    pub fn recover_user(
        directory: &Path,
        network: Network,
        recovery_key: &str,
        environment: Environment,
    ) -> Result<Self, Error> {
        todo!()
    }
    /// Opens a store and locks it against other processes.
    pub fn open(directory: &Path, environment: Environment) -> Result<Self, Error> {
        todo!()
    }
    /// Copies the store into `directory`, where [`Engine::open`] restores it.
    pub fn create_backup(&mut self, directory: &Path) -> Result<(), Error> {
        todo!()
    }

    /// Returns whether a cascade or sealable drafts remain. It does no I/O.
    pub fn has_pending_work(&self) -> bool {
        todo!()
    }
    /// Commits one bounded batch of pending work.
    pub fn run_pending_work(&mut self) -> Result<(), Error> {
        todo!()
    }
    /// Returns the sequence of the last durable feed entry. It does no I/O.
    pub fn get_feed_sequence(&self) -> Sequence {
        todo!()
    }

    /// Returns who this device is.
    pub fn get_identity(&mut self) -> Result<Identity, Error> {
        todo!()
    }
    /// Lists the user's devices.
    pub fn list_devices(&mut self) -> Result<Vec<LinkedDevice>, Error> {
        todo!()
    }
    /// Links a device.
    pub fn link_device(&mut self, link_request: &str) -> Result<DeviceId, Error> {
        todo!()
    }
    /// Revokes a sibling in every group.
    pub fn revoke_device(&mut self, device_id: DeviceId) -> Result<(), Error> {
        todo!()
    }

    /// Creates a group.
    pub fn create_group(&mut self, group: &NewGroup) -> Result<GroupId, Error> {
        todo!()
    }
    /// Lists groups.
    pub fn list_groups(&mut self) -> Result<Vec<GroupSummary>, Error> {
        todo!()
    }
    /// Returns a group.
    pub fn get_group(&mut self, group_id: GroupId) -> Result<GroupDetails, Error> {
        todo!()
    }
    /// Adds members in one event.
    pub fn add_members(
        &mut self,
        group_id: GroupId,
        contacts: &[String],
        role: Role,
    ) -> Result<(), Error> {
        todo!()
    }
    /// Removes a member or leaves. Only a group's creator needs `recovery_key`, to leave.
    pub fn remove_member(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        recovery_key: Option<&str>,
    ) -> Result<(), Error> {
        todo!()
    }
    /// Removes a user from every group in which this user may, and returns those groups.
    pub fn remove_user(&mut self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        todo!()
    }

    /// Sends messages.
    pub fn send_messages(
        &mut self,
        group_id: GroupId,
        messages: Vec<NewMessage>,
    ) -> Result<Vec<OperationId>, Error> {
        todo!()
    }
    /// Returns a send.
    pub fn get_operation(&mut self, operation_id: OperationId) -> Result<Operation, Error> {
        todo!()
    }
    /// Lists a group's queued, sealed and failed sends, oldest first.
    pub fn list_unsaved_operations(
        &mut self,
        group_id: GroupId,
        limit: usize,
    ) -> Result<Vec<Operation>, Error> {
        todo!()
    }

    /// Lists messages in display order.
    pub fn list_messages(
        &mut self,
        group_id: GroupId,
        cursor: Option<&str>,
        order: Order,
        limit: usize,
    ) -> Result<MessagePage, Error> {
        todo!()
    }
    /// Returns one message.
    pub fn get_message(&mut self, group_id: GroupId, event_id: EventId) -> Result<Message, Error> {
        todo!()
    }
    /// Reads the feed.
    pub fn read_feed(&mut self, after: Sequence, limit: usize) -> Result<Vec<FeedEntry>, Error> {
        todo!()
    }
    /// Returns the state of an event.
    pub fn get_event_state(&mut self, event_id: EventId) -> Result<EventState, Error> {
        todo!()
    }
    /// Returns counts.
    pub fn get_status(&mut self) -> Result<Status, Error> {
        todo!()
    }
    /// Lists what held events wait for.
    pub fn list_missing(&mut self, limit: usize) -> Result<Vec<Missing>, Error> {
        todo!()
    }

    /// Seals every queued draft, and starts an export of held events and of the feed after `after`.
    pub fn start_export(&mut self, after: Sequence) -> Result<ExportCursor, Error> {
        todo!()
    }
    /// Reads the next page of an export, which is empty at the end.
    pub fn read_export(&mut self, cursor: &mut ExportCursor) -> Result<Vec<Envelope>, Error> {
        todo!()
    }
    /// Stores events from a file or another device in one commit. `invalid` is always 0.
    pub fn import(&mut self, envelopes: Vec<Envelope>) -> Result<ImportCounts, Error> {
        todo!()
    }
}

impl Replica for Engine {
    fn get_network(&self) -> &Network {
        todo!()
    }
    fn get_inbox(&self) -> Topic {
        todo!()
    }
    fn update_directory(&mut self, directory: SignedDirectory) -> Result<bool, Error> {
        todo!()
    }
    fn take_changes(&mut self) -> Changes {
        todo!()
    }
    fn list_topics(&mut self) -> Result<Vec<TopicInterest>, Error> {
        todo!()
    }
    fn finish_carrying(&mut self, topic: Topic) -> Result<(), Error> {
        todo!()
    }
    fn set_control_synced(&mut self, topic: Topic, is_synced: bool) {
        todo!()
    }
    fn list_digests(&mut self, topic: Topic, class: Class) -> Result<Vec<(Epoch, Digest)>, Error> {
        todo!()
    }
    fn list_ids(
        &mut self,
        topic: Topic,
        class: Class,
        epoch: Epoch,
    ) -> Result<Vec<EventId>, Error> {
        todo!()
    }
    fn filter_unknown(&mut self, ids: Vec<ShortId>) -> Result<Vec<ShortId>, Error> {
        todo!()
    }
    fn load_envelopes(&mut self, ids: &[EventId]) -> Result<Vec<Envelope>, Error> {
        todo!()
    }
    fn receive(&mut self, envelopes: Vec<Envelope>) -> Result<(), Error> {
        todo!()
    }
    fn list_uploads(
        &mut self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Upload>, Error> {
        todo!()
    }
    fn record_uploads(&mut self, reports: &[UploadReport]) -> Result<(), Error> {
        todo!()
    }
    fn get_request_delay(&self) -> Option<Duration> {
        todo!()
    }
    fn poll_requests(&mut self, elapsed: Duration) -> Result<Vec<Request>, Error> {
        todo!()
    }
    fn handle_broadcast(&mut self, topic: Topic, payload: &[u8]) -> Result<(), Error> {
        todo!()
    }
}
