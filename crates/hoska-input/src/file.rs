//! A file that the user attaches to a message.

use hoska_base::model::Attachment;
use serde::{Deserialize, Serialize};

/// A file to send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewFile {
    /// The file name.
    pub name: String,
    /// The media type.
    pub media_type: String,
    /// Up to [`hoska_base::model::MAX_ATTACHMENT_SIZE`] bytes.
    pub bytes: bytes::Bytes,
}

impl NewFile {
    /// Describes the file without its bytes.
    pub fn to_attachment(&self) -> Attachment {
        let Self { name, media_type, bytes } = self;
        Attachment { name: name.clone(), media_type: media_type.clone(), size: bytes.len() as u64 }
    }
}
