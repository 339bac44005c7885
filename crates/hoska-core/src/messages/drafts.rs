//! Checks a new message, and builds its draft.

use hoska_base::Error;
use hoska_base::model::{Location, MAX_ATTACHMENT_SIZE, MAX_TEXT_LENGTH, NewMessage};
use hoska_gate::{Outcome, State};
use hoska_group::MAX_NAME_LENGTH;
use hoska_input::NewFile;
use hoska_wire::{Class, EventId, Topic};

use crate::arguments::check_length;
use crate::events::buckets::MESSAGE_CLASSES;
use crate::history::correction_table::Corrections;
use crate::history::erased::ErasedMessages;
use crate::outbox::draft::Draft;
use crate::transaction::Transaction;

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

pub(super) fn build_draft(
    transaction: &Transaction,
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
            .map(|id| find_parent_key(transaction, topic, id).map(|key_id| (id, key_id)))
            .transpose()?,
        class: if urgent { Class::Urgent } else { Class::Message },
        coordinates: location.map(|location| (location.latitude, location.longitude)),
        file,
        sent_at_seconds: transaction.environment.get_unix_seconds(),
        accuracy_meters: location.and_then(|location| location.accuracy_meters),
        correction: None,
    })
}

fn find_parent_key(transaction: &Transaction, topic: Topic, id: EventId) -> Result<EventId, Error> {
    // Nobody may have the parent anymore, without which no relay or device takes the reply.
    if ErasedMessages::new(*transaction.gate).find_remainder(id)?.is_some() {
        return Err(Error::NotPermitted(
            "a retraction has erased the parent message; send it as no reply".into(),
        ));
    }
    let is_applied = matches!(
        transaction.gate.get_state(id)?,
        Some(State::Settled(Outcome::Applied | Outcome::Opaque))
    ) && Corrections::new(*transaction.gate).find_target(id)?.is_none();
    transaction
        .records
        .find_envelope(id)?
        .filter(|parent| {
            is_applied
                && parent.topic() == topic
                && MESSAGE_CLASSES.contains(&parent.header().class)
        })
        .and_then(|parent| parent.header().key_id())
        .ok_or_else(|| Error::from_unknown_id("parent message", id))
}
