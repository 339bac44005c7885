//! Messages and files, and what the user has read or typed.

pub(crate) mod acknowledgments;
pub(crate) mod attachments;
pub(crate) mod chains;
pub(crate) mod composition_table;
pub(crate) mod compositions;
pub(crate) mod direct;
pub(crate) mod dismissals;
pub(crate) mod duplicates;
pub(crate) mod pages;
pub(crate) mod processor;
pub(crate) mod read_state;
pub(crate) mod receipts;
pub(crate) mod retention;
pub(crate) mod stored;
pub(crate) mod unread;
pub(crate) mod unread_counts;
pub(crate) mod urgent;
pub(crate) mod verifier;
