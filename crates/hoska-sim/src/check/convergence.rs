//! Promise 8. What each device shows is a function of its applied events, which the model computes.

use std::collections::{BTreeMap, BTreeSet};

use hoska_device::model::{self, MAX_PAGE_LENGTH, Membership, Order, Role, UnsyncedSealing};
use hoska_device::{Engine, Error};
use hoska_wire::Topic;

use super::ensure;
use super::reachability::list_sides;
use crate::model::{Author, Body, Event, EventSet, History, Id, Message};
use crate::simulation::Record;
use crate::{Simulation, Violation};

/// Checks the members and messages of every group on every device.
pub fn check_devices(simulation: &mut Simulation) -> Result<(), Violation> {
    // The marks of the first device with each set of applied events.
    let mut marks_by_events = BTreeMap::new();
    let relays = Vec::from_iter(0..simulation.world.relays.len());
    let connected =
        Vec::from_iter(list_sides(simulation).into_iter().flat_map(|side| side.devices));
    let connected = Vec::from_iter(connected.into_iter().map(|device| &simulation.records[device]));
    let history = &simulation.history;
    let is_stored = |id| relays.iter().any(|&relay| simulation.deadlines.is_stored(relay, id));
    let authors: BTreeMap<_, _> =
        simulation.records.iter().map(|record| (record.author.device, record.author)).collect();
    for (device, record) in simulation.records.iter().enumerate() {
        let engine = simulation.world.devices[device].engine();
        let shown: BTreeSet<_> =
            engine.list_groups()?.iter().map(|group| Id(group.group_id.0)).collect();
        let has_grant = |events: &EventSet| {
            record.has_user && history.evaluate_view(events).logs.contains_key(&record.author.user)
        };
        let groups = record.control_events.iter().filter(|(_, events)| has_grant(events));
        let expected: BTreeSet<_> = groups.clone().map(|(topic, _)| *topic).collect();
        ensure!(
            shown == expected,
            Convergence,
            "device {device} shows the groups {shown:?}; expected {expected:?}"
        );

        for (&topic, events) in groups {
            check_members(engine, history, record, device, topic, &connected, &is_stored)?;
            let marked_ids = list_marked_messages(history, record, topic, &authors);
            let messages = list_messages(engine, topic)?;
            let expected = sort_messages(history, record, topic, &marked_ids);
            let shown: Vec<_> = messages.iter().map(|message| Id(message.event_id.0)).collect();
            let expected_ids: Vec<_> = expected.iter().map(|(event, _)| event.id).collect();
            ensure!(
                shown == expected_ids,
                Convergence,
                "device {device} shows the messages {shown:?}; expected {expected_ids:?}"
            );
            for (message, (event, content)) in messages.iter().zip(expected) {
                let author = authors[&event.device];
                let is_correct = message.text.as_ref() == Some(&content.text)
                    && Id(message.author_user_id.0) == author.user
                    && message.parent.map(|id| Id(id.0)) == event.dependencies.get(1).copied()
                    && marked_ids.contains(&event.id) == message.after_removal;
                ensure!(
                    is_correct,
                    Convergence,
                    "device {device} shows {message:?} for {}",
                    event.describe()
                );
            }
            let marks: Vec<_> = messages.iter().map(|message| message.after_removal).collect();
            simulation.summary.count("messages shown", marks.len() as u64);
            simulation.summary.count(
                "messages shown as after removal",
                marks.iter().filter(|mark| **mark).count() as u64,
            );
            let applied: Vec<_> =
                iter_messages(history, record, topic).map(|(event, _)| event.id).collect();
            let (other, other_shown, other_marks) = marks_by_events
                .entry((events, applied))
                .or_insert((device, shown.clone(), marks.clone()));
            ensure!(
                (&shown, &marks) == (other_shown, other_marks),
                Convergence,
                "devices {other} and {device} show or mark different messages among {shown:?}"
            );
        }
    }
    Ok(())
}

fn check_members(
    engine: &mut Engine,
    history: &History,
    record: &Record,
    device: usize,
    topic: Id,
    connected: &[&Record],
    is_stored: &dyn Fn(Id) -> bool,
) -> Result<(), Violation> {
    let (view, details) =
        (history.evaluate_view(&record.control_events[&topic]), engine.get_group(Topic(topic.0))?);
    let shown: Vec<_> = details
        .members
        .iter()
        .map(|member| (Id(member.user_id.0), member.role == Role::Admin))
        .collect();
    let is_reported_removed = details.summary.membership == Membership::Removed
        && record.has_removal_report(history, topic);
    let members =
        view.members.iter().filter(|user| !is_reported_removed || **user != record.author.user);
    let expected: Vec<_> = members.map(|user| (*user, view.admins.contains(user))).collect();
    ensure!(
        shown == expected,
        Convergence,
        "device {device} shows the members {shown:?}; expected {expected:?}"
    );
    let dropped_users = details.dropped_users.iter().map(|user| Id(user.user_id.0)).collect();
    let shown = (&details.summary.name, details.summary.is_closed, &dropped_users);
    let expected = (&view.name, view.is_closed, &view.dropped_users);
    ensure!(
        shown == expected,
        Convergence,
        "device {device} shows (name, is_closed, dropped_users) = {shown:?}; expected {expected:?}"
    );
    ensure!(
        (details.unsynced_sealing == UnsyncedSealing::Hold) == view.is_held,
        Convergence,
        "device {device} shows unsynced_sealing = {:?}",
        details.unsynced_sealing
    );
    let is_live = view.roster.contains(&record.author) && !record.is_cut_off();
    let is_connected = connected.iter().any(|other| std::ptr::eq(*other, record));
    let is_correct = match details.summary.membership {
        Membership::Member => is_live,
        // Without a relay, the device cannot fetch the events that would refute a member's report.
        Membership::Dropped => {
            record.is_dropped(history, topic)
                || (!is_connected && record.has_unverified_report(history, topic))
        }
        // A lookup or an introduction can show the revocation, and neither is an applied event.
        Membership::DeviceRevoked => history.was_ever_cut_off(record.author),
        Membership::Removed => !is_live || is_reported_removed,
        // Saved removals bind a device that a reset has reactivated, and may be under the keys since
        // its exclusion. Without a relay, it cannot know that there are none.
        Membership::DevicePending => {
            !is_live
                || history.was_ever_cut_off(record.author)
                    && (!is_connected
                        || has_unreachable_exclusion(history, record, topic, connected, is_stored))
        }
    };
    ensure!(
        is_correct
            && details.summary.is_member == (details.summary.membership == Membership::Member),
        Convergence,
        "device {device} shows {:?}",
        details.summary
    );
    Ok(())
}

/// Returns whether the device or a relay has a key that excludes the device, and may therefore hide
/// removals, and no live device or sibling that knows it can open that key among the `connected` ones.
fn has_unreachable_exclusion(
    history: &History,
    record: &Record,
    topic: Id,
    connected: &[&Record],
    is_stored: &dyn Fn(Id) -> bool,
) -> bool {
    let author = record.author;
    let can_share = |replica: &Record| {
        let events = &replica.control_events[&topic];
        match replica.is_cut_off() {
            false => history.evaluate_view(events).roster.contains(&replica.author),
            true => {
                replica.author.user == author.user
                    && events.iter().any(|&id| history.get_view(id).roster.contains(&author))
            }
        }
    };
    let is_unreachable_exclusion = |&id: &Id| {
        let view = history.get_view(id);
        (is_stored(id) || record.feed.iter().any(|entry| entry.event_id.0 == id.0))
            && view.members.contains(&author.user)
            && !view.roster.contains(&author)
            && !connected.iter().any(|replica| replica.is_applied(id) && can_share(replica))
    };
    let unapplied = &history.list_control_events(topic) - &record.control_events[&topic];
    unapplied.iter().any(is_unreachable_exclusion)
}

fn list_messages(engine: &mut Engine, topic: Id) -> Result<Vec<model::Message>, Error> {
    // Small pages first, so that short histories exercise the cursors too.
    let (mut messages, mut cursor) = (Vec::new(), None);
    loop {
        let limit = (3 + 2 * messages.len()).min(MAX_PAGE_LENGTH);
        let page =
            engine.list_messages(Topic(topic.0), cursor.as_deref(), Order::Ascending, limit)?;
        messages.extend(page.messages);
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(messages);
        }
    }
}

fn iter_messages<'a>(
    history: &'a History,
    record: &Record,
    topic: Id,
) -> impl Iterator<Item = (&'a Event, &'a Message)> {
    history.iter_events().filter_map(move |event| match &event.body {
        Body::Message { message, .. } if event.topic == topic && record.is_applied(event.id) => {
            Some((event, message))
        }
        _ => None,
    })
}

/// Orders by key depth, counter and ID, and keeps the first event of each send, an unmarked one if
/// there is any.
fn sort_messages<'a>(
    history: &'a History,
    record: &Record,
    topic: Id,
    marked_ids: &BTreeSet<Id>,
) -> Vec<(&'a Event, &'a Message)> {
    let mut messages: Vec<_> = iter_messages(history, record, topic).collect();
    let get_position =
        |(event, message): &(&Event, &Message)| (event.epoch, message.counter, event.id);
    messages.sort_by_key(|entry| (marked_ids.contains(&entry.0.id), get_position(entry)));
    let mut texts = BTreeSet::new();
    messages.retain(|(_, message)| texts.insert(&message.text));
    messages.sort_by_key(get_position);
    messages
}

/// `authors` has the author for each device ID.
fn list_marked_messages(
    history: &History,
    record: &Record,
    topic: Id,
    authors: &BTreeMap<Id, Author>,
) -> BTreeSet<Id> {
    let mut messages_by_author = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (event, message) in iter_messages(history, record, topic) {
        let messages = messages_by_author.entry(authors[&event.device]).or_default();
        messages.insert(event.id, (event, message));
    }
    let events = &record.control_events[&topic];
    (messages_by_author.iter())
        .flat_map(|(&author, messages)| history.list_marked_messages(author, events, messages))
        .collect()
}
