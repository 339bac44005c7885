//! From a call to signed events that are applied locally and queued for upload.

mod control;
mod devices;
mod drafts;
mod group_work;
mod membership;
mod rotation;
mod sealing;
mod uploads;

pub use drafts::Draft;
