//! Signs this device's control events and messages, applies them, and queues their uploads.

pub(crate) mod control;
pub(crate) mod restored_drafts;
pub(crate) mod rotation;
pub(crate) mod sealer;
