//! A hash of everything that happens in a run, and a log of it for diagnosis.

use std::time::Duration;

/// How much of a run is printed to standard output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Verbosity {
    /// Nothing.
    #[default]
    Silent,
    /// Steps, authored events and feed entries.
    Events,
    /// Also the frames between devices and relays, except heartbeats.
    Frames,
}

pub(crate) struct Trace {
    pub verbosity: Verbosity,
    hasher: blake3::Hasher,
}

impl Trace {
    pub fn new(verbosity: Verbosity) -> Self {
        Self { verbosity, hasher: blake3::Hasher::new() }
    }

    pub fn add_bytes(&mut self, now: Duration, bytes: &[u8]) {
        self.hasher.update(&now.as_nanos().to_le_bytes()).update(bytes);
    }

    pub fn print(&self, now: Duration, describe: impl FnOnce() -> String) {
        if self.verbosity > Verbosity::Silent {
            println!("{:8.3} {}", now.as_secs_f64(), describe());
        }
    }

    pub fn get_hash(&self) -> [u8; 32] {
        self.hasher.finalize().into()
    }
}
