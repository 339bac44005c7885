//! A send is a durable draft until its group's control events are known to be current.

use hoska_gate::{Outcome, State};
use hoska_group::MAX_NAME_LENGTH;
use hoska_wire::{Class, EventId, Topic, codec};
use rand::RngExt;

use super::permit::{Subject, Timing};
use super::sealer::Sealer;
use crate::events::buckets::MESSAGE_CLASSES;
use crate::outbox::draft::Draft;
use crate::transaction::Transaction;
use crate::{Engine, check_length};
use hoska_base::Error;
use hoska_base::model::{
    GroupId, Location, MAX_ATTACHMENT_SIZE, MAX_PAGE_LENGTH, MAX_TEXT_LENGTH, NewMessage,
    OperationId,
};
use hoska_input::NewFile;
use hoska_store::reserve::Priority;

const KEYED_ID_CONTEXT: &str = "hoska v1 operation id";
const RANDOM_ID_CONTEXT: &str = "hoska v1 random operation id";
const FILE_ID_CONTEXT: &str = "hoska v1 file operation id";
const FOLLOWS_LEAVE: &str =
    "the user's leave from the group is queued, and would precede the message";
const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 1024;

pub fn check_message(text: &str, location: Option<Location>) -> Result<(), Error> {
    check_length("text", text.len(), MAX_TEXT_LENGTH)?;
    if let Some(Location { latitude, longitude, .. }) = location
        && !((-90.0..=90.0).contains(&latitude) && (-180.0..=180.0).contains(&longitude))
    {
        let reason = "expected a latitude from -90 to 90 and a longitude from -180 to 180";
        return Err(Error::from_argument("location", reason));
    }
    Ok(())
}

pub fn check_file(file: &NewFile) -> Result<(), Error> {
    check_length("file", file.bytes.len(), MAX_ATTACHMENT_SIZE)?;
    check_length("name", file.name.len(), MAX_NAME_LENGTH)?;
    check_length("media_type", file.media_type.len(), MAX_NAME_LENGTH)
}

/// Returns the operation ID in the message of the keyed operation `id` with `file`.
pub fn derive_file_id(id: OperationId, file: &NewFile) -> OperationId {
    hash_operation_id(FILE_ID_CONTEXT, &[&id.0[..], &file.bytes].concat())
}

fn hash_operation_id(context: &str, input: &[u8]) -> OperationId {
    let hash = blake3::derive_key(context, input);
    OperationId(std::array::from_fn(|index| hash[index]))
}

impl Engine {
    /// Stores messages durably, in order, and returns an operation for each. A synced device
    /// seals them in the same transaction, unless it expects another device's key.
    pub fn send_messages(
        &mut self,
        group_id: GroupId,
        messages: Vec<NewMessage>,
    ) -> Result<Vec<OperationId>, Error> {
        check_length("messages", messages.len(), MAX_PAGE_LENGTH)?;
        self.tune_store(messages.len())?;
        let sends = Vec::from_iter(messages.into_iter().map(|message| (message, None)));
        if sends.iter().all(|(message, _)| message.urgent) {
            return self.transact_with_retry(|it| it.send(group_id, sends.clone(), false));
        }
        self.transact(|transaction| transaction.send(group_id, sends, false))
    }

    /// Sends a file with `message` as its caption. Recipients download it on demand.
    /// A photo or video loses its metadata, as in [`NewFile::strip_metadata`].
    pub fn send_file(
        &mut self,
        group_id: GroupId,
        message: NewMessage,
        file: NewFile,
    ) -> Result<OperationId, Error> {
        self.send_original_file(group_id, message, file.strip_metadata()?)
    }

    /// Like [`Self::send_file`], but a photo keeps its location and other metadata.
    pub fn send_original_file(
        &mut self,
        group_id: GroupId,
        message: NewMessage,
        file: NewFile,
    ) -> Result<OperationId, Error> {
        let sends = vec![(message, Some(file))];
        Ok(self.transact(|transaction| transaction.send(group_id, sends, false))?[0])
    }
}

impl Transaction<'_> {
    /// With `precedes_leave`, the caller must move the drafts ahead of a queued leave.
    pub fn send(
        &mut self,
        topic: Topic,
        sends: Vec<(NewMessage, Option<NewFile>)>,
        precedes_leave: bool,
    ) -> Result<Vec<OperationId>, Error> {
        self.get_signer()?;
        if sends.iter().any(|(message, file)| !message.urgent || file.is_some()) {
            self.priority = Priority::Ordinary;
        }
        let refusal = self.find_send_refusal(topic)?.or(self.find_missing_peer_refusal(topic)?);
        let follows_leave = !precedes_leave && self.has_queued_leave(topic)?;
        let refusal = refusal.or(follows_leave.then_some(FOLLOWS_LEAVE));
        let is_urgent = sends.iter().any(|(message, _)| message.urgent);
        let is_first = self.prepare_outbox_entry(topic)?;
        let verdict = self.find_sealing_blocker(topic, Subject::Message, Timing::AfterSync)?;
        let can_seal = verdict.is_ok()
            && is_first
            && (is_urgent || refusal.is_some() || !self.sync_if_rotation_is_expected(topic)?);
        let key_count =
            sends.iter().filter(|(message, _)| message.idempotency_key.is_some()).count();
        let candidates = self.list_repetition_candidates(topic, key_count)?;
        let mut sealer = verdict.ok().filter(|_| can_seal).map(Sealer::new);
        // Consecutive IDs keep the index inserts of a batch adjacent, here and on every recipient.
        // The content is hashed too, because recipients hide one of two drafts with the same ID, and
        // two copies of a virtual machine draw the same numbers.
        let input = codec::encode(&(self.memory.environment.rng.random::<u128>(), &sends));
        let first_number = u128::from_be_bytes(hash_operation_id(RANDOM_ID_CONTEXT, &input).0);
        let mut operation_ids = Vec::new();
        for (index, (message, file)) in (0..).zip(sends) {
            let key = message.idempotency_key.as_deref();
            let send = Some((&message, file.as_ref()));
            let key_topic =
                self.find_group_of_repeated_send(topic, &candidates, key, send)?.unwrap_or(topic);
            let keyed_id = key.map(|key| self.derive_operation_id(key_topic, key)).transpose()?;
            let id =
                keyed_id.unwrap_or(OperationId(first_number.wrapping_add(index).to_be_bytes()));
            operation_ids.push(id);
            if keyed_id.is_some() && self.operations.has_operation(id)? {
                continue;
            }
            if let Some(refusal) = refusal {
                return Err(Error::NotPermitted(refusal.into()));
            }
            let draft = self.build_draft(topic, message, file)?;
            // Recipients cannot compare the files of two messages, and a key can be used again.
            let file_id =
                keyed_id.zip(draft.file.as_ref()).map(|(id, file)| derive_file_id(id, file));
            let position = self.operations.insert_operation(
                id,
                topic,
                (!can_seal).then_some(&draft),
                file_id,
            )?;
            // Only a key lets a restored device repeat a send that was never queued.
            match (&mut sealer, file_id.or(keyed_id)) {
                (None, _) => drop(self.memory.groups_with_work.insert(topic)),
                (Some(_), Some(id)) if self.adopt_sent_draft(topic, position, id, &draft)? => {}
                (Some(sealer), id) => self.seal_operation(sealer, position, id, draft)?,
            }
        }
        Ok(operation_ids)
    }

    /// Returns the operation that an earlier send with `idempotency_key` has created.
    pub fn find_keyed_operation(
        &self,
        topic: Topic,
        idempotency_key: &str,
    ) -> Result<Option<OperationId>, Error> {
        let id = self.derive_operation_id(topic, idempotency_key)?;
        Ok(self.operations.has_operation(id)?.then_some(id))
    }

    fn derive_operation_id(
        &self,
        topic: Topic,
        idempotency_key: &str,
    ) -> Result<OperationId, Error> {
        check_length("idempotency_key", idempotency_key.len(), MAX_IDEMPOTENCY_KEY_LENGTH)?;
        // An unset variable would otherwise make every later message a repetition of the first.
        if idempotency_key.trim().is_empty() {
            return Err(Error::from_argument("idempotency_key", "it is blank; omit it instead"));
        }
        // Recipients see the ID, so the device's secret keeps them from guessing the key.
        let input = [self.memory.secrets.seed(), &topic.0, idempotency_key.as_bytes()].concat();
        Ok(hash_operation_id(KEYED_ID_CONTEXT, &input))
    }

    pub fn build_draft(
        &self,
        topic: Topic,
        message: NewMessage,
        file: Option<NewFile>,
    ) -> Result<Draft, Error> {
        let NewMessage { text, parent, urgent, location, .. } = message;
        check_message(&text, location)?;
        file.as_ref().map(check_file).transpose()?;
        if file.is_some() && location.is_some() {
            return Err(Error::from_argument("location", "a message with a file has none"));
        }
        Ok(Draft {
            text,
            parent: parent
                .map(|id| self.find_parent_key(topic, id).map(|key_id| (id, key_id)))
                .transpose()?,
            class: if urgent { Class::Urgent } else { Class::Message },
            coordinates: location.map(|location| (location.latitude, location.longitude)),
            file,
            sent_at_seconds: self.memory.environment.get_unix_seconds(),
            accuracy_meters: location.and_then(|location| location.accuracy_meters),
        })
    }

    fn find_parent_key(&self, topic: Topic, id: EventId) -> Result<EventId, Error> {
        let is_applied = matches!(
            self.gate.get_state(id)?,
            Some(State::Settled(Outcome::Applied | Outcome::Opaque))
        );
        self.records
            .find_envelope(id)?
            .filter(|parent| {
                is_applied
                    && parent.topic() == topic
                    && MESSAGE_CLASSES.contains(&parent.header().class)
            })
            .and_then(|parent| parent.header().key_id())
            .ok_or_else(|| Error::from_unknown_id("parent message", id))
    }
}
