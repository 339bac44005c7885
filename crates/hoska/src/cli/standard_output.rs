//! Writes output that must not be lost, such as a recovery key.

#![allow(unsafe_code)]

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

static IS_CLOSED: AtomicBool = AtomicBool::new(false);

/// Before `main`, Rust's runtime replaces a closed standard output with `/dev/null`. Only a
/// constructor runs early enough to tell that from a redirection that the user has asked for.
// SAFETY: the section holds pointers to C functions, and this one needs nothing from the runtime.
#[cfg_attr(target_vendor = "apple", unsafe(link_section = "__DATA,__mod_init_func"))]
#[cfg_attr(not(target_vendor = "apple"), unsafe(link_section = ".init_array"))]
#[cfg(unix)]
#[used]
static CONSTRUCTOR: extern "C" fn() = record_closed_state;

#[cfg(unix)]
extern "C" fn record_closed_state() {
    IS_CLOSED.store(rustix::io::fcntl_getfd(rustix::stdio::stdout()).is_err(), Ordering::Relaxed);
}

/// Fails if the process started with a closed standard output.
pub fn check_open() -> io::Result<()> {
    if IS_CLOSED.load(Ordering::Relaxed) { Err(io::Error::other("it is closed")) } else { Ok(()) }
}

/// Fails unless standard output has taken all of `text`.
pub fn write_checked(text: &str) -> io::Result<()> {
    check_open()?;
    // `io::stdout` hides EBADF, the error of a descriptor that is open only for reading.
    #[cfg(unix)]
    let descriptor = rustix::stdio::stdout().try_clone_to_owned()?;
    // A console takes UTF-16, to which only `io::stdout` converts.
    #[cfg(windows)]
    let descriptor = match io::IsTerminal::is_terminal(&io::stdout()) {
        true => return io::stdout().write_all(text.as_bytes()).and_then(|()| io::stdout().flush()),
        false => std::os::windows::io::AsHandle::as_handle(&io::stdout()).try_clone_to_owned()?,
    };
    std::fs::File::from(descriptor).write_all(text.as_bytes())
}
