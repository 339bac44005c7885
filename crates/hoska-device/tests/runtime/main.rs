//! Runs real devices and relays in one process, over TLS on loopback.

#![allow(clippy::unwrap_used)]

mod backups;
mod calls;
mod fixture;
mod full_store;
mod imports;
mod lan;
mod relays;
