//! Random scenarios, and those that have failed before.

use std::path::Path;
use std::{fs, thread};

use hoska_sim::scenario::{
    FIRST_MISHAP_SEED, FIRST_OVERLOAD_SEED, FIRST_RELAY_FAULT_SEED, Scenario,
};
use hoska_sim::{Promise, Summary, Verbosity, run_scenario, run_seed};

/// A change of the product shifts every random draw, so one seed could miss the defect of a scenario.
const SEED_COUNT: u64 = 4;

#[test]
fn fixed_seeds_keep_every_promise_and_exercise_every_checker() {
    let mut total = Summary::default();
    let ranges = [
        (0, 100),
        (FIRST_RELAY_FAULT_SEED, 20),
        (FIRST_OVERLOAD_SEED, 20),
        (FIRST_MISHAP_SEED, 30),
    ];
    for seed in ranges.into_iter().flat_map(|(first, count)| first..first + count) {
        let (_, result) = run_seed(seed, Verbosity::Silent);
        total.add_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    for name in [
        "calls refused by a full disk",
        "deadlines checked",
        "decryptions that must fail",
        "decryptions that must succeed",
        "deadlines extended by a backlog",
        "device crashes during a commit",
        "device rollbacks",
        "feed entries: expired",
        "feed entries: opaque",
        "feed entries: rejected",
        "decryptions that users expect to fail",
        "grants queued behind drafts",
        "marks checked on messages saved before an exclusion",
        "messages saved",
        "messages shown as after removal",
        "refusals for overload",
        "relays drained and removed",
        "renames",
        "resets",
        "role changes",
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
    let failures = run_stored_scenarios("regressions", |_| true);
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn scenarios_that_are_known_to_be_late_keep_every_other_promise() {
    let failures = run_stored_scenarios("known-failures", |promise| promise != Promise::TenSeconds);
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[ignore = "these fail; see docs/testing.md"]
fn scenarios_that_are_known_to_fail_keep_every_promise() {
    let directory_names = ["known-failures", "open-violations"];
    let failures = directory_names.map(|name| run_stored_scenarios(name, |_| true)).concat();
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Runs each scenario with [`SEED_COUNT`] seeds, and returns the violations of the selected promises.
fn run_stored_scenarios(directory_name: &str, is_selected: fn(Promise) -> bool) -> Vec<String> {
    let directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/simulation").join(directory_name);
    let list_failures = |seed_offset: u64| {
        let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
        let failures = paths.filter_map(|path| {
            let mut scenario: Scenario = fs::read_to_string(&path).unwrap().parse().unwrap();
            scenario.setup.seed += seed_offset;
            let violation = run_scenario(&scenario, Verbosity::Silent).err()?;
            is_selected(violation.promise)
                .then(|| format!("{}, seed {}: {violation}", path.display(), scenario.setup.seed))
        });
        failures.collect::<Vec<_>>()
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(
            (0..SEED_COUNT).map(|offset| scope.spawn(move || list_failures(offset))),
        );
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn invalid_scenario_text_is_refused_with_its_line_number() {
    let error = "{}\n# comment\n\"CreateUser\"\n{\"Wait\":-1}".parse::<Scenario>().unwrap_err();
    assert!(error.to_string().starts_with("line 4 of the scenario is invalid"), "{error}");
}
