//! What stays queued on a connected device names a blocker that is true and does not end by itself.

use hoska_device::model::{BlockerKind, Membership, SealingBlocker};
use hoska_wire::Topic;

use super::ensure;
use crate::model::Id;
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
    let events = &record.control_events[&topic];
    let is_true = match blocker.kind {
        // `convergence` checks these states.
        BlockerKind::Dropped => membership == Membership::Dropped,
        BlockerKind::Pending => membership == Membership::DevicePending,
        BlockerKind::RevertedExclusion => {
            let removals = history.list_reverted_removals(events);
            removals.iter().any(|(_, user)| blocker.user_ids.iter().any(|it| it.0 == user.0))
        }
        BlockerKind::UnopenedKey => {
            let unapplied = &history.list_control_events(topic) - events;
            let mut unapplied = unapplied.iter().filter_map(|&id| history.find_event(id));
            unapplied.any(|event| history.is_hidden_exclusion(event, record.author))
        }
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
