//! Deterministic tests of several relays, without threads, sockets or a real clock.

#![allow(clippy::unwrap_used)]

mod admission;
mod checkpoints;
mod cluster;
mod completeness;
mod delivery;
mod device;
mod directory;
mod failures;
mod fairness;
mod fragments;
mod invitations;
mod joins;
mod leases;
mod overload;
mod partitions;
mod pushers;
mod quorums;
mod random_faults;
mod random_quorums;
mod replication;
mod retention;
mod returning_zone;
mod saving;
#[path = "../support/mod.rs"]
mod support;
mod suspicion;
mod unreachable_reports;
mod upgrade;
