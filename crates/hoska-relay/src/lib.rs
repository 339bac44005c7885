//! A relay stores and forwards ciphertext. It cannot decrypt or validate the contents of an event.
//!
//! ```text
//! devices <-> edge::Shard <-> edge::Coordinator <-> peers <-> other relays
//!                                                     |
//!                                        replication::ReplicaServer
//!                                             |              |
//!                                  replication::Replica   readers
//!                                             |              |
//!                                             +--- store ----+
//! ```
//!
//! Each component is a state machine that performs no network I/O, reads no clock and exchanges
//! messages with the others. [`serve`] runs them on threads, with TLS sockets and a disk. [`Relay`]
//! runs the same components deterministically in one thread. `docs/relays.md` explains the design.

pub mod admin;
mod admission;
pub mod config;
mod context;
mod cost;
mod edge;
mod endpoint;
mod event_batch;
pub mod files;
mod fragments;
mod leases;
mod load;
mod message;
mod metrics;
mod partition_set;
mod peers;
pub mod ports;
mod pressure;
mod protocol;
pub mod provision;
mod push;
mod rate_limit;
mod reader;
mod recent_map;
mod refusal;
mod relay;
mod replication;
mod router;
mod runtime;
mod shares;
pub mod storage;
mod store;
mod topic_filter;
mod topology;
mod transport;
mod workers;

pub use config::{Limits, RelayConfig};
pub use endpoint::{ConnectionKey, OutputState, Time};
pub use relay::{Action, Connection, Relay, RelayOptions};
pub use runtime::{ServeError, serve};
pub use topology::Topology;
