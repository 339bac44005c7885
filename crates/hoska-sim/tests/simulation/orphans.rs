//! Events whose dependencies or keys do not come.

use hoska_device::model::{EventState, MissingReason};
use hoska_sim::scenario::{Setup, Step};

use crate::keys::withhold_key;
use crate::support::Run;

fn start_with_short_lifetime() -> Run {
    Run::start_with(&Setup { orphan_lifetime_ms: Some(20_000), ..Setup::default() }, 3, 3)
}

#[test]
fn orphan_is_listed_expires_visibly_and_applies_once_when_its_key_arrives() {
    let mut run = start_with_short_lifetime();
    let message = withhold_key(&mut run);
    run.wait(5000);
    let missing = run.engine(3).list_missing(10).unwrap();
    assert!(
        matches!(&missing[..], [root] if root.reason == MissingReason::Key && root.request_count > 0),
        "{missing:?}"
    );

    run.wait(30_000);
    assert_eq!(run.find_state(3, message), Some(EventState::Expired));
    assert_eq!(run.get_status(3).held, 0);

    run.finish();
    assert_eq!(run.list_shown(3), [message]);
    assert_eq!(run.get_status(3).expired, 0);
}

#[test]
fn offline_time_does_not_count_toward_expiry() {
    let mut run = start_with_short_lifetime();
    let message = withhold_key(&mut run);
    run.set_offline(&[3], true);
    run.wait(120_000);
    run.set_offline(&[3], false);
    run.wait(5000);
    assert_eq!(run.find_state(3, message), Some(EventState::Held));
    run.finish();
}

#[test]
fn imported_orphan_never_expires_because_it_may_be_the_only_copy() {
    let mut run = start_with_short_lifetime();
    run.set_offline(&[0], true);
    run.rotate(0);
    let message = run.send(0);
    let events = run.export_missing(0, 1);
    run.apply(Step::Destroy(0));
    run.import(1, &events[1..]);
    run.wait(120_000);
    assert_eq!(run.find_state(1, message), Some(EventState::Held));

    run.import(2, &events[..1]);
    run.finish();
    assert!(run.is_applied(1, message) && run.is_applied(2, message));
}

#[test]
fn events_beyond_the_quota_expire_and_are_fetched_again() {
    let mut run =
        Run::start_with(&Setup { max_held_per_topic: Some(10), ..Setup::default() }, 3, 3);
    run.set_offline(&[1], true);
    run.apply(Step::LinkDevice(1));
    run.rotate(0);
    let messages = run.send_many(0, 100);
    run.wait(2000);
    run.set_offline(&[0, 2], true);
    run.transfer(1, 3);
    run.wait(5000);
    let status = run.get_status(3);
    assert!(status.held <= 10 && status.expired >= 90, "{status:?}");
    run.finish();
    assert_eq!(run.list_shown(3), Vec::from_iter(messages));
}
