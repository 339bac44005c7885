//! Named devices with seeded randomness, each with a store in a temporary directory.

use std::ops::{Deref, DerefMut};
use std::time::UNIX_EPOCH;

use hoska_device::model::*;
use hoska_device::sync::store::{LookupOutcome, SyncStore, SyncTime};
use hoska_device::{Engine, Environment};
use hoska_group::{DeviceSecrets, Notice};
use hoska_wire::network::NETWORK_FORMAT_VERSION;
use hoska_wire::signature::SigningKey;
use hoska_wire::{Class, Credential, Directory, Envelope, Network, Seal, Topic};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;

pub struct Peer {
    pub engine: Engine,
    pub directory: TempDir,
}

pub fn build_environment(seed: &str) -> Environment {
    let rng = StdRng::from_seed(*blake3::hash(seed.as_bytes()).as_bytes());
    Environment { rng, clock: Box::new(|| UNIX_EPOCH), ..Environment::default() }
}

pub fn build_network() -> Network {
    let operator_key = SigningKey::from_seed(&[1; 32]);
    let directory = Directory { version: 1, ..Directory::default() };
    Network {
        format_version: NETWORK_FORMAT_VERSION,
        operator_key: operator_key.public_key(),
        directory: directory.sign(&operator_key),
        credential: Credential::issue(&operator_key, SigningKey::from_seed(&[2; 32])),
    }
}

pub fn build_message(text: &str) -> NewMessage {
    NewMessage { text: text.to_owned(), ..NewMessage::default() }
}

/// Returns `envelopes` without the event `id`, and that event.
pub fn withhold(mut envelopes: Vec<Envelope>, id: EventId) -> (Vec<Envelope>, Envelope) {
    let index = envelopes.iter().position(|envelope| envelope.id() == id).unwrap();
    let withheld = envelopes.remove(index);
    (envelopes, withheld)
}

impl Peer {
    pub fn create_user(name: &str) -> Self {
        Self::create_recoverable_user(name).0
    }

    /// Returns the device and the recovery key.
    pub fn create_recoverable_user(name: &str) -> (Self, String) {
        let directory = TempDir::new().unwrap();
        let created =
            Engine::create_user(directory.path(), build_network(), name, build_environment(name));
        let (engine, recovery_key) = created.unwrap();
        (Self { engine, directory }, recovery_key)
    }

    pub fn recover(name: &str, recovery_key: &str) -> Self {
        let (directory, environment) = (TempDir::new().unwrap(), build_environment("recovered"));
        let engine = Engine::recover_user(
            directory.path(),
            build_network(),
            name,
            recovery_key,
            None,
            environment,
        );
        Self { engine: engine.unwrap(), directory }
    }

    pub fn create_unlinked(name: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let engine =
            Engine::create_unlinked(directory.path(), build_network(), build_environment(name));
        Self { engine: engine.unwrap(), directory }
    }

    /// Links a new sibling, which has received nothing yet.
    pub fn link_sibling(&mut self, name: &str) -> Self {
        let mut sibling = Self::create_unlinked(name);
        self.link_device(&sibling.get_identity().unwrap().link_request.unwrap()).unwrap();
        sibling
    }

    /// Opens a backup of this device's store.
    pub fn restore_backup(&mut self, seed: &str) -> Self {
        let directory = TempDir::new().unwrap();
        self.copy_store(directory.path()).unwrap();
        Self { engine: Engine::open(directory.path(), build_environment(seed)).unwrap(), directory }
    }

    /// Opens a copy of this device's store that cannot know that it is one, like a snapshot of a
    /// virtual machine.
    pub fn open_snapshot(&mut self, seed: &str) -> Self {
        let directory = TempDir::new().unwrap();
        self.copy_store(directory.path()).unwrap();
        let connection = rusqlite::Connection::open(directory.path().join("device.db")).unwrap();
        let update =
            "UPDATE store_file SET inode = NULL, created_ns = NULL, marker_created_ns = NULL";
        connection.execute(update, []).unwrap();
        drop(connection);
        Self::open(directory, seed)
    }

    /// Opens a copy of the files as a killed process would leave them.
    pub fn open_crash_image(&self) -> Self {
        let directory = TempDir::new().unwrap();
        for entry in self.directory.path().read_dir().unwrap().map(Result::unwrap) {
            std::fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
        }
        Self {
            engine: Engine::open(directory.path(), build_environment("image")).unwrap(),
            directory,
        }
    }

    pub fn close(self) -> TempDir {
        self.directory
    }

    pub fn restart(self, seed: &str) -> Self {
        Self::open(self.close(), seed)
    }

    pub fn open(directory: TempDir, seed: &str) -> Self {
        Self::open_with_environment(directory, build_environment(seed))
    }

    pub fn open_with_environment(directory: TempDir, environment: Environment) -> Self {
        Self { engine: Engine::open(directory.path(), environment).unwrap(), directory }
    }

    pub fn get_contact(&mut self) -> String {
        self.get_identity().unwrap().contact.unwrap()
    }

    pub fn get_user_id(&mut self) -> UserId {
        self.get_identity().unwrap().user_id.unwrap()
    }

    pub fn get_device_id(&mut self) -> DeviceId {
        self.get_identity().unwrap().device_id
    }

    /// Reads this device's private keys from a copy of its store, as a modified client could.
    pub fn read_secrets(&mut self) -> DeviceSecrets {
        let directory = self.restore_backup("secrets").close();
        let store = rusqlite::Connection::open(directory.path().join("device.db")).unwrap();
        let bytes: Vec<u8> =
            store.query_row("SELECT secrets FROM profile", [], |row| row.get(0)).unwrap();
        hoska_wire::codec::decode(&bytes).unwrap()
    }

    /// Seals an arbitrary `notice` of this device to `recipient`.
    pub fn seal_notice(&mut self, recipient: &mut Self, notice: &Notice) -> Envelope {
        let (keys, rng) = (recipient.read_secrets().public_keys(), &mut StdRng::seed_from_u64(0));
        hoska_group::seal_notice(&self.read_secrets(), &keys, notice, rng).unwrap()
    }

    /// Creates a group and delivers it to `members`.
    pub fn create_group_with(&mut self, members: &mut [&mut Self]) -> GroupId {
        let contacts = members.iter_mut().map(|member| member.get_contact()).collect();
        let group = NewGroup { name: "Water".to_owned(), contacts, ..NewGroup::default() };
        let group_id = self.create_group(&group).unwrap();
        members.iter_mut().for_each(|member| member.pull(self));
        group_id
    }

    pub fn remove(&mut self, group_id: GroupId, target: &mut Self) {
        self.remove_member(group_id, target.get_user_id(), None).unwrap();
    }

    pub fn queue_draft(&mut self, group_id: GroupId, message: NewMessage) -> OperationId {
        self.send_messages(group_id, vec![message]).unwrap()[0]
    }

    /// Sends and seals a message.
    pub fn send(&mut self, group_id: GroupId, message: NewMessage) -> EventId {
        let operation_id = self.queue_draft(group_id, message);
        self.start_export(0).unwrap();
        self.get_operation(operation_id).unwrap().event_id.unwrap()
    }

    pub fn send_text(&mut self, group_id: GroupId, text: &str) -> EventId {
        self.send(group_id, build_message(text))
    }

    /// Like the store's method, and the topic stays current however long the test takes.
    pub fn set_control_synced(&mut self, topic: Topic, is_synced: bool) {
        SyncStore::set_control_synced(&mut **self, topic, is_synced);
        self.set_sync_time(topic, is_synced.then_some(SyncTime::MAX));
        if is_synced {
            self.confirm_sync_time(topic, SyncTime::MAX);
        }
    }

    pub fn mark_synced(&mut self, group_id: GroupId) {
        let inbox = self.get_inbox();
        [inbox, group_id].into_iter().for_each(|topic| self.set_control_synced(topic, true));
        let users = self.list_unchecked_users().unwrap().into_iter().map(|it| it.user_id());
        self.finish_lookups(&users.map(|user| (user, LookupOutcome::Complete)).collect()).unwrap();
    }

    /// Confirms the whole group, as relays would, until every review has had its time.
    pub fn finish_sync(&mut self, group_id: GroupId) {
        for _ in 0..12 {
            self.poll_requests(std::time::Duration::from_secs(60)).unwrap();
            self.mark_synced(group_id);
            self.set_history_confirmed(group_id, true);
            self.finish_work();
        }
    }

    /// Lists the inboxes that get an invitation or another notice from the queued uploads.
    pub fn list_notified_inboxes(&mut self) -> Vec<Topic> {
        let uploads = self.list_uploads(Class::Control, 0, usize::MAX, usize::MAX).unwrap();
        let events = uploads.iter().map(|upload| &upload.envelope);
        let invitations = events.clone().flat_map(Envelope::iter_invitations);
        let notices = events.filter(|event| matches!(event.header().seal, Seal::Inbox { .. }));
        invitations.map(|it| it.get_inbox()).chain(notices.map(Envelope::topic)).collect()
    }

    /// Returns the names of the members, sorted.
    pub fn get_member_names(&mut self, group_id: GroupId) -> Vec<String> {
        let members = self.get_group(group_id).unwrap().members;
        let mut names = Vec::from_iter(members.into_iter().map(|member| member.name));
        names.sort();
        names
    }

    pub fn export(&mut self) -> Vec<Envelope> {
        let mut cursor = self.start_export(0).unwrap();
        let pages = std::iter::repeat_with(|| self.read_export(&mut cursor).unwrap());
        pages.take_while(|page| !page.is_empty()).flatten().collect()
    }

    /// Receives `envelopes` as from a relay, and finishes the cascade.
    pub fn deliver(&mut self, envelopes: Vec<Envelope>) {
        self.receive(envelopes).unwrap();
        self.finish_work();
    }

    pub fn pull(&mut self, source: &mut Self) {
        self.deliver(source.export());
    }

    pub fn finish_work(&mut self) {
        while self.has_pending_work() {
            self.run_pending_work().unwrap();
        }
    }

    pub fn finish_idle_work(&mut self) {
        while self.run_idle_step().unwrap() {}
    }

    /// Returns the texts of all results, latest arrival first.
    pub fn search(&mut self, text: &str) -> Vec<String> {
        let mut query = SearchQuery { text: text.to_owned(), ..SearchQuery::default() };
        let mut texts = Vec::new();
        loop {
            let page = self.search_messages(&query, 300).unwrap();
            texts.extend(page.messages.into_iter().map(|hit| hit.message.text.unwrap()));
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return texts;
            }
        }
    }

    pub fn get_messages(&mut self, group_id: GroupId) -> Vec<Message> {
        self.list_messages(group_id, None, Order::Ascending, MAX_PAGE_LENGTH).unwrap().messages
    }

    pub fn get_texts(&mut self, group_id: GroupId) -> Vec<String> {
        self.get_messages(group_id).into_iter().filter_map(|message| message.text).collect()
    }

    /// Returns the texts that are marked `after_removal`, sorted.
    pub fn get_late_texts(&mut self, group_id: GroupId) -> Vec<String> {
        let late = self.get_messages(group_id).into_iter().filter(|message| message.after_removal);
        let mut texts: Vec<_> = late.filter_map(|message| message.text).collect();
        texts.sort();
        texts
    }

    pub fn count_feed_entries(&mut self, is_counted: impl Fn(&FeedEntry) -> bool) -> usize {
        self.read_feed(0, MAX_PAGE_LENGTH).unwrap().into_iter().filter(is_counted).count()
    }
}

impl Deref for Peer {
    type Target = Engine;

    fn deref(&self) -> &Engine {
        &self.engine
    }
}

impl DerefMut for Peer {
    fn deref_mut(&mut self) -> &mut Engine {
        &mut self.engine
    }
}
