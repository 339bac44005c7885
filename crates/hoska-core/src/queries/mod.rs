//! The reads of an application that combine several layers.

pub(crate) mod changes;
pub(crate) mod feed;
pub(crate) mod operations;
pub(crate) mod status;
pub(crate) mod summaries;
