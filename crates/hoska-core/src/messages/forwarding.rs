//! A forwarded message is a new one, because its readers have no key of the original's group.

use hoska_base::Error;
use hoska_base::model::{AttachmentContent, Forward, NewMessage, OperationId};
use hoska_input::NewFile;
use hoska_wire::{EventId, Topic};

use crate::history::{attachments, stored};
use crate::messages::{pages, sends};
use crate::transaction::Transaction;

/// See [`crate::Engine::forward_message`].
pub fn forward_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    Forward { group_id, idempotency_key, keep_metadata }: Forward,
) -> Result<OperationId, Error> {
    let stored = stored::get_stored_message(transaction, topic, id)?;
    let original = pages::build_message(transaction, stored)?;
    // The copy would lose the mark that warns its readers.
    let Some(text) = original.text.filter(|_| !original.after_removal) else {
        let reason =
            "is retracted or missing, needs a later release, or may follow its author's removal";
        return Err(Error::NotPermitted(format!("message {id} {reason}")));
    };
    let mut file = None;
    if let Some(attachment) = original.attachment {
        let bytes = match attachments::read_attachment(transaction, topic, id, false)? {
            AttachmentContent::Complete(bytes) => bytes.into(),
            AttachmentContent::Partial { received_count, chunk_count } => {
                let progress = format!("{received_count} of {chunk_count} parts");
                let reason = format!("the device has {progress} of the file; download it first");
                return Err(Error::NotPermitted(reason));
            }
        };
        let copy = NewFile { name: attachment.name, media_type: attachment.media_type, bytes };
        file = Some(if keep_metadata { copy } else { copy.strip_metadata()? });
    }
    let separator = if text.is_empty() { "" } else { ":\n" };
    let text = format!("Forwarded from {}{separator}{text}", original.author_name);
    let message =
        NewMessage { text, idempotency_key, location: original.location, ..NewMessage::default() };
    Ok(sends::send(transaction, group_id, vec![(message, file)], false)?[0])
}
