//! A device without I/O. [`Engine`] performs every operation on the store, and [`DeviceCore`]
//! combines it with the sync protocols in one state machine.
//!
//! The modules are layers, and each calls only those below it. `docs/architecture.md` lists them with
//! their jobs, and `tests/layers.rs` checks them.

mod arguments;
mod authoring;
mod copies;
mod device_core;
mod engine;
mod environment;
mod events;
mod groups;
mod history;
mod identity;
mod ingest;
mod logs;
mod members;
mod membership;
mod memory;
mod messages;
mod notices;
mod outbox;
mod permits;
mod processors;
mod queries;
mod row_cache;
mod rows;
mod standing;
mod suspensions;
mod sync_clock;
mod tasks;
mod transaction;
mod work;

pub use hoska_gate::Limits;
pub use hoska_store::schema::FORMAT_VERSION as STORE_FORMAT_VERSION;

pub use self::device_core::{
    Call, Command, CoreOptions, DeviceCore, Input, Output, Remote, Reply, WorkBudget,
};
pub use self::engine::{
    DeletionCursor, Engine, ExportCursor, StagedStore, UsageScan, backup, preview_link,
};
pub use self::environment::Environment;
pub use self::memory::change_batches::MAX_BATCH_DELAY;
pub use self::permits::admission::Admission;
