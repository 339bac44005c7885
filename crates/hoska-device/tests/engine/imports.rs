//! `unsaved_imports` covers every event of a file, whatever the device had before.

use hoska_device::DeletionCursor;
use hoska_device::model::*;
use hoska_device::sync::store::{Presence, SyncStore};

use crate::support::{Peer, withhold};

#[test]
fn imported_duplicates_of_applied_and_held_events_are_uploaded() {
    let [mut alice, mut bob, mut forwarder] = ["alice", "bob", "courier"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob]);
    let id = alice.send_text(group, "only one relay had it");
    let (_, message) = withhold(alice.export(), id);
    for (peer, presence) in [(&mut bob, Presence::Settled), (&mut forwarder, Presence::HeldImport)]
    {
        peer.deliver(vec![message.clone()]);
        for _ in 0..2 {
            assert_eq!(peer.import(vec![message.clone()]).unwrap().duplicate, 1);
            assert!(peer.get_status().unwrap().unsaved_imports > 0);
        }
        assert_eq!(peer.list_presences(&[id]).unwrap(), [presence]);
        assert!(peer.list_topics().unwrap().iter().any(|it| it.topic == group && it.has_imports));
    }
    assert_eq!(forwarder.get_status().unwrap().unsaved_imports, 1);
}

#[test]
fn deleted_message_that_is_imported_again_is_uploaded_and_not_shown() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group_id = alice.create_group_with(&mut [&mut bob]);
    let id = alice.send_text(group_id, "in no relay");
    alice.remove(group_id, &mut bob);
    bob.import(alice.export()).unwrap();
    let mut next = Some(DeletionCursor::default());
    while let Some(cursor) = next {
        next = bob.run_deletion_step(Deletion::Conversation { group_id }, true, cursor).unwrap();
    }
    bob.import(alice.export()).unwrap();
    assert_eq!(bob.load_envelopes(&[id]).unwrap(), alice.load_envelopes(&[id]).unwrap());
    assert_eq!(bob.list_groups().unwrap(), []);
    bob.finish_forwarding(group_id).unwrap();
    assert_eq!(bob.load_envelopes(&[id]).unwrap(), []);
}
