//! Scenarios on the production engine, sync client and relay core. Every checker runs throughout
//! each of them, so a test asserts only what is particular to it.
#![allow(clippy::unwrap_used)]

mod arrival;
mod backups;
mod crashes;
mod keys;
mod membership;
mod mishaps;
mod orphans;
mod outdated_contacts;
mod overload;
mod relay_cases;
mod relay_faults;
mod retention;
mod sealing;
mod seeds;
mod stand_ins;
mod support;
