//! Runs the parser targets of `crates/hoska-group/tests/parsers` under libFuzzer.

#[path = "../../crates/hoska-group/tests/parsers/targets/mod.rs"]
pub mod targets;

/// Runs the target called `name` on `input`.
pub fn run_target(name: &str, input: &[u8]) {
    let target = targets::TARGETS.iter().find(|target| target.name == name);
    (target.expect("every binary has a target").run)(input);
}
