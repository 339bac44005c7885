//! The third layer: sends and their drafts, and the events that relays have yet to save. It seals nothing.

pub(crate) mod deferred_events;
pub(crate) mod draft;
mod operation_states;
pub(crate) mod operations;
pub(crate) mod uploads;
