//! Invitations are saved by the replicas of their group, and delivered by those of their inbox.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_relay::storage::MemoryStorage;
use hoska_wire::frame::{Refusal, Replica};
use hoska_wire::placement::{PARTITION_COUNT, get_partition};
use hoska_wire::query::Query;
use hoska_wire::{Class, Envelope, Header, Seal, Topic};

use crate::cluster::{Cluster, RelayIndex};
use crate::support::{Group, assemble};

/// Returns an invitation for an inbox whose primary replicas rank last for `group`.
fn build_invitation(cluster: &Cluster, group: &Group) -> Envelope {
    let last_relays = &cluster.rank_relays(group.topic)[cluster.nodes.len() - 3..];
    let mut topics = (0..=u8::MAX).map(|byte| Topic([byte; 32]));
    let topic = topics.find(|&topic| {
        cluster.rank_relays(topic)[..3].iter().all(|primary| last_relays.contains(primary))
    });
    let header = Header {
        topic: topic.unwrap(),
        epoch: 0,
        seal: Seal::Inbox { ephemeral_key: [1; 32] },
        ..group.build_header(Class::Control, Vec::new())
    };
    assemble(&header, &[0xa5; 200])
}

fn save_invitation(cluster: &mut Cluster, edge: RelayIndex, group: &Group) -> Envelope {
    let (invitation, sender) = (build_invitation(cluster, group), cluster.connect_device(edge));
    let (partition, envelopes) = (get_partition(&group.topic), std::slice::from_ref(&invitation));
    let request = cluster.devices[sender].send_invitations(partition, envelopes);
    assert!(cluster.wait_for_outcome(sender, request).is_saved());
    invitation
}

/// Saves an invitation of a group whose first fallback replica is down and no primary replica of
/// the inbox. Also returns the group's primary replicas and fallback replicas.
fn start_with_uninvolved_fallback_replica() -> (Cluster, Group, Envelope, Vec<RelayIndex>) {
    let mut cluster = Cluster::start(8);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    cluster.kill_relay(ranking[3]);
    let invitation = save_invitation(&mut cluster, ranking[0], &group);
    cluster.restart_relay(ranking[3]);
    cluster.run_seconds(10);
    assert!(!cluster.rank_relays(invitation.topic())[..3].contains(&ranking[3]));
    (cluster, group, invitation, ranking)
}

/// Replaces the disk of every relay but `survivor`, and expects `invitation` to return to its inbox.
fn check_survival(cluster: &mut Cluster, survivor: RelayIndex, invitation: &Envelope) {
    let lost_relays = Vec::from_iter((0..cluster.nodes.len()).filter(|&index| index != survivor));
    lost_relays.iter().for_each(|&index| cluster.kill_relay(index));
    for index in lost_relays {
        cluster.restart_with_storage(index, MemoryStorage::default());
    }
    cluster.run_seconds(10);
    let inbox = invitation.topic();
    let stored_ids = cluster.read_stored_ids(cluster.rank_relays(inbox)[0], inbox);
    assert_eq!(stored_ids, BTreeSet::from([invitation.id()]), "the invitation is lost");
}

#[test]
fn invitation_survives_with_any_one_primary_of_its_group() {
    for survivor_index in 0..3 {
        let mut cluster = Cluster::start(6);
        let group = cluster.create_group(1);
        let primaries = cluster.rank_relays(group.topic)[..3].to_vec();
        let invitation = [build_invitation(&cluster, &group)];
        let (inbox, id) = (invitation[0].topic(), invitation[0].id());
        let (sender, recipient) = (cluster.connect_device(0), cluster.connect_subscriber(1, inbox));
        let partition = get_partition(&group.topic);
        let request = cluster.devices[sender].send_invitations(partition, &invitation);
        let receipts = cluster.wait_for_outcome(sender, request).receipts.clone();
        assert_eq!(receipts, primaries.iter().map(|&index| cluster.get_id(index)).collect());
        assert_eq!(cluster.devices[recipient].get_delivered_ids(), [id]);

        check_survival(&mut cluster, primaries[survivor_index], &invitation[0]);
    }
}

#[test]
fn invitations_need_inbox_events_and_a_valid_partition() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let device = cluster.connect_device(0);
    for (partition, envelope) in
        [(0, group.create_message()), (PARTITION_COUNT, build_invitation(&cluster, &group))]
    {
        let request = cluster.devices[device].send_invitations(partition, &[envelope]);
        let outcome = cluster.wait_for_outcome(device, request);
        assert!(matches!(outcome.refusal, Some(Refusal::Invalid(_))), "{outcome:?}");
    }
}

#[test]
fn primary_of_the_group_that_was_down_obtains_the_invitation() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let primaries = cluster.rank_relays(group.topic);
    cluster.kill_relay(primaries[0]);
    let invitation = save_invitation(&mut cluster, primaries[1], &group);
    cluster.restart_relay(primaries[0]);
    cluster.run_seconds(10);
    check_survival(&mut cluster, primaries[0], &invitation);
}

#[test]
fn primary_that_is_catching_up_signs_only_with_the_invitation() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let primaries = cluster.rank_relays(group.topic);
    cluster.kill_relay(primaries[0]);
    let invitation = save_invitation(&mut cluster, primaries[1], &group);
    cluster.kill_relay(primaries[2]);
    cluster.nodes[primaries[1]].is_backlog_paused = true;
    cluster.restart_relay(primaries[0]);
    cluster.run_seconds(3);
    check_first_receipt((cluster, group, invitation), [primaries[1], primaries[0]], |_| {});
}

#[test]
fn relay_that_becomes_a_primary_of_the_group_obtains_the_invitation() {
    let (mut cluster, group, invitation, ranking) = start_with_uninvolved_fallback_replica();
    let drained_id = cluster.get_id(ranking[0]);
    cluster.publish_directory(0, |directory| {
        directory.relays.iter_mut().for_each(|relay| relay.is_draining = relay.id == drained_id);
    });
    cluster.run_seconds(10);
    assert!(cluster.save_events(0, &[group.create_message()]).contains(&ranking[3]));
    check_survival(&mut cluster, ranking[3], &invitation);
}

#[test]
fn fallback_replica_that_reaches_a_primary_obtains_the_invitation() {
    let (mut cluster, group, invitation, ranking) = start_with_uninvolved_fallback_replica();
    ranking[..2].iter().for_each(|&index| cluster.kill_relay(index));
    cluster.run_seconds(3);
    assert!(cluster.save_events(ranking[2], &[group.create_message()]).contains(&ranking[3]));
    check_survival(&mut cluster, ranking[3], &invitation);
}

/// Members have no invitations to upload with the control events.
#[test]
fn fallback_replica_that_reaches_no_primary_obtains_the_invitation() {
    let mut cluster = Cluster::start(8);
    let group = cluster.create_group(1);
    let invitation = save_invitation(&mut cluster, 0, &group);
    check_survival_without_primaries(cluster, &group, &invitation);
}

#[test]
fn fallback_replica_that_was_down_and_reaches_no_primary_obtains_the_invitation() {
    let (cluster, group, invitation, _) = start_with_uninvolved_fallback_replica();
    check_survival_without_primaries(cluster, &group, &invitation);
}

/// The other fallback replica is its only source.
#[test]
fn fallback_replica_that_returns_after_the_primaries_have_failed_signs_only_with_the_invitation() {
    let (mut cluster, group, invitation, ranking) = save_invitation_without(8, &[3]);
    ranking[..3].iter().for_each(|&index| cluster.kill_relay(index));
    cluster.restart_relay(ranking[3]);
    check_survival_without_primaries(cluster, &group, &invitation);
}

#[test]
fn primary_that_hears_only_fallback_replicas_signs_only_with_the_invitation() {
    let (mut cluster, group, invitation, ranking) = save_invitation_without(8, &[0]);
    ranking[1..3].iter().for_each(|&index| cluster.kill_relay(index));
    cluster.restart_relay(ranking[0]);
    cluster.run_seconds(3);
    assert!(cluster.save_events(ranking[0], &[group.create_message()]).contains(&ranking[0]));
    check_survival(&mut cluster, ranking[0], &invitation);
}

#[test]
fn added_relay_obtains_the_invitations_of_partitions_that_it_is_no_primary_to() {
    let (mut cluster, group, invitation, _) = save_invitation_without(6, &[]);
    let limits = cluster.nodes[0].options.limits.clone();
    cluster.add_relays(7, limits);
    cluster.run_seconds(10);
    let primaries =
        [group.topic, invitation.topic()].map(|it| cluster.rank_relays(it)[..3].to_vec());
    let survivor = (6..13).find(|index| !primaries.concat().contains(index)).unwrap();
    check_survival(&mut cluster, survivor, &invitation);
}

#[test]
fn invitation_that_a_forwarder_has_uploaded_survives_with_a_primary_of_its_group() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let (invitation, forwarder) = (build_invitation(&cluster, &group), cluster.connect_device(0));
    cluster.devices[forwarder].is_repairing = true;
    let request = cluster.devices[forwarder].send_publish(std::slice::from_ref(&invitation));
    assert!(cluster.wait_for_outcome(forwarder, request).is_saved());
    // The primary replicas of the inbox offer their changes once per second.
    cluster.run_seconds(2);
    let signers = cluster.save_events(0, &[group.create_message()]);
    check_survival(&mut cluster, *signers.first().unwrap(), &invitation);
}

/// Saves an invitation while the relays at `ranks` of its group's ranking are down, and returns that ranking too.
fn save_invitation_without(
    relay_count: usize,
    ranks: &[usize],
) -> (Cluster, Group, Envelope, Vec<RelayIndex>) {
    let mut cluster = Cluster::start(relay_count);
    let group = cluster.create_group(1);
    let ranking = cluster.rank_relays(group.topic);
    ranks.iter().for_each(|&rank| cluster.kill_relay(ranking[rank]));
    let invitation = save_invitation(&mut cluster, ranking[2], &group);
    (cluster, group, invitation, ranking)
}

/// Publishes a message through `edge`, and calls `release` after 0.8 s. All other disks are lost as
/// soon as `signer` has signed.
fn check_first_receipt(
    (mut cluster, group, invitation): (Cluster, Group, Envelope),
    [edge, signer]: [RelayIndex; 2],
    release: impl FnOnce(&mut Cluster),
) {
    let (sender, id) = (cluster.connect_device(edge), cluster.get_id(signer));
    let request = cluster.devices[sender].send_publish(&[group.create_message()]);
    let is_signed = |it: &Cluster| it.devices[sender].outcomes[request].receipts.contains(&id);
    let release_time = cluster.now + Duration::from_millis(800);
    cluster.wait_until("the release", |it| is_signed(it) || it.now >= release_time);
    release(&mut cluster);
    cluster.wait_until("the relay has signed", is_signed);
    cluster.kill_relay(signer);
    cluster.restart_relay(signer);
    check_survival(&mut cluster, signer, &invitation);
}

#[test]
fn starting_primary_signs_a_publish_of_its_own_device_only_with_the_invitation() {
    check_starting_primary(0);
}

#[test]
fn starting_primary_signs_a_publish_of_another_edge_only_with_the_invitation() {
    check_starting_primary(3);
}

/// Restarts a primary replica whose first link is to a relay that is no primary replica, and whose
/// scan is slow.
fn check_starting_primary(edge_rank: usize) {
    let (mut cluster, group, invitation, ranking) = save_invitation_without(6, &[0]);
    cluster.isolate_relays(&ranking[..1]);
    cluster.cuts.retain(|&(from, to)| from != ranking[3] && to != ranking[3]);
    cluster.nodes[ranking[3]].is_backlog_paused = true;
    cluster.restart_relay(ranking[0]);
    cluster.run_steps(35);
    let indexes = [ranking[edge_rank], ranking[0]];
    check_first_receipt((cluster, group, invitation), indexes, |cluster| cluster.cuts.clear());
}

#[test]
fn primary_that_has_caught_up_with_another_stale_primary_signs_only_with_the_invitation() {
    let (mut cluster, group, invitation, ranking) = save_invitation_without(6, &[0, 1]);
    ranking[2..].iter().for_each(|&index| cluster.nodes[index].is_backlog_paused = true);
    ranking[..2].iter().for_each(|&index| cluster.restart_relay(index));
    cluster.run_seconds(3);
    check_first_receipt((cluster, group, invitation), [ranking[2], ranking[0]], |cluster| {
        cluster.nodes.iter_mut().for_each(|node| node.is_backlog_paused = false);
    });
}

/// See the README's known issues.
#[test]
#[should_panic(expected = "the invitation is lost")]
fn relay_that_hears_no_other_signs_only_with_the_invitation() {
    let (mut cluster, group, invitation, ranking) = save_invitation_without(6, &[0]);
    cluster.isolate_relays(&ranking[..1]);
    cluster.restart_relay(ranking[0]);
    cluster.run_seconds(3);
    check_first_receipt((cluster, group, invitation), [ranking[0]; 2], |it| it.cuts.clear());
}

fn check_survival_without_primaries(mut cluster: Cluster, group: &Group, invitation: &Envelope) {
    let ranking = cluster.rank_relays(group.topic);
    ranking[..3].iter().for_each(|&index| cluster.kill_relay(index));
    cluster.run_seconds(3);
    cluster.save_events(ranking[3], &group.control_events);
    assert!(cluster.save_events(ranking[3], &[group.create_message()]).contains(&ranking[3]));
    check_survival(&mut cluster, ranking[3], invitation);
}

#[test]
fn devices_cannot_use_the_archive_of_invitations() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let invitation = save_invitation(&mut cluster, 0, &group);
    let mut topic = Topic(*b"hoska v1 archived invitations 00");
    topic.0[30..].copy_from_slice(&get_partition(&group.topic).to_be_bytes());
    let query = Query::List { class: Class::Control, epoch: 0, skip: 0 };
    let outcome = cluster.run_query(0, topic, Replica::Any, query);
    assert!(matches!(outcome.refusal, Some(Refusal::Invalid(_))), "{outcome:?}");
    let entry = assemble(&Header { topic, ..invitation.header().clone() }, invitation.bytes());
    let outcome = cluster.publish_events(0, &[entry]);
    assert!(matches!(outcome.refusal, Some(Refusal::Invalid(_))), "{outcome:?}");
    let subscriber = cluster.connect_subscriber(0, topic);
    assert!(!cluster.is_connected(subscriber));
}
