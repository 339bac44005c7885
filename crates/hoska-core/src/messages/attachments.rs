//! The files of messages, whose chunks are downloaded on demand.

use hoska_gate::{Outcome, State};
use hoska_group::{Attachment, Content};
use hoska_wire::{EventId, Topic};

use crate::Engine;
use crate::sealing::draft_identity::DraftIdentity;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{AttachmentContent, GroupId, MAX_ATTACHMENT_SIZE};
use hoska_store::reserve::Priority;

impl Engine {
    /// Returns the file of a message. If chunks are missing, it requests them durably instead.
    /// It also requests those that relays have deleted, which a member may supply, but then fails.
    pub fn read_attachment(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<AttachmentContent, Error> {
        let content =
            self.transact(|transaction| transaction.read_attachment(group_id, event_id, true))?;
        if matches!(content, AttachmentContent::Partial { .. })
            && self.transact(|transaction| transaction.is_attachment_expired(group_id, event_id))?
        {
            let reason = format!(
                "relays have deleted the file of message {event_id} after their retention period; \
                 import an export from a member that has it"
            );
            return Err(Error::from_argument("attachment", reason));
        }
        Ok(content)
    }

    /// Returns a message's file if the device has all of its chunks. It requests nothing.
    pub fn read_stored_attachment(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<AttachmentContent, Error> {
        self.transact(|transaction| transaction.read_attachment(group_id, event_id, false))
    }
}

impl Transaction<'_> {
    /// Lists the manifest of the message `id`, and then the different ones of its hidden copies. A
    /// restored device may have uploaded the file only for one of those.
    pub fn list_manifests(&mut self, topic: Topic, id: EventId) -> Result<Vec<Attachment>, Error> {
        let message = self.get_stored_message(topic, id)?;
        let copies = DraftIdentity::from_message(&message).map(|draft| self.list_copies(&draft));
        let mut manifests = Vec::new();
        for message in std::iter::once(message).chain(copies.transpose()?.unwrap_or_default()) {
            match message.body.content {
                Content::Attachment(manifest) if manifests.contains(&manifest) => {}
                Content::Attachment(manifest) => manifests.push(manifest),
                _ => return Err(Error::from_unknown_id("attachment of message", id)),
            }
        }
        Ok(manifests)
    }

    fn read_attachment(
        &mut self,
        topic: Topic,
        id: EventId,
        requests_chunks: bool,
    ) -> Result<AttachmentContent, Error> {
        let mut downloads = Vec::new();
        for manifest in self.list_manifests(topic, id)? {
            match self.list_missing_chunks(id, &manifest)? {
                missing_ids if missing_ids.is_empty() => {
                    return self.assemble_file(topic, id, manifest);
                }
                missing_ids => downloads.push((missing_ids, manifest.chunks.len())),
            }
        }
        // A full device stores no chunk, and needs its reserve for urgent messages.
        self.priority = Priority::Ordinary;
        for (missing_ids, _) in downloads.iter().filter(|_| requests_chunks) {
            self.request_chunks(topic, missing_ids)?;
        }
        let progress =
            downloads.iter().map(|(missing_ids, count)| (count - missing_ids.len(), *count));
        let (received_count, chunk_count) = progress.max().unwrap_or_default();
        Ok(AttachmentContent::Partial { received_count, chunk_count })
    }

    /// Returns whether the file of the message `id` is `expected`. If chunks of `manifest` are
    /// missing, it requests them and returns `None`.
    pub fn compare_attachment(
        &mut self,
        topic: Topic,
        id: EventId,
        manifest: &Attachment,
        expected: &[u8],
    ) -> Result<Option<bool>, Error> {
        let result = self.list_missing_chunks(id, manifest).and_then(|missing_ids| {
            self.request_chunks(topic, &missing_ids)?;
            missing_ids
                .is_empty()
                .then(|| self.assemble_file(topic, id, manifest.clone()))
                .transpose()
        });
        let is_equal =
            |file| matches!(file, AttachmentContent::Complete(bytes) if bytes == expected);
        match result {
            Err(Error::InvalidArgument { .. }) => Ok(Some(false)),
            result => Ok(result?.map(is_equal)),
        }
    }

    fn request_chunks(&mut self, topic: Topic, chunk_ids: &[EventId]) -> Result<(), Error> {
        for &chunk_id in chunk_ids {
            if self.records.is_pruned(chunk_id)? {
                self.gate.request_payload(chunk_id, topic)?;
            } else {
                self.gate.request_for_caller(chunk_id, topic)?;
            }
        }
        Ok(())
    }

    /// Returns true if each manifest of the message `id` lacks a chunk that relays have deleted.
    fn is_attachment_expired(&mut self, topic: Topic, id: EventId) -> Result<bool, Error> {
        for manifest in self.list_manifests(topic, id)? {
            if !self.has_expired_chunk(topic, &self.list_missing_chunks(id, &manifest)?)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn list_missing_chunks(
        &self,
        id: EventId,
        manifest: &Attachment,
    ) -> Result<Vec<EventId>, Error> {
        let mut missing_ids = Vec::new();
        for &chunk_id in &manifest.chunks {
            match self.gate.get_state(chunk_id)? {
                Some(State::Settled(Outcome::Applied)) if !self.records.is_pruned(chunk_id)? => {}
                Some(State::Settled(Outcome::Opaque | Outcome::Rejected)) => {
                    return Err(describe_invalid_attachment(id));
                }
                _ => missing_ids.push(chunk_id),
            }
        }
        Ok(missing_ids)
    }

    fn assemble_file(
        &mut self,
        topic: Topic,
        id: EventId,
        manifest: Attachment,
    ) -> Result<AttachmentContent, Error> {
        let mut bytes = Vec::new();
        for chunk_id in manifest.chunks {
            match self.find_message(topic, chunk_id)?.map(|chunk| chunk.body.content) {
                Some(Content::Chunk(chunk)) if bytes.len() + chunk.len() <= MAX_ATTACHMENT_SIZE => {
                    bytes.extend(chunk)
                }
                _ => return Err(describe_invalid_attachment(id)),
            }
        }
        if bytes.len() as u64 != manifest.size {
            return Err(describe_invalid_attachment(id));
        }
        Ok(AttachmentContent::Complete(bytes))
    }
}

fn describe_invalid_attachment(id: EventId) -> Error {
    Error::from_argument("attachment", format!("the chunks of message {id} do not form its file"))
}
