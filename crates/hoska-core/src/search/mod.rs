//! Searches the stored messages. See `journal/search.md`.
//!
//! The index only selects the messages to decrypt. Each result is checked against the text that the
//! message shows now, so an outdated filter costs time and never gives a wrong result.

mod filter;
pub(crate) mod index;
pub(crate) mod indexing;
pub(crate) mod query;
