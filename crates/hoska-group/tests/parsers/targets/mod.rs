//! One function per parser in `hoska-wire` and `hoska-group`. Each returns `Some` if the input was
//! accepted, and panics only on a bug.

#![allow(clippy::unwrap_used, reason = "a panic is how a target reports a failure")]

mod bodies;
mod fixture;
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

/// Every target.
pub const TARGETS: [Target; 8] = [
    Target { name: "envelope", run: wire::parse_envelope, list_seeds: wire::list_envelopes },
    Target { name: "frames", run: wire::parse_frames, list_seeds: wire::list_frames },
    Target { name: "network", run: wire::parse_network, list_seeds: wire::list_networks },
    Target { name: "text", run: bodies::parse_text, list_seeds: bodies::list_texts },
    Target { name: "payload", run: bodies::parse_payload, list_seeds: bodies::list_payloads },
    Target { name: "control", run: bodies::apply_control, list_seeds: bodies::list_controls },
    Target { name: "message", run: bodies::verify_message, list_seeds: bodies::list_messages },
    Target { name: "notice", run: bodies::receive_notice, list_seeds: bodies::list_notices },
];
