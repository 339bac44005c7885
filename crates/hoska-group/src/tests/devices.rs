//! Device links and revocations as a group sees them.

use hoska_wire::EventId;

use super::{Device, assert_refused, create_members};
use crate::*;

/// Returns an admin's laptop and phone, both known to the group, and a member.
fn create_admin_with_phone() -> [Device; 3] {
    let [mut laptop, mut bob] = create_members(["alice", "bob"]);
    let mut phone = laptop.link_sibling();
    laptop.rotate_key();
    phone.pull(&laptop);
    bob.pull(&laptop);
    [laptop, phone, bob]
}

#[test]
fn device_that_knows_missing_log_entries_rotates_with_them_before_sealing() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut tablet = bob.link_sibling();
    assert_eq!(bob.find_send_key(), None);
    let message = bob.send("hello");
    alice.pull(&bob);
    tablet.receive(&bob.applied);
    assert!(alice.group().is_live(tablet.author()));
    assert!(tablet.can_read(&message));
}

#[test]
fn new_device_can_deliver_its_own_link() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut tablet = bob.link_sibling();
    let message = tablet.send("hello");
    alice.pull(&tablet);
    assert!(alice.can_read(&message));
}

#[test]
fn device_that_knows_of_its_revocation_cannot_author() {
    let [mut laptop, mut phone, _] = create_admin_with_phone();
    laptop.revoke(&phone);
    assert_eq!(phone.log.merge(&laptop.log), Ok(true));
    assert_refused(phone.try_send("hello", None), Rejection::NotLive);
    assert_refused(phone.grant(&Device::new("carol"), Role::Member), Rejection::NotLive);
}

#[test]
fn revocation_keeps_the_grants_that_its_author_had_applied() {
    let [mut laptop, mut phone, _] = create_admin_with_phone();
    phone.grant(&Device::new("carol"), Role::Member).unwrap();
    phone.grant(&Device::new("dave"), Role::Member).unwrap();
    laptop.pull(&phone);
    laptop.revoke(&phone);
    laptop.rotate_key();
    assert_eq!(laptop.list_member_names(), ["alice", "bob", "carol", "dave"]);
    assert!(!laptop.group().is_live(phone.author()));
}

#[test]
fn cutoff_of_a_revocation_is_the_same_whoever_delivers_it() {
    let [mut laptop, mut phone, mut bob] = create_admin_with_phone();
    laptop.revoke(&phone);
    phone.grant(&Device::new("mallory"), Role::Admin).unwrap();
    bob.pull(&phone);
    assert_eq!(bob.list_member_names(), ["alice", "bob", "mallory"]);
    // The key event that delivers the revocation has the grant in its past.
    bob.commit(|group, local, rng| {
        group.rotate_key(local, KeyOptions { logs: &[laptop.log], ..KeyOptions::default() }, rng)
    })
    .unwrap();
    assert_eq!(bob.list_member_names(), ["alice", "bob"]);
}

#[test]
fn revocation_that_omits_a_group_voids_every_later_grant_there() {
    let [mut laptop, mut phone, _] = create_admin_with_phone();
    laptop.grant(&Device::new("carol"), Role::Member).unwrap();
    phone.pull(&laptop);
    phone
        .log
        .revoke_with_cutoffs(LogSigner::Device(&phone.secrets), laptop.secrets.id(), vec![])
        .unwrap();
    phone.rotate_key();
    assert_eq!(phone.list_member_names(), ["alice", "bob"], "the create event's grants stay");
}

#[test]
fn revocation_with_heads_that_never_arrive_blocks_nothing() {
    let [mut laptop, phone, mut bob] = create_admin_with_phone();
    let cutoff = GroupCutoff {
        group: laptop.group().id(),
        heads: vec![EventId([9; 32])],
        last_seen: vec![],
    };
    laptop
        .log
        .revoke_with_cutoffs(LogSigner::Device(&laptop.secrets), phone.secrets.id(), vec![cutoff])
        .unwrap();
    let message = laptop.send("hello");
    bob.pull(&laptop);
    assert!(bob.can_read(&message));
    assert!(!bob.group().is_live(phone.author()));
}

#[test]
fn grant_becomes_live_when_the_head_that_covers_it_arrives() {
    let [mut laptop, mut phone, mut bob] = create_admin_with_phone();
    phone.grant(&Device::new("carol"), Role::Member).unwrap();
    bob.pull(&phone);
    phone.grant(&Device::new("dave"), Role::Member).unwrap();
    laptop.pull(&phone);
    laptop.revoke(&phone);
    bob.commit(|group, local, rng| {
        group.rotate_key(
            local,
            KeyOptions { logs: &[laptop.log.clone()], ..KeyOptions::default() },
            rng,
        )
    })
    .unwrap();
    assert_eq!(bob.list_member_names(), ["alice", "bob"]);
    bob.pull(&laptop);
    assert_eq!(bob.list_member_names(), ["alice", "bob", "carol", "dave"]);
}

#[test]
fn revoked_device_restored_from_a_backup_admits_nobody() {
    let [mut laptop, mut phone, _] = create_admin_with_phone();
    laptop.revoke(&phone);
    laptop.rotate_key();
    let mut accomplice = phone.link_sibling();
    accomplice.grant(&Device::new("mallory"), Role::Admin).unwrap();
    phone.grant(&Device::new("oscar"), Role::Admin).unwrap();
    laptop.pull(&accomplice);
    laptop.pull(&phone);
    assert_eq!(laptop.list_member_names(), ["alice", "bob"]);
    assert!(!laptop.group().is_live(accomplice.author()));
}

#[test]
fn one_regrant_ends_the_damage_of_a_revoked_device() {
    let [mut laptop, mut phone, bob] = create_admin_with_phone();
    let mut backup = phone.back_up();
    laptop.revoke(&phone);
    phone.remove(&bob).unwrap();
    laptop.pull(&phone);
    laptop.grant(&bob, Role::Member).unwrap();
    backup.remove(&bob).unwrap();
    laptop.pull(&backup);
    assert_eq!(laptop.list_member_names(), ["alice", "bob"]);
}

#[test]
fn revoked_phone_of_the_creator_cannot_backdate_a_leave() {
    let [mut laptop, mut phone, _] = create_admin_with_phone();
    laptop.revoke(&phone);
    laptop.rotate_key();
    assert_refused(phone.leave(), Rejection::RecoveryKeyRequired);
}

#[test]
fn user_with_only_the_recovery_key_returns_with_the_help_of_any_member() {
    let [mut lost_phone, mut bob] = create_members(["alice", "bob"]);
    lost_phone.grant(&Device::new("carol"), Role::Member).unwrap();
    let old_message = lost_phone.send("before the flood");
    bob.pull(&lost_phone);

    let mut phone = lost_phone.recover();
    let authored = bob
        .commit(|group, local, rng| {
            group.rotate_key(
                local,
                KeyOptions { logs: &[phone.log.clone()], ..KeyOptions::default() },
                rng,
            )
        })
        .unwrap();
    assert_eq!(super::invitations::list_opened_invitations(&authored.events, &phone).len(), 1);
    phone.receive(&bob.applied);
    phone.request_keys(&bob);
    assert!(phone.can_read(&old_message));

    phone.log.merge(&phone.group().get_user_log(phone.user()).unwrap()).unwrap();
    phone.revoke(&lost_phone);
    phone.grant(&Device::new("dave"), Role::Member).unwrap();
    assert_eq!(phone.list_member_names(), ["alice", "bob", "carol", "dave"]);
    assert!(!phone.group().is_live(lost_phone.author()));
}

#[test]
fn device_with_a_low_order_key_gets_no_wrap_and_blocks_nobody() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let keys = DeviceKeys { agreement_key: AgreementKey([0; 32]), ..bob.secrets.public_keys() };
    bob.log.link_device(LogSigner::Device(&bob.secrets), keys).unwrap();
    let message = bob.send("hello");
    alice.pull(&bob);
    assert_eq!(bob.applied.last().unwrap().iter_wraps().count(), 2);
    assert!(alice.can_read(&message));
    assert_eq!(alice.find_send_key(), message.header().key_id());
}

#[test]
fn member_cannot_inflate_the_roster_with_concurrent_links() {
    let [mut alice, mut bob] = create_members(["alice", "bob"]);
    let mut branches = [bob.back_up(), bob.back_up()];
    for branch in &mut branches {
        (1..MAX_LIVE_DEVICES).for_each(|_| _ = branch.link_sibling());
        let signer = LogSigner::Device(&branch.secrets);
        let result = branch.log.link_device(signer, alice.secrets.public_keys());
        assert_eq!(result, Err(LogError::TooManyDevices));
        branch.rotate_key();
        alice.pull(branch);
    }
    assert_eq!(alice.group().get_current_view().iter_roster().len(), 1 + MAX_LIVE_DEVICES);
    let surplus = alice.group().list_former_authors();
    // No entry excludes it, so its messages are not marked.
    assert_eq!(alice.group().find_cutoffs(surplus[0]), []);
    alice.remove(&bob).unwrap();
}

#[test]
fn revocation_with_heads_keeps_the_removals_that_precede_it() {
    let [mut laptop, mut phone, bob] = create_admin_with_phone();
    phone.remove(&bob).unwrap();
    laptop.pull(&phone);
    laptop.revoke(&phone);
    laptop.rotate_key();
    assert_eq!(laptop.list_member_names(), ["alice"]);
    assert_eq!(laptop.group().list_dropped_users(), []);
}

#[test]
fn revocation_with_heads_voids_a_concurrent_removal() {
    let [mut laptop, mut phone, bob] = create_admin_with_phone();
    laptop.revoke(&phone);
    laptop.rotate_key();
    phone.remove(&bob).unwrap();
    laptop.pull(&phone);
    assert_eq!(laptop.group().list_dropped_users().len(), 1);
}
