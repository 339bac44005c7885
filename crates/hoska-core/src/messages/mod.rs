//! Sending, composing, listing and reading messages.

pub(crate) mod announcements;
pub(crate) mod composition_table;
pub(crate) mod compositions;
pub(crate) mod corrections;
pub(crate) mod direct;
pub(crate) mod drafts;
pub(crate) mod forwarding;
pub(crate) mod pages;
pub(crate) mod preferences;
pub(crate) mod receipts;
mod send_keys;
pub(crate) mod sends;
pub(crate) mod unread;
pub(crate) mod urgent;
