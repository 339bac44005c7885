//! Checks the quorum protocol exhaustively, and shows that each of its rules and limits is needed.

mod model;

use stateright::{Checker, HasDiscoveries, Model};

use self::model::{Defect, PROGRESS, RECOVERY, SAFETY, Scenario, State};

/// The size of the old set, and the first relay and the size of the new one.
const DIRECTORY_CHANGES: [(usize, (usize, usize)); 12] = [
    (2, (0, 3)),
    (2, (1, 2)),
    (3, (0, 4)),
    (3, (0, 6)),
    (3, (1, 3)),
    (3, (3, 3)),
    (4, (0, 5)),
    (4, (1, 4)),
    (5, (0, 6)),
    (5, (1, 5)),
    (6, (1, 6)),
    (6, (3, 3)),
];

fn explore(scenario: Scenario) -> impl Checker<Scenario> {
    let checker = scenario.checker().symmetry_fn(State::normalize);
    checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

fn assert_correct(scenario: Scenario) {
    let checker = explore(scenario);
    for property in [SAFETY, RECOVERY] {
        let actions = checker.discovery(property).map(|path| path.into_actions());
        assert_eq!(actions, None, "{scenario:?} violates {property:?}");
    }
    assert!(checker.discovery(PROGRESS).is_some(), "{scenario:?} makes no progress");
}

fn assert_violation(scenario: Scenario, property: &'static str) {
    assert!(explore(scenario).discovery(property).is_some(), "{scenario:?} keeps {property:?}");
}

fn with_dishonest_relay(index: usize, scenario: Scenario) -> Scenario {
    Scenario { dishonest_relay: Some(index), ..scenario }
}

fn with_disk_loss(scenario: Scenario) -> Scenario {
    Scenario { disk_loss_count: scenario.disk_loss_count + 1, ..scenario }
}

fn with_defect(defect: Defect, scenario: Scenario) -> Scenario {
    Scenario { defect: Some(defect), ..scenario }
}

fn build_change(old_size: usize, new_set: (usize, usize)) -> Scenario {
    Scenario { new_set: Some(new_set), ..Scenario::new(old_size) }
}

#[test]
fn every_set_survives_restarts_of_all_its_relays() {
    for size in 1..=6 {
        assert_correct(Scenario { restart_count: size as u8, ..Scenario::new(size) });
    }
}

#[test]
fn sets_of_two_or_more_tolerate_a_dishonest_relay_or_a_lost_disk_even_after_timeouts() {
    for (size, has_timeouts) in (2..=6).flat_map(|size| [(size, false), (size, true)]) {
        let base = Scenario { restart_count: 3, has_timeouts, ..Scenario::new(size) };
        assert_correct(with_dishonest_relay(0, base));
        assert_correct(with_dishonest_relay(size, base));
        assert_correct(Scenario { loses_disks_during_write: true, ..with_disk_loss(base) });
    }
}

#[test]
fn sets_of_four_or_more_tolerate_a_lost_disk_and_a_further_fault() {
    for size in 4..=6 {
        let base = with_disk_loss(Scenario { restart_count: 2, ..Scenario::new(size) });
        assert_correct(with_dishonest_relay(0, base));
        assert_correct(with_disk_loss(base));
    }
}

#[test]
fn directory_change_tolerates_a_dishonest_relay_in_any_role() {
    for (old_size, new_set @ (start, size)) in DIRECTORY_CHANGES.into_iter().chain([(6, (2, 6))]) {
        for index in [0, old_size - 1, start + size - 1] {
            assert_correct(with_dishonest_relay(index, build_change(old_size, new_set)));
        }
    }
}

#[test]
fn directory_change_tolerates_a_lost_disk() {
    for (old_size, new_set) in DIRECTORY_CHANGES {
        let loses_disks_during_write = old_size + new_set.1 <= 8;
        let base = with_disk_loss(build_change(old_size, new_set));
        assert_correct(Scenario { loses_disks_during_write, ..base });
    }
}

#[test]
fn directory_change_tolerates_a_restart() {
    let changes =
        DIRECTORY_CHANGES.into_iter().filter(|(old_size, (_, size))| old_size + size <= 9);
    for (old_size, new_set) in changes.chain([(1, (0, 3)), (1, (1, 1))]) {
        assert_correct(Scenario { restart_count: 1, ..build_change(old_size, new_set) });
    }
}

#[test]
fn simpler_quorums_miss_a_removal_beside_a_dishonest_relay() {
    for (defect, size) in [
        (Defect::Majorities, 3),
        (Defect::Majorities, 5),
        (Defect::SinglePath, 6),
        (Defect::ShortReads, 6),
    ] {
        assert_violation(with_defect(defect, with_dishonest_relay(0, Scenario::new(size))), SAFETY);
    }
}

#[test]
fn replicas_that_trust_their_disks_miss_a_removal() {
    let base = with_dishonest_relay(0, with_disk_loss(Scenario::new(6)));
    assert_violation(with_defect(Defect::NoRecovery, base), SAFETY);
}

#[test]
fn set_never_recovers_from_three_restarts_if_sources_must_count() {
    let base = Scenario { restart_count: 3, ..Scenario::new(6) };
    assert_violation(with_defect(Defect::CountingSources, base), RECOVERY);
}

#[test]
fn simpler_directory_changes_miss_a_removal() {
    let growth = build_change(3, (0, 6));
    assert_violation(with_defect(Defect::NoFence, growth), SAFETY);
    assert_violation(with_defect(Defect::MixedVersions, growth), SAFETY);
    let restarts = Scenario { restart_count: 2, ..build_change(2, (2, 2)) };
    assert_correct(restarts);
    assert_violation(with_defect(Defect::ForgottenTransfer, restarts), SAFETY);
    let two_faults = with_dishonest_relay(5, with_disk_loss(growth));
    assert_correct(two_faults);
    assert_violation(with_defect(Defect::TransferReplacesRecovery, two_faults), SAFETY);
}

/// These are the limits that `docs/sync.md` states.
#[test]
fn further_faults_are_not_tolerated() {
    let two_faults = with_dishonest_relay(0, with_disk_loss(Scenario::new(6)));
    let change = build_change(6, (1, 6));
    for scenario in [
        with_disk_loss(Scenario::new(1)),
        with_dishonest_relay(0, with_disk_loss(Scenario::new(3))),
        Scenario { loses_disks_during_write: true, ..two_faults },
        Scenario { has_timeouts: true, ..two_faults },
        Scenario { has_timeouts: true, ..with_dishonest_relay(1, build_change(3, (0, 6))) },
        with_dishonest_relay(1, with_disk_loss(change)),
    ] {
        assert_violation(scenario, SAFETY);
    }
}
