//! Tells the user of membership states in which messages do not get through.

use std::thread;
use std::time::Duration;

use hoska::client::Client;
use hoska_device::model::{GroupSummary, Membership};

use super::output::{Output, abbreviate_id};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Prints each alert of any group when it begins. It returns if a request fails.
pub fn watch_alerts(client: &Client, output: Output) {
    let mut previous_alerts = Vec::new();
    while !output.is_json()
        && let Ok(groups) = client.list_groups()
    {
        let alerts = Vec::from_iter(groups.iter().filter_map(format_alert));
        let new_alerts = alerts.iter().filter(|alert| !previous_alerts.contains(*alert));
        new_alerts.for_each(|alert| output.print_note(alert));
        previous_alerts = alerts;
        thread::sleep(POLL_INTERVAL);
    }
}

pub fn note_alerts<'a>(groups: impl IntoIterator<Item = &'a GroupSummary>, output: Output) {
    groups.into_iter().filter_map(format_alert).for_each(|alert| output.print_note(alert));
}

fn format_alert(group: &GroupSummary) -> Option<String> {
    let (name, id) = (&group.name, abbreviate_id(group.group_id));
    if group.is_closed {
        None
    } else if group.membership == Membership::Dropped {
        Some(format!(
            "WARNING: your messages to {name:?} are NOT GOING OUT, and you receive none. Your \
             membership is suspended until an admin confirms it; they stay queued until then."
        ))
    } else if group.needs_upgrade {
        Some(format!(
            "WARNING: your messages to {name:?} are NOT GOING OUT, and new ones may wait. The group \
             needs a later release of Hoska; nothing is lost if you upgrade."
        ))
    } else if group.dropped_count > 0 {
        Some(format!(
            "WARNING: {name:?} has dropped users, who cannot read or send: {}. See `hoska group show \
             {id}`, then run `hoska group readmit` or `hoska group remove`.",
            group.dropped_count
        ))
    } else if group.restored_count > 0 {
        Some(format!(
            "WARNING: {name:?} has messages or membership changes from a backup or a copy that are \
             NOT GOING OUT: {}. See `hoska outbox {id}` and `hoska group show {id}`, then repeat or \
             cancel them.",
            group.restored_count
        ))
    } else {
        None
    }
}
