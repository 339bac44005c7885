//! The dependency gate of a device process: arrival orders, unblock storms and crashes.

use std::collections::BTreeSet;
use std::thread;
use std::time::Instant;

use hoska::client::Client;
use hoska::process::DeviceProcess;
use hoska::verify::check_feed;
use hoska_device::model::*;
use hoska_device::{Engine, Environment};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::support::device::{History, build_message, get_line_id, list_applied};
use crate::support::{DeviceExt, Fixture, OFFLINE};

const ROTATION_COUNT: usize = 50;
const MESSAGES_PER_KEY: usize = 400;
const MESSAGE_COUNT: usize = ROTATION_COUNT * MESSAGES_PER_KEY;

/// A device that holds [`MESSAGE_COUNT`] messages behind a chain of key events, and lacks the first.
struct Storm {
    receiver: DeviceProcess,
    group_id: GroupId,
    key_line: String,
    expected: History,
}

impl Storm {
    fn prepare(fixture: &Fixture) -> Self {
        let [sender, receiver, visitor] =
            ["sender", "receiver", "visitor"].map(|name| fixture.start_user(name, OFFLINE));
        let group_id = sender.create_group_with("Storm", &[&receiver]);
        receiver.import_from(&sender);
        let sequence = sender.get_status().unwrap().sequence;

        for round in 0..ROTATION_COUNT {
            if round % 2 == 0 {
                sender.add_members(group_id, vec![visitor.get_contact()], Role::Member).unwrap();
            } else {
                sender.remove_member(group_id, visitor.get_user_id(), None).unwrap();
            }
            let texts = (0..MESSAGES_PER_KEY).map(|index| format!("{round}.{index}"));
            sender.send_batch(group_id, texts.map(build_message).collect()).unwrap();
            sender.seal_drafts();
        }
        let mut feed = sender.read_checked_feed();
        feed.retain(|entry| entry.sequence > sequence);
        let key_ids = list_applied(&feed, EventKind::Key);
        assert_eq!(key_ids.len(), ROTATION_COUNT);

        let mut lines = sender.export_lines(sequence).unwrap();
        let key_line =
            lines.remove(lines.iter().position(|it| get_line_id(it) == key_ids[0]).unwrap());
        receiver.import_lines(&lines);
        assert!(receiver.wait_for_cascade().held > MESSAGE_COUNT as u64);
        assert_eq!(receiver.get_history(group_id), []);
        Self { receiver, group_id, key_line, expected: sender.get_history(group_id) }
    }

    #[track_caller]
    fn check_released(&self, device: &DeviceProcess) {
        device.wait_for_cascade();
        let messages = list_applied(&device.read_checked_feed(), EventKind::Message);
        assert_eq!(messages.len(), MESSAGE_COUNT);
        assert!(device.get_history(self.group_id) == self.expected, "histories differ");
    }
}

#[test]
fn shuffled_reversed_and_duplicated_arrival_give_the_same_history() {
    let fixture = Fixture::start(2);
    let [alice, bob, carol, mut observer] =
        ["alice", "bob", "carol", "observer"].map(|name| fixture.start_user(name, OFFLINE));
    let group_id = alice.create_group_with("Orders", &[&bob, &observer]);
    observer.process.stop().unwrap();
    bob.import_from(&alice);

    // Alice and Bob write concurrently and reply to each other, while Carol joins and is removed.
    for round in 0..6 {
        for author in [&alice, &bob] {
            let parent = author.get_history(group_id).last().map(|message| message.0);
            let texts = (0..120).map(|index| format!("{round}.{index}"));
            let messages = texts.map(|text| NewMessage { parent, ..build_message(text) });
            author.send_batch(group_id, messages.collect()).unwrap();
            author.seal_drafts();
        }
        match round {
            1 => alice.add_members(group_id, vec![carol.get_contact()], Role::Admin).unwrap(),
            3 => alice.remove_member(group_id, carol.get_user_id(), None).unwrap(),
            _ => {}
        }
        alice.import_from(&bob);
        bob.import_from(&alice);
    }
    // Only `last_sequence` may differ: it is a position in the device's own feed.
    let mut expected = (alice.get_history(group_id), alice.get_group(group_id).unwrap());
    expected.1.summary.unread_count = 6 * 2 * 120;
    expected.1.summary.outbox = OutboxCounts::default();
    assert_eq!(expected.0.len(), 6 * 2 * 120);

    let lines = alice.export_lines(0).unwrap();
    let shuffle = |mut lines: Vec<String>, seed| {
        lines.shuffle(&mut StdRng::seed_from_u64(seed));
        lines
    };
    let orders = [
        ("original", lines.clone(), usize::MAX),
        ("reversed", lines.iter().rev().cloned().collect(), usize::MAX),
        ("reversed-in-parts", lines.iter().rev().cloned().collect(), 7),
        ("shuffled", shuffle(lines.clone(), 1), usize::MAX),
        ("shuffled-in-parts", shuffle(lines.clone(), 2), 13),
        ("duplicated", shuffle([&lines[..], &lines, &lines].concat(), 3), 100),
    ];
    let mut applied_sets = BTreeSet::new();
    for (name, order, lines_per_request) in orders {
        let device = fixture.start_copy(&observer, name);
        let reports =
            order.chunks(lines_per_request).map(|chunk| device.import_lines(chunk).counts);
        let (accepted, duplicate) =
            reports.fold((0, 0), |sum, it| (sum.0 + it.accepted, sum.1 + it.duplicate));
        assert_eq!((accepted, duplicate), (lines.len() as u64, (order.len() - lines.len()) as u64));
        device.wait_for_cascade();
        let actual = (device.get_history(group_id), device.get_group(group_id).unwrap());
        let feed = device.read_checked_feed();
        let last_entry = feed.iter().rfind(|entry| entry.group_id == Some(group_id));
        expected.1.summary.last_sequence = last_entry.unwrap().sequence;
        assert!(actual == expected, "order {name} gives another history or group");
        applied_sets.insert(feed.iter().map(|entry| entry.event_id).collect::<BTreeSet<_>>());
    }
    assert_eq!(applied_sets.len(), 1);
}

#[test]
fn one_late_key_releases_20000_messages_behind_50_rotations() {
    let fixture = Fixture::start(2);
    let mut storm = Storm::prepare(&fixture);
    storm.receiver.restart(OFFLINE).unwrap();
    let key_id = get_line_id(&storm.key_line);
    let missing = storm.receiver.list_missing(MAX_PAGE_LENGTH).unwrap();
    assert!(missing.iter().any(|it| it.event_id == key_id && it.waiting_count > 0), "{missing:?}");

    storm.receiver.import_events(storm.key_line.as_bytes()).unwrap();
    storm.check_released(&storm.receiver);
}

/// Kills are spread over the duration of an uninterrupted cascade. That only aims them: the store
/// tells where each one landed.
#[test]
fn sigkill_at_any_point_of_a_cascade_duplicates_and_skips_nothing() {
    const MIN_TRIAL_COUNT: u32 = 10;
    const MAX_TRIAL_COUNT: u32 = 60;
    const MIN_INTERRUPTION_POINT_COUNT: usize = 3;
    let fixture = Fixture::start(2);
    let mut storm = Storm::prepare(&fixture);
    let initial = storm.receiver.get_status().unwrap();
    let event_count = initial.applied + initial.held + 1;
    storm.receiver.process.stop().unwrap();
    let cascade_duration = {
        let (device, start) = (fixture.start_copy(&storm.receiver, "reference"), Instant::now());
        device.import_events(storm.key_line.as_bytes()).unwrap();
        device.wait_for_cascade();
        start.elapsed()
    };

    let mut rng = StdRng::seed_from_u64(4);
    let mut interruption_points = BTreeSet::new();
    for trial in 0..MAX_TRIAL_COUNT {
        let mut device = fixture.start_copy(&storm.receiver, "victim");
        let (client, key_line) = (Client::clone(&device), storm.key_line.clone());
        let observer = thread::spawn(move || observe_cascade(&client, &key_line));
        let offset = f64::from(trial % MIN_TRIAL_COUNT) + rng.random::<f64>();
        thread::sleep(cascade_duration.mul_f64(offset / f64::from(MIN_TRIAL_COUNT)));
        device.process.kill().unwrap();
        let observed_count = observer.join().unwrap();
        let (first_status, first_count) = inspect_store(&device, storm.group_id);
        assert!(first_status.applied >= observed_count.unwrap_or(0), "an applied event was lost");

        device.restart(OFFLINE).unwrap();
        if first_status == initial {
            assert!(observed_count.is_none(), "a confirmed import was lost");
            device.import_events(storm.key_line.as_bytes()).unwrap();
        } else {
            assert_eq!(first_status.applied + first_status.held, event_count);
        }
        // The second kill interrupts the recovery from the first.
        thread::sleep(cascade_duration.mul_f64(rng.random_range(0.0..0.3)));
        device.process.kill().unwrap();
        let (status, second_count) = inspect_store(&device, storm.group_id);
        assert!(second_count >= first_count, "an applied message was lost");
        assert_eq!(status.applied + status.held, event_count);

        device.restart(OFFLINE).unwrap();
        storm.check_released(&device);
        for (status, count) in [(first_status, first_count), (status, second_count)] {
            if status.pending > 0 && (1..MESSAGE_COUNT).contains(&count) {
                interruption_points.insert(count);
            }
        }
        println!("trial {trial}: killed with {first_count} and {second_count} messages applied");
        if trial + 1 >= MIN_TRIAL_COUNT && interruption_points.len() >= MIN_INTERRUPTION_POINT_COUNT
        {
            return;
        }
    }
    panic!("too few kills were mid-cascade: {interruption_points:?}");
}

/// Imports `key_line`, then polls the status until the cascade ends or the device is killed.
/// Returns the last reported number of applied events, or `None` if the import was not confirmed.
fn observe_cascade(client: &Client, key_line: &str) -> Option<u64> {
    client.import_events(key_line.as_bytes()).ok()?;
    let mut applied_count = 0;
    while let Ok(status) = client.get_status() {
        applied_count = status.applied;
        if status.pending == 0 {
            break;
        }
    }
    Some(applied_count)
}

/// Opens the store of a killed device without resuming its cascade, and checks that the feed and
/// the message list agree. Returns the status and the number of messages.
fn inspect_store(device: &DeviceProcess, group_id: GroupId) -> (Status, usize) {
    let mut engine = Engine::open(&device.data_directory, Environment::default()).unwrap();
    let (status, mut feed) = (engine.get_status().unwrap(), Vec::<FeedEntry>::new());
    let mut sequence = 0;
    while sequence < status.sequence {
        feed.extend(engine.read_feed(sequence, MAX_PAGE_LENGTH).unwrap());
        sequence = feed.last().unwrap().sequence;
    }
    check_feed(&feed).unwrap();

    let (mut shown, mut cursor) = (BTreeSet::new(), None::<String>);
    loop {
        let page = engine
            .list_messages(group_id, cursor.as_deref(), Order::Ascending, MAX_PAGE_LENGTH)
            .unwrap();
        shown.extend(page.messages.iter().map(|message| message.event_id));
        cursor = page.next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    let applied: BTreeSet<_> = list_applied(&feed, EventKind::Message).into_iter().collect();
    assert!(shown == applied, "a message is half-applied");
    (status, shown.len())
}
