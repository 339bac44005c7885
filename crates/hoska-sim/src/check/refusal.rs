//! Promise 7. A send that was accepted is saved or fails visibly, and one that was refused is gone.

use hoska_device::model::{Operation, OperationState};
use hoska_device::{Error, ErrorCategory};

use super::admission::check_grants_are_sealed;
use super::blockers::check_blocker;
use super::ensure;
use super::reachability::list_sides;
use crate::model::Id;
use crate::{Simulation, Violation};

/// Checks that an error of a device has a cause that the scenario gives.
pub fn check_error(
    simulation: &mut Simulation,
    device: usize,
    error: &Error,
) -> Result<(), Violation> {
    let is_expected = match error.category() {
        ErrorCategory::StorageFull => {
            simulation.summary.count("calls refused by a full disk", 1);
            simulation.world.devices[device].disk.is_limited()
        }
        ErrorCategory::Internal => false,
        _ => true,
    };
    ensure!(is_expected, Refusal, "device {device} fails without a cause: {error}");
    Ok(())
}

/// Checks the operation of the message `index`, which was in the state `previous` before.
pub fn check_operation(
    simulation: &Simulation,
    device: usize,
    index: usize,
    previous: OperationState,
    operation: &Operation,
) -> Result<(), Violation> {
    let (call, record) = (&simulation.sends[index], &simulation.records[device]);
    let is_valid = match operation.state {
        OperationState::Queued => previous == OperationState::Queued,
        OperationState::Sealed | OperationState::Saved => operation
            .event_id
            .is_some_and(|id| call.events.contains(&Id(id.0)) && record.is_applied(Id(id.0))),
        OperationState::Failed => {
            previous == OperationState::Queued
                && operation.error.is_some()
                && operation.text.as_ref() == Some(&call.message.text)
        }
    };
    let names_cause = operation.blocker.is_some() || operation.error.is_some();
    ensure!(
        is_valid && (operation.state != OperationState::Queued || names_cause),
        Refusal,
        "message {index} was {previous:?} on device {device} and is now {operation:?}"
    );
    Ok(())
}

/// Checks that nothing refused was sent, and that connected devices have no send left open.
pub fn check_outboxes(simulation: &mut Simulation) -> Result<(), Violation> {
    for (index, call) in simulation.sends.iter().enumerate() {
        ensure!(
            !call.is_refused || call.events.is_empty(),
            Refusal,
            "message {index} was refused and sent"
        );
    }
    for device in list_sides(simulation).into_iter().flat_map(|side| side.devices) {
        check_grants_are_sealed(simulation, device)?;
        check_exclusions_are_binding(simulation, device)?;
        simulation.observe_operations(device)?;
        for (index, (id, state)) in simulation.records[device].operations.clone() {
            let is_final = match state {
                OperationState::Saved | OperationState::Failed => true,
                // Another promise takes precedence, and the device says which.
                OperationState::Queued => {
                    let blocker = simulation.engine(device).get_operation(id)?.blocker;
                    let topic = simulation.sends[index].group;
                    check_blocker(
                        simulation,
                        (device, topic),
                        blocker,
                        &format!("message {index}"),
                    )?;
                    simulation.deadlines.is_blocked(device, index)
                }
                OperationState::Sealed => false,
            };
            let is_blocked = state == OperationState::Queued;
            simulation.summary.count("drafts blocked at the end", is_blocked.into());
            ensure!(is_final, Refusal, "message {index} is still {state:?} on device {device}");
        }
    }
    Ok(())
}

/// Checks that the connected `device` lists no exclusion as pending while every relay is honest.
fn check_exclusions_are_binding(
    simulation: &mut Simulation,
    device: usize,
) -> Result<(), Violation> {
    let exclusions = simulation.engine(device).list_pending_exclusions()?;
    let has_dishonest_relay = simulation.world.relays.iter().any(|it| it.misbehavior.is_some());
    ensure!(
        exclusions.is_empty() || has_dishonest_relay || simulation.records[device].is_cut_off(),
        Refusal,
        "device {device} still lists {exclusions:?} as pending"
    );
    Ok(())
}
