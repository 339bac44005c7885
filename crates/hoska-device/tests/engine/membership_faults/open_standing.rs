//! Open bugs of exclusions and notices, as expected failures. Each test first checks what does hold,
//! and fails at the assertion that names its known limit.

use hoska_group::{Contact, Notice};

use super::*;

fn upload_export(relay: &mut Relay, peer: &mut Peer) {
    peer.export().into_iter().for_each(|envelope| relay.store(envelope));
}

#[test]
#[should_panic(expected = "the accomplice is admitted")]
fn grant_that_a_removed_admin_saves_before_the_remover_syncs_admits_nobody() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut mallory] = ["alice", "admin", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    add_member(relay, group, &mut admin, &mut mallory, Role::Member);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_member_names(group), ["alice"], "the accomplice is admitted");
}

#[test]
#[should_panic(expected = "the creator has left")]
fn reset_undoes_the_handover_of_a_stolen_device() {
    let relay = &mut Relay::default();
    let ((mut laptop, recovery_key), mut mallory) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("mallory"));
    let group = create_group(relay, &mut laptop, &mut []);
    let mut stolen = link_device(relay, &mut laptop, "stolen");
    add_member(relay, group, &mut stolen, &mut mallory, Role::Admin);
    leave_group(&mut stolen, group);
    relay.connect(&mut [&mut stolen, &mut mallory, &mut laptop]);
    laptop.reset_devices(&recovery_key, &[]).unwrap();
    relay.connect(&mut [&mut laptop, &mut mallory]);
    assert_eq!(get_membership(&mut laptop, group), Membership::Member, "the creator has left");
}

#[test]
#[should_panic(expected = "the history is missing")]
fn recovered_device_reads_its_history_without_another_member() {
    let relay = &mut Relay::default();
    let ((mut phone, recovery_key), mut bob) =
        (Peer::create_recoverable_user("alice"), Peer::create_user("bob"));
    let group = create_group(relay, &mut bob, &mut [&mut phone]);
    save_text(relay, group, &mut bob, "saved");
    let mut recovered = Peer::recover("alice", &recovery_key);
    relay.connect(&mut [&mut recovered]);
    assert_eq!(get_membership(&mut recovered, group), Membership::DevicePending);
    assert_eq!(recovered.get_texts(group), ["saved"], "the history is missing");
}

#[test]
#[should_panic(expected = "the joiner is dropped")]
fn removal_in_a_partition_drops_no_user_that_the_other_side_has_added() {
    let (relay, other_side) = (&mut Relay::default(), &mut Relay::default());
    let [mut alice, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    relay.envelopes.iter().for_each(|envelope| other_side.store(envelope.clone()));
    add_member(other_side, group, &mut admin, &mut carol, Role::Member);
    save_text(other_side, group, &mut carol, "saved");
    alice.remove(group, &mut admin);
    save_text(relay, group, &mut alice, "missed");
    other_side.envelopes.iter().for_each(|envelope| relay.store(envelope.clone()));
    relay.connect(&mut [&mut alice, &mut admin, &mut carol]);
    let membership = get_membership(&mut carol, group);
    alice.readmit_users(group, &[carol.get_user_id()]).unwrap();
    relay.connect(&mut [&mut alice, &mut carol]);
    assert!(has_text(&mut carol, group, "missed") && carol.get_late_texts(group).is_empty());
    assert_eq!(membership, Membership::Member, "the joiner is dropped");
}

#[test]
#[should_panic(expected = "the group has no admin")]
fn group_gets_an_admin_while_its_most_senior_member_is_away() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob, mut senior, mut dave] =
        ["alice", "bob", "senior", "dave"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut senior]);
    add_member(relay, group, &mut alice, &mut dave, Role::Member);
    add_member(relay, group, &mut alice, &mut bob, Role::Admin);
    for admin in [&mut alice, &mut bob] {
        leave_group(admin, group);
        upload_export(relay, admin);
    }
    save_text(relay, group, &mut dave, "saved");
    assert_eq!(dave.get_texts(group), ["saved"]);
    assert!(has_admin(&mut dave, group), "the group has no admin");
}

#[test]
#[should_panic(expected = "the reply is rejected")]
fn reply_of_a_joiner_applies_although_an_ancestor_that_it_cannot_read_is_invalid() {
    let [mut alice, mut mallory, mut joiner] =
        ["alice", "mallory", "joiner"].map(Peer::create_user);
    let group = alice.create_group_with(&mut []);
    let id = alice.send_text(group, "old");
    let mut bytes = crate::support::withhold(alice.export(), id).1.bytes().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    let invalid = hoska_wire::Envelope::parse(bytes.into()).unwrap();
    alice.add_members(group, &[mallory.get_contact(), joiner.get_contact()], Role::Member).unwrap();
    mallory.deliver([alice.export(), vec![invalid.clone()]].concat());
    let build_reply = |parent| NewMessage { parent: Some(parent), ..build_message("reply") };
    let parent = mallory.send(group, build_reply(invalid.id()));
    joiner.deliver([mallory.export(), vec![invalid.clone()]].concat());
    let reply = joiner.send(group, build_reply(parent));
    alice.deliver([joiner.export(), vec![invalid]].concat());
    assert!(alice.get_message(group, reply).is_ok(), "the reply is rejected");
}

#[test]
#[should_panic(expected = "the member is dropped")]
fn removal_that_a_former_admin_backdates_drops_nobody() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut carol] = ["alice", "admin", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut carol]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice, &mut carol]);
    admin.remove(group, &mut carol);
    upload_export(relay, &mut admin);
    relay.connect(&mut [&mut alice, &mut carol]);
    assert_ne!(get_membership(&mut carol, group), Membership::Removed);
    assert_eq!(get_membership(&mut carol, group), Membership::Member, "the member is dropped");
}

#[test]
#[should_panic(expected = "the message is not marked")]
fn late_message_under_a_key_from_before_the_decider_joined_is_marked() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin, mut mallory] = ["alice", "admin", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    admin.remove(group, &mut mallory);
    relay.connect(&mut [&mut admin]);
    mallory.send_text(group, "late");
    upload_export(relay, &mut mallory);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_texts(group), ["late"]);
    assert_eq!(alice.get_late_texts(group), ["late"], "the message is not marked");
}

#[test]
#[should_panic(expected = "the draft is blocked")]
fn false_drop_notice_of_a_member_stops_no_send() {
    let relay = &mut Relay::default();
    let [mut alice, mut mallory] = ["alice", "mallory"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut mallory]);
    let notice = Notice::Dropped { group, cause: EventId([1; 32]) };
    relay.store(mallory.seal_notice(&mut alice, &notice));
    save_text(relay, group, &mut alice, "draft");
    let texts = alice.get_texts(group);
    assert_eq!(alice.get_group(group).unwrap().blocked_by, [mallory.get_user_id()]);
    alice.remove(group, &mut mallory);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_texts(group), ["draft"]);
    assert_eq!(texts, ["draft"], "the draft is blocked");
}

#[test]
#[should_panic(expected = "the log is stored")]
fn log_of_a_stranger_is_not_kept() {
    let [mut alice, mut stranger] = ["alice", "stranger"].map(Peer::create_user);
    stranger.link_sibling("laptop");
    let Contact { log, .. } = stranger.get_contact().parse().unwrap();
    let notice = stranger.seal_notice(&mut alice, &Notice::UserLog(log));
    alice.deliver(vec![notice]);
    let directory = alice.close();
    let store = rusqlite::Connection::open(directory.path().join("device.db")).unwrap();
    let row_count = store.query_row("SELECT count(*) FROM revoking_users", [], |row| row.get(0));
    assert_eq!(row_count.map(|count: u32| count).unwrap(), 0, "the log is stored");
}

#[test]
#[should_panic(expected = "the history has grown")]
fn removed_member_cannot_grow_the_control_history() {
    let relay = &mut Relay::default();
    let [mut alice, mut admin] = ["alice", "admin"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut []);
    add_member(relay, group, &mut alice, &mut admin, Role::Admin);
    alice.remove(group, &mut admin);
    relay.connect(&mut [&mut alice]);
    let count_events = |peer: &mut Peer| peer.count_feed_entries(|it| it.change == Change::Applied);
    let event_count = count_events(&mut alice);
    for index in 0..50 {
        admin
            .add_members(
                group,
                &[Peer::create_user(&index.to_string()).get_contact()],
                Role::Member,
            )
            .unwrap();
    }
    upload_export(relay, &mut admin);
    relay.connect(&mut [&mut alice]);
    assert_eq!(alice.get_member_names(group), ["alice"]);
    assert!(count_events(&mut alice) < event_count + 50, "the history has grown");
}

#[test]
#[should_panic(expected = "there are two groups")]
fn direct_conversation_that_both_users_start_is_one_group() {
    let relay = &mut Relay::default();
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let contacts = [bob.get_contact(), alice.get_contact()];
    for (peer, contact) in [&mut alice, &mut bob].into_iter().zip(contacts) {
        let group = NewGroup { direct: true, contacts: vec![contact], ..NewGroup::default() };
        peer.create_group(&group).unwrap();
    }
    relay.connect(&mut [&mut alice, &mut bob]);
    assert_eq!(alice.list_groups().unwrap().len(), 1, "there are two groups");
}

#[test]
#[should_panic(expected = "the saved message is marked")]
fn removal_marks_no_message_that_relays_have_deleted_without_a_record() {
    let (relay, rebuilt) = (&mut Relay::default(), &mut Relay::default());
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = create_group(relay, &mut alice, &mut [&mut bob, &mut carol]);
    relay.envelopes.iter().for_each(|envelope| rebuilt.store(envelope.clone()));
    save_text(relay, group, &mut bob, "expired");
    relay.connect(&mut [&mut carol]);
    alice.remove(group, &mut bob);
    rebuilt.connect(&mut [&mut alice, &mut carol]);
    assert_eq!(carol.get_texts(group), ["expired"]);
    assert_eq!(carol.get_late_texts(group), NO_TEXTS, "the saved message is marked");
}

#[test]
#[should_panic(expected = "the creator has returned")]
fn creator_who_has_left_does_not_return_by_an_exported_revocation() {
    let relay = &mut Relay::default();
    let [mut phone, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let group = create_group(relay, &mut phone, &mut []);
    add_member(relay, group, &mut phone, &mut bob, Role::Admin);
    let mut laptop = link_device(relay, &mut phone, "laptop");
    leave_group(&mut phone, group);
    relay.connect(&mut [&mut phone, &mut bob]);
    assert_eq!(bob.get_member_names(group), ["bob"]);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    upload_export(relay, &mut laptop);
    relay.connect(&mut [&mut bob]);
    assert_eq!(bob.get_member_names(group), ["bob"], "the creator has returned");
}
