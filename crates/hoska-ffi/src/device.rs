//! A running device.

use std::path::Path;

use hoska_device::model::*;
use hoska_device::sync::Connectivity;
use hoska_device::{DeviceOptions, Engine, Error, LanOptions};

use crate::error::HoskaError;
use crate::store_lock::{StoreSecret, build_environment};
use crate::types::Download;

/// A running device with its own thread. A write is durable when its method returns. A cancelled
/// call may still take effect.
#[derive(uniffi::Object)]
pub struct Device(pub(crate) hoska_device::Device);

impl Device {
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, HoskaError> {
        Ok(self.0.call(operation).await?)
    }
}

#[uniffi::export]
impl Device {
    /// Opens and locks the store in `directory`, and connects to relays unless `offline` is set.
    /// With `lan`, it also synchronizes directly with other devices. A locked store needs its `secret`.
    #[uniffi::constructor(default(offline = false, lan = None, secret = None))]
    fn new(
        directory: &str,
        offline: bool,
        lan: Option<LanOptions>,
        secret: Option<StoreSecret>,
    ) -> Result<Self, HoskaError> {
        for address in lan.iter().flat_map(|lan| &lan.peer_addresses) {
            hoska_wire::address::check_address(address)
                .map_err(|error| HoskaError::InvalidArgument(format!("peer_addresses: {error}")))?;
        }
        let engine = Engine::open(Path::new(directory), build_environment(secret)?)?;
        let options =
            DeviceOptions { offline, lan: lan.unwrap_or_default(), ..DeviceOptions::default() };
        Ok(Self(hoska_device::Device::start(engine, options)?))
    }

    /// Completes the queued calls, closes the connections and unlocks the store.
    async fn shutdown(&self) {
        self.0.shutdown().await;
    }

    /// Returns the connections to relays and the progress of catch-up.
    fn get_connectivity(&self) -> Connectivity {
        self.0.get_connectivity()
    }

    /// Checks only one of the two idle connections every few seconds. Turn it on when the
    /// application enters the background, and off when it returns.
    async fn set_low_power(&self, is_low_power: bool) -> Result<(), HoskaError> {
        Ok(self.0.set_low_power(is_low_power).await?)
    }

    /// Returns who this device is.
    async fn get_identity(&self) -> Result<Identity, HoskaError> {
        self.call(Engine::get_identity).await
    }

    /// Lists the user's devices, revoked ones included.
    async fn list_devices(&self) -> Result<Vec<LinkedDevice>, HoskaError> {
        self.call(Engine::list_devices).await
    }

    /// Links a device to the user and admits it to every group.
    #[uniffi::method(default(name = None))]
    async fn link_device(
        &self,
        link_request: String,
        name: Option<String>,
    ) -> Result<DeviceId, HoskaError> {
        Ok(self.0.link_device(link_request, name).await?)
    }

    /// Names one of the user's devices. A device can name itself before it is linked.
    async fn rename_device(&self, device_id: DeviceId, name: String) -> Result<(), HoskaError> {
        self.call(move |engine| engine.rename_device(device_id, &name)).await
    }

    /// Revokes a sibling device in every group.
    async fn revoke_device(&self, device_id: DeviceId) -> Result<(), HoskaError> {
        Ok(self.0.revoke_device(device_id).await?)
    }

    /// Creates a group. The invited devices join without further calls.
    async fn create_group(&self, group: NewGroup) -> Result<GroupId, HoskaError> {
        Ok(self.0.create_group(group).await?)
    }

    /// Lists the groups in which the user is or was a member.
    async fn list_groups(&self) -> Result<Vec<GroupSummary>, HoskaError> {
        self.call(Engine::list_groups).await
    }

    /// Returns a group with its live members.
    async fn get_group(&self, group_id: GroupId) -> Result<GroupDetails, HoskaError> {
        self.call(move |engine| engine.get_group(group_id)).await
    }

    /// Adds members in one membership event.
    async fn add_members(
        &self,
        group_id: GroupId,
        contacts: Vec<String>,
        role: Role,
    ) -> Result<(), HoskaError> {
        Ok(self.0.add_members(group_id, contacts, role).await?)
    }

    /// Removes a member or a dropped user, or leaves. With `recovery_key`, a creator's leave cannot be
    /// undone.
    #[uniffi::method(default(recovery_key = None))]
    async fn remove_member(
        &self,
        group_id: GroupId,
        user_id: UserId,
        recovery_key: Option<String>,
    ) -> Result<(), HoskaError> {
        if self.call(Engine::get_identity).await?.user_id == Some(user_id) {
            let options = LeaveOptions { recovery_key, ..LeaveOptions::default() };
            return Ok(self.0.leave_group(group_id, options).await?);
        }
        Ok(self.0.remove_member(group_id, user_id).await?)
    }

    /// Removes a user from every group in which this user may, and returns those groups.
    async fn remove_user(&self, user_id: UserId) -> Result<Vec<GroupId>, HoskaError> {
        Ok(self.0.remove_user(user_id).await?)
    }

    /// Sends a message, with or without a connection.
    async fn send_message(
        &self,
        group_id: GroupId,
        message: NewMessage,
    ) -> Result<OperationId, HoskaError> {
        Ok(self.send_messages(group_id, vec![message]).await?[0])
    }

    /// Sends all of `messages` or none.
    async fn send_messages(
        &self,
        group_id: GroupId,
        messages: Vec<NewMessage>,
    ) -> Result<Vec<OperationId>, HoskaError> {
        self.call(move |engine| engine.send_messages(group_id, messages)).await
    }

    /// Sends a file of up to 16 MiB, with `message` as its caption. A photo or video loses its
    /// location and other metadata unless `keep_metadata` is set.
    #[uniffi::method(default(keep_metadata = false))]
    async fn send_file(
        &self,
        group_id: GroupId,
        message: NewMessage,
        name: String,
        media_type: String,
        content: Vec<u8>,
        keep_metadata: bool,
    ) -> Result<OperationId, HoskaError> {
        let file = NewFile { name, media_type, bytes: content.into() };
        let send = if keep_metadata { Engine::send_original_file } else { Engine::send_file };
        self.call(move |engine| send(engine, group_id, message, file)).await
    }

    /// Returns the progress of a send.
    async fn get_operation(&self, operation_id: OperationId) -> Result<Operation, HoskaError> {
        self.call(move |engine| engine.get_operation(operation_id)).await
    }

    /// Lists a group's queued, sealed and failed sends, oldest first.
    #[uniffi::method(default(limit = 1000))]
    async fn list_unsaved_operations(
        &self,
        group_id: GroupId,
        limit: u32,
    ) -> Result<Vec<Operation>, HoskaError> {
        self.call(move |engine| engine.list_unsaved_operations(group_id, limit as usize)).await
    }

    /// Returns the file of a queued or failed send.
    async fn read_operation_file(&self, operation_id: OperationId) -> Result<Vec<u8>, HoskaError> {
        Ok(self.call(move |engine| engine.read_operation_file(operation_id)).await?.bytes.into())
    }

    /// Cancels a queued send, or deletes a failed one.
    async fn discard_operation(&self, operation_id: OperationId) -> Result<(), HoskaError> {
        self.call(move |engine| engine.discard_operation(operation_id)).await
    }

    /// Lists messages in display order. Paging can skip a late arrival; the feed cannot.
    #[uniffi::method(default(cursor = None, limit = 1000))]
    async fn list_messages(
        &self,
        group_id: GroupId,
        order: Order,
        cursor: Option<String>,
        limit: u32,
    ) -> Result<MessagePage, HoskaError> {
        let limit = limit as usize;
        self.call(move |engine| engine.list_messages(group_id, cursor.as_deref(), order, limit))
            .await
    }

    /// Returns one message.
    async fn get_message(
        &self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<Message, HoskaError> {
        self.call(move |engine| engine.get_message(group_id, event_id)).await
    }

    /// Returns a message's file. If chunks are missing, requests them and returns the progress.
    async fn read_attachment(
        &self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<Download, HoskaError> {
        self.call(move |engine| engine.read_attachment(group_id, event_id))
            .await
            .map(Download::from)
    }

    /// Reads the feed entries with a sequence above `after`.
    #[uniffi::method(default(limit = 1000))]
    async fn read_feed(&self, after: Sequence, limit: u32) -> Result<Vec<FeedEntry>, HoskaError> {
        self.call(move |engine| engine.read_feed(after, limit as usize)).await
    }

    /// Like `read_feed`, but waits until there is an entry. Fails with `Stopped` at shutdown.
    #[uniffi::method(default(limit = 1000))]
    async fn wait_for_feed(
        &self,
        after: Sequence,
        limit: u32,
    ) -> Result<Vec<FeedEntry>, HoskaError> {
        self.call(move |engine| engine.check_sequence(after)).await?;
        let mut feed_sequence = self.0.watch_feed();
        feed_sequence.wait_for(|&newest| newest > after).await.map_err(|_| Error::Stopped)?;
        self.read_feed(after, limit).await
    }

    /// Counts events by state, and outstanding work.
    async fn get_status(&self) -> Result<Status, HoskaError> {
        self.call(Engine::get_status).await
    }

    /// Lists this device's removals, revocations and resets that are not binding yet, oldest first.
    async fn list_pending_exclusions(&self) -> Result<Vec<PendingExclusion>, HoskaError> {
        self.call(Engine::list_pending_exclusions).await
    }

    /// Lists the events and keys that held events wait for.
    #[uniffi::method(default(limit = 1000))]
    async fn list_missing(&self, limit: u32) -> Result<Vec<Missing>, HoskaError> {
        self.call(move |engine| engine.list_missing(limit as usize)).await
    }

    /// Returns the state of a received event.
    async fn get_event_state(&self, event_id: EventId) -> Result<EventState, HoskaError> {
        self.call(move |engine| engine.get_event_state(event_id)).await
    }
}
