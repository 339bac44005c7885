//! Saved grants that no admin can tell from those of an accomplice. The user is dropped and told,
//! and a readmission restores what it has missed.

use hoska_device::model::{Membership, OperationState};
use hoska_sim::scenario::Step;

use crate::support::Run;

/// Replays `scenario`, in which `joiner` is dropped and `admin` stays.
fn check_drop_and_readmission(scenario: &str, admin: usize, joiner: usize) {
    let mut run = Run::replay(scenario);
    run.finish();
    let group_id = run.get_group_id(0);
    let (missed, draft) = (run.send(admin), run.send(joiner));
    run.wait(3000);
    let summary = run.engine(joiner).get_group_summary(group_id).unwrap();
    assert_eq!(summary.membership, Membership::Dropped);
    let operation = run.find_operation(draft).unwrap();
    assert_eq!((operation.state, operation.error.is_some()), (OperationState::Queued, true));
    assert_eq!(run.engine(admin).get_group_summary(group_id).unwrap().dropped_count, 1);
    assert!(!run.is_applied(joiner, missed));

    run.apply(Step::Readmit { device: admin, group: 0 });
    run.wait_until(|run| run.is_applied(joiner, missed) && run.is_applied(admin, draft));
    run.finish();
}

#[test]
fn user_whose_grant_a_partition_hides_is_told_and_can_be_readmitted() {
    let scenario = include_str!("regressions/saved-grant-is-dropped-in-a-partition.jsonl");
    check_drop_and_readmission(scenario, 0, 4);
}

#[test]
fn admin_whose_only_senior_is_gone_is_told_and_can_be_readmitted() {
    let scenario = include_str!("regressions/senior-ratifier-is-gone-65002280.jsonl");
    check_drop_and_readmission(scenario, 4, 6);
}
