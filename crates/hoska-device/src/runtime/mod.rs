//! Runs a [`DeviceCore`](hoska_core::DeviceCore) on one thread with real sockets.

mod backup;
#[cfg(not(target_family = "wasm"))]
mod backup_file;
mod connector;
#[cfg(not(target_family = "wasm"))]
mod discovery;
mod enrollment;
#[cfg_attr(target_family = "wasm", path = "lan_unavailable.rs")]
mod lan;
mod linking;
mod progress;
mod relay_sockets;
mod search;
#[cfg_attr(target_family = "wasm", expect(dead_code, reason = "a browser has no LAN"))]
mod sockets;
mod storage;
mod sync_check;
mod writer;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use hoska_wire::push::PushSubscription;
use tokio::sync::{mpsc, oneshot, watch};

pub use self::backup::BackupReader;
#[cfg(not(target_family = "wasm"))]
pub use self::connector::TcpConnector;
pub use self::connector::{ConnectFuture, Connector, Stream};
pub use self::relay_sockets::RelaySockets;
use self::sync_check::{GRANT_SYNC_TIMEOUT, SYNC_TIMEOUT};
use self::writer::{Request, Writer};
use hoska_base::Error;
use hoska_base::model::{
    DeviceId, EventId, GroupId, LeaveOptions, NewGroup, Role, Sequence, UserId,
};
use hoska_core::{Command, Engine, MAX_BATCH_DELAY, Reply};
use hoska_sync::store::LookupOutcomes;
use hoska_sync::{Connectivity, Precondition};

/// How a [`Device`] uses the network.
#[derive(Clone)]
pub struct DeviceOptions {
    /// Makes no connections to relays.
    pub offline: bool,
    /// Holds no lease and checks an idle edge once a minute, which cuts an idle device's traffic from 118
    /// to 101 KB per hour and stops its suspension monitor. It is off by default, because a draft then
    /// waits for a round trip, and a silent edge beside a dishonest standby delays messages by up to a
    /// minute. Turn it on in the background. See `journal/idle-connections.md`.
    pub low_power: bool,
    /// Opens the streams over which TLS runs.
    pub connector: Arc<dyn Connector>,
    /// Direct connections to other devices. `offline` does not affect them.
    pub lan: LanOptions,
}

impl DeviceOptions {
    /// Connects to relays through `connector`, and to no other device.
    pub fn new(connector: Arc<dyn Connector>) -> Self {
        Self { offline: false, low_power: false, connector, lan: LanOptions::default() }
    }
}

#[cfg(not(target_family = "wasm"))]
impl Default for DeviceOptions {
    fn default() -> Self {
        Self::new(Arc::new(TcpConnector))
    }
}

/// Direct synchronization with other devices. It is off by default, because it shows anyone with a
/// credential on the network that this device is there; see `docs/sync.md`.
#[derive(Clone, Debug, Default)]
pub struct LanOptions {
    /// Accepts devices on this address. Port 0 selects a free port.
    pub listen_address: Option<SocketAddr>,
    /// Keeps a connection to the device at each of these addresses, which have the form `host:port`.
    pub peer_addresses: Vec<String>,
    /// Announces this device and finds others with mDNS. Without a `listen_address`, it listens on
    /// a free port of every IPv4 interface.
    pub discover: bool,
}

/// A device that could not start.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    /// The operating system refused a thread or an event queue.
    #[error("cannot start the device's writer thread: {0}")]
    Thread(#[source] io::Error),
    /// [`LanOptions::listen_address`] is in use or is not an address of this machine.
    #[error("cannot listen on {address}: {source}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// The cause.
        source: io::Error,
    },
    /// [`LanOptions::discover`] is set and mDNS is not available.
    #[error("cannot start mDNS discovery: {0}")]
    Discovery(String),
}

/// A handle to a running device. The device stops when its last handle is dropped.
///
/// One thread owns the store and the sockets, so an event that arrives costs one wake-up. The
/// futures of this type work on any executor.
#[derive(Clone)]
pub struct Device {
    commands: mpsc::Sender<Request>,
    feed_sequence: watch::Receiver<Sequence>,
    connectivity: watch::Receiver<Connectivity>,
}

impl Device {
    /// Starts the writer thread, which resumes pending work and connects to relays.
    pub fn start(engine: Engine, options: DeviceOptions) -> Result<Self, StartError> {
        Writer::spawn(engine, options)
    }

    /// Runs `operation` on the writer thread. Once queued, it runs even if the future is dropped.
    ///
    /// Concurrent calls share one fsync. What `operation` reads and writes is durable when this
    /// returns, and not before, so `operation` itself must not show or send it.
    pub async fn call<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, receiver) = oneshot::channel();
        let call = Box::new(move |engine: &mut Engine| -> Option<Reply> {
            let result = operation(engine);
            // A caller that has gone needs no result.
            Some(Box::new(move || drop(sender.send(result))))
        });
        self.send_command(Command::Call(call)).await?;
        receiver.await.map_err(|_| Error::Stopped)?
    }

    /// Calls [`Engine::revoke_device`] after a catch-up. Like the next two methods, it waits at most
    /// five seconds for relays, and not at all if it has been without one for that long.
    pub async fn revoke_device(&self, device_id: DeviceId) -> Result<(), Error> {
        self.wait_for_precondition(Precondition::CatchUp).await?;
        self.exclude(move |engine| engine.revoke_device(device_id)).await
    }

    /// Calls [`Engine::reset_devices`] after a lookup of the user's earlier recoveries and resets.
    pub async fn reset_devices(
        &self,
        recovery_key: String,
        kept: Vec<DeviceId>,
    ) -> Result<(), Error> {
        // A group without contacts looks up only the own user.
        let admission = self.call(|engine| engine.prepare_group(&NewGroup::default())).await?;
        self.wait_for_precondition(admission.to_precondition()).await?;
        self.exclude(move |engine| engine.reset_devices(&recovery_key, &kept)).await
    }

    /// Calls [`Engine::find_user_log`] after a lookup. Use it on a temporary device, and give the
    /// result to [`Engine::recover_checked_user`].
    pub async fn look_up_user_log(
        &self,
        recovery_key: String,
    ) -> Result<Option<hoska_group::UserLog>, Error> {
        let key = recovery_key.clone();
        let precondition = self.call(move |engine| engine.prepare_recovery(&key)).await?;
        self.wait_for_precondition(precondition).await?;
        self.call(move |engine| engine.find_user_log(&recovery_key)).await
    }

    /// Like [`Engine::request_rename`], after a wait for reachable relays, so that it is rarely queued.
    pub async fn rename_group(&self, group_id: GroupId, name: String) -> Result<(), Error> {
        self.poll_condition(SYNC_TIMEOUT, move |engine| engine.prepare_change(group_id)).await?;
        self.call(move |engine| engine.request_rename(group_id, &name)).await
    }

    /// Like [`Engine::close_group`], after a comparison with relays unless those are unreachable. It
    /// fails with [`Error::NotSynced`] if neither is known after 12 s.
    pub async fn close_group(&self, group_id: GroupId) -> Result<(), Error> {
        self.call_synced(move |engine| engine.close_group(group_id)).await
    }

    /// Like [`Engine::dismiss_keys`]. It waits as [`Self::close_group`] does, which may open the keys.
    pub async fn dismiss_keys(&self, group_id: GroupId, keys: Vec<EventId>) -> Result<(), Error> {
        self.call_synced(move |engine| engine.dismiss_keys(group_id, &keys)).await
    }

    /// Like [`Engine::leave_group`]. A leave that is not queued waits as [`Self::close_group`] does.
    pub async fn leave_group(&self, group_id: GroupId, options: LeaveOptions) -> Result<(), Error> {
        self.call_synced(move |engine| engine.leave_group(group_id, &options)).await?;
        self.wait_for_precondition(Precondition::CatchUp).await.map(drop)
    }

    /// Runs a call that removes or demotes a user or revokes a device, and then waits at most five
    /// seconds for the catch-up after which the device decides which of their events stand.
    pub async fn exclude<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let result = self.call(operation).await?;
        self.wait_for_precondition(Precondition::CatchUp).await?;
        Ok(result)
    }

    /// Like [`Engine::create_group`], after a lookup of the contacts' revocations. If the user has
    /// a direct conversation with the contact of a direct `group`, it returns that one.
    pub async fn create_group(&self, group: NewGroup) -> Result<GroupId, Error> {
        let (mut admission, group) =
            self.call(move |engine| Ok((engine.prepare_group(&group)?, group))).await?;
        admission.lookups = self.wait_for_precondition(admission.to_precondition()).await?;
        self.call_synced(move |engine| match engine.reuse_direct_group(&group, &admission)? {
            Some(group_id) => Ok(group_id),
            None => engine.create_prepared_group(&group, &admission),
        })
        .await
    }

    /// Like [`Engine::add_members`], after a lookup of the contacts' revocations.
    pub async fn add_members(
        &self,
        group_id: GroupId,
        contacts: Vec<String>,
        role: Role,
    ) -> Result<(), Error> {
        // Verifying the signatures would block the caller's executor.
        let mut admission =
            self.call(move |engine| engine.prepare_addition(group_id, &contacts)).await?;
        // Without a quorum, the round and the lookups each take seconds, so they overlap.
        self.call(move |engine| engine.prepare_change(group_id)).await?;
        admission.lookups = self.wait_for_precondition(admission.to_precondition()).await?;
        self.wait_for_group(group_id).await?;
        self.call_synced(move |engine| engine.admit_members(group_id, &admission, role)).await?;
        let is_sealed = move |engine: &mut Engine| Ok(!engine.has_batched_additions(group_id));
        self.poll_condition(MAX_BATCH_DELAY, is_sealed).await.map(drop)
    }

    /// Like [`Engine::readmit_users`], after a lookup of the users' revocations.
    pub async fn readmit_users(
        &self,
        group_id: GroupId,
        user_ids: Vec<UserId>,
    ) -> Result<(), Error> {
        let ids = user_ids.clone();
        let precondition =
            self.call(move |engine| engine.prepare_readmission(group_id, &ids)).await?;
        let lookups = self.wait_for_precondition(precondition).await?;
        self.wait_for_group(group_id).await?;
        self.call_synced(move |engine| engine.readmit_checked_users(group_id, &user_ids, &lookups))
            .await
    }

    /// Like [`Engine::restore_absent_users`], as in [`Self::readmit_users`].
    pub async fn restore_absent_users(&self, group_id: GroupId) -> Result<Vec<UserId>, Error> {
        let user_ids = self.call(move |engine| engine.list_absent_users(group_id)).await?;
        self.readmit_users(group_id, user_ids.clone()).await.map(|()| user_ids)
    }

    /// Like [`Engine::set_role`]. A promotion follows a catch-up, and a demotion precedes one. A
    /// demotion that changes nothing is repeated after the catch-up, and fails without one.
    pub async fn set_role(
        &self,
        group_id: GroupId,
        user_id: UserId,
        role: Role,
    ) -> Result<(), Error> {
        if role == Role::Admin {
            self.wait_for_group(group_id).await?;
            return self.exclude(move |engine| engine.set_role(group_id, user_id, role)).await;
        }
        if self.exclude(move |engine| engine.try_demote(group_id, user_id)).await? {
            return Ok(());
        }
        self.exclude(move |engine| match engine.try_demote(group_id, user_id)? {
            true => Ok(()),
            false => {
                let reason = "the user is no admin on this device, which has not caught up with the \
                              group; connect and repeat the call";
                Err(Error::NotPermitted(reason.into()))
            }
        })
        .await
    }

    /// Runs [`Engine::remove_member`] with [`Self::exclude`]. Use [`Self::leave_group`] for the own user.
    /// Overlapping calls share events and keys; see [`Engine::remove_in_batch`].
    pub async fn remove_member(&self, group_id: GroupId, user_id: UserId) -> Result<(), Error> {
        if self.call(move |engine| engine.remove_in_batch(group_id, user_id)).await? {
            let is_sealed =
                move |engine: &mut Engine| Ok(!engine.is_removal_queued(group_id, user_id)?);
            self.poll_condition(MAX_BATCH_DELAY, is_sealed).await?;
            self.call(move |engine| engine.finish_batched_removal(group_id, user_id)).await?;
        }
        self.wait_for_precondition(Precondition::CatchUp).await.map(drop)
    }

    /// Like [`Engine::remove_user`]. The result includes the groups that the catch-up has revealed.
    pub async fn remove_user(&self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        let mut group_ids = self.exclude(move |engine| engine.remove_user(user_id)).await?;
        group_ids.extend(self.call(move |engine| engine.list_later_removals(user_id)).await?);
        group_ids.sort_unstable();
        group_ids.dedup();
        Ok(group_ids)
    }

    /// Watches the sequence of the last durable feed entry. The channel closes at shutdown.
    ///
    /// The writer waits while the value is borrowed, so copy it before awaiting anything.
    pub fn watch_feed(&self) -> watch::Receiver<Sequence> {
        self.feed_sequence.clone()
    }

    /// Changes [`DeviceOptions::low_power`]. Turning it off checks the connections at once.
    pub async fn set_low_power(&self, is_low_power: bool) -> Result<(), Error> {
        let command = Command::SetLowPower(is_low_power);
        self.send_command(command).await?;
        // Commands run in order, so the connectivity has changed when this call returns.
        self.call(|_| Ok(())).await
    }

    /// Asks the edge and the standby to push when a later message arrives and this call does not follow
    /// within seconds. [`Connectivity::push_relay_count`] has the result.
    pub async fn register_push(&self, subscription: PushSubscription) -> Result<(), Error> {
        self.send_command(Command::RegisterPush(subscription.into())).await?;
        self.call(|_| Ok(())).await
    }

    /// Returns the state of the connections without waiting for the writer.
    pub fn get_connectivity(&self) -> Connectivity {
        self.connectivity.borrow().clone()
    }

    /// Completes the queued calls, closes the connections and waits until the store is unlocked.
    pub async fn shutdown(&self) {
        // Sending fails only if the writer has already stopped.
        let _ = self.commands.send(Request::Stop).await;
        self.wait_for_stop().await;
    }

    /// Waits until the writer thread has ended, for any reason.
    pub async fn wait_for_stop(&self) {
        // Unlike the feed sequence, a closed queue wakes this task only once.
        self.commands.closed().await;
        let mut feed_sequence = self.watch_feed();
        while feed_sequence.changed().await.is_ok() {}
    }

    /// Waits for a catch-up unless the group has had one, and then for a current round, so that a
    /// grant is rarely queued.
    async fn wait_for_group(&self, group_id: GroupId) -> Result<(), Error> {
        let is_caught_up = || self.call(move |engine| engine.is_caught_up(group_id));
        if !is_caught_up().await? {
            self.wait_for_precondition(Precondition::CatchUp).await?;
        }
        if is_caught_up().await? {
            let is_ready = move |engine: &mut Engine| engine.prepare_change(group_id);
            self.poll_condition(GRANT_SYNC_TIMEOUT, is_ready).await?;
        }
        Ok(())
    }

    async fn send_command(&self, command: Command<'static>) -> Result<(), Error> {
        self.commands.send(Request::Command(command)).await.map_err(|_| Error::Stopped)
    }

    async fn wait_for_precondition(
        &self,
        precondition: Precondition,
    ) -> Result<LookupOutcomes, Error> {
        let (sender, receiver) = oneshot::channel();
        let wait = Command::Wait(precondition, Box::new(|outcomes| drop(sender.send(outcomes))));
        self.send_command(wait).await?;
        receiver.await.map_err(|_| Error::Stopped)
    }
}
