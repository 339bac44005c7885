//! Invitations are saved by the holders of their group, and delivered by those of their inbox.

use std::collections::BTreeSet;

use hoska_relay::storage::MemoryStorage;
use hoska_wire::frame::{Holder, Refusal};
use hoska_wire::placement::{PARTITION_COUNT, get_partition};
use hoska_wire::query::Query;
use hoska_wire::{Class, Envelope, Header, Seal, Topic};

use crate::cluster::{Cluster, RelayIndex};
use crate::support::{Group, assemble};

/// Returns an invitation for an inbox whose homes rank last for `group`.
fn build_invitation(cluster: &Cluster, group: &Group) -> Envelope {
    let last_relays = &cluster.rank_relays(group.topic)[cluster.nodes.len() - 3..];
    let mut topics = (0..=u8::MAX).map(|byte| Topic([byte; 32]));
    let topic = topics.find(|&topic| {
        cluster.rank_relays(topic)[..3].iter().all(|home| last_relays.contains(home))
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

/// Saves an invitation of a group whose first stand-in is down and no home of the inbox. Also returns
/// the group's homes and stand-ins.
fn start_with_uninvolved_stand_in() -> (Cluster, Group, Envelope, Vec<RelayIndex>) {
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
fn invitation_survives_with_any_one_home_of_its_group() {
    for survivor_index in 0..3 {
        let mut cluster = Cluster::start(6);
        let group = cluster.create_group(1);
        let homes = cluster.rank_relays(group.topic)[..3].to_vec();
        let invitation = [build_invitation(&cluster, &group)];
        let (inbox, id) = (invitation[0].topic(), invitation[0].id());
        let (sender, recipient) = (cluster.connect_device(0), cluster.connect_subscriber(1, inbox));
        let partition = get_partition(&group.topic);
        let request = cluster.devices[sender].send_invitations(partition, &invitation);
        let receipts = cluster.wait_for_outcome(sender, request).receipts.clone();
        assert_eq!(receipts, homes.iter().map(|&index| cluster.get_id(index)).collect());
        assert_eq!(cluster.devices[recipient].get_delivered_ids(), [id]);

        check_survival(&mut cluster, homes[survivor_index], &invitation[0]);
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
fn home_of_the_group_that_was_down_obtains_the_invitation() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let homes = cluster.rank_relays(group.topic);
    cluster.kill_relay(homes[0]);
    let invitation = save_invitation(&mut cluster, homes[1], &group);
    cluster.restart_relay(homes[0]);
    cluster.run_seconds(10);
    check_survival(&mut cluster, homes[0], &invitation);
}

#[test]
fn home_that_is_catching_up_signs_only_with_the_invitation() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let homes = cluster.rank_relays(group.topic);
    cluster.kill_relay(homes[0]);
    let invitation = save_invitation(&mut cluster, homes[1], &group);
    cluster.kill_relay(homes[2]);
    cluster.nodes[homes[1]].is_backlog_paused = true;
    cluster.restart_relay(homes[0]);
    cluster.run_seconds(3);
    let sender = cluster.connect_device(homes[1]);
    let request = cluster.devices[sender].send_publish(&[group.create_message()]);
    cluster.run_steps(50);
    let id = cluster.get_id(homes[0]);
    assert!(!cluster.devices[sender].outcomes[request].receipts.contains(&id));
    cluster.nodes[homes[1]].is_backlog_paused = false;
    assert!(cluster.wait_for_outcome(sender, request).receipts.contains(&id));
    check_survival(&mut cluster, homes[0], &invitation);
}

#[test]
fn relay_that_becomes_a_home_of_the_group_obtains_the_invitation() {
    let (mut cluster, group, invitation, ranking) = start_with_uninvolved_stand_in();
    let drained_id = cluster.get_id(ranking[0]);
    cluster.publish_directory(0, |directory| {
        directory.relays.iter_mut().for_each(|relay| relay.is_draining = relay.id == drained_id);
    });
    cluster.run_seconds(10);
    assert!(cluster.save_events(0, &[group.create_message()]).contains(&ranking[3]));
    check_survival(&mut cluster, ranking[3], &invitation);
}

#[test]
fn stand_in_that_reaches_a_home_obtains_the_invitation() {
    let (mut cluster, group, invitation, ranking) = start_with_uninvolved_stand_in();
    ranking[..2].iter().for_each(|&index| cluster.kill_relay(index));
    cluster.run_seconds(3);
    assert!(cluster.save_events(ranking[2], &[group.create_message()]).contains(&ranking[3]));
    check_survival(&mut cluster, ranking[3], &invitation);
}

/// Members have no invitations to upload with the control events.
#[test]
fn stand_in_that_reaches_no_home_obtains_the_invitation() {
    let mut cluster = Cluster::start(8);
    let group = cluster.create_group(1);
    let invitation = save_invitation(&mut cluster, 0, &group);
    check_survival_without_homes(cluster, &group, &invitation);
}

/// See the README's known issues.
#[test]
#[should_panic(expected = "the invitation is lost")]
fn stand_in_that_was_down_and_reaches_no_home_obtains_the_invitation() {
    let (cluster, group, invitation, _) = start_with_uninvolved_stand_in();
    check_survival_without_homes(cluster, &group, &invitation);
}

fn check_survival_without_homes(mut cluster: Cluster, group: &Group, invitation: &Envelope) {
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
    let outcome = cluster.run_query(0, topic, Holder::Any, query);
    assert!(matches!(outcome.refusal, Some(Refusal::Invalid(_))), "{outcome:?}");
    let entry = assemble(&Header { topic, ..invitation.header().clone() }, invitation.bytes());
    let outcome = cluster.publish_events(0, &[entry]);
    assert!(matches!(outcome.refusal, Some(Refusal::Invalid(_))), "{outcome:?}");
    let subscriber = cluster.connect_subscriber(0, topic);
    assert!(!cluster.is_connected(subscriber));
}
