//! The checker accepts the record of an ideal device, and finds each fault put into it.

use hoska_device::model::{Change, EventKind, Membership, Status};

use super::*;
use crate::clock::{Micros, SECOND};
use crate::record::{FeedRecord, FinalState, GroupState, ShownMessage};
use crate::report::{ClassMeasurements, MissingCause};
use crate::schedule::{ChangeKind, GroupIndex, Outage, OutageKind, SendIndex, UserIndex};
use crate::testing::parse_scenario;
use crate::text::EventKey;

const GROUP: GroupIndex = 0;
const KEY_EVENT: EventKey = 1;
const LATENCY: Micros = 50_000;
const CHANGE_TIME: Micros = 30 * SECOND;

/// One group with grants and removals at [`CHANGE_TIME`], and the records of all devices.
struct Run {
    schedule: Schedule,
    records: Vec<Record>,
}

impl Run {
    fn build(timeline: &str) -> Self {
        Self::build_with(timeline, &[])
    }

    fn build_with(timeline: &str, assignments: &[&str]) -> Self {
        let timeline =
            format!("timeline=[{{at_s=30, action='change_members', count=4}}, {timeline}]");
        let scenario =
            parse_scenario(&[&["groups.0.count=1", &timeline], assignments].concat()).unwrap();
        let mut run = Self { schedule: Schedule::derive(scenario), records: Vec::new() };
        run.records =
            (0..run.schedule.devices.len() as DeviceIndex).map(|it| run.build_record(it)).collect();
        run
    }

    fn is_member(&self, user: UserIndex, time: Micros) -> bool {
        self.schedule.find_membership(user, GROUP).is_some_and(|membership| {
            if time < CHANGE_TIME {
                membership.grant.is_none()
            } else {
                membership.removal.is_none()
            }
        })
    }

    fn build_record(&self, device: DeviceIndex) -> Record {
        let user = self.schedule.get_device(device).user;
        let mut entries = vec![build_feed_entry(-SECOND, EventKind::Key, KEY_EVENT, None)];
        let mut changes = (0..).zip(&self.schedule.changes).peekable();
        for (index, send) in (0..).zip(&self.schedule.sends) {
            while let Some((change, scheduled)) = changes.next_if(|(_, it)| it.time <= send.time) {
                let event = 100 + EventKey::from(change);
                entries.push(build_feed_entry(CHANGE_TIME, EventKind::Membership, event, None));
                if scheduled.actor == device {
                    entries.push(Entry::Changed { change, group: GROUP, event });
                }
            }
            if send.device == device {
                entries.push(Entry::Sending { send: index, time: send.time });
                entries.push(Entry::Saved {
                    send: index,
                    time: send.time + LATENCY,
                    relay_count: 2,
                });
            }
            if self.is_member(user, send.time) {
                entries.push(self.build_message(index));
            }
        }
        vec![self.finish_entries(device, entries)]
    }

    fn build_message(&self, send: SendIndex) -> Entry {
        let scheduled = self.schedule.get_send(send);
        let message = ShownMessage { send, text_length: scheduled.text_length, parent: None };
        let event = 1000 + EventKey::from(send);
        build_feed_entry(scheduled.time + LATENCY, EventKind::Message, event, Some(message))
    }

    /// Numbers the feed, and appends a final state that agrees with it.
    fn finish_entries(&self, device: DeviceIndex, mut entries: Vec<Entry>) -> Vec<Entry> {
        let (mut status, mut set_hash) = (Status::default(), 0);
        for entry in iter_feed(&mut entries) {
            status.applied += 1;
            (entry.sequence, status.sequence) = (status.applied, status.applied);
            set_hash += entry.message.map_or(0, |_| entry.event);
        }
        let users = 0..self.schedule.users.len() as UserIndex;
        let members: Vec<_> = users.filter(|&user| self.is_member(user, Micros::MAX)).collect();
        let is_member = members.contains(&self.schedule.get_device(device).user);
        let group =
            is_member.then_some(GroupState { group: GROUP, members, set_hash, order_hash: 0 });
        let groups = group.into_iter().collect();
        entries.push(Entry::Final(FinalState { status, groups, ..FinalState::default() }));
        entries
    }

    /// Changes what a device did, while keeping its final state consistent with that.
    fn edit_entries(&mut self, device: DeviceIndex, edit: impl FnOnce(&mut Vec<Entry>)) {
        let mut entries = self.records[device as usize].remove(0);
        entries.pop();
        edit(&mut entries);
        self.records[device as usize] = vec![self.finish_entries(device, entries)];
    }

    fn get_final_state(&mut self, device: DeviceIndex) -> &mut FinalState {
        match self.records[device as usize][0].last_mut() {
            Some(Entry::Final(state)) => state,
            entry => panic!("expected a final state, found {entry:?}"),
        }
    }

    /// Returns the creator's first device, and a message that another device sent to it.
    fn find_delivery(&self) -> (DeviceIndex, SendIndex) {
        let device =
            self.schedule.get_user(self.schedule.get_group(GROUP).members[0]).devices.start;
        let send = self.schedule.sends.iter().position(|send| send.device != device).unwrap();
        (device, send as SendIndex)
    }

    /// Returns the first device of a user that a change removes or adds.
    fn find_changed_device(&self, is_removed: bool) -> DeviceIndex {
        let user = self.schedule.changes.iter().find_map(|change| match change.kind {
            ChangeKind::Remove { user, .. } if is_removed => Some(user),
            ChangeKind::Grant { user, .. } if !is_removed => Some(user),
            _ => None,
        });
        self.schedule.get_user(user.unwrap()).devices.start
    }

    fn check(&self) -> Measurements {
        let (schedule, records) = (&self.schedule, (0..).zip(&self.records));
        let clock = RunClock { origin: 0 };
        let operations = records.clone().map(|(device, record)| {
            let sends = (0..).zip(&schedule.sends).filter(|(_, send)| send.device == device);
            let sends = Vec::from_iter(sends.map(|(index, _)| index));
            Outcomes::collect_operations(schedule, clock, &sends, record)
        });
        let operations = operations.fold(Outcomes::default(), Outcomes::merge);
        let reorderings = records
            .clone()
            .map(|(it, record)| operations.collect_reorderings(schedule, it, record));
        let outcomes = reorderings.fold(operations.clone(), Outcomes::merge);
        let sends = (records.clone())
            .map(|(device, record)| {
                MissingSends::collect_indexes(schedule, &outcomes, device, record)
            })
            .fold(MissingSends::default(), MissingSends::merge);
        let events = records.clone().map(|(it, record)| sends.collect_events(schedule, it, record));
        let missing_sends = &events.fold(MissingSends::default(), MissingSends::merge);
        let references = ClassMeasurements::default();
        let links = Links::new(schedule, &references);
        let checker = Checker {
            schedule,
            outcomes: &outcomes,
            missing_sends,
            links: &links,
            clock,
            sample_interval: 1,
        };
        let results = records.map(|(device, record)| checker.check_device(device, record));
        results.fold(Measurements::default(), Measurements::merge)
    }

    /// Moves the first delivery of [`Self::find_delivery`] to `latency` after its send.
    fn set_first_latency(&mut self, latency: Micros) {
        let (device, send) = self.find_delivery();
        let time = self.schedule.get_send(send).time + latency;
        self.edit_entries(device, |entries| {
            let index = find_message(entries, send);
            iter_feed(&mut entries[index..]).next().unwrap().time = time;
        });
    }

    /// Gives the sender of [`Self::find_delivery`] an outage, and sets when it saves that message.
    /// Both count from the send.
    fn interrupt_first_sender(&mut self, outage: Outage, save_delay: Micros) {
        let index = self.find_delivery().1;
        let send = *self.schedule.get_send(index);
        let interval = send.time + outage.interval.start..send.time + outage.interval.end;
        self.schedule.devices[send.device as usize].outages = vec![Outage { interval, ..outage }];
        self.edit_entries(send.device, |entries| {
            entries.insert(
                0,
                Entry::Saved { send: index, time: send.time + save_delay, relay_count: 2 },
            );
        });
    }

    fn remove_delivery(&mut self, device: DeviceIndex, send: SendIndex) {
        self.edit_entries(device, |entries| drop(entries.remove(find_message(entries, send))));
    }

    fn count_missing_deliveries(&self) -> Vec<(MissingCause, u64)> {
        self.check().missing.into_iter().map(|(cause, findings)| (cause, findings.count)).collect()
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) {
        let violations = self.check().violations;
        assert_eq!(violations.keys().copied().collect::<Vec<_>>(), expected, "{violations:#?}");
    }
}

fn build_feed_entry(
    time: Micros,
    kind: EventKind,
    event: EventKey,
    message: Option<ShownMessage>,
) -> Entry {
    let dependencies = message.map(|_| KEY_EVENT).into_iter().collect();
    let (change, group) = (Change::Applied, Some(GROUP));
    Entry::Feed(FeedRecord {
        sequence: 0,
        time,
        change,
        kind,
        event,
        group,
        dependencies,
        message,
        arrival: None,
    })
}

fn iter_feed(entries: &mut [Entry]) -> impl Iterator<Item = &mut FeedRecord> {
    entries.iter_mut().filter_map(|entry| match entry {
        Entry::Feed(record) => Some(record),
        _ => None,
    })
}

fn find_message(entries: &[Entry], send: SendIndex) -> usize {
    let is_message = |entry: &Entry| matches!(entry, Entry::Feed(it) if it.message.is_some_and(|it| it.send == send));
    entries.iter().position(is_message).unwrap()
}

/// Returns a run in which `edit` has changed one delivered message.
fn edit_delivery(timeline: &str, edit: impl FnOnce(&mut FeedRecord)) -> Run {
    let mut run = Run::build(timeline);
    let (device, send) = run.find_delivery();
    run.edit_entries(device, |entries| {
        let index = find_message(entries, send);
        edit(iter_feed(&mut entries[index..]).next().unwrap());
    });
    run
}

#[test]
fn ideal_run_is_clean_and_has_its_latency() {
    let run = Run::build("");
    run.assert_violations(&[]);
    for window in run.check().windows.values() {
        assert_eq!(window.latency.get_quantile(1.0), LATENCY as f64);
    }
}

#[test]
fn lost_saved_message_is_a_violation_with_infinite_latency() {
    let mut run = Run::build("");
    let (device, send) = run.find_delivery();
    run.remove_delivery(device, send);
    run.assert_violations(&[Promise::Saved]);
    assert_eq!(run.check().windows[&0].latency.get_quantile(1.0), f64::INFINITY);
}

#[test]
fn one_receipt_does_not_make_a_message_saved() {
    let mut run = Run::build("");
    let entry = Entry::Saved { send: 0, time: 0, relay_count: 1 };
    run.edit_entries(run.schedule.get_send(0).device, |entries| entries.insert(0, entry));
    run.assert_violations(&[Promise::Saved]);
}

#[test]
fn message_before_a_dependency_is_a_violation() {
    edit_delivery("", |entry| entry.dependencies.push(100))
        .assert_violations(&[Promise::DependenciesFirst]);
}

#[test]
fn dependency_that_the_feed_omits_is_still_checked() {
    let edits: [fn(&mut FeedRecord); 2] = [
        |entry| entry.message.as_mut().unwrap().parent = Some(1500),
        |entry| entry.dependencies.clear(),
    ];
    for edit in edits {
        edit_delivery("", edit).assert_violations(&[Promise::DependenciesFirst]);
    }
}

#[test]
fn dropped_orphan_is_a_violation() {
    let mut run = Run::build("");
    run.edit_entries(0, |entries| {
        entries.push(Entry::OrphansImported { timeline_index: 0, count: 9 })
    });
    run.get_final_state(0).status.held = 8;
    run.assert_violations(&[Promise::Held]);
    run.get_final_state(0).status.expired = 1;
    run.assert_violations(&[]);
}

#[test]
fn feed_that_changes_across_a_restart_is_a_violation() {
    let mut run = Run::build("");
    let before_crash = run.records[0][0][..1].to_vec();
    run.records[0].insert(0, before_crash);
    run.assert_violations(&[]);
    iter_feed(&mut run.records[0][0]).next().unwrap().event = 2;
    run.assert_violations(&[Promise::Held]);
}

#[test]
fn message_applied_twice_is_a_violation_under_any_event_id() {
    for event_offset in [0, 1 << 32] {
        let mut run = Run::build("");
        let (device, send) = run.find_delivery();
        let mut copy = [run.build_message(send)];
        iter_feed(&mut copy).for_each(|entry| entry.event += event_offset);
        run.edit_entries(device, |entries| entries.extend(copy));
        run.assert_violations(&[Promise::AtMostOnce]);
    }
}

#[test]
fn reading_after_a_removal_or_before_a_grant_is_a_violation() {
    for is_removed in [true, false] {
        let mut run = Run::build("");
        let send = if is_removed { run.schedule.sends.len() as SendIndex - 1 } else { 0 };
        let message = run.build_message(send);
        run.edit_entries(run.find_changed_device(is_removed), |entries| entries.push(message));
        run.assert_violations(&[Promise::Removal]);
    }
}

#[test]
fn reading_what_a_device_sealed_after_it_revoked_the_reader_is_a_violation() {
    let mut run = Run::build_with("", &["population.device_count_weights=[0, 1]"]);
    let actor = run.find_delivery().0;
    let (device, index) = (actor + 1, run.schedule.changes.len() as u32);
    let kind = ChangeKind::Revoke { device };
    run.schedule.changes.push(crate::schedule::Change { time: 40 * SECOND, actor, kind });
    run.schedule.groups[GROUP as usize].changes.push(index);
    run.schedule.devices[device as usize].revocation = Some(index);
    let mut sends = run.schedule.sends.iter();
    let send =
        sends.position(|it| it.device == actor && it.time > 40 * SECOND).unwrap() as SendIndex;
    run.edit_entries(actor, |entries| {
        entries.push(Entry::Revoked { change: index });
        let index = find_message(entries, send);
        iter_feed(&mut entries[index..]).next().unwrap().dependencies = vec![2];
        entries.insert(index, build_feed_entry(40 * SECOND, EventKind::Key, 2, None));
    });
    assert!(run.check().violations.contains_key(&Promise::Removal));
    for later_send in send..run.schedule.sends.len() as SendIndex {
        if run.schedule.get_send(later_send).device == actor {
            run.remove_delivery(device, later_send);
        }
    }
    assert!(!run.check().violations.contains_key(&Promise::Removal));
}

#[test]
fn what_the_sender_had_applied_decides_who_may_read() {
    let mut run = Run::build("");
    let send = run.schedule.sends.partition_point(|send| send.time < CHANGE_TIME) as SendIndex - 1;
    // The last message before the changes was a draft that its sender sealed after them.
    run.edit_entries(run.schedule.get_send(send).device, |entries| {
        let message = entries.remove(find_message(entries, send));
        entries.push(message);
    });
    // The removed members have read it, and the new members lack it.
    run.assert_violations(&[Promise::Saved, Promise::Removal]);
}

#[test]
fn late_message_is_a_violation_unless_an_outage_explains_it() {
    let delay = |entry: &mut FeedRecord| entry.time += 11 * SECOND;
    edit_delivery("", delay).assert_violations(&[Promise::DeliveryDeadline]);
    let outage = "{at_s=0, duration_s=5, action='disconnect_devices', share=1}";
    edit_delivery(outage, delay).assert_violations(&[]);
    edit_delivery(outage, |entry| entry.time += 16 * SECOND)
        .assert_violations(&[Promise::DeliveryDeadline]);
}

#[test]
fn deadline_is_extended_by_the_link_time_in_either_direction_and_no_more() {
    for rates in ["up_kbit_s=16, down_kbit_s=1e8", "up_kbit_s=1e8, down_kbit_s=16"] {
        let links = format!("links=[{{name='', share=1, round_trip_ms=1, {rates}}}]");
        let traffic = "traffic={messages_per_second=0.1, text_bytes=[47780, 47780]}";
        let mut run = Run::build_with("", &[&links, traffic]);
        let first_send = run.find_delivery().1;
        // Only one message has to be large: it takes 24 s at 16 kbit/s.
        for (index, send) in (0..).zip(&mut run.schedule.sends) {
            send.text_length = if index == first_send { send.text_length } else { 24 };
        }
        run.records =
            (0..run.records.len() as DeviceIndex).map(|it| run.build_record(it)).collect();
        run.set_first_latency(33 * SECOND);
        run.assert_violations(&[]);
        run.set_first_latency(35 * SECOND);
        run.assert_violations(&[Promise::DeliveryDeadline]);
    }
}

#[test]
fn downtime_of_a_link_pauses_the_deadline_and_the_latency() {
    let link = "name='', share=1, round_trip_ms=1, up_kbit_s=1e8, down_kbit_s=1e8";
    let links = format!("links=[{{{link}, uptime={{up_s=4, period_s=20}}}}]");
    let mut run = Run::build_with("", &[&links, "packets.congestion_control=cubic"]);
    // A message from the first 2 s has had 10 s of uptime after two gaps of 16 s.
    assert!(run.schedule.get_send(run.find_delivery().1).time < SECOND);
    run.set_first_latency(41 * SECOND);
    run.assert_violations(&[]);
    assert_eq!(run.check().sum_latencies().get_quantile(1.0), 9e6);
    run.set_first_latency(43 * SECOND);
    run.assert_violations(&[Promise::DeliveryDeadline]);
}

#[test]
fn outage_of_the_sender_extends_the_deadline_only_until_the_message_is_saved() {
    for kind in [OutageKind::Disconnect, OutageKind::NoSignal] {
        for (save_delay, expected) in
            [(21 * SECOND, &[][..]), (LATENCY, &[Promise::DeliveryDeadline])]
        {
            let mut run = Run::build("");
            run.interrupt_first_sender(Outage { interval: SECOND..20 * SECOND, kind }, save_delay);
            run.set_first_latency(22 * SECOND);
            run.assert_violations(expected);
        }
    }
}

#[test]
fn saved_draft_is_due_before_the_other_drafts_are_uploaded() {
    let links = "links=[{name='', share=1, round_trip_ms=1, up_kbit_s=1, down_kbit_s=1e8}]";
    for (save_delay, expected) in
        [(40 * SECOND, &[][..]), (15 * SECOND, &[Promise::DeliveryDeadline])]
    {
        let mut run = Run::build_with("", &[links]);
        let outage = Outage { interval: -SECOND..SECOND, kind: OutageKind::Disconnect };
        run.interrupt_first_sender(outage, save_delay);
        run.set_first_latency(41 * SECOND);
        run.assert_violations(expected);
    }
}

#[test]
fn every_missing_delivery_has_a_cause() {
    let mut run = Run::build("");
    assert_eq!(run.count_missing_deliveries(), []);
    let (device, send) = run.find_delivery();
    run.remove_delivery(device, send);
    assert_eq!(run.count_missing_deliveries(), [(MissingCause::NotReceived, 1)]);
    run.get_final_state(device).status.held = 1;
    run.get_final_state(device).missing_keys = vec![KEY_EVENT + 1];
    assert_eq!(run.count_missing_deliveries(), [(MissingCause::NotReceived, 1)]);
    run.get_final_state(device).missing_keys = vec![KEY_EVENT];
    assert_eq!(run.count_missing_deliveries(), [(MissingCause::RecipientLacksKey, 1)]);
    run.edit_entries(run.schedule.get_send(send).device, |entries| {
        let index = find_message(entries, send);
        iter_feed(&mut entries[index..]).next().unwrap().dependencies.push(KEY_EVENT + 1);
    });
    assert_eq!(run.count_missing_deliveries(), [(MissingCause::RecipientLacksDependencies, 1)]);
    for (change, cause) in [
        (Change::Expired, MissingCause::RecipientExpiredEvent),
        (Change::Opaque, MissingCause::RecipientCannotReadEvent),
    ] {
        let Entry::Feed(entry) = run.build_message(send) else { unreachable!() };
        let entry = Entry::Feed(FeedRecord { change, message: None, ..entry });
        run.edit_entries(device, |entries| entries.push(entry));
        assert_eq!(run.count_missing_deliveries(), [(cause, 1)]);
    }
    run.edit_entries(run.schedule.get_send(send).device, |entries| {
        entries
            .retain(|entry| !matches!(*entry, Entry::Saved { send: saved, .. } if saved == send));
        entries.push(Entry::Refused { send, time: 0, error: String::new() });
    });
    assert_eq!(run.count_missing_deliveries(), [(MissingCause::SendRefused, 1)]);
}

#[test]
fn message_from_just_before_a_removal_may_be_missing() {
    let mut run = Run::build("");
    let send = run.schedule.sends.partition_point(|send| send.time < CHANGE_TIME) as SendIndex - 1;
    run.remove_delivery(run.find_changed_device(true), send);
    run.assert_violations(&[]);
    assert_eq!(run.count_missing_deliveries(), [(MissingCause::AccessEnded, 1)]);
}

#[test]
fn failed_send_counts_as_missing_unless_its_senders_removal_fails_it_in_time() {
    let removal_error = Membership::Removed.describe();
    for (is_sender_removed, error, delay, expected) in [
        (true, removal_error, 9 * SECOND, MissingCause::SenderRemoved),
        (true, removal_error, 11 * SECOND, MissingCause::SendFailed),
        (true, "the disk is full", 9 * SECOND, MissingCause::SendFailed),
        (false, removal_error, 9 * SECOND, MissingCause::SendFailed),
    ] {
        let mut run = Run::build("");
        let sender =
            if is_sender_removed { run.find_changed_device(true) } else { run.find_delivery().0 };
        let sends = &run.schedule.sends;
        let index = sends.iter().rposition(|it| it.device == sender && it.time < CHANGE_TIME);
        let send = index.unwrap() as SendIndex;
        let time = run.schedule.get_send(send).time + delay;
        for device in 0..run.records.len() as DeviceIndex {
            run.edit_entries(device, |entries| {
                entries.retain(|entry| match entry {
                    Entry::Saved { send: saved, .. } => *saved != send,
                    Entry::Feed(entry) => entry.message.is_none_or(|it| it.send != send),
                    _ => true,
                });
            });
        }
        run.edit_entries(sender, |it| it.push(Entry::Failed { send, time, error: error.into() }));
        run.assert_violations(&[]);
        let measurements = run.check();
        let causes = measurements.missing.keys().filter(|&&it| it != MissingCause::AccessEnded);
        assert_eq!(Vec::from_iter(causes), [&expected], "{error} after {delay} µs");
        let missing_count = measurements.sum_latencies().get_infinite_count();
        assert_eq!(missing_count == 0, expected == MissingCause::SenderRemoved);
    }
}

#[test]
fn removal_exempts_no_delivery_that_is_due_before_the_device_applies_it() {
    let mut run = Run::build("");
    let send = run.schedule.sends.partition_point(|send| send.time < CHANGE_TIME) as SendIndex - 1;
    let device = run.find_changed_device(true);
    run.remove_delivery(device, send);
    run.edit_entries(device, |entries| {
        let changes = iter_feed(entries).filter(|entry| entry.kind == EventKind::Membership);
        changes.for_each(|entry| entry.time += 11 * SECOND);
    });
    run.assert_violations(&[Promise::Saved]);
}

#[test]
fn device_that_is_linked_after_its_users_removal_is_owed_nothing() {
    for (link_time, is_clean) in [(35 * SECOND, true), (SECOND, false)] {
        let mut run = Run::build_with("", &["population.device_count_weights=[0, 1]"]);
        let actor = run.find_changed_device(true);
        let (device, change) = (actor + 1, run.schedule.changes.len() as u32);
        let kind = ChangeKind::Link { device };
        run.schedule.changes.push(crate::schedule::Change { time: link_time, actor, kind });
        let linked = &mut run.schedule.devices[device as usize];
        linked.link = Some(change);
        linked.outages = vec![Outage { interval: -SECOND..link_time, kind: OutageKind::Unlinked }];
        run.edit_entries(device, |entries| entries.retain(|it| !matches!(it, Entry::Feed(_))));
        assert_eq!(run.check().violations.is_empty(), is_clean, "linked at {link_time}");
    }
}

#[test]
fn revocation_exempts_deliveries_only_if_its_call_succeeded() {
    let mut run = Run::build_with("", &["population.device_count_weights=[0, 1]"]);
    let actor = run.find_delivery().0;
    let (device, change) = (actor + 1, run.schedule.changes.len() as u32);
    let send = run.schedule.sends.iter().rposition(|send| send.device != device).unwrap();
    let (time, kind) = (run.schedule.sends[send].time + 1, ChangeKind::Revoke { device });
    run.schedule.changes.push(crate::schedule::Change { time, actor, kind });
    run.schedule.devices[device as usize].revocation = Some(change);
    run.remove_delivery(device, send as SendIndex);
    run.assert_violations(&[Promise::Saved]);
    run.edit_entries(actor, |entries| entries.push(Entry::Revoked { change }));
    assert_eq!(run.count_missing_deliveries(), [(MissingCause::AccessEnded, 1)]);
}

#[test]
fn change_without_an_event_needs_an_explicit_error() {
    let mut run = Run::build("");
    let actor = run.schedule.get_change(0).actor;
    run.edit_entries(actor, |entries| {
        entries.retain(|entry| !matches!(entry, Entry::Changed { change: 0, .. }))
    });
    assert!(run.check().violations.contains_key(&Promise::RefuseNeverLose));
    for (change, is_exempt) in [(None, false), (Some(1), false), (Some(0), true)] {
        run.edit_entries(actor, |entries| {
            entries.push(Entry::OperationFailed { change, error: String::new() })
        });
        assert_eq!(run.check().violations.contains_key(&Promise::RefuseNeverLose), !is_exempt);
    }
}

#[test]
fn late_membership_change_is_a_violation() {
    for (delay, expected) in [(9 * SECOND, &[][..]), (11 * SECOND, &[Promise::DeliveryDeadline])] {
        let mut run = Run::build("");
        run.edit_entries(run.find_delivery().0, |entries| {
            let changes = iter_feed(entries).filter(|entry| entry.kind == EventKind::Membership);
            changes.for_each(|entry| entry.time += delay);
        });
        run.assert_violations(expected);
    }
}

#[test]
fn unsaved_send_needs_an_explicit_refusal() {
    let mut run = Run::build("");
    let sender = run.schedule.get_send(0).device;
    run.edit_entries(sender, |entries| {
        entries.retain(|it| !matches!(it, Entry::Saved { send: 0, .. }))
    });
    run.assert_violations(&[Promise::RefuseNeverLose]);
    run.edit_entries(sender, |entries| {
        entries.push(Entry::Refused { send: 0, time: 0, error: String::new() })
    });
    run.assert_violations(&[]);
}

#[test]
fn different_order_members_or_list_is_a_violation() {
    let edits: [fn(&mut GroupState); 3] =
        [|group| group.order_hash += 1, |group| group.members.clear(), |group| group.set_hash += 1];
    for edit in edits {
        let mut run = Run::build("");
        edit(&mut run.get_final_state(run.find_delivery().0).groups[0]);
        run.assert_violations(&[Promise::Convergence]);
    }
}

#[test]
fn device_that_exits_early_is_a_violation() {
    let mut run = Run::build("");
    run.records[0][0].pop();
    run.assert_violations(&[Promise::Integrity]);
}

#[test]
fn changed_text_is_a_violation() {
    let run = edit_delivery("", |entry| entry.message.as_mut().unwrap().text_length += 1);
    run.assert_violations(&[Promise::Saved, Promise::Integrity]);
}
