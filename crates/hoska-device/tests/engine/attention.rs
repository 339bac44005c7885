//! Pins, mutes, announcements, forwarding, and read marks on several devices.

use hoska_device::Error;
use hoska_device::model::*;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::support::*;

fn list_unread_ids(peer: &mut Peer, group: GroupId) -> Vec<EventId> {
    let unread = peer.get_messages(group).into_iter().filter(|message| message.is_unread);
    let ids = Vec::from_iter(unread.map(|message| message.event_id));
    assert_eq!(peer.get_group_summary(group).unwrap().unread_count, ids.len() as u64);
    ids
}

fn link_synced_sibling(peer: &mut Peer) -> Peer {
    let mut sibling = peer.link_sibling("sibling");
    for _ in 0..3 {
        sibling.pull(peer);
        peer.pull(&mut sibling);
    }
    sibling
}

#[test]
fn pinned_group_is_first_and_an_urgent_message_overrides_a_mute() {
    let [mut ana, mut bao] = ["ana", "bao"].map(Peer::create_user);
    let last = *[(); 3].map(|()| ana.create_group_with(&mut [&mut bao])).iter().max().unwrap();
    bao.set_preferences(last, PreferenceChange { is_pinned: Some(true), is_muted: None }).unwrap();
    bao.set_preferences(last, PreferenceChange { is_pinned: None, is_muted: Some(true) }).unwrap();
    let mut bao = bao.restart("restarted");
    for urgent in [false, true] {
        ana.send(last, NewMessage { urgent, ..build_message("text") });
        bao.pull(&mut ana);
        let first = bao.list_groups().unwrap().remove(0);
        assert_eq!((first.group_id, first.is_pinned, first.is_muted), (last, true, true));
        assert_eq!(first.needs_attention(), urgent);
    }
}

#[test]
fn announcement_goes_to_all_groups_or_none_and_counts_each_user_once() {
    let [mut ana, mut bao, mut cleo] = ["ana", "bao", "cleo"].map(Peer::create_user);
    let first = ana.create_group_with(&mut [&mut bao]);
    let second = ana.create_group_with(&mut [&mut bao, &mut cleo]);
    let closed = ana.create_group_with(&mut []);
    ana.close_group(closed).unwrap();
    let build = |group_ids: &[GroupId]| NewAnnouncement {
        text: "Evacuate".into(),
        group_ids: group_ids.to_vec(),
        idempotency_key: Some("key".into()),
    };
    assert!(matches!(ana.send_announcement(&build(&[first, closed])), Err(Error::NotPermitted(_))));
    assert!(matches!(ana.send_announcement(&build(&[])), Err(Error::InvalidArgument { .. })));
    assert!(ana.list_unsaved_operations(first, 10).unwrap().is_empty());

    let id = ana.send_announcement(&build(&[first, second, first])).unwrap();
    assert_eq!(ana.send_announcement(&build(&[second, first])).unwrap(), id);
    let list_receipts = |ana: &mut Peer| {
        let recipients = ana.get_announcement(id).unwrap().recipients.into_iter();
        let mut receipts = Vec::from_iter(recipients.map(|it| (it.name, it.is_acknowledged)));
        receipts.sort();
        receipts
    };
    assert_eq!(list_receipts(&mut ana), [("bao".into(), false), ("cleo".into(), false)]);
    bao.pull(&mut ana);
    ana.pull(&mut bao);
    assert_eq!(list_receipts(&mut ana), [("bao".into(), true), ("cleo".into(), false)]);
    assert_eq!([first, second].map(|group| bao.get_texts(group)), [["Evacuate"]; 2]);
    let [summary] = &ana.list_announcements(10).unwrap()[..] else { panic!("expected one") };
    assert_eq!((summary.text.as_deref(), summary.group_count), (Some("Evacuate"), 2));
}

#[test]
fn forwarded_copy_has_the_current_text_and_the_file() {
    let [mut ana, mut bao, mut cleo] = ["ana", "bao", "cleo"].map(Peer::create_user);
    let (source, destination) =
        (ana.create_group_with(&mut [&mut bao]), bao.create_group_with(&mut [&mut cleo]));
    let file = NewFile { name: "list.txt".into(), media_type: "a/b".into(), bytes: "rice".into() };
    ana.send_file(source, build_message("old"), file).unwrap();
    let events = ana.export();
    let id = ana.get_messages(source)[0].event_id;
    let (chunks, others): (Vec<_>, Vec<_>) =
        events.into_iter().partition(|it| it.header().class == hoska_wire::Class::Bulk);
    bao.deliver(others);
    let forward = Forward { group_id: destination, idempotency_key: None, keep_metadata: false };
    let error = bao.forward_message(source, id, forward.clone()).unwrap_err();
    assert!(error.to_string().contains("0 of 1"), "{error}");
    bao.deliver(chunks);
    ana.edit_message(source, id, "new".into()).unwrap();
    bao.pull(&mut ana);
    bao.forward_message(source, id, forward.clone()).unwrap();

    cleo.pull(&mut bao);
    let copy = cleo.get_messages(destination).remove(0);
    assert_eq!(copy.text.as_deref(), Some("Forwarded from ana:\nnew"));
    let content = cleo.read_attachment(destination, copy.event_id).unwrap();
    assert_eq!(content, AttachmentContent::Complete(b"rice".into()));
    ana.retract_message(source, id).unwrap();
    bao.pull(&mut ana);
    assert!(matches!(bao.forward_message(source, id, forward), Err(Error::NotPermitted(_))));
}

#[test]
fn read_marks_reach_a_sibling_in_any_order_and_cover_only_what_was_read() {
    for seed in 0..6 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let [mut ana, mut bao] = ["ana", "bao"].map(Peer::create_user);
        let group = ana.create_group_with(&mut [&mut bao]);
        let earlier_ids = ["read before the link", "unread"].map(|it| ana.send_text(group, it));
        bao.pull(&mut ana);
        bao.mark_messages_read(group, &earlier_ids[..1]).unwrap();
        let mut sibling = link_synced_sibling(&mut bao);
        assert_eq!(list_unread_ids(&mut sibling, group), earlier_ids[1..]);

        ana.pull(&mut bao);
        let ids = Vec::from_iter((0..20).map(|index| ana.send_text(group, &index.to_string())));
        bao.deliver(withhold(ana.export(), ids[3]).0);
        match seed % 3 {
            0 => bao.mark_read(group),
            1 => bao.mark_range_read(group, Some(ids[rng.random_range(5..20)]), None),
            _ => bao.mark_messages_read(group, &ids[rng.random_range(5..20)..]),
        }
        .unwrap();
        bao.pull(&mut ana);
        let mut events = bao.export();
        events.shuffle(rng);
        events.into_iter().for_each(|event| sibling.deliver(vec![event]));
        let unread_ids = list_unread_ids(&mut sibling, group);
        assert_eq!(unread_ids, list_unread_ids(&mut bao, group), "seed {seed}");
        assert!(unread_ids.contains(&ids[3]) && unread_ids.len() < 21);
    }
}

#[test]
fn revoked_device_marks_nothing_as_read() {
    let [mut ana, mut bao] = ["ana", "bao"].map(Peer::create_user);
    let group = ana.create_group_with(&mut [&mut bao]);
    let id = ana.send_text(group, "text");
    bao.pull(&mut ana);
    let mut stolen = link_synced_sibling(&mut bao);
    bao.revoke_device(stolen.get_device_id()).unwrap();
    stolen.mark_messages_read(group, &[id]).unwrap();
    bao.pull(&mut stolen);
    assert_eq!(list_unread_ids(&mut bao, group), [id]);
}
