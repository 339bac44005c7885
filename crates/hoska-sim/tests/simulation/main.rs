//! Scenarios on the production engine, sync client and relay core. Every checker runs throughout
//! each of them, so a test asserts only what is particular to it.
#![allow(clippy::unwrap_used)]

mod arrival;
mod backups;
mod crashes;
mod fallback_replicas;
mod keys;
mod membership;
mod membership_faults;
mod orphans;
mod outdated_contacts;
mod overload;
mod relay_cases;
mod relay_faults;
mod retention;
mod sealing;
mod seeds;
mod support;
mod unavoidable_drops;
