//! Times messages and control events on one core, in a group of 250 users with 690 devices.
//!
//! `cargo bench -p hoska-group -- [messages|history|revocations|branches]`. Every run checks its results.

use crate::KeyOptions;
use std::error::Error;
use std::time::{Duration, Instant};

use hoska_group::*;
use hoska_wire::{Class, Envelope, EventId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const USER_COUNT: usize = 250;
const DEVICE_COUNT: usize = 690;
const MESSAGE_COUNT: usize = 16_384;
const ROTATION_COUNT: usize = 10_000;
const CHANGE_COUNT: usize = 1_000;
const RUN_COUNT: usize = 5;

struct User {
    contact: Contact,
    devices: Vec<DeviceSecrets>,
}

impl User {
    fn generate(device_count: usize, rng: &mut StdRng) -> Result<Self> {
        let devices: Vec<_> = (0..device_count).map(|_| DeviceSecrets::generate(rng)).collect();
        let mut log = UserLog::create(&RecoveryKey::generate(rng), devices[0].public_keys());
        for device in &devices[1..] {
            log.link_device(LogSigner::Device(&devices[0]), device.public_keys())?;
        }
        Ok(Self { contact: Contact { name: "Field coordinator".into(), log }, devices })
    }

    fn iter_devices(&self) -> impl Iterator<Item = LocalDevice<'_>> {
        self.devices.iter().map(|secrets| LocalDevice {
            secrets,
            log: &self.contact.log,
            defers_invitations: false,
        })
    }
}

/// A group, and its control events without wraps as a store would replay them.
struct History {
    group: Group,
    events: Vec<(Envelope, ControlKey)>,
}

impl History {
    fn create(
        creator: LocalDevice,
        contacts: &[Contact],
        rng: &mut StdRng,
    ) -> Result<(Self, Secret)> {
        let mut authored = create_group(creator, "Creator", GroupInfo::default(), contacts, rng)?;
        let (create, secret) = (authored.events.remove(0), authored.secrets[0].1.clone());
        let first_key = ControlEvent::open(&authored.events[0], &secret.derive_control_key())?;
        let root_key = first_key.held_keys()[0].1.clone();
        let group = Group::from_create(&ControlEvent::open(&create, &root_key)?)?;
        let mut history = Self { group, events: vec![(create, root_key)] };
        history.append(authored)?;
        Ok((history, secret))
    }

    fn append(&mut self, authored: Authored) -> Result<()> {
        let mut secrets = authored.secrets.iter();
        for envelope in authored.events {
            let key = match envelope.header().key_id() {
                Some(key_id) => self.group.get_control_key(key_id).cloned(),
                None => secrets.next().map(|(_, secret)| secret.derive_control_key()),
            };
            let key = key.ok_or("control key is missing")?;
            self.group.apply(&ControlEvent::open(&envelope, &key)?)?;
            self.events.push((envelope.with_wraps([])?, key));
        }
        Ok(())
    }

    fn replay(&self, is_validated: bool) -> Result<Group> {
        let open = |(envelope, key): &(Envelope, ControlKey)| {
            ControlEvent::open(
                &Envelope::parse_stored(envelope.id(), envelope.bytes().clone())
                    .map_err(|_| Rejection::Malformed)?,
                key,
            )
        };
        let start = if is_validated { Group::from_create } else { Group::restore_create };
        let add = if is_validated { Group::apply } else { Group::restore };
        let mut group = start(&open(&self.events[0])?)?;
        self.events[1..].iter().try_for_each(|event| add(&mut group, &open(event)?))?;
        assert_eq!(group.get_current_view(), self.group.get_current_view());
        Ok(group)
    }
}

/// Prints the fastest, median and slowest run, divided by `item_count`.
fn report<T>(name: &str, item_count: usize, mut run: impl FnMut() -> Result<T>) -> Result<T> {
    let (mut durations, mut output) = (Vec::<Duration>::new(), None);
    for _ in 0..RUN_COUNT {
        let start = Instant::now();
        let result = run()?;
        durations.push(start.elapsed() / item_count as u32);
        output = Some(result);
    }
    durations.sort();
    let [fastest, median, slowest] =
        [0, RUN_COUNT / 2, RUN_COUNT - 1].map(|index| durations[index]);
    println!("{name:<58} {median:>9.1?}  ({fastest:.1?} to {slowest:.1?})");
    Ok(output.ok_or("RUN_COUNT is 0")?)
}

fn measure_messages(users: &[User], rng: &mut StdRng) -> Result<()> {
    let devices: Vec<_> = users.iter().flat_map(User::iter_devices).collect();
    let contacts: Vec<_> = users.iter().map(|user| user.contact.clone()).collect();
    let (history, secret) = History::create(devices[0], &contacts, rng)?;
    let key = history.group.get_key_view(history.events[1].0.id()).ok_or("key is missing")?;
    let (content_key, content) = (secret.derive_content_key(), Content::Text("x".repeat(200)));
    let draft = MessageDraft {
        class: Class::Message,
        parent: None,
        counter: 200,
        sequence: 1_000,
        previous: Some(EventId([1; 32])),
        sent_at_seconds: 1_800_000_000,
        operation_id: None,
        content: &content,
    };
    for author_count in [DEVICE_COUNT, 10] {
        let envelopes: Vec<Envelope> = report("seal, per message", MESSAGE_COUNT, || {
            let seal = |_| {
                let author = devices[rng.random_range(0..author_count)];
                Ok(seal_message(author, &key, &content_key, &draft, rng)?)
            };
            (0..MESSAGE_COUNT).map(seal).collect()
        })?;
        report("open, per message", MESSAGE_COUNT, || {
            Ok(envelopes
                .iter()
                .try_for_each(|envelope| open_message(envelope, &content_key).map(drop))?)
        })?;
        for batch_size in [1, 16, 256, 1024, 4096] {
            let name =
                format!("verify, {author_count} authors, batches of {batch_size}, per message");
            report(&name, MESSAGE_COUNT, || {
                let batches = envelopes.chunks(batch_size);
                let mut verdicts =
                    batches.flat_map(|batch| verify_messages(&key, &content_key, batch));
                Ok(verdicts.try_for_each(|verdict| verdict.map(drop))?)
            })?;
        }
    }
    Ok(())
}

fn measure_history(users: &[User], rng: &mut StdRng) -> Result<()> {
    let creator = users[0].iter_devices().next().ok_or("user has no device")?;
    let (mut history, _) = History::create(creator, &[], rng)?;
    // Replay skips wraps, so the rotations come first, while their wraps are cheap to compute.
    for _ in 0..ROTATION_COUNT {
        history.append(history.group.rotate_key(creator, KeyOptions::default(), rng)?)?;
    }
    let contacts: Vec<_> = users[1..].iter().map(|user| user.contact.clone()).collect();
    history.append(history.group.grant(creator, &contacts, Role::Member, rng)?)?;
    for index in 0..CHANGE_COUNT / 2 {
        let contact = &contacts[index % contacts.len()];
        let removal = Removal { user: contact.log.user_id(), last_seen: Vec::new() };
        history.append(history.group.remove(creator, vec![removal], rng)?)?;
        history.append(history.group.grant(
            creator,
            std::slice::from_ref(contact),
            Role::Member,
            rng,
        )?)?;
    }

    let event_count = history.events.len();
    let byte_count: usize = history.events.iter().map(|(envelope, _)| envelope.bytes().len()).sum();
    println!("{event_count} control events, {} KiB without wraps", byte_count >> 10);
    report("restore them all", 1, || history.replay(false))?;
    report("validate and apply them all", 1, || history.replay(true))?;
    let keys = history.group.list_keys().split_off(ROTATION_COUNT + 1);
    report("evaluate a view that is not cached", keys.len(), || {
        Ok(keys.iter().filter_map(|&id| history.group.get_key_view(id)).count())
    })?;
    report("author a rotation", 1, || {
        Ok(history.group.rotate_key(creator, KeyOptions::default(), rng)?)
    })?;

    if let Some(before) = read_resident_kib() {
        let copies: Vec<Group> = (0..50).map(|_| history.replay(false)).collect::<Result<_>>()?;
        let growth = read_resident_kib().unwrap_or(before).saturating_sub(before);
        println!("resident memory per restored group: {} KiB", growth / copies.len());
    }
    Ok(())
}

/// Times what a device evaluates after each change, once every user has revoked a device.
fn measure_revocations(users: &[User], rng: &mut StdRng) -> Result<()> {
    let creator = users[0].iter_devices().next().ok_or("user has no device")?;
    let contacts: Vec<_> = users[1..].iter().map(|user| user.contact.clone()).collect();
    let (mut history, _) = History::create(creator, &contacts, rng)?;
    for user in users {
        let (secrets, mut log) = (&user.devices[0], user.contact.log.clone());
        log.revoke_device(LogSigner::Device(secrets), user.devices[1].id())?;
        let local = LocalDevice { secrets, log: &log, defers_invitations: false };
        history.append(history.group.rotate_key(local, KeyOptions::default(), rng)?)?;
    }
    let mut groups: Vec<_> =
        (0..RUN_COUNT).map(|_| history.replay(false)).collect::<Result<_>>()?;
    report("find the cutoffs of 250 revoked devices", 1, || {
        let group = groups.pop().ok_or("no group with empty caches is left")?;
        let authors = group.list_former_authors();
        assert_eq!(authors.len(), USER_COUNT);
        assert!(authors.into_iter().all(|author| group.find_cutoffs(author).is_empty()));
        Ok(())
    })
}

/// Times a change, and what a device evaluates after it, beside `branch_count` unmerged branches. Each
/// removes a user, except that every second one adds a user if `has_additions`.
fn measure_branches(
    users: &[User],
    branch_count: usize,
    has_additions: bool,
    rng: &mut StdRng,
) -> Result<()> {
    let creator = users[0].iter_devices().next().ok_or("user has no device")?;
    let observer = users[1].iter_devices().next().ok_or("user has no device")?;
    let contacts: Vec<_> = users[1..].iter().map(|user| user.contact.clone()).collect();
    let (mut history, _) = History::create(creator, &contacts, rng)?;
    let (start, mut branches) = (history.group.clone(), Vec::new());
    for index in 0..branch_count + RUN_COUNT {
        branches.push(match has_additions && index % 2 == 1 {
            false => start.remove_unsynced(creator, contacts[index + 1].log.user_id(), rng)?,
            true => start.grant(creator, &[User::generate(3, rng)?.contact], Role::Member, rng)?,
        });
    }
    let mut apply_branch = || {
        history.append(branches.pop().ok_or("no branch is left")?)?;
        let unaware_count = history.group.list_unaware_devices().len();
        Ok((history.group.find_merge_duty(observer, false).is_some(), unaware_count))
    };
    (0..branch_count).try_for_each(|_| apply_branch().map(drop))?;
    let name = format!("apply a change beside {branch_count} branches, additions: {has_additions}");
    assert_eq!(report(&name, 1, apply_branch)?, (has_additions, 0));
    Ok(())
}

/// Returns `None` except on Linux.
fn read_resident_kib() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find(|line| line.starts_with("VmRSS:"))?;
    line.split_whitespace().nth(1)?.parse().ok()
}

fn main() -> Result<()> {
    let mut rng = StdRng::seed_from_u64(1);
    let count_devices = |index| if index < DEVICE_COUNT - 2 * USER_COUNT { 3 } else { 2 };
    let users: Vec<User> = (0..USER_COUNT)
        .map(|index| User::generate(count_devices(index), &mut rng))
        .collect::<Result<_>>()?;
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let is_selected = |name| filter.as_deref().is_none_or(|filter| filter == name);
    if is_selected("messages") {
        measure_messages(&users, &mut rng)?;
    }
    if is_selected("history") {
        measure_history(&users, &mut rng)?;
    }
    if is_selected("revocations") {
        measure_revocations(&users, &mut rng)?;
    }
    if is_selected("branches") {
        for (branch_count, has_additions) in [(10, false), (100, false), (10, true), (100, true)] {
            measure_branches(&users, branch_count, has_additions, &mut rng)?;
        }
    }
    Ok(())
}
