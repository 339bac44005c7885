//! The content of a send before it is sealed.

use hoska_base::model::{Location, QueuedCorrection};
use hoska_group::{Attachment, Content, Correction, UserId};
use hoska_input::NewFile;
use hoska_wire::{Class, EventId};
use serde::{Deserialize, Serialize};

/// A send as it is stored until it is sealed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Draft {
    pub text: String,
    /// The parent and its key.
    pub parent: Option<(EventId, EventId)>,
    pub class: Class,
    /// The latitude and the longitude.
    pub coordinates: Option<(f64, f64)>,
    pub file: Option<NewFile>,
    pub sent_at_seconds: u64,
    pub accuracy_meters: Option<u32>,
    /// Stored drafts are migrated by appending bytes, so new fields go last.
    pub correction: Option<DraftCorrection>,
}

/// Makes a draft an edit or a retraction. The draft's `text` is then only for the outbox to show.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DraftCorrection {
    pub content: Correction,
    pub target_key: EventId,
    pub target_author: UserId,
}

impl Draft {
    pub fn get_parent(&self) -> Option<EventId> {
        self.parent.map(|(id, _)| id)
    }

    /// Returns the key that the message's own must be or follow.
    pub fn get_required_key(&self) -> Option<EventId> {
        self.parent.map(|(_, key_id)| key_id).or(self.correction.as_ref().map(|it| it.target_key))
    }

    pub fn describe_correction(&self) -> Option<QueuedCorrection> {
        let Correction { target, replacement } = &self.correction.as_ref()?.content;
        Some(QueuedCorrection { target_event_id: *target, is_retraction: replacement.is_none() })
    }

    pub fn is_urgent(&self) -> bool {
        self.class == Class::Urgent
    }

    pub fn get_location(&self) -> Option<Location> {
        let (latitude, longitude) = self.coordinates?;
        Some(Location { latitude, longitude, accuracy_meters: self.accuracy_meters })
    }

    /// Returns the content of the message. `chunks` are the events of the file, if there is one.
    pub fn to_content(&self, chunks: Vec<EventId>) -> Content {
        if let Some(correction) = &self.correction {
            return Content::Correction(correction.content.clone());
        }
        let text = self.text.clone();
        match (&self.file, self.get_location()) {
            (Some(file), _) => Content::Attachment(Attachment {
                chunks,
                size: file.bytes.len() as u64,
                name: file.name.clone(),
                media_type: file.media_type.clone(),
                caption: text,
            }),
            (None, Some(location)) => Content::Location(hoska_group::Location {
                latitude_e7: (location.latitude * 1e7).round() as i32,
                longitude_e7: (location.longitude * 1e7).round() as i32,
                accuracy_meters: location.accuracy_meters,
                label: text,
            }),
            (None, None) => Content::Text(text),
        }
    }
}
