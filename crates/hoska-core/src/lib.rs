//! A device without I/O. [`Engine`] performs every operation on the store, and [`DeviceCore`]
//! combines it with the sync protocols in one state machine.
//!
//! A module calls only those below it in this table. Modules that commas separate never call each other.
//!
//! | Module | Job |
//! |---|---|
//! | `device_core` | Orders calls, commits and network steps |
//! | `engine` | The methods of `Engine`, commits and backups |
//! | `work`, `queries` | Run the queued tasks; combine several modules for a read |
//! | `ingest`, `search` | Dispatch received events, and request missing ones; find text |
//! | `identity`, `membership`, `messages` | What the user does with devices, members and messages |
//! | `authoring` | Signs and submits control events and messages; rotates keys |
//! | `processors` | Verifies and applies one event |
//! | `standing` | Reacts to a changed group or own log |
//! | `logs` | Stores and sends the users' device logs |
//! | `history` | Applied messages, their corrections, marks and read state |
//! | `permits` | Decides whether the device may seal or share a key |
//! | `tasks` | Stores queued changes, removals, reviews and lookups |
//! | `notices` | Seals and queues notices |
//! | `members`, `copies` | Who is in a group; other copies of the store |
//! | `transaction` | Lends the owners below to a rule |
//! | `memory` | Owns the profile, the freshness of topics and the work queue |
//! | `outbox` | Owns sends, drafts and the upload queue |
//! | `groups` | Owns each group's view and keys |
//! | `events` | Owns stored events, digests and imports |
//!
//! Above `transaction`, a rule is a function such as `rotation::rotate_key(transaction, topic, None)`.
//! One file writes each table, and only its layer reads it. A query never writes.
//!
//! To cause work above itself, a function enqueues a task. `transaction.changed_groups` is drained
//! before the commit, and `transaction.work` after the group's next sync.
//!
//! `tests/layers.rs` checks the imports, the tables and the queries.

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
mod search;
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
pub use self::environment::{Environment, StoreSecret};
pub use self::memory::change_batches::MAX_BATCH_DELAY;
pub use self::permits::admission::Admission;
pub use self::search::query::MessageSearch;
