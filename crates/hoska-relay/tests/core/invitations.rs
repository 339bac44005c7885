//! Invitations are saved with their key event, and delivered by the replicas of their inbox.

use std::collections::BTreeSet;

use hoska_relay::Limits;
use hoska_relay::storage::MemoryStorage;
use hoska_wire::envelope::Invitation;
use hoska_wire::frame::Refusal;
use hoska_wire::{Class, Envelope, Header, Seal, Topic};

use crate::cluster::{Cluster, RelayIndex};
use crate::support::{Group, WRAP_HINT, assemble, list_ids};

/// A group on twelve relays with a key that invites one inbox, and a later key.
struct Fixture {
    cluster: Cluster,
    group: Group,
    invitation: Envelope,
    /// The group's ranking. The first relay is no replica of the inbox.
    ranking: Vec<RelayIndex>,
}

impl Fixture {
    /// Publishes none of the keys after the first.
    fn start() -> Self {
        let mut cluster = Cluster::start(12);
        let mut group = cluster.create_group(1);
        let ranking = cluster.rank_relays(group.topic);
        let mut topics = (0..=u8::MAX).map(|byte| Topic([byte; 32]));
        let inbox = topics.find(|&topic| cluster.rank_relays(topic)[9..].contains(&ranking[0]));
        let entry = Invitation::new(inbox.unwrap(), [1; 32], &[0xa5; 80]);
        group.rotate_and_invite(&[entry]);
        group.rotate_key();
        Self { cluster, group, invitation: entry.to_envelope(), ranking }
    }

    /// Replaces the disk of every relay but `survivor`, and expects the invitation in its inbox.
    fn check_survival(&mut self, survivor: RelayIndex) {
        let cluster = &mut self.cluster;
        let relays = 0..cluster.nodes.len();
        relays.clone().for_each(|index| cluster.kill_relay(index));
        cluster.cuts.clear();
        for index in relays {
            match index == survivor {
                true => cluster.restart_relay(index),
                false => cluster.restart_with_storage(index, MemoryStorage::default()),
            }
        }
        cluster.run_seconds(10);
        let inbox = self.invitation.topic();
        let stored_ids = cluster.read_stored_ids(cluster.rank_relays(inbox)[0], inbox);
        assert_eq!(stored_ids, BTreeSet::from([self.invitation.id()]), "the invitation is lost");
    }

    /// Publishes a message through `edge` until `signer` has signed, and then loses all other disks.
    fn check_first_receipt(&mut self, edge: RelayIndex, signer: RelayIndex) {
        let (sender, id) = (self.cluster.connect_device(edge), self.cluster.get_id(signer));
        let request = self.cluster.devices[sender].send_publish(&[self.group.create_message()]);
        let is_signed = |it: &Cluster| it.devices[sender].outcomes[request].receipts.contains(&id);
        self.cluster.wait_until("the relay has signed", is_signed);
        self.check_survival(signer);
    }
}

#[test]
fn invitation_is_delivered_to_its_inbox_and_never_with_its_key() {
    let Fixture { mut cluster, group, invitation, ranking } = Fixture::start();
    let recipient = cluster.connect_subscriber(ranking[11], invitation.topic());
    let member = cluster.connect_subscriber(ranking[1], group.topic);
    cluster.save_events(ranking[0], &group.control_events);
    cluster.wait_for_event(recipient, &invitation);
    assert_eq!(cluster.devices[recipient].get_delivered_ids(), [invitation.id()]);

    let key = &group.control_events[2];
    cluster.wait_for_event(member, key);
    let delivered = cluster.devices[member].delivered.iter().find(|it| it.id() == key.id());
    assert_eq!(*delivered.unwrap().bytes(), key.trim_wraps(WRAP_HINT));
    let stored = cluster.read_stored_events(ranking[0], group.topic, 4096);
    assert!(list_ids(&stored).contains(&key.id()));
    assert_eq!(stored.iter().flat_map(Envelope::iter_invitations).count(), 0);
}

#[test]
fn invitation_survives_with_any_relay_that_has_signed_for_a_message() {
    for rank in 0..3 {
        let mut fixture = Fixture::start();
        let ranking = fixture.ranking.clone();
        fixture.cluster.save_events(0, &fixture.group.control_events);
        fixture.check_first_receipt(0, ranking[rank]);
    }
}

/// A known limit: only the replicas of the inbox store an invitation that no key carries.
#[test]
#[should_panic(expected = "the invitation is lost")]
fn invitation_that_a_forwarder_has_uploaded_survives_with_a_primary_of_its_group() {
    let mut fixture = Fixture::start();
    fixture.group.control_events.truncate(2);
    let (cluster, signer) = (&mut fixture.cluster, fixture.ranking[0]);
    cluster.save_events(0, &fixture.group.control_events);
    let forwarder = cluster.connect_device(0);
    cluster.devices[forwarder].is_repairing = true;
    let request =
        cluster.devices[forwarder].send_publish(std::slice::from_ref(&fixture.invitation));
    assert!(cluster.wait_for_outcome(forwarder, request).is_saved());
    cluster.run_seconds(2);
    fixture.check_survival(signer);
}

#[test]
fn primary_replica_that_is_catching_up_signs_only_with_the_invitation() {
    let mut fixture = Fixture::start();
    let (cluster, ranking) = (&mut fixture.cluster, fixture.ranking.clone());
    cluster.kill_relay(ranking[0]);
    cluster.save_events(ranking[1], &fixture.group.control_events);
    cluster.restart_relay(ranking[0]);
    cluster.run_steps(35);
    fixture.check_first_receipt(ranking[1], ranking[0]);
}

#[test]
fn fallback_replica_that_reaches_no_replica_signs_only_with_the_invitation() {
    let mut fixture = Fixture::start();
    let (cluster, ranking) = (&mut fixture.cluster, fixture.ranking.clone());
    cluster.save_events(ranking[0], &fixture.group.control_events);
    ranking[..6].iter().for_each(|&index| cluster.kill_relay(index));
    cluster.run_seconds(3);
    cluster.save_events(ranking[6], &fixture.group.control_events);
    fixture.check_first_receipt(ranking[6], ranking[6]);
}

#[test]
fn relay_that_hears_no_other_signs_only_with_the_invitation() {
    let mut fixture = Fixture::start();
    let (cluster, ranking) = (&mut fixture.cluster, fixture.ranking.clone());
    cluster.kill_relay(ranking[0]);
    cluster.save_events(ranking[1], &fixture.group.control_events);
    cluster.isolate_relays(&ranking[..1]);
    cluster.restart_relay(ranking[0]);
    cluster.run_seconds(3);
    let outcome = cluster.publish_events(ranking[0], &[fixture.group.create_message()]);
    assert!(outcome.receipts.is_empty(), "{outcome:?}");
    cluster.publish_events(ranking[0], &fixture.group.control_events);
    fixture.check_first_receipt(ranking[0], ranking[0]);
}

#[test]
fn key_without_its_invitations_is_not_stored_and_supports_no_later_event() {
    let Fixture { mut cluster, group, ranking, .. } = Fixture::start();
    let other = Invitation::new(group.topic, [2; 32], &[0; 80]);
    for invitations in [&[][..], &[other]] {
        let key = group.control_events[2].with_invitations(invitations).unwrap();
        let outcome = cluster.publish_events(0, &[key, group.control_events[3].clone()]);
        assert!(matches!(outcome.refusal, Some(Refusal::Invalid(_))), "{outcome:?}");
        assert!(cluster.publish_events(0, &[group.create_message()]).receipts.is_empty());
        assert_eq!(cluster.read_stored_ids(ranking[0], group.topic).len(), 2);
    }
}

#[test]
fn each_invitation_counts_as_an_event_of_its_publisher() {
    for (invitation_count, is_throttled) in [(1, false), (250, true)] {
        let limits =
            Limits { publish_events_per_second: 10.try_into().unwrap(), ..Limits::default() };
        let mut cluster = Cluster::start_with_limits(3, limits);
        let mut group = cluster.create_group(1);
        let build_entry = |index| Invitation::new(Topic([index; 32]), [1; 32], &[0; 80]);
        let key = group.rotate_and_invite(&Vec::from_iter((0..invitation_count).map(build_entry)));
        let device = cluster.connect_device(0);
        let refusals = [key, group.create_message()].map(|event| {
            let request = cluster.devices[device].send_publish(&[event]);
            cluster.wait_for_outcome(device, request).refusal.is_some()
        });
        assert_eq!(refusals, [false, is_throttled]);
    }
}

#[test]
fn start_turns_the_archives_of_an_earlier_release_into_inbox_events() {
    let mut cluster = Cluster::start(1);
    let inbox = Topic([7; 32]);
    let archive = Topic(*b"hoska v1 archived invitations \0\x09");
    let template = Header {
        epoch: 0,
        seal: Seal::Inbox { ephemeral_key: [1; 32] },
        ..Group::new(1).build_header(Class::Control, Vec::new())
    };
    let seal_notice = |topic, bytes: &[u8]| assemble(&Header { topic, ..template.clone() }, bytes);
    let notices = Vec::from_iter((0..1500_u32).map(|it| seal_notice(inbox, &it.to_be_bytes())));
    let entries = Vec::from_iter(notices.iter().map(|it| seal_notice(archive, it.bytes())));
    for events in [&notices[..100], &entries] {
        let outcome = cluster.publish_events(0, events);
        assert_eq!(outcome.receipts.len(), 1, "{outcome:?}");
    }
    for _ in 0..2 {
        cluster.kill_relay(0);
        cluster.restart_relay(0);
        cluster.run_seconds(3);
        assert_eq!(cluster.read_stored_ids(0, inbox), BTreeSet::from_iter(list_ids(&notices)));
        assert_eq!(cluster.read_stored_ids(0, archive), BTreeSet::new());
    }
}

#[test]
fn restart_pulls_no_inbox_of_which_a_relay_only_forwards_a_part() {
    let mut cluster = Cluster::start(12);
    let inboxes = (0..1000u32).map(|index| Topic(*blake3::hash(&index.to_be_bytes()).as_bytes()));
    let inboxes = Vec::from_iter(inboxes);
    for (seed, inboxes) in (0..3).flat_map(|_| inboxes.chunks(100)).enumerate() {
        let mut group = cluster.create_group(seed as u64);
        let invite = |inbox: &Topic| Invitation::new(*inbox, [seed as u8; 32], &[0xa5; 80]);
        let key = group.rotate_and_invite(&Vec::from_iter(inboxes.iter().map(invite)));
        cluster.save_events(seed % 12, &[key]);
    }
    cluster.run_seconds(5);
    cluster.restart_relay(0);
    cluster.wait_until("the links are up", |it| it.get_status(0).connected_relay_count == 11);
    let start_time = cluster.now;
    cluster.wait_until("the relay is ready", |it| it.get_status(0).is_ready);
    let round_trip_count = (cluster.now - start_time).as_millis() / 20;
    assert!(round_trip_count <= 5, "{round_trip_count} round trips");
}
