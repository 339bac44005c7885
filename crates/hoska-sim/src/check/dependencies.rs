//! Promise 2. The dependencies come from the model, and the feed must list the same ones.

use std::collections::BTreeSet;

use hoska_device::model::{Change, FeedEntry};

use super::ensure;
use crate::model::{Body, Event, Id};
use crate::{Promise, Simulation, Violation};

/// Checks a new feed entry against the entries before it.
pub fn check_entry(
    simulation: &Simulation,
    device: usize,
    entry: &FeedEntry,
) -> Result<(), Violation> {
    let (record, id, change) = (&simulation.records[device], Id(entry.event_id.0), entry.change);
    let listed: BTreeSet<_> = entry.dependencies.iter().map(|id| Id(id.0)).collect();
    for &dependency in &listed {
        ensure!(
            record.is_settled(dependency),
            DependenciesFirst,
            "device {device} has {id:?} before {dependency:?}"
        );
    }
    let Some(event) = simulation.history.find_event(id) else {
        ensure!(
            simulation.is_forged(entry.event_id),
            Soundness,
            "device {device} has {id:?}, which its author never committed"
        );
        ensure!(
            change != Change::Applied,
            Soundness,
            "device {device} has applied the forged event {id:?}"
        );
        return Ok(());
    };
    let is_entitled = is_entitled(simulation, device, event);
    match change {
        Change::Applied => {
            let is_complete = event.dependencies.iter().all(|id| listed.contains(id));
            ensure!(
                is_complete,
                DependenciesFirst,
                "device {device} lists only {listed:?} for {}",
                event.describe()
            );
            // A device keeps a key that it got under a restoration that has become void.
            ensure!(
                is_entitled || record.was_restored(&simulation.history, id),
                Removal,
                "device {device} is not entitled to {}",
                event.describe()
            );
        }
        Change::Opaque => {
            let has_key = event.key.is_none_or(|key| record.is_applied(key));
            ensure!(
                has_key,
                DependenciesFirst,
                "device {device} lacks the key of the opaque {}",
                event.describe()
            );
            // A restored device cannot open the notices that it has sent since its backup.
            let is_own_notice = matches!(event.body, Body::Notice { recipient, .. } if recipient != record.author.device);
            ensure!(
                !is_entitled || is_own_notice,
                DependenciesFirst,
                "device {device} is entitled to the opaque {}",
                event.describe()
            );
        }
        Change::Rejected => {
            let description =
                format!("device {device} has rejected {}: {:?}", event.describe(), entry.reason);
            return Err(Promise::Convergence.report(description));
        }
        Change::Flagged => ensure!(
            record.is_applied(id),
            DependenciesFirst,
            "device {device} flags {id:?} before applying it"
        ),
        Change::Expired => {}
    }
    Ok(())
}

/// A user may read under a key if it is a member in that key's view, or a restoration covers it.
pub fn is_entitled(simulation: &Simulation, device: usize, event: &Event) -> bool {
    let author = simulation.records[device].author;
    match event.body {
        Body::Control(_) => true,
        Body::Message { key, .. } => {
            simulation.records[device].is_entitled(&simulation.history, event.topic, key)
        }
        Body::Notice { recipient, .. } => {
            [recipient, event.device].contains(&author.device)
                || simulation.history.is_recovery_inbox(author.user, recipient)
        }
    }
}
