//! Sending, composing, listing and reading messages.

pub(crate) mod composition_table;
pub(crate) mod compositions;
pub(crate) mod direct;
pub(crate) mod drafts;
pub(crate) mod pages;
pub(crate) mod receipts;
mod send_keys;
pub(crate) mod sends;
pub(crate) mod unread;
pub(crate) mod urgent;
