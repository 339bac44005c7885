//! A Hoska device in a browser's dedicated worker. `docs/app.md` describes the app around it.
//!
//! | Module | Job |
//! |---|---|
//! | `storage` | A file system and a SQLite VFS in the origin's private files |
//! | `platform`, `websocket` | The device's [`Platform`](hoska_device::driver::Platform) and connections |
//! | `host` | The device's life cycle, and the `/app` routes for what the command line does natively |
//! | `server` | What JavaScript calls |
//! | `logging` | Warnings and panics |
#![cfg(target_family = "wasm")]

mod host;
mod logging;
mod platform;
mod server;
mod storage;
mod websocket;

use std::io;

use wasm_bindgen::{JsCast, JsValue};
use web_sys::DomException;

/// Converts an exception of a browser API.
fn convert_exception(exception: JsValue) -> io::Error {
    let Some(exception) = exception.dyn_ref::<DomException>() else {
        return io::Error::other(format!("{exception:?}"));
    };
    let kind = match &*exception.name() {
        "QuotaExceededError" => io::ErrorKind::StorageFull,
        _ => io::ErrorKind::Other,
    };
    io::Error::new(kind, format!("{}: {}", exception.name(), exception.message()))
}
