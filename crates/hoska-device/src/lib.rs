//! A Hoska device: the library that applications embed.
//!
//! [`Engine`] owns the store and performs every operation without touching the network.
//! [`Device`] runs an engine on a thread and synchronizes it with relays and other devices.

mod engine;
mod error;
pub mod model;
mod photo;
pub mod replica;
mod runtime;
pub mod sync;
pub mod text;
mod thread_pool;
pub mod transfer;

pub use engine::backup::BackupSecret;
pub use engine::{
    Admission, Committed, DeletionCursor, Engine, Environment, ExportCursor, GroupCommitter,
    Limits, STORE_FORMAT_VERSION, StagedStore, UsageScan,
};
pub use error::{Error, ErrorCategory};
pub use hoska_group::UserLog;
pub use runtime::{
    ConnectFuture, Connector, Device, DeviceOptions, LanOptions, StartError, Stream, TcpConnector,
    look_up_recovered_user,
};
