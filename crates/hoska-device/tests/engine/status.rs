use hoska_device::model::*;

use crate::support::{Peer, build_message};

#[test]
fn recipients_are_the_members_when_the_message_was_sealed() {
    let [mut alice, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let mut phone = alice.link_sibling("phone");
    let group = alice.create_group_with(&mut [&mut bob, &mut carol]);
    let ordinary_id = alice.send_text(group, "ordinary");
    let id = alice.send(group, NewMessage { urgent: true, ..build_message("evacuate") });
    alice.add_members(group, &[dave.get_contact()], Role::Member).unwrap();
    alice.remove(group, &mut carol);
    bob.pull(&mut alice);
    alice.pull(&mut bob);
    let recipients = alice.list_recipients(group, id).unwrap().into_iter();
    let mut states =
        Vec::from_iter(recipients.map(|user| (user.name, user.is_acknowledged, user.is_member)));
    states.sort();
    assert_eq!(states, [("bob".into(), true, true), ("carol".into(), false, false)]);
    assert_eq!(alice.get_message(group, id).unwrap().recipient_count, Some(2));

    // Neither gets acknowledgments, so a list would report everyone as lacking the message.
    phone.pull(&mut alice);
    for (peer, id) in [(&mut phone, id), (&mut alice, ordinary_id)] {
        assert_eq!(peer.get_message(group, id).unwrap().recipient_count, None);
        assert!(peer.list_recipients(group, id).is_err());
    }
}

#[test]
fn acknowledgment_of_a_readmitted_user_does_not_count_for_a_recipient() {
    let [mut alice, mut bob, mut carol, mut dave] =
        ["alice", "bob", "carol", "dave"].map(Peer::create_user);
    let group = alice.create_group_with(&mut [&mut bob, &mut carol, &mut dave]);
    alice.set_role(group, bob.get_user_id(), Role::Admin).unwrap();
    bob.pull(&mut alice);
    alice.remove(group, &mut bob);
    bob.remove(group, &mut carol);
    alice.pull(&mut bob);
    let id = alice.send(group, NewMessage { urgent: true, ..build_message("evacuate") });
    alice.readmit_users(group, &[carol.get_user_id()]).unwrap();
    carol.pull(&mut alice);
    assert_eq!(carol.get_texts(group), ["evacuate"]);
    alice.pull(&mut carol);
    let message = alice.get_message(group, id).unwrap();
    assert_eq!((message.acknowledged_by, message.recipient_count), (vec![], Some(1)));
}

#[test]
fn own_message_that_a_restored_store_receives_has_no_operation() {
    let mut alice = Peer::create_user("alice");
    let group = alice.create_group_with(&mut []);
    let mut restored = alice.restore_backup("restored");
    let operation_id = alice.queue_draft(group, build_message("water"));
    restored.pull(&mut alice);
    assert_eq!(alice.get_messages(group)[0].operation_id, Some(operation_id));
    assert_eq!(restored.get_messages(group)[0].operation_id, None);
}

#[test]
fn revoked_device_is_distinguished_from_a_removed_user() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let mut phone = alice.link_sibling("phone");
    let group = alice.create_group_with(&mut [&mut bob]);
    phone.pull(&mut alice);
    let drafts =
        [&mut phone, &mut bob].map(|peer| peer.queue_draft(group, build_message("unsent")));
    alice.remove(group, &mut bob);
    alice.revoke_device(phone.get_device_id()).unwrap();
    let cases =
        [(&mut phone, Membership::DeviceRevoked, true), (&mut bob, Membership::Removed, false)];
    for ((peer, membership, is_revoked), draft) in cases.into_iter().zip(drafts) {
        peer.pull(&mut alice);
        let summary = peer.get_group_summary(group).unwrap();
        assert_eq!((summary.membership, summary.is_member), (membership, false));
        assert_eq!(peer.get_identity().unwrap().is_revoked, is_revoked);
        assert_eq!(
            peer.get_operation(draft).unwrap().error.as_deref(),
            Some(membership.describe())
        );
        let error = peer.send_messages(group, vec![build_message("refused")]).unwrap_err();
        assert!(error.to_string().contains(membership.describe()), "{error}");
    }
}

#[test]
fn direct_conversation_is_reused_by_both_users_until_one_leaves() {
    let [mut alice, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let build_direct = |peer: &mut Peer| NewGroup {
        contacts: vec![peer.get_contact()],
        direct: true,
        ..NewGroup::default()
    };
    let reuse = |peer: &mut Peer, contact: &mut Peer| {
        let group = build_direct(contact);
        let admission = peer.prepare_group(&group).unwrap();
        peer.reuse_direct_group(&group, &admission).unwrap()
    };
    alice.create_group_with(&mut [&mut carol]);
    let group = alice.create_group(&build_direct(&mut bob)).unwrap();
    bob.pull(&mut alice);
    assert_eq!(reuse(&mut alice, &mut bob), Some(group));
    assert_eq!(reuse(&mut bob, &mut alice), Some(group));
    assert_eq!(reuse(&mut alice, &mut carol), None);

    // The group learns of these devices only from the new contacts.
    let mut phones = [bob.link_sibling("bob's phone"), alice.restore_backup("copy")];
    assert_eq!(reuse(&mut alice, &mut bob), Some(group));
    let [bobs_phone, alices_copy] = &mut phones;
    alices_copy.link_sibling("alice's phone");
    assert_eq!(reuse(&mut bob, alices_copy), Some(group));
    let members = bob.get_group(group).unwrap().members;
    let parse_log =
        |text: &str| text.parse::<hoska_group::Contact>().unwrap().log.without_sibling_keys();
    let expected = parse_log(&alices_copy.get_contact());
    assert!(members.iter().any(|member| parse_log(&member.contact) == expected));
    alice.send_text(group, "to the new device");
    bobs_phone.deliver([bob.export(), alice.export()].concat());
    assert_eq!(bobs_phone.get_texts(group), ["to the new device"]);

    let bobs_id = bob.get_user_id();
    bob.remove_member(group, bobs_id, None).unwrap();
    alice.pull(&mut bob);
    assert_eq!(reuse(&mut alice, &mut bob), None);
}
