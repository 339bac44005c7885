//! The reads of an application that combine several layers.

mod feed;
mod groups;
mod operations;
mod status;
