//! Engines that exchange events directly, in the orders that a network can produce.
#![allow(clippy::unwrap_used)]

mod administration;
mod attention;
mod binding;
mod compositions;
mod corrections;
mod deletion;
mod device_labels;
mod devices;
mod exclusions;
mod imports;
mod joining;
mod lan;
mod late_messages;
mod link_requests;
mod live_commits;
mod membership_faults;
mod messages;
mod outbox;
mod outdated_contacts;
mod reading;
mod record;
mod recovery;
mod repair;
mod restores;
mod rotation;
mod saving;
mod sealing_check;
mod search;
mod status;
mod store;
mod store_faults;
mod support;
mod wrap_audits;
