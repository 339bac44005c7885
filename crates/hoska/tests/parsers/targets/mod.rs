//! One function per parser. Each returns `Some` if the input was accepted, and panics only on a bug.

#![allow(clippy::unwrap_used, reason = "a panic is how a target reports a failure")]

mod arguments;
mod bodies;
mod endpoints;
mod files;
mod fixture;
mod relay_index;
mod sessions;
mod tls;
mod wire;

/// A parser, and valid inputs for it.
pub struct Target {
    /// The name of the libFuzzer binary and of its corpus directory.
    pub name: &'static str,
    /// Parses one input.
    pub run: fn(&[u8]) -> Option<()>,
    /// Returns valid inputs.
    pub list_seeds: fn() -> Vec<Vec<u8>>,
}

/// The targets that take microseconds per input.
pub const TARGETS: [Target; 15] = [
    Target { name: "envelope", run: wire::parse_envelope, list_seeds: wire::list_envelopes },
    Target { name: "frames", run: wire::parse_frames, list_seeds: wire::list_frames },
    Target { name: "network", run: wire::parse_network, list_seeds: wire::list_networks },
    Target { name: "text", run: bodies::parse_text, list_seeds: bodies::list_texts },
    Target { name: "payload", run: bodies::parse_payload, list_seeds: bodies::list_payloads },
    Target { name: "control", run: bodies::apply_control, list_seeds: bodies::list_controls },
    Target { name: "message", run: bodies::verify_message, list_seeds: bodies::list_messages },
    Target { name: "notice", run: bodies::receive_notice, list_seeds: bodies::list_notices },
    Target { name: "tls_key", run: tls::present_key, list_seeds: tls::list_keys },
    Target { name: "relay_log", run: files::recover_relay_log, list_seeds: files::list_relay_logs },
    Target { name: "export", run: files::parse_export_line, list_seeds: files::list_export_lines },
    Target { name: "roster", run: files::parse_roster, list_seeds: files::list_rosters },
    Target {
        name: "relay_file",
        run: files::parse_relay_file,
        list_seeds: files::list_relay_files,
    },
    Target {
        name: "argument",
        run: arguments::parse_argument,
        list_seeds: arguments::list_arguments,
    },
    Target { name: "cursor", run: arguments::parse_cursor, list_seeds: arguments::list_cursors },
];

macro_rules! define_session_target {
    ($name:literal, $session:ident) => {
        Target {
            name: $name,
            run: |input| sessions::$session.replace_frame(input),
            list_seeds: || sessions::$session.list_seeds(),
        }
    };
}

/// The targets that start a relay or a device for each input.
pub const SESSION_TARGETS: [Target; 5] = [
    define_session_target!("device_to_relay", PUBLISHING),
    define_session_target!("relay_to_device", JOINING),
    define_session_target!("relay_to_relay", REPLICATION),
    define_session_target!("lan", LAN),
    Target {
        name: "relay_index",
        run: relay_index::replace_row,
        list_seeds: relay_index::list_rows,
    },
];
