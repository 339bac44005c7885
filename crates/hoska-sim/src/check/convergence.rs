//! Promise 8. What each device shows is a function of its applied events, which the model computes.

use std::collections::{BTreeMap, BTreeSet};

use hoska_device::model::{self, MAX_PAGE_LENGTH, Order, Role};
use hoska_device::{Engine, Error};
use hoska_wire::Topic;

use super::ensure;
use crate::model::{Author, Body, Event, EventSet, History, Id, LastSeen, Message};
use crate::simulation::Record;
use crate::{Simulation, Violation};

/// Checks the members and messages of every group on every device.
pub fn check_devices(simulation: &mut Simulation) -> Result<(), Violation> {
    // The marks of the first device with each set of applied events.
    let mut marks_by_events = BTreeMap::new();
    let history = &simulation.history;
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
            check_members(engine, history, record, device, topic)?;
            let (messages, expected) =
                (list_messages(engine, topic)?, sort_messages(history, record, topic));
            let shown: Vec<_> = messages.iter().map(|message| Id(message.event_id.0)).collect();
            let expected_ids: Vec<_> = expected.iter().map(|(event, _)| event.id).collect();
            ensure!(
                shown == expected_ids,
                Convergence,
                "device {device} shows the messages {shown:?}; expected {expected_ids:?}"
            );
            let mut expected_marks = BTreeMap::new();
            for (message, (event, content)) in messages.iter().zip(expected) {
                let author = authors[&event.device];
                let marks = expected_marks
                    .entry(author)
                    .or_insert_with(|| derive_marks(history, record, topic, author));
                let is_correct = message.text.as_ref() == Some(&content.text)
                    && Id(message.author_user_id.0) == author.user
                    && message.parent.map(|id| Id(id.0)) == event.dependencies.get(1).copied()
                    && marks.get(&event.id).is_none_or(|mark| *mark == message.after_removal);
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
            let (other, other_marks) =
                marks_by_events.entry((events, applied)).or_insert((device, marks.clone()));
            ensure!(
                marks == *other_marks,
                Convergence,
                "devices {other} and {device} mark different messages among {shown:?}"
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
) -> Result<(), Violation> {
    let (view, details) =
        (history.evaluate_view(&record.control_events[&topic]), engine.get_group(Topic(topic.0))?);
    let shown: Vec<_> = details
        .members
        .iter()
        .map(|member| (Id(member.user_id.0), member.role == Role::Admin))
        .collect();
    let expected: Vec<_> =
        view.members.iter().map(|user| (*user, view.admins.contains(user))).collect();
    ensure!(
        shown == expected,
        Convergence,
        "device {device} shows the members {shown:?}; expected {expected:?}"
    );
    let is_member = details.summary.is_member;
    ensure!(
        is_member == (view.roster.contains(&record.author) && !record.is_cut_off()),
        Convergence,
        "device {device} shows is_member = {is_member}"
    );
    Ok(())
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

/// Orders by key depth, counter and ID, and keeps the first event of each send.
fn sort_messages<'a>(
    history: &'a History,
    record: &Record,
    topic: Id,
) -> Vec<(&'a Event, &'a Message)> {
    let mut messages: Vec<_> = iter_messages(history, record, topic).collect();
    messages.sort_by_key(|(event, message)| (event.epoch, message.counter, event.id));
    let mut texts = BTreeSet::new();
    messages.retain(|(_, message)| texts.insert(&message.text));
    messages
}

/// Returns `after_removal` for those messages of `author` for which it is the same under every
/// choice of the removals that count.
fn derive_marks(
    history: &History,
    record: &Record,
    topic: Id,
    author: Author,
) -> BTreeMap<Id, bool> {
    let events = &record.control_events[&topic];
    let view = history.evaluate_view(events);
    let messages =
        iter_messages(history, record, topic).filter(|(event, _)| event.device == author.device);
    let links: BTreeMap<_, _> =
        messages.map(|(event, message)| (event.id, message.previous)).collect();
    if view.roster.contains(&author) {
        return links.keys().map(|id| (*id, false)).collect();
    }
    let removals =
        events.iter().filter_map(|&id| history.get_control(id).find_removal(author.user));
    let revocations =
        view.logs[&author.user].iter_revocations(author.device).map(|(_, cutoffs)| {
            cutoffs
                .iter()
                .find(|cutoff| cutoff.group == topic)
                .map_or(&[][..], |cutoff| &cutoff.last_seen)
        });
    let walk = |last_seen: &[LastSeen]| -> Option<BTreeSet<Id>> {
        let tips = last_seen.iter().filter(|seen| seen.device == author.device);
        let covered =
            tips.flat_map(|tip| std::iter::successors(Some(tip.id), |id| *links.get(id)?));
        let covered: BTreeSet<_> = covered.collect();
        // An empty list, or a walk that reaches a missing message, also covers by epoch.
        (!covered.is_empty() && covered.iter().all(|id| links.contains_key(id))).then_some(covered)
    };
    let Some(walks) = removals.chain(revocations).map(walk).collect::<Option<Vec<_>>>() else {
        return BTreeMap::new();
    };
    let has_void_link_or_grant = !view.logs[&author.user].is_linked(author.device)
        || events.iter().any(|&id| {
            history.get_control(id).list_grants().iter().any(|(user, _)| *user == author.user)
                && history.is_void(id, events, &view.logs)
        });
    let derive_mark = |id: &Id| match walks.iter().filter(|covered| covered.contains(id)).count() {
        0 => Some((*id, true)),
        count if count == walks.len() && !has_void_link_or_grant => Some((*id, false)),
        _ => None,
    };
    links.keys().filter_map(derive_mark).collect()
}
