//! What stays queued on a connected device names a blocker that is true and does not end by itself.

use hoska_device::model::{BlockerKind, Membership, SealingBlocker};
use hoska_wire::Topic;

use super::ensure;
use crate::model::{EventSet, History, Id};
use crate::simulation::Record;
use crate::{Promise, Simulation, Violation};

/// Checks the `blocker` that `device` shows for `subject` in `topic`, after every fault has ended.
pub fn check_blocker(
    simulation: &mut Simulation,
    (device, topic): (usize, Id),
    blocker: Option<SealingBlocker>,
    subject: &str,
) -> Result<(), Violation> {
    let Some(blocker) = blocker else {
        return Err(Promise::Refusal
            .report(format!("{subject} is queued on device {device} without a blocker")));
    };
    let membership = simulation.engine(device).get_group_summary(Topic(topic.0))?.membership;
    let (record, history) = (&simulation.records[device], &simulation.history);
    let is_true = match blocker.kind {
        // `convergence` checks these states.
        BlockerKind::Dropped => membership == Membership::Dropped,
        BlockerKind::Pending => membership == Membership::DevicePending,
        BlockerKind::RevertedExclusion => {
            let users = record.list_reverted_users(history, topic);
            blocker.user_ids.iter().any(|user| users.contains(&Id(user.0)))
        }
        BlockerKind::UnopenedKey => !list_hidden_exclusions(history, record, topic).is_empty(),
        BlockerKind::Unsynced
        | BlockerKind::IncompleteLookup
        | BlockerKind::UndecidedExclusion
        | BlockerKind::UpgradeRequired => false,
    };
    ensure!(
        is_true,
        Refusal,
        "{subject} is still queued on device {device}, which shows {blocker:?}"
    );
    Ok(())
}

/// Lists the exclusions in `topic` that the device of `record` has not applied, and has no wrap for.
pub fn list_hidden_exclusions(history: &History, record: &Record, topic: Id) -> EventSet {
    let mut ids = &history.list_control_events(topic) - &record.control_events[&topic];
    ids.retain(|&id| {
        history.find_event(id).is_some_and(|it| history.is_hidden_exclusion(it, record.author))
    });
    ids
}
