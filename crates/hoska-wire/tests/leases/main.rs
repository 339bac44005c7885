//! Checks the rules of leases exhaustively, and shows that each is needed.

mod model;

use stateright::{Checker, HasDiscoveries, Model};

use self::model::{Defect, PROGRESS, SAFETY, Scenario, State};

fn explore(scenario: Scenario) -> impl Checker<Scenario> {
    let checker = scenario.checker().symmetry_fn(State::normalize);
    checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

fn assert_correct(scenario: Scenario) {
    let checker = explore(scenario);
    println!("{scenario:?}: {} states", checker.unique_state_count());
    let actions = checker.discovery(SAFETY).map(|path| path.into_actions());
    assert_eq!(actions, None, "{scenario:?}");
    assert!(checker.discovery(PROGRESS).is_some(), "{scenario:?} makes no progress");
}

fn assert_violation(scenario: Scenario) {
    assert!(explore(scenario).discovery(SAFETY).is_some(), "{scenario:?} is safe");
}

#[test]
fn sets_of_two_or_more_tolerate_a_dishonest_replica() {
    (2..=6).for_each(|size| assert_correct(Scenario::new(size)));
}

#[test]
fn resubscription_and_directory_change_tolerate_a_dishonest_replica() {
    for size in 2..=3 {
        assert_correct(Scenario { has_resubscription: true, ..Scenario::new(size) });
    }
    for size in 2..=4 {
        assert_correct(Scenario { has_directory_change: true, ..Scenario::new(size) });
    }
}

/// This is the limit that `docs/sync.md` states.
#[test]
fn set_of_three_tolerates_an_unheard_replica_only_if_all_are_honest() {
    let scenario = Scenario { has_unheard_replica: true, ..Scenario::new(3) };
    assert_correct(Scenario { has_dishonest_replica: false, ..scenario });
    assert_violation(scenario);
}

#[test]
fn simpler_rules_miss_a_removal() {
    let base = Scenario::new(4);
    for (defect, scenario) in [
        (Defect::WatermarkArrivalTime, base),
        (Defect::LeaseArrivalTime, base),
        (Defect::EarlyReceipt, base),
        (Defect::NoWithdrawal, Scenario { has_resubscription: true, ..Scenario::new(3) }),
        (Defect::TrustedStream, base),
        (Defect::SingleRelay, base),
        (Defect::SmallAgreement, Scenario::new(6)),
        (Defect::ReadQuorumAgreement, Scenario::new(5)),
        (Defect::MixedVersions, Scenario { has_directory_change: true, ..base }),
    ] {
        assert_violation(Scenario { defect: Some(defect), ..scenario });
    }
}
