//! Tests of real `hoska` processes, with real sockets, disks and cryptography.
//!
//! Timeouts only bound a failing test. No test asserts how long something takes.

// Helper functions are not `#[test]`s, so `allow-unwrap-in-tests` does not cover them.
#![allow(clippy::unwrap_used)]

mod administration;
mod alerts;
mod api;
mod cascade;
mod cli;
mod content;
mod conversations;
mod delivery;
mod enrollment;
mod extensions;
mod files;
mod formats;
mod leaks;
mod logging;
mod losses;
mod malformed;
mod membership;
mod offboarding;
mod operator;
mod push;
mod relay_faults;
mod request_limits;
mod roster;
mod state;
mod storage;
mod store_lock;
mod successions;
mod support;
mod typed_input;
mod websockets;
mod windows;
