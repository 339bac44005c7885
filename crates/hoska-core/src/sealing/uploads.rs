//! Loads the events of the upload queue, with the wraps that stored keys omit.

use hoska_group::{Content, rebuild_wraps};
use hoska_wire::{Class, Envelope};

use crate::events::damage::request_damaged;
use crate::events::records::parse_intact;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_sync::store::{Upload, UploadPosition};

const DAMAGED_UPLOAD: &str =
    "its stored copy is damaged; send it again unless a relay or member supplies an intact one";

impl Transaction<'_> {
    pub fn list_uploads(
        &mut self,
        class: Class,
        after: UploadPosition,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Upload>, Error> {
        let rows = self.uploads.list_pending(class, after, max_count)?;
        let (mut uploads, mut byte_count) = (Vec::new(), 0);
        let last_position = rows.last().map(|(position, _)| *position);
        for (position, id) in rows {
            let Some(payload) = self.gate.find_payload(id)? else { continue };
            let Some(envelope) = parse_intact(id, payload) else {
                // No relay would sign for it under its ID. One may have it from before the damage.
                self.operations.report_upload_error(position, DAMAGED_UPLOAD)?;
                request_damaged(&mut self.gate, &mut self.buckets, id)?;
                continue;
            };
            let envelope = self.complete_key(envelope)?;
            byte_count += envelope.bytes().len();
            let may_end_after = |last: &Upload| !envelope.is_key_after(&last.envelope);
            if byte_count > max_bytes && uploads.last().is_some_and(may_end_after) {
                break;
            }
            uploads.push(Upload { position, envelope });
        }
        // An empty result would end the class.
        if let Some(last_position) = last_position.filter(|_| uploads.is_empty()) {
            return self.list_uploads(class, last_position, max_count, max_bytes);
        }
        Ok(uploads)
    }

    /// Returns a key event with its invitations and all its wraps, as far as this device can recompute
    /// them, and any other `envelope` as it is.
    pub fn complete_key(&mut self, mut envelope: Envelope) -> Result<Envelope, Error> {
        let (has_wraps, has_invitations) = (envelope.is_complete(), envelope.has_all_invitations());
        if has_wraps && has_invitations {
            return Ok(envelope);
        }
        let Some(group) = self.groups.find_group(envelope.topic())? else { return Ok(envelope) };
        if !has_invitations {
            envelope = group.rebuild_invitations(&envelope).unwrap_or(envelope);
        }
        let secret = if has_wraps { None } else { self.keyring.find_secret(envelope.id())? };
        let rebuilt = secret.and_then(|secret| {
            rebuild_wraps(&envelope, &group.get_key_view(envelope.id())?, &secret).ok()
        });
        Ok(rebuilt.unwrap_or(envelope))
    }

    /// Queues the events of unsaved files whose receipts an earlier version has not kept. Without
    /// them, nothing shows that two relays have the whole file.
    pub fn queue_migrated_files(&mut self) -> Result<(), Error> {
        for (operation, topic, id) in self.operations.take_migrated_files()? {
            // A damaged event must not keep the store from opening.
            let message = match self.find_message(topic, id) {
                Err(Error::DamagedEvent(_)) => None,
                result => result?,
            };
            let Some(Content::Attachment(manifest)) = message.map(|it| it.body.content) else {
                continue;
            };
            for id in manifest.chunks.into_iter().chain([id]) {
                if !self.uploads.is_queued_for_operation(id, operation)?
                    && let Some(payload) = self.gate.find_payload(id)?
                    && let Some(envelope) = parse_intact(id, payload).filter(|it| !it.is_pruned())
                {
                    self.uploads.queue_own_upload(&envelope, Some(operation))?;
                }
            }
        }
        Ok(())
    }
}
