//! A joiner that receives a flood of control events beside a removal that it cannot open.
//! See `journal/bugs/flood-hides-a-removal-from-a-joiner.md`.

use std::time::Duration;

use hoska_device::Limits;
use hoska_device::sync::store::{Request, SyncStore};
use hoska_group::{Contact, ControlEvent, KeyOptions, LocalDevice};
use hoska_wire::{Envelope, EventId, Header, Seal};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::announcements::{create_group_with_two_admins, upload_export};
use super::author_proofs::open_first_events;
use super::*;
use crate::support::{build_environment, withhold};

const MAX_HELD_COUNT: u32 = 32;
const POLL_COUNT: usize = 50;

/// A group in which alice has removed mallory under a key that the joiner cannot open.
struct Fixture {
    relay: Relay,
    group: GroupId,
    joiner: Peer,
    mallory: Peer,
    remover: UserId,
    removal: Envelope,
}

impl Fixture {
    fn new(max_held_count: u32) -> Self {
        let mut relay = Relay::default();
        let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(&mut relay);
        add_member(&mut relay, group, &mut alice, &mut Peer::create_user("carol"), Role::Member);
        let event_count = relay.envelopes.len();
        alice.remove(group, &mut mallory);
        relay.connect(&mut [&mut alice]);
        let is_removal = |it: &&Envelope| it.topic() == group && it.header().key_id().is_some();
        let removal = relay.envelopes[event_count..].iter().find(is_removal).unwrap().clone();

        let mut environment = build_environment("reopened");
        environment.limits.max_held_per_topic = max_held_count.into();
        let mut joiner =
            Peer::open_with_environment(Peer::create_user("joiner").close(), environment);
        bob.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
        upload_export(&mut relay, &mut bob);
        Self { relay, group, joiner, mallory, remover: alice.get_user_id(), removal }
    }

    /// Returns `event_count` events under the key of the removal. Their author needs no secret.
    fn forge_events(&self, event_count: u32) -> Vec<Envelope> {
        let seal = Seal::Member { key_id: self.removal.header().key_id().unwrap() };
        let header = Header { seal, ..self.removal.header().clone() };
        let forge_event = |index: u32| Envelope::assemble(&header, &index.to_be_bytes().repeat(50));
        (0..event_count).map(forge_event).collect::<Result<_, _>>().unwrap()
    }

    /// Returns `event_count` leaves that mallory has signed under a key which it withholds.
    fn sign_leaves(&mut self, event_count: usize) -> Vec<Envelope> {
        let (mut state, _, first_key) =
            open_first_events(&self.relay, self.group, &mut self.mallory);
        state.apply(&first_key).unwrap();
        let (secrets, rng) = (self.mallory.read_secrets(), &mut StdRng::seed_from_u64(0));
        let Contact { log, .. } = self.mallory.get_contact().parse().unwrap();
        let local = LocalDevice { secrets: &secrets, log: &log, defers_invitations: false };
        let key = state.rotate_key(local, KeyOptions::default(), rng).unwrap();
        let control_key = key.secrets[0].1.derive_control_key();
        state.apply(&ControlEvent::open(&key.events[0], &control_key).unwrap()).unwrap();
        let sign_leave = |_| state.leave(local, Vec::new(), None, rng).unwrap().events;
        (0..event_count).flat_map(sign_leave).collect()
    }

    /// Delivers the history, then `flood`, then the removal, and the create event last.
    fn deliver_history(&mut self, flood: &[Envelope]) {
        let (mut envelopes, create) = withhold(self.relay.envelopes.clone(), EventId(self.group.0));
        let topics = [self.group, self.joiner.get_inbox()];
        envelopes.retain(|it| topics.contains(&it.topic()) && it.id() != self.removal.id());
        for page in [envelopes, flood.to_vec(), vec![self.removal.clone()], vec![create]] {
            self.joiner.deliver(page);
        }
        assert_eq!(get_membership(&mut self.joiner, self.group), Membership::Member);
    }

    /// Answers the joiner's fetches from `envelopes`, and returns the number of delivered events.
    fn answer_fetches(&mut self, envelopes: &[Envelope]) -> usize {
        let mut event_count = 0;
        for _ in 0..POLL_COUNT {
            for request in self.joiner.poll_requests(Duration::from_millis(100)).unwrap() {
                let Request::Fetch { ids, .. } = request else { continue };
                let page =
                    Vec::from_iter(envelopes.iter().filter(|it| ids.contains(&it.id())).cloned());
                event_count += page.len();
                self.joiner.deliver(page);
            }
        }
        event_count
    }

    /// Sends `text` through an empty relay. [`Relay::connect`] would deliver expired events again
    /// unrequested, which a sync does not, because digests count them.
    fn send_text(&mut self, text: &str) -> Operation {
        let relay = &mut Relay::default();
        relay.connect(&mut [&mut self.joiner]);
        let operation_id = self.joiner.queue_draft(self.group, build_message(text));
        relay.connect(&mut [&mut self.joiner]);
        self.mallory.deliver([self.relay.envelopes.clone(), relay.envelopes.clone()].concat());
        self.joiner.get_operation(operation_id).unwrap()
    }

    fn check_draft_waits(&mut self) {
        let operation = self.send_text("secret");
        assert!(!has_text(&mut self.mallory, self.group, "secret"), "the target reads it");
        assert_eq!(operation.state, OperationState::Queued);
        assert_eq!(self.joiner.get_group(self.group).unwrap().blocked_by, [self.remover]);
    }
}

fn check_removal_binds_joiner(max_held_count: u32, forged_count: u32) {
    let mut fixture = Fixture::new(max_held_count);
    let flood = fixture.forge_events(forged_count);
    fixture.deliver_history(&flood);
    fixture.answer_fetches(&[flood, fixture.relay.envelopes.clone()].concat());
    fixture.check_draft_waits();
}

#[test]
fn unopened_removal_binds_a_joiner_without_a_flood() {
    check_removal_binds_joiner(MAX_HELD_COUNT, 0);
}

#[test]
fn unopened_removal_binds_a_joiner_after_a_flood_that_fills_its_quota() {
    check_removal_binds_joiner(MAX_HELD_COUNT, 2 * MAX_HELD_COUNT);
}

#[test]
fn unopened_removal_binds_a_joiner_after_a_flood_under_its_key_within_the_quota() {
    check_removal_binds_joiner(1 << 15, 1 << 14);
}

#[test]
fn joiner_fetches_a_flood_once_and_then_seals_with_evidence() {
    let mut fixture = Fixture::new(MAX_HELD_COUNT);
    // A forged event replaces the removal, so nothing justifies a block.
    let mut flood = fixture.forge_events(2 * MAX_HELD_COUNT);
    let removal = std::mem::replace(&mut fixture.removal, flood[0].clone());
    fixture.relay.envelopes.retain(|it| it.id() != removal.id());
    fixture.deliver_history(&flood);
    assert!(fixture.answer_fetches(&flood) >= MAX_HELD_COUNT as usize);
    assert_eq!(fixture.answer_fetches(&flood), 0);

    flood = fixture.forge_events(4 * MAX_HELD_COUNT);
    fixture.joiner.deliver(flood);
    let operation = fixture.send_text("help");
    assert_eq!((operation.state, operation.sealed_unsynced), (OperationState::Sealed, false));
}

#[test]
fn joiner_seals_without_evidence_until_the_timeout_of_events_that_nobody_supplies_again() {
    let mut fixture = Fixture::new(MAX_HELD_COUNT);
    fixture.deliver_history(&fixture.forge_events(2 * MAX_HELD_COUNT));
    assert!(fixture.send_text("first").sealed_unsynced);
    fixture.joiner.poll_requests(Limits::default().orphan_lifetime).unwrap();
    let operation = fixture.send_text("second");
    assert_eq!((operation.state, operation.sealed_unsynced), (OperationState::Sealed, false));
}

/// Delivers the key of the removal last, after `signed_count` exclusions that a former member has signed.
fn check_removal_before_its_key_binds_joiner(forged_count: u32, signed_count: usize) {
    let mut fixture = Fixture::new(MAX_HELD_COUNT);
    let (flood, leaves) = (fixture.forge_events(forged_count), fixture.sign_leaves(signed_count));
    let key_id = fixture.removal.header().key_id().unwrap();
    let (envelopes, key) = withhold(fixture.relay.envelopes.clone(), key_id);
    fixture.relay.envelopes = envelopes;
    fixture.deliver_history(&flood);
    fixture.answer_fetches(&[flood, fixture.relay.envelopes.clone()].concat());
    fixture.joiner.deliver(leaves);
    fixture.joiner.deliver(vec![key.clone()]);
    fixture.relay.envelopes.push(key);
    fixture.check_draft_waits();
}

#[test]
fn removal_binds_a_joiner_that_receives_its_key_after_the_create_event() {
    check_removal_before_its_key_binds_joiner(0, 0);
    check_removal_before_its_key_binds_joiner(2 * MAX_HELD_COUNT, 64);
}

#[test]
fn expired_removal_binds_a_joiner_after_a_flood_of_signed_exclusions() {
    check_removal_before_its_key_binds_joiner(2 * MAX_HELD_COUNT, 4096);
}

/// The verdict on the removal is cached by then, and its own key does not arrive again.
#[test]
fn removal_by_an_unknown_admin_binds_a_joiner_once_a_known_members_key_in_its_past_arrives() {
    let relay = &mut Relay::default();
    let (group, [mut alice, mut bob, mut mallory]) = create_group_with_two_admins(relay);
    let [mut carol, mut admin, mut dave, mut joiner] =
        ["carol", "admin", "dave", "joiner"].map(Peer::create_user);
    add_member(relay, group, &mut alice, &mut carol, Role::Member);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    let is_key = |it: &&Envelope| it.topic() == group && it.key_seal().is_some();
    let key_id = relay.envelopes.iter().rfind(is_key).unwrap().id();
    add_member(relay, group, &mut admin, &mut dave, Role::Member);
    admin.remove(group, &mut mallory);
    relay.connect(&mut [&mut admin]);
    bob.add_members(group, &[joiner.get_contact()], Role::Member).unwrap();
    upload_export(relay, &mut bob);

    let (mut envelopes, key) = withhold(relay.envelopes.clone(), key_id);
    let topics = [group, joiner.get_inbox()];
    envelopes.retain(|it| topics.contains(&it.topic()));
    joiner.deliver(envelopes);
    assert_eq!(joiner.get_group(group).unwrap().blocked_by, []);
    joiner.deliver(vec![key]);
    assert_eq!(joiner.get_group(group).unwrap().blocked_by, [alice.get_user_id()]);
}

/// An expected failure: a documented limit.
#[test]
#[should_panic = "the target reads it"]
fn expired_removal_binds_a_joiner_although_nobody_supplies_it_again() {
    let mut fixture = Fixture::new(MAX_HELD_COUNT);
    fixture.deliver_history(&fixture.forge_events(2 * MAX_HELD_COUNT));
    fixture.check_draft_waits();
}
