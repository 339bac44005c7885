//! A Hoska device: the library that applications embed.
//!
//! [`Engine`] owns the store and performs every operation without touching the network.
//! [`Device`] runs an engine on a thread and synchronizes it with relays and other devices.

pub mod executor;
pub mod record;
mod runtime;
pub mod setup;
pub mod transfer;

/// What a driver other than [`Device`] needs: the state machine, and the traits of its platform.
pub mod driver {
    pub use hoska_base::platform::*;
    pub use hoska_base::thread_pool::LazyPool;
    pub use hoska_core::{
        Call, Command, CoreOptions, DeviceCore, Input, Output, Remote, Reply, WorkBudget,
    };
    #[cfg(not(target_family = "wasm"))]
    pub use hoska_native::NativePlatform;

    pub use crate::runtime::RelaySockets;
}

/// The values that applications pass to a device and get from it.
pub mod model {
    pub use hoska_base::model::*;
    pub use hoska_input::NewFile;
}

pub use hoska_base::{Error, ErrorCategory};
pub use hoska_core::backup::{BACKUP_FILE_NAME, BackupSecret};
pub use hoska_core::{
    Admission, DeletionCursor, Engine, Environment, ExportCursor, Limits, STORE_FORMAT_VERSION,
    StagedStore, StoreSecret, UsageScan, preview_link,
};
pub use hoska_group::UserLog;
pub use hoska_input::text;
pub use hoska_sync as sync;
#[cfg(not(target_family = "wasm"))]
pub use runtime::TcpConnector;
pub use runtime::{
    BackupReader, ConnectFuture, Connector, Device, DeviceOptions, LanOptions, StartError, Stream,
};
