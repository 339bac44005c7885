//! Checks of the guarantees that the demo and the process tests share.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use hoska_device::model::{Change, EventId, FeedEntry, Sequence};

/// A feed that breaks a guarantee.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedViolation {
    /// A sequence is not greater than the previous one.
    #[error("feed sequence {0} does not increase")]
    Sequence(Sequence),
    /// An event has two `applied` entries.
    #[error("event {0} is applied twice")]
    AppliedTwice(EventId),
    /// An event precedes one of its dependencies.
    #[error("event {event_id} precedes its dependency {dependency}")]
    DependencyOrder {
        /// The event.
        event_id: EventId,
        /// The dependency, which is neither applied nor opaque at that point.
        dependency: EventId,
    },
}

/// Checks that a whole feed applies each event at most once, and after its dependencies.
pub fn check_feed(feed: &[FeedEntry]) -> Result<(), FeedViolation> {
    let (mut applied, mut satisfied, mut previous_sequence) = (HashSet::new(), HashSet::new(), 0);
    for &FeedEntry { sequence, change, event_id, ref dependencies, .. } in feed {
        if sequence <= std::mem::replace(&mut previous_sequence, sequence) {
            return Err(FeedViolation::Sequence(sequence));
        }
        if !matches!(change, Change::Applied | Change::Opaque) {
            continue;
        }
        if let Some(&dependency) = dependencies.iter().find(|id| !satisfied.contains(*id)) {
            return Err(FeedViolation::DependencyOrder { event_id, dependency });
        }
        if change == Change::Applied && !applied.insert(event_id) {
            return Err(FeedViolation::AppliedTwice(event_id));
        }
        satisfied.insert(event_id);
    }
    Ok(())
}

/// Returns a file under `directory` that contains `needle`, which must not be empty.
pub fn find_file_containing(directory: &Path, needle: &[u8]) -> io::Result<Option<PathBuf>> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let found = if path.is_dir() {
            find_file_containing(&path, needle)?
        } else {
            fs::read(&path)?.windows(needle.len()).any(|window| window == needle).then_some(path)
        };
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use hoska_device::model::EventKind;

    use super::*;

    fn build_entry(sequence: Sequence, id: u8, dependencies: &[u8]) -> FeedEntry {
        FeedEntry {
            sequence,
            change: Change::Applied,
            event_id: EventId([id; 32]),
            kind: EventKind::Message,
            group_id: None,
            dependencies: dependencies.iter().map(|&id| EventId([id; 32])).collect(),
            reason: None,
            is_duplicate: false,
            membership: None,
            target_event_id: None,
        }
    }

    #[test]
    fn each_violation_is_detected() {
        let check = |second| check_feed(&[build_entry(1, 1, &[]), second]);
        assert_eq!(check(build_entry(2, 2, &[1])), Ok(()));
        assert_eq!(check(build_entry(1, 2, &[1])), Err(FeedViolation::Sequence(1)));
        assert!(matches!(check(build_entry(2, 1, &[])), Err(FeedViolation::AppliedTwice(_))));
        let result = check(build_entry(2, 2, &[3]));
        assert!(matches!(result, Err(FeedViolation::DependencyOrder { .. })));
    }
}
