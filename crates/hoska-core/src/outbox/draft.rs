//! The content of a send before it is sealed.

use hoska_base::model::Location;
use hoska_group::{Attachment, Content};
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
    /// Stored drafts are migrated by appending bytes, so new fields go last.
    pub accuracy_meters: Option<u32>,
}

impl Draft {
    pub fn get_parent(&self) -> Option<EventId> {
        self.parent.map(|(id, _)| id)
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
