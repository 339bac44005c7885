//! Invitations are saved by the holders of their group, and delivered by those of their inbox.

use std::collections::BTreeSet;

use hoska_relay::storage::MemoryStorage;
use hoska_wire::frame::Refusal;
use hoska_wire::placement::{PARTITION_COUNT, get_partition};
use hoska_wire::{Class, Envelope, Header, Seal, Topic};

use crate::cluster::Cluster;
use crate::support::{Group, assemble};

/// Returns an invitation for an inbox that has no home in common with `group`.
fn build_invitation(cluster: &Cluster, group: &Group) -> Envelope {
    let group_homes = &cluster.rank_relays(group.topic)[..3];
    let mut topics = (0..=u8::MAX).map(|byte| Topic([byte; 32]));
    let topic = topics.find(|&topic| {
        cluster.rank_relays(topic)[..3].iter().all(|home| !group_homes.contains(home))
    });
    let header = Header {
        topic: topic.unwrap(),
        epoch: 0,
        seal: Seal::Inbox { ephemeral_key: [1; 32] },
        ..group.build_header(Class::Control, Vec::new())
    };
    assemble(&header, &[0xa5; 200])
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

        let lost_relays = Vec::from_iter((0..6).filter(|&index| index != homes[survivor_index]));
        lost_relays.iter().for_each(|&index| cluster.kill_relay(index));
        for index in lost_relays {
            cluster.restart_with_storage(index, MemoryStorage::default());
        }
        cluster.run_seconds(10);
        let inbox_home = cluster.rank_relays(inbox)[0];
        assert_eq!(cluster.read_stored_ids(inbox_home, inbox), BTreeSet::from([id]));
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

/// Homes of the group do not replicate its invitations to each other. See the README's known issues.
#[test]
#[should_panic(expected = "the home lacks the invitation")]
fn home_of_the_group_that_was_down_obtains_the_invitation() {
    let mut cluster = Cluster::start(6);
    let group = cluster.create_group(1);
    let homes = cluster.rank_relays(group.topic);
    let invitation = [build_invitation(&cluster, &group)];
    cluster.kill_relay(homes[0]);
    let sender = cluster.connect_device(homes[1]);
    let request =
        cluster.devices[sender].send_invitations(get_partition(&group.topic), &invitation);
    assert!(cluster.wait_for_outcome(sender, request).is_saved());
    cluster.restart_relay(homes[0]);
    cluster.run_seconds(10);
    let inbox = invitation[0].topic();
    assert!(!cluster.read_stored_ids(homes[0], inbox).is_empty(), "the home lacks the invitation");
}
