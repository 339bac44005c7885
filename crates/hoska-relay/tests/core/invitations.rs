//! Invitations are saved with their key event, and delivered by the replicas of their inbox.

use std::collections::BTreeSet;

use hoska_wire::{Class, Header, Seal, Topic};

use crate::cluster::Cluster;
use crate::support::{Group, assemble, list_ids};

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
