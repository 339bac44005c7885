//! Random scenarios, and those that have failed before.

use std::path::Path;
use std::{fs, thread};

use hoska_sim::scenario::{FIRST_OVERLOAD_SEED, FIRST_RELAY_FAULT_SEED, Scenario};
use hoska_sim::{Summary, Verbosity, run_scenario, run_seed};

#[test]
fn fixed_seeds_keep_every_promise_and_exercise_every_checker() {
    let mut total = Summary::default();
    let ranges = [(0, 100), (FIRST_RELAY_FAULT_SEED, 20), (FIRST_OVERLOAD_SEED, 20)];
    for seed in ranges.into_iter().flat_map(|(first, count)| first..first + count) {
        let (_, result) = run_seed(seed, Verbosity::Silent);
        total.add_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    for name in [
        "calls refused by a full disk",
        "deadline checks with a backlog",
        "decryptions that must fail",
        "decryptions that must succeed",
        "deliveries checked at their deadline",
        "device crashes during a commit",
        "device rollbacks",
        "feed entries: expired",
        "feed entries: opaque",
        "feed entries: rejected",
        "messages saved",
        "messages shown as after removal",
        "refusals for overload",
        "relays drained and removed",
        "revoked devices that a grant must exclude",
        "relays that filled a socket",
    ] {
        assert!(total.get_count(name) > 0, "no seed has exercised `{name}`");
    }
}

#[test]
fn seed_and_its_scenario_text_reproduce_the_same_trace() {
    let mut previous_hash = None;
    for seed in 100..110 {
        let (scenario, result) = run_seed(seed, Verbosity::Silent);
        assert_eq!(run_seed(seed, Verbosity::Silent), (scenario.clone(), result.clone()));
        let parsed: Scenario = scenario.to_string().parse().unwrap();
        assert_eq!(run_scenario(&parsed, Verbosity::Silent), result, "seed {seed}");
        let hash = Some(result.unwrap().trace_hash);
        assert_ne!(std::mem::replace(&mut previous_hash, hash), hash);
    }
}

#[test]
fn scenarios_that_have_failed_before_keep_every_promise() {
    // A change of the product shifts every random draw, so one seed could miss the old defect.
    let threads = [0, 1, 2, 3]
        .map(|seed_offset| thread::spawn(move || run_stored_scenarios("regressions", seed_offset)));
    let failures = threads.map(|thread| thread.join().unwrap()).concat();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[ignore = "these fail; see docs/testing.md"]
fn scenarios_that_are_known_to_fail_keep_every_promise() {
    let failures = run_stored_scenarios("known-failures", 0);
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Returns the failures.
fn run_stored_scenarios(directory_name: &str, seed_offset: u64) -> Vec<String> {
    let directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/simulation").join(directory_name);
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let failures = paths.filter_map(|path| {
        let mut scenario: Scenario = fs::read_to_string(&path).unwrap().parse().unwrap();
        scenario.setup.seed += seed_offset;
        let violation = run_scenario(&scenario, Verbosity::Silent).err()?;
        Some(format!("{}, seed {}: {violation}", path.display(), scenario.setup.seed))
    });
    failures.collect()
}

#[test]
fn invalid_scenario_text_is_refused_with_its_line_number() {
    let error = "{}\n# comment\n\"CreateUser\"\n{\"Wait\":-1}".parse::<Scenario>().unwrap_err();
    assert!(error.to_string().starts_with("line 4 of the scenario is invalid"), "{error}");
}
