//! Seeded random histories in which every device also authors from old copies of its store.
//!
//! `HOSKA_SEED_COUNT=10000 cargo test --release -p hoska-group random_histories` runs more of them.

use std::collections::BTreeSet;

use hoska_wire::Envelope;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::confidentiality::decrypt_with_pool;
use super::device::SeededRng;
use super::reference::Reference;
use super::{Device, create_members, get_seed_count, promote};
use crate::*;

const DEFAULT_SEED_COUNT: usize = 100;
const STEP_COUNT: usize = 60;

/// Returns the devices, and their backups, after random operations and partial syncs.
fn generate_history(rng: &mut SeededRng) -> Vec<Device> {
    let [mut alice, mut bob, mut carol] = create_members(["alice", "bob", "carol"]);
    promote(&mut alice, &mut bob);
    promote(&mut bob, &mut carol);
    let mut devices = vec![alice, bob, carol];
    devices.extend(["dave", "erin"].map(Device::new));
    let first = devices[2].clone();
    for device in &mut devices {
        device.rng = SeededRng::new(&rng.random::<u64>().to_string());
        device.pull(&first);
    }
    for _ in 0..STEP_COUNT {
        let other = devices.choose(rng).unwrap().clone();
        let index = rng.random_range(0..devices.len());
        let new_device = run_step(&mut devices[index], &other, rng);
        devices.extend(new_device);
    }
    devices
}

/// Performs one operation, which the rules may refuse. Returns a device that it created.
fn run_step(device: &mut Device, other: &Device, rng: &mut SeededRng) -> Option<Device> {
    let (start, before) = (device.applied.len(), device.group().get_current_view().clone());
    let is_live = device.log.is_live(device.secrets.id());
    match rng.random_range(0..20) {
        0..=1 => return Some(device.back_up()),
        2 if is_live => return Some(device.link_sibling()),
        3..=5
            if is_live
                && device.log.is_live(other.secrets.id())
                && other.author() != device.author() =>
        {
            device.revoke(other);
        }
        6..=9 => {
            let role = *[Role::Member, Role::Admin].choose(rng).unwrap();
            _ = device.grant(other, role);
            return None;
        }
        10..=11 => _ = device.remove(other),
        12 => _ = device.leave(),
        13 => {
            let logs = [other.log.clone()];
            _ = device.commit(|group, local, rng| {
                group.rotate_key(local, KeyOptions { logs: &logs, ..KeyOptions::default() }, rng)
            });
        }
        14 => _ = device.try_send("hello", None),
        _ => {
            device.pull(other);
            device.request_keys(other);
            _ = device.log.merge(&other.log);
            return None;
        }
    }
    for event in &device.applied[start..] {
        let key =
            device.group().get_key_view(event.header().key_id().unwrap_or(event.id())).unwrap();
        let is_member = |member: &Member| before.find_member(member.user).is_some();
        assert!(key.view.members.iter().all(is_member), "an event is sealed for a removed user");
    }
    None
}

/// Applies the events of `source` in a random causal order.
fn replay_shuffled(source: &Device, rng: &mut SeededRng, is_validated: bool) -> Group {
    let open = |event: &Envelope| source.open_control(event).unwrap();
    let mut group = Group::restore_create(&open(&source.applied[0])).unwrap();
    let mut pending: Vec<&Envelope> = source.applied[1..].iter().collect();
    pending.shuffle(rng);
    while let Some(index) = pending
        .iter()
        .position(|event| event.header().iter_dependencies().all(|id| group.contains(id)))
    {
        let event = open(pending.remove(index));
        if is_validated { group.apply(&event) } else { group.restore(&event) }.unwrap();
    }
    group
}

fn check_convergence(observer: &Device, rng: &mut SeededRng) {
    let (expected, reference) = (observer.group(), Reference::new(observer));
    let to_authors =
        |view: &View| view.iter_roster().map(|entry| entry.author).collect::<BTreeSet<_>>();
    let all_ids = reference.pasts.keys().copied().collect();
    assert_eq!(to_authors(expected.get_current_view()), reference.list_roster(&all_ids));
    for key in expected.list_keys().into_iter().filter_map(|id| expected.get_key_view(id)) {
        assert_eq!(to_authors(&key.view), reference.list_roster(&reference.pasts[&key.id]));
    }
    for is_validated in [true, false] {
        let actual = replay_shuffled(observer, rng, is_validated);
        assert_eq!(actual.get_current_view(), expected.get_current_view());
        assert_eq!(actual.list_heads(), expected.list_heads());
        assert!(
            expected
                .list_keys()
                .iter()
                .all(|&id| actual.get_key_view(id) == expected.get_key_view(id))
        );
        assert_eq!(actual.list_former_authors(), expected.list_former_authors());
        for author in expected.list_former_authors() {
            let [actual, expected] = [&actual, expected].map(|group| group.find_cutoffs(author));
            assert!(!actual.is_empty() && actual.len() == expected.len());
            assert!(actual.iter().all(|cutoff| expected.contains(cutoff)));
        }
    }
}

/// Once everything has merged, one rotation suffices for all, and outsiders cannot use it.
fn check_removal(devices: &[Device], observer: &Device) {
    let group = observer.group();
    let is_current =
        |device: &&Device| group.is_live(device.author()) && !group.lacks_log_entries(&device.log);
    let Some(mut sender) = devices.iter().find(is_current).cloned() else { return };
    sender.pull(observer);
    let message = sender.send("after the merge");
    assert!(
        sender.group().get_current_view().iter_roster().eq(group.get_current_view().iter_roster())
    );

    for mut member in devices.iter().filter(is_current).cloned() {
        member.pull(&sender);
        member.request_keys(&sender);
        assert!(member.can_read(&message) && member.find_send_key().is_some());
    }
    // The group cannot exclude a device whose link it has not received.
    let former_authors = group.list_former_authors();
    let is_outsider = |device: &&Device| {
        former_authors.contains(&device.author())
            || group.get_current_view().find_member(device.user()).is_none()
    };
    let outsiders: Vec<_> = devices.iter().filter(is_outsider).collect();
    let key_event =
        sender.applied.iter().find(|event| Some(event.id()) == message.header().key_id());
    let envelopes = [key_event.unwrap().clone(), message.clone()];
    assert!(!decrypt_with_pool(&outsiders, &envelopes).contains(&message.id()));
}

#[test]
fn random_histories_match_the_reference_in_every_order_and_exclude_outsiders() {
    for seed in 0..get_seed_count(DEFAULT_SEED_COUNT) {
        println!("seed {seed}");
        let mut rng = SeededRng::new(&format!("history {seed}"));
        let devices = generate_history(&mut rng);
        let mut observer = Device::new("observer");
        devices.iter().for_each(|device| observer.pull(device));
        check_convergence(&observer, &mut rng);
        check_removal(&devices, &observer);
    }
}

#[test]
fn every_arrival_order_of_a_grant_and_its_keys_gives_the_same_result() {
    let [mut alice] = create_members(["alice"]);
    let bob = Device::new("bob");
    alice.grant(&bob, Role::Member).unwrap();
    let parent = alice.send("parent");
    alice.rotate_key();
    let reply = alice.try_send("reply", Some(&parent)).unwrap();
    for mut permutation in 0..(1..=alice.applied.len()).product() {
        let (mut joiner, mut events) = (bob.clone(), alice.applied.clone());
        for remaining_count in (1..=events.len()).rev() {
            joiner.receive([&events.remove(permutation % remaining_count)]);
            permutation /= remaining_count;
        }
        assert_eq!(joiner.group().get_current_view(), alice.group().get_current_view());
        assert!(joiner.can_read(&parent) && joiner.can_read(&reply));
    }
}
