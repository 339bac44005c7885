//! Who belongs to a group, according to the control events that one device can reach.

use super::paths::Path;
use crate::Simulation;
use crate::model::{Body, EventSet, Id};
use crate::scenario::Node;

/// One group, as a device would see it after applying everything on its paths.
pub struct Group {
    /// The live devices.
    pub members: Vec<usize>,
    /// The key events that have a wrap for the device.
    pub readable_keys: Vec<Id>,
}

/// Returns `None` unless `device` is live in the group of `control_ids`, which are in causal order.
pub fn find_group(
    simulation: &Simulation,
    device: usize,
    paths: &[Path],
    control_ids: &[Id],
) -> Option<Group> {
    let Simulation { records, history, deadlines, .. } = simulation;
    let is_active = |device: usize| records[device].has_user && !records[device].is_cut_off();
    if paths.is_empty() || !is_active(device) {
        return None;
    }
    let mut events = EventSet::new();
    let mut readable_keys = Vec::new();
    for event in control_ids.iter().filter_map(|&id| history.find_event(id)) {
        let has_event = |path: &Path| match path.nodes[0] {
            Node::Device(source) => records[source].is_applied(event.id) && is_active(source),
            Node::Relay(relay) => {
                deadlines.relay_contents.get_store_time(relay, event.id).is_some()
            }
        };
        let is_reachable = records[device].is_applied(event.id)
            || (paths.iter().any(has_event)
                && event.dependencies.iter().all(|id| events.contains(id)));
        if !is_reachable {
            continue;
        }
        events.insert(event.id);
        // The create event is the only other one that names no key.
        let is_key = matches!(event.body, Body::Control(_))
            && event.key.is_none()
            && !event.dependencies.is_empty();
        if is_key && history.get_view(event.id).roster.contains(&records[device].author) {
            readable_keys.push(event.id);
        }
    }
    if events.is_empty() {
        return None;
    }
    let view = history.evaluate_view(&events);
    let members: Vec<_> = (0..records.len())
        .filter(|&member| view.roster.contains(&records[member].author) && is_active(member))
        .collect();
    members.contains(&device).then_some(Group { members, readable_keys })
}
