//! The files of messages, whose chunks are downloaded on demand.

use std::time::Duration;

use hoska_gate::{Outcome, State};
use hoska_group::{Attachment, Content};
use hoska_wire::{EventId, Topic};

use crate::Error;
use crate::engine::Engine;
use crate::engine::transaction::Transaction;
use crate::model::{AttachmentContent, GroupId, MAX_ATTACHMENT_SIZE};

impl Engine {
    /// Returns the file of a message. If chunks are missing, it requests them durably instead.
    pub fn read_attachment(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<AttachmentContent, Error> {
        self.transact(|transaction| transaction.read_attachment(group_id, event_id))
    }
}

impl Transaction<'_> {
    pub fn get_manifest(&mut self, topic: Topic, id: EventId) -> Result<Attachment, Error> {
        match self.get_stored_message(topic, id)?.body.content {
            Content::Attachment(manifest) => Ok(manifest),
            _ => Err(Error::from_unknown_id("attachment of message", id)),
        }
    }

    fn read_attachment(&mut self, topic: Topic, id: EventId) -> Result<AttachmentContent, Error> {
        let manifest = self.get_manifest(topic, id)?;
        let chunk_count = manifest.chunks.len();
        let mut received_count = 0;
        for &chunk_id in &manifest.chunks {
            match self.gate.get_state(chunk_id)? {
                Some(State::Settled(Outcome::Applied)) if self.is_pruned(chunk_id)? => {
                    self.gate.request_payload(chunk_id, topic)?;
                }
                Some(State::Settled(Outcome::Applied)) => received_count += 1,
                Some(State::Settled(_)) => return Err(describe_invalid_attachment(id)),
                _ => self.gate.request(chunk_id, topic, Duration::ZERO)?,
            }
        }
        if received_count < chunk_count {
            return Ok(AttachmentContent::Partial { received_count, chunk_count });
        }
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
