//! Runs the parser targets of `crates/hoska/tests/parsers` under libFuzzer.

#[path = "../../crates/hoska/tests/parsers/targets/mod.rs"]
pub mod targets;

/// Iterates over every target.
pub fn iter_targets() -> impl Iterator<Item = targets::Target> {
    targets::TARGETS.into_iter().chain(targets::SESSION_TARGETS)
}

/// Runs the target called `name` on `input`.
pub fn run_target(name: &str, input: &[u8]) {
    let target = iter_targets().find(|target| target.name == name);
    (target.expect("every binary has a target").run)(input);
}
