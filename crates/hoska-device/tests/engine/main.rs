//! Engines that exchange events directly, in the orders that a network can produce.
#![allow(clippy::unwrap_used)]

mod devices;
mod joining;
mod late_messages;
mod live_commits;
mod messages;
mod outbox;
mod outdated_contacts;
mod repair;
mod store;
mod support;
