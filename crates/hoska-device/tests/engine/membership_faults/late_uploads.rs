//! A grant that is uploaded long after its lookup still meets the links and resets made in between.

use hoska_device::Admission;
use hoska_device::sync::store::{LookupOutcome, SyncStore};
use hoska_wire::Class;

use super::lost_phones::check_is_excluded;
use super::*;
use crate::saving::{report_receipts, set_relays};

/// Seals a grant of `user` after a complete lookup, and uploads nothing.
fn add_without_upload(admin: &mut Peer, group: GroupId, user: &mut Peer) {
    let mut admission = Admission::parse(&[user.get_contact()]).unwrap();
    admission.lookups.insert(user.get_user_id(), LookupOutcome::Complete);
    admin.mark_synced(group);
    admin.admit_members(group, &admission, Role::Member).unwrap();
    // Like a draft, the grant repeats the lookup for the unsaved creation of the group.
    admin.mark_synced(group);
    admin.finish_work();
    assert_eq!(admin.get_member_names(group).len(), 2);
}

#[test]
fn reset_before_the_upload_binds_the_first_draft_after_a_restart_or_a_reconnection() {
    for is_restarted in [false, true] {
        let relay = &mut Relay::default();
        let (mut alice, (mut phone, recovery_key)) =
            (Peer::create_user("alice"), Peer::create_recoverable_user("bob"));
        let group = create_group(relay, &mut alice, &mut []);
        add_without_upload(&mut alice, group, &mut phone);
        let inbox = alice.get_inbox();
        [inbox, group].into_iter().for_each(|topic| alice.set_control_synced(topic, false));
        let mut laptop = Peer::recover("bob", &recovery_key);
        laptop.reset_devices(&recovery_key, &[]).unwrap();
        relay.connect(&mut [&mut laptop]);
        if is_restarted {
            alice = alice.restart("restarted");
        }
        check_is_excluded(relay, group, &mut alice, &mut phone);
        relay.connect(&mut [&mut laptop]);
        assert_eq!(laptop.get_texts(group), ["secret"]);
    }
}

#[test]
fn device_that_is_linked_before_a_slow_upload_joins() {
    let relay = &mut Relay::default();
    let [mut alice, mut phone] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_without_upload(&mut alice, group, &mut phone);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.list_unchecked_users().unwrap().len(), 0);
    set_relays(&mut alice, &[1, 2, 3]);
    report_receipts(&mut alice, Class::Control, usize::MAX, &[1, 2]);
    let user_id = phone.get_user_id();
    assert!(alice.list_unchecked_users().unwrap().iter().any(|inbox| inbox.user_id() == user_id));
    save_text(relay, group, &mut alice, "welcome");
    relay.connect(&mut [&mut laptop]);
    assert_eq!(laptop.get_texts(group), ["welcome"]);
}
