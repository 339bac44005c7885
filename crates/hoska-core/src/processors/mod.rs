//! From an event that the gate offers to its outcome. Own events get the checks of received ones.

pub(crate) mod arrivals;
pub(crate) mod control_events;
pub(crate) mod message_events;
