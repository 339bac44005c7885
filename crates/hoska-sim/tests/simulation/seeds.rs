//! Random scenarios, and those that have failed before.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use hoska_sim::scenario::{
    FIRST_BLOCKER_SEED, FIRST_MEMBERSHIP_FAULT_SEED, FIRST_OVERLOAD_SEED, FIRST_RELAY_FAULT_SEED,
    FIRST_ZONE_SEED, Scenario,
};
use hoska_sim::{Promise, Summary, Verbosity, Violation, run_scenario, run_seed};

/// A change of the product shifts every random draw, so one seed could miss the defect of a scenario.
const SEED_COUNT: u64 = 4;
/// Lateness depends on a race, which most seeds win.
const LATE_SEED_COUNT: u64 = 16;
/// An open violation can depend on a race too. Its scenario runs with further seeds until one shows it.
const MAX_OPEN_SEED_COUNT: u64 = 96;
/// A scenario of `known-failures` that is later than this shows another defect than the known one.
const MAX_KNOWN_LATENESS: Duration = Duration::from_secs(10);

#[test]
fn fixed_seeds_keep_every_promise_and_exercise_every_checker() {
    let mut total = Summary::default();
    let ranges = [
        (0, 100),
        (FIRST_RELAY_FAULT_SEED, 20),
        (FIRST_OVERLOAD_SEED, 20),
        (FIRST_MEMBERSHIP_FAULT_SEED, 30),
        (FIRST_ZONE_SEED, 10),
        (FIRST_BLOCKER_SEED, 20),
    ];
    let seeds = ranges.into_iter().flat_map(|(first, count)| first..first + count);
    for (seed, result) in map_in_parallel(seeds, |&seed| run_seed(seed, Verbosity::Silent).1) {
        total.add_counts(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    for name in [
        "calls refused by a full disk",
        "changes of unsynced_sealing",
        "deadlines checked",
        "decryptions that a binding exclusion forbids",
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
fn readmission_of_a_returned_creator_releases_the_blocked_draft() {
    let text = include_str!("regressions/creator-returns-by-an-exported-revocation.jsonl");
    let summary = run_scenario(&text.parse().unwrap(), Verbosity::Silent).unwrap();
    assert_eq!(summary.get_count("blockers that a call has ended: RevertedExclusion"), 1);
}

#[test]
fn seeds_whose_cascades_span_many_transactions_keep_every_other_promise() {
    map_in_parallel(43_000_000..43_000_040, |&seed| {
        let (mut scenario, _) = run_seed(seed, Verbosity::Silent);
        scenario.setup.max_released_count = Some(1);
        // The deadlines are for the product's own limit.
        if let Err(violation) = run_scenario(&scenario, Verbosity::Silent) {
            assert_eq!(violation.promise, Promise::DeliveryDeadline, "seed {seed}: {violation}");
        }
    });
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
    check_stored_scenarios("regressions", SEED_COUNT, false);
}

#[test]
fn scenarios_that_are_known_to_be_late_keep_every_other_promise() {
    let violations = check_stored_scenarios("known-failures", LATE_SEED_COUNT, true);
    assert!(!violations.is_empty(), "no scenario is late; move them to regressions");
    for violation in violations {
        let lateness = violation.late_deliveries.as_ref().unwrap().worst.lateness;
        assert!(lateness <= MAX_KNOWN_LATENESS, "{violation}");
    }
}

#[test]
fn open_violations_break_the_promise_that_they_name() {
    check_stored_scenarios("open-violations", SEED_COUNT, true);
}

/// Runs each scenario with `seed_count` seeds, and returns the violations. If `expects_failure`, a seed
/// may show the one that the file names, and in `open-violations` one must. No seed may show another.
fn check_stored_scenarios(
    directory_name: &str,
    seed_count: u64,
    expects_failure: bool,
) -> Vec<Violation> {
    let directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/simulation").join(directory_name);
    let (mut failures, mut expected_violations) = (Vec::new(), Vec::new());
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| !path.ends_with(".gitkeep"));
    let files = paths.map(|path| (fs::read_to_string(&path).unwrap(), path));
    let results =
        map_in_parallel(files, |(text, _)| list_violations(&text.parse().unwrap(), 0..seed_count));
    for ((text, path), mut violations) in results {
        let expected = text.lines().find_map(|line| line.strip_prefix("# Expected violation: "));
        assert_eq!(expected.is_some(), expects_failure, "{path:?} expects {expected:?}");
        let scenario = text.parse().unwrap();
        if directory_name == "open-violations" && violations.is_empty() {
            let mut offsets = seed_count..MAX_OPEN_SEED_COUNT;
            violations.extend(offsets.find_map(|it| list_violations(&scenario, it..it + 1).pop()));
            if violations.is_empty() {
                failures.push(format!("{path:?} passes; move it to regressions"));
            }
        }
        for (seed, violation) in violations {
            if expected != Some(&format!("{:?}", violation.promise)) {
                failures.push(format!("{path:?}, seed {seed}: {violation}"));
            } else {
                expected_violations.push(violation);
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    expected_violations
}

fn list_violations(scenario: &Scenario, seed_offsets: Range<u64>) -> Vec<(u64, Violation)> {
    let find_violation = |seed_offset: u64| {
        let mut scenario = scenario.clone();
        scenario.setup.seed += seed_offset;
        Some((scenario.setup.seed, run_scenario(&scenario, Verbosity::Silent).err()?))
    };
    thread::scope(|scope| {
        let threads =
            Vec::from_iter(seed_offsets.map(|offset| scope.spawn(move || find_violation(offset))));
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
    })
}

/// Returns each of `inputs` with its result, in order.
fn map_in_parallel<T: Sync, R: Send>(
    inputs: impl Iterator<Item = T>,
    compute: impl Fn(&T) -> R + Sync,
) -> Vec<(T, R)> {
    let inputs = Vec::from_iter(inputs);
    let thread_count = thread::available_parallelism().unwrap().get().div_ceil(4);
    let results: Vec<R> = thread::scope(|scope| {
        let chunks = inputs.chunks(inputs.len().div_ceil(thread_count).max(1));
        let threads = Vec::from_iter(
            chunks.map(|chunk| scope.spawn(|| Vec::from_iter(chunk.iter().map(&compute)))),
        );
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    inputs.into_iter().zip(results).collect()
}

#[test]
fn invalid_scenario_text_is_refused_with_its_line_number() {
    let error = "{}\n# comment\n\"CreateUser\"\n{\"Wait\":-1}".parse::<Scenario>().unwrap_err();
    assert!(error.to_string().starts_with("line 4 of the scenario is invalid"), "{error}");
}
