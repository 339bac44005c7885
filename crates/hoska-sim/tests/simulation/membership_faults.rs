//! A stale device excludes an admin whose messages and grants it has not seen.

use hoska_device::model::Membership;
use hoska_sim::scenario::Step;

use crate::support::Run;

const REMOVER: usize = 0;
const ADMIN: usize = 1;
const JOINER: usize = 2;

/// Removes the admin offline, after it has added the joiner.
fn remove_admin_offline() -> Run {
    let mut run = Run::start(3, 2);
    run.promote(ADMIN);
    run.set_offline(&[REMOVER], true);
    run.grant(ADMIN, JOINER);
    run.wait(2000);
    run.send(ADMIN);
    run.send(JOINER);
    run.wait(2000);
    run.remove(REMOVER, ADMIN);
    run
}

fn get_membership(run: &mut Run, device: usize) -> Membership {
    let group_id = run.get_group_id(0);
    run.engine(device).get_group_summary(group_id).unwrap().membership
}

#[test]
fn offline_removal_of_an_admin_keeps_its_joiner_and_marks_nothing() {
    let mut run = remove_admin_offline();
    let summary = run.finish();
    assert!(summary.get_count("marks checked on messages saved before an exclusion") > 0);
    assert_eq!(summary.get_count("feed entries: flagged"), 0);
    assert_eq!(run.filter_members(REMOVER, 0..3), [REMOVER, JOINER]);
    assert_eq!(run.list_shown(REMOVER).len(), 2);
}

#[test]
fn joiner_that_a_file_drops_is_told_and_gets_the_missed_messages_when_readmitted() {
    let mut run = Run::start(3, 2);
    run.promote(ADMIN);
    run.wait(2000);
    // No relay has the grant when the remover decides.
    run.set_offline(&[REMOVER, ADMIN, JOINER], true);
    run.grant(ADMIN, JOINER);
    run.transfer(ADMIN, JOINER);
    run.remove(REMOVER, ADMIN);
    run.transfer(JOINER, REMOVER);
    run.set_offline(&[REMOVER], false);
    run.wait(5000);
    assert_eq!(run.filter_members(REMOVER, 0..3), [REMOVER]);
    run.set_offline(&[ADMIN, JOINER], false);
    run.wait_until(|run| get_membership(run, JOINER) == Membership::Dropped);
    let (missed, draft) = (run.send(REMOVER), run.send(JOINER));
    run.wait(2000);
    assert!(!run.is_applied(JOINER, missed) && !run.is_applied(REMOVER, draft));

    run.apply(Step::Readmit { device: REMOVER, group: 0 });
    run.finish();
    assert!(run.is_applied(JOINER, missed) && run.is_applied(REMOVER, draft));
}

#[test]
fn saved_grant_stands_if_the_remover_first_gets_it_in_a_file() {
    let mut run = remove_admin_offline();
    run.transfer(JOINER, REMOVER);
    run.finish();
    assert_eq!(run.filter_members(REMOVER, 0..3), [REMOVER, JOINER]);
}

#[test]
fn removal_by_a_later_admin_marks_no_reply_whose_parent_it_has_yet_to_fetch() {
    let (member, admin) = (1, 2);
    let mut run = Run::start(3, 2);
    let parent = run.send(0);
    run.wait(2000);
    run.promote(admin);
    run.wait(2000);
    run.set_offline(&[admin], true);
    run.reply(member, parent);
    run.wait(2000);
    run.remove(admin, member);
    let summary = run.finish();
    assert!(summary.get_count("marks checked on messages saved before an exclusion") > 0);
    assert_eq!(summary.get_count("feed entries: flagged"), 0);
}
