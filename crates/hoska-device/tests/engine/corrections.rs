//! Edits and retractions: who can make and read them, and that arrival order has no effect.

use std::time::{Duration, UNIX_EPOCH};

use hoska_device::model::*;
use hoska_device::sync::store::PeerStore;
use hoska_device::{Environment, Error};
use hoska_wire::signature::SigningKey;
use hoska_wire::{Directory, Envelope, Network};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::support::*;

fn create_members<const N: usize>(names: [&str; N]) -> ([Peer; N], GroupId) {
    let mut peers = names.map(Peer::create_user);
    let (creator, others) = peers.split_first_mut().unwrap();
    let group = creator.create_group_with(&mut Vec::from_iter(others));
    (peers, group)
}

fn send_urgent(peer: &mut Peer, group: GroupId, text: &str) -> EventId {
    peer.send(group, NewMessage { urgent: true, ..build_message(text) })
}

fn list_urgent_texts(peer: &mut Peer, group: GroupId) -> Vec<String> {
    let list = peer.list_urgent_messages(None, 100).unwrap();
    assert_eq!(list.count, list.messages.len() as u64);
    assert_eq!(list.count, peer.get_group_summary(group).unwrap().urgent_count);
    Vec::from_iter(list.messages.into_iter().map(|it| it.message.text.unwrap()))
}

fn is_not_permitted<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::NotPermitted(_)))
}

/// Returns whether any file of the device has the end of `event`.
fn has_ciphertext(peer: &Peer, event: &Envelope) -> bool {
    let end = &event.bytes()[event.bytes().len() - 32..];
    let files = peer.directory.path().read_dir().unwrap();
    let mut contents = files.map(|entry| std::fs::read(entry.unwrap().path()).unwrap());
    contents.any(|content| content.windows(end.len()).any(|part| part == end))
}

/// Answers the device's requests as relays would, and sends nothing else.
fn supply_requested_events(peer: &mut Peer, events: &[Envelope]) {
    let missing = peer.list_missing_events(&mut Default::default(), MAX_PAGE_LENGTH).unwrap();
    let is_requested = |event: &&Envelope| missing.iter().any(|&(_, id)| id == event.id());
    peer.deliver(events.iter().filter(is_requested).cloned().collect());
    peer.finish_idle_work();
}

fn sync_and_erase(peer: &mut Peer, group: GroupId) {
    peer.mark_synced(group);
    peer.finish_idle_work();
}

/// Lists whether each message lacks its content. Such a message has no text and no retraction.
fn list_missing_flags(peer: &mut Peer, group: GroupId) -> Vec<bool> {
    let messages = peer.get_messages(group);
    let mut missing = messages.iter().filter(|it| it.is_content_missing);
    assert!(missing.all(|it| it.text.is_none() && it.retraction.is_none()));
    Vec::from_iter(messages.iter().map(|it| it.is_content_missing))
}

#[test]
fn dismissed_correction_never_shows_the_old_text_again() {
    let ([mut ana, mut bao], group) = create_members(["ana", "bao"]);
    let id = send_urgent(&mut ana, group, "14 School Road");
    bao.pull(&mut ana);
    ana.pull(&mut bao);
    assert_eq!(ana.get_message(group, id).unwrap().acknowledged_by.len(), 1);
    let seen_sequence = bao.get_feed_sequence();

    ana.edit_message(group, id, "41 School Road".into()).unwrap();
    bao.pull(&mut ana);
    assert!(ana.get_message(group, id).unwrap().acknowledged_by.is_empty());
    assert!(!ana.list_recipients(group, id).unwrap()[0].is_acknowledged);
    ana.pull(&mut bao);
    assert!(ana.list_recipients(group, id).unwrap()[0].is_acknowledged);
    assert_eq!(list_urgent_texts(&mut bao, group), ["41 School Road"]);
    bao.dismiss_seen_urgent_marks(&[id], Some(seen_sequence)).unwrap();
    assert_eq!(list_urgent_texts(&mut bao, group), ["41 School Road"]);
    assert!(bao.get_message(group, id).unwrap().has_urgent_mark);
    bao.dismiss_urgent_marks(&[id]).unwrap();
    assert!(list_urgent_texts(&mut bao, group).is_empty());
    assert_eq!(bao.get_texts(group), ["41 School Road"]);
    assert_eq!(bao.get_group_summary(group).unwrap().unread_count, 1);

    ana.edit_message(group, id, "41 School Lane".into()).unwrap();
    bao.pull(&mut ana);
    assert_eq!(list_urgent_texts(&mut bao, group), ["41 School Lane"]);
    ana.retract_message(group, id).unwrap();
    bao.pull(&mut ana);
    assert!(list_urgent_texts(&mut bao, group).is_empty());
    let is_correction =
        |it: &FeedEntry| (it.kind, it.target_event_id) == (EventKind::Correction, Some(id));
    assert_eq!(bao.count_feed_entries(is_correction), 3);
    assert_eq!(bao.count_feed_entries(|it| it.kind == EventKind::Message), 1);
}

#[test]
fn only_those_who_have_both_keys_read_an_edit() {
    let ([mut ana, mut bao, mut cleo], group) = create_members(["ana", "bao", "cleo"]);
    let id = send_urgent(&mut ana, group, "old address");
    cleo.pull(&mut ana);
    let mut dev = Peer::create_user("dev");
    ana.add_members(group, &[dev.get_contact()], Role::Member).unwrap();
    ana.remove(group, &mut cleo);
    let operation_id = ana.edit_message(group, id, "new address".into()).unwrap();
    [&mut bao, &mut cleo, &mut dev].into_iter().for_each(|peer| peer.pull(&mut ana));

    assert_eq!(bao.get_texts(group), ["new address"]);
    assert_eq!(cleo.get_texts(group), ["old address"]);
    assert!(dev.get_messages(group).is_empty() && list_urgent_texts(&mut dev, group).is_empty());
    assert!(dev.search("address").is_empty());
    let edit_id = ana.get_operation(operation_id).unwrap().event_id.unwrap();
    assert_eq!(dev.get_event_state(edit_id).unwrap(), EventState::Applied);
    assert!(matches!(dev.get_message(group, edit_id), Err(Error::NotFound { .. })));
    let recipients = ana.list_recipients(group, id).unwrap();
    assert_eq!(Vec::from_iter(recipients.iter().map(|it| &it.name)), ["bao"]);
}

#[test]
fn others_cannot_edit_and_only_admins_retract() {
    let ([mut ana, mut bao, mut cleo], group) = create_members(["ana", "bao", "cleo"]);
    let id = bao.send_text(group, "rumor");
    [&mut ana, &mut cleo].into_iter().for_each(|peer| peer.pull(&mut bao));
    assert!(is_not_permitted(ana.edit_message(group, id, "fact".into())));
    assert!(is_not_permitted(cleo.retract_message(group, id)));
    for text in [" \n".to_owned(), "x".repeat(MAX_TEXT_LENGTH + 1)] {
        assert!(matches!(bao.edit_message(group, id, text), Err(Error::InvalidArgument { .. })));
    }
    let queued_id = bao.edit_message(group, id, "concurrent edit".into()).unwrap();
    assert!(is_not_permitted(bao.edit_operation(queued_id, None)));
    cleo.send(group, NewMessage { parent: Some(id), ..build_message("reply") });
    ana.retract_message(group, id).unwrap();
    ana.pull(&mut bao);
    ana.pull(&mut cleo);

    let mut sibling = ana.link_sibling("sibling");
    for _ in 0..3 {
        sibling.pull(&mut ana);
        ana.pull(&mut sibling);
    }
    bao.pull(&mut ana);
    for peer in [&mut ana, &mut sibling, &mut bao] {
        let [retracted, reply] = &peer.get_messages(group)[..] else { panic!("expected two") };
        assert_eq!((&retracted.text, &retracted.edit), (&None, &None));
        assert_eq!(retracted.retraction.as_ref().unwrap().name, "ana");
        assert_eq!((reply.text.as_deref(), reply.parent), (Some("reply"), Some(id)));
    }
    assert!(is_not_permitted(bao.edit_message(group, id, "again".into())));
}

#[test]
fn corrections_after_a_removal_do_not_count_in_either_order() {
    let ([mut ana, mut bao, mut cleo], group) = create_members(["ana", "bao", "cleo"]);
    ana.set_role(group, bao.get_user_id(), Role::Admin).unwrap();
    let alarm_id = send_urgent(&mut ana, group, "evacuate");
    bao.pull(&mut ana);
    let [own_id, erased_id] = ["on duty", "at the dam"].map(|text| bao.send_text(group, text));
    ana.pull(&mut bao);
    ana.remove(group, &mut bao);
    ana.finish_sync(group);
    [alarm_id, erased_id].into_iter().for_each(|id| _ = bao.retract_message(group, id).unwrap());
    bao.edit_message(group, own_id, "forged".into()).unwrap();

    cleo.pull(&mut bao);
    sync_and_erase(&mut cleo, group);
    assert_eq!(cleo.get_texts(group), ["forged"]);
    let events = ana.export();
    let (others, erased) = withhold(events.clone(), erased_id);
    let (others, alarm) = withhold(others, alarm_id);
    assert!(!has_ciphertext(&cleo, &erased) && !has_ciphertext(&cleo, &alarm));
    cleo.deliver(others);
    cleo.finish_idle_work();
    assert_eq!(list_missing_flags(&mut cleo, group), [true, false, true]);
    assert_eq!(cleo.list_urgent_messages(None, 9).unwrap().messages[0].message.event_id, alarm_id);
    supply_requested_events(&mut cleo, &events);
    ana.pull(&mut bao);
    assert_eq!(list_urgent_texts(&mut cleo, group), ["evacuate"]);
    for peer in [&mut ana, &mut cleo] {
        assert_eq!(peer.get_texts(group), ["evacuate", "on duty", "at the dam"]);
        assert_eq!((peer.search("duty").len(), peer.search("forged").len()), (1, 0));
    }
}

#[test]
fn nothing_is_erased_until_relays_show_that_the_retraction_stands() {
    let ([mut ana, mut bao, mut cleo], group) = create_members(["ana", "bao", "cleo"]);
    let id = bao.send_text(group, "at the dam");
    [&mut ana, &mut cleo].into_iter().for_each(|peer| peer.pull(&mut bao));
    let message = withhold(ana.export(), id).1;
    bao.retract_message(group, id).unwrap();
    cleo.pull(&mut bao);
    cleo.finish_idle_work();
    assert!(has_ciphertext(&cleo, &message), "the device may lack an exclusion that relays have");

    ana.pull(&mut bao);
    ana.remove(group, &mut bao);
    cleo.pull(&mut ana);
    sync_and_erase(&mut cleo, group);
    assert!(cleo.get_message(group, id).unwrap().retraction.is_some());
    assert!(has_ciphertext(&cleo, &message), "the cutoff is provisional");

    ana.finish_sync(group);
    cleo.pull(&mut ana);
    sync_and_erase(&mut cleo, group);
    assert!(!has_ciphertext(&cleo, &message));
}

#[test]
fn void_promotion_requests_what_its_retractions_have_erased() {
    let ([mut ana, mut bao, mut cleo, mut dev], group) =
        create_members(["ana", "bao", "cleo", "dev"]);
    ana.set_role(group, bao.get_user_id(), Role::Admin).unwrap();
    let [plain_id, answered_id] = ["plain", "14"].map(|text| ana.send_text(group, text));
    ana.edit_message(group, answered_id, "41".into()).unwrap();
    ana.send(group, NewMessage { parent: Some(answered_id), ..build_message("reply") });
    let events = ana.export();
    bao.deliver(events.clone());
    bao.set_role(group, cleo.get_user_id(), Role::Admin).unwrap();
    cleo.pull(&mut bao);
    [plain_id, answered_id].into_iter().for_each(|id| _ = cleo.retract_message(group, id).unwrap());
    dev.pull(&mut cleo);
    sync_and_erase(&mut dev, group);

    ana.set_role(group, bao.get_user_id(), Role::Member).unwrap();
    dev.deliver(ana.export().into_iter().filter(|it| !events.contains(it)).collect());
    dev.finish_idle_work();
    assert_eq!(list_missing_flags(&mut dev.open_snapshot("copy"), group), [true, true, false]);
    // No read has requested them.
    supply_requested_events(&mut dev, &events);
    assert_eq!(dev.get_texts(group), ["plain", "41", "reply"]);
}

#[test]
fn demotion_keeps_earlier_retractions_and_fails_queued_ones() {
    let ([mut ana, mut bao], group) = create_members(["ana", "bao"]);
    let bao_id = bao.get_user_id();
    ana.set_role(group, bao_id, Role::Admin).unwrap();
    let ids = ["first", "second"].map(|text| ana.send_text(group, text));
    bao.pull(&mut ana);
    bao.retract_message(group, ids[0]).unwrap();
    ana.pull(&mut bao);
    let queued_id = bao.retract_message(group, ids[1]).unwrap();
    bao.queue_draft(group, build_message("later"));
    ana.set_role(group, bao_id, Role::Member).unwrap();
    bao.pull(&mut ana);
    ana.pull(&mut bao);

    assert_eq!(bao.get_operation(queued_id).unwrap().state, OperationState::Failed);
    assert_eq!(ana.get_texts(group), ["second", "later"]);
}

/// An expected failure: a documented limit.
#[test]
#[should_panic = "the message is retracted"]
fn retraction_that_a_demoted_admin_backdates_does_not_count() {
    let ([mut ana, mut bao], group) = create_members(["ana", "bao"]);
    ana.set_role(group, bao.get_user_id(), Role::Admin).unwrap();
    let id = ana.send_text(group, "evacuate");
    bao.pull(&mut ana);
    ana.set_role(group, bao.get_user_id(), Role::Member).unwrap();
    ana.finish_sync(group);
    bao.retract_message(group, id).unwrap();
    ana.pull(&mut bao);
    assert_eq!(ana.get_texts(group), ["evacuate"], "the message is retracted");
}

/// An expected failure: a documented limit.
#[test]
#[should_panic = "the text is lost"]
fn text_that_relays_have_lost_returns_when_its_retraction_stops_counting() {
    let ([mut ana, mut bao, mut cleo], group) = create_members(["ana", "bao", "cleo"]);
    let id = bao.send_text(group, "at the dam");
    ana.pull(&mut bao);
    ana.remove(group, &mut bao);
    let events = withhold(ana.export(), id).0;
    bao.retract_message(group, id).unwrap();
    cleo.pull(&mut bao);
    sync_and_erase(&mut cleo, group);
    cleo.deliver(events);
    assert_eq!(cleo.get_message(group, id).unwrap().retraction, None);
    assert_eq!(cleo.get_texts(group), ["at the dam"], "the text is lost");
}

#[test]
fn retraction_erases_the_file_from_the_store() {
    let ([mut ana, mut bao], group) = create_members(["ana", "bao"]);
    let bytes = Vec::from_iter(StdRng::seed_from_u64(0).random_iter::<u8>().take(2 << 20));
    let file = NewFile { name: "list".into(), media_type: "a/b".into(), bytes: bytes.into() };
    ana.send_original_file(group, build_message("patients"), file).unwrap();
    let envelopes = ana.export();
    let chunk = envelopes.iter().find(|it| it.bytes().len() > 16_000).unwrap().clone();
    bao.deliver(envelopes);
    let id = bao.get_messages(group)[0].event_id;
    let has_chunk = |peer: &Peer| has_ciphertext(peer, &chunk);
    assert!(has_chunk(&bao));

    ana.retract_message(group, id).unwrap();
    bao.pull(&mut ana);
    let mut bao = bao.restart("restarted");
    [&mut ana, &mut bao].into_iter().for_each(|peer| sync_and_erase(peer, group));
    assert!(!has_chunk(&bao) && bao.get_store_size().unwrap() < 1 << 20);
    assert!(matches!(bao.read_attachment(group, id), Err(Error::NotFound { .. })));
    assert_eq!(bao.get_message(group, id).unwrap().attachment, None);
    assert!(has_chunk(&ana), "the send could never be saved without its chunks");
}

#[test]
fn chunk_that_is_in_transit_during_a_retraction_is_erased() {
    let ([mut ana, mut bao], group) = create_members(["ana", "bao"]);
    let file =
        NewFile { name: "list".into(), media_type: "a/b".into(), bytes: vec![7; 20_000].into() };
    ana.send_original_file(group, build_message("patients"), file).unwrap();
    let chunk = ana.export().into_iter().find(|it| it.bytes().len() > 16_000).unwrap();
    bao.deliver(withhold(ana.export(), chunk.id()).0);
    let id = bao.get_messages(group)[0].event_id;
    bao.read_attachment(group, id).unwrap();
    ana.retract_message(group, id).unwrap();
    bao.deliver(withhold(ana.export(), chunk.id()).0);
    sync_and_erase(&mut bao, group);

    supply_requested_events(&mut bao, std::slice::from_ref(&chunk));
    assert!(bao.list_missing_events(&mut Default::default(), 1).unwrap().is_empty());
    assert!(!has_ciphertext(&bao, &chunk));
}

#[test]
fn message_that_relays_may_expire_is_hidden_but_not_erased() {
    let ([mut ana, mut bao], group) = create_members(["ana", "bao"]);
    let id = ana.send_text(group, "old");
    ana.retract_message(group, id).unwrap();
    let message = withhold(ana.export(), id).1;
    let directory = Directory { version: 9, retention_seconds: Some(1000), ..Directory::default() };
    let directory = directory.sign(&SigningKey::from_seed(&[1; 32]));
    bao.set_network(Network { directory, ..build_network() }).unwrap();
    for (seconds, is_kept) in [(500, false), (501, true)] {
        let clock = Box::new(move || UNIX_EPOCH + Duration::from_secs(seconds));
        let environment = Environment { clock, ..build_environment("reader") };
        let mut reader =
            Peer::open_with_environment(bao.open_snapshot("copy").close(), environment);
        reader.pull(&mut ana);
        sync_and_erase(&mut reader, group);
        assert_eq!(reader.get_message(group, id).unwrap().text, None);
        assert_eq!(has_ciphertext(&reader, &message), is_kept);
    }
}

#[test]
fn latest_edit_wins_in_any_sealing_order_and_despite_a_slow_clock() {
    let ([mut phone, mut bao], group) = create_members(["ana", "bao"]);
    let mut laptop = phone.link_sibling("laptop");
    let id = send_urgent(&mut phone, group, "14");
    for _ in 0..3 {
        laptop.pull(&mut phone);
        phone.pull(&mut laptop);
    }
    let clock = Box::new(|| UNIX_EPOCH + Duration::from_secs(3600));
    let mut laptop = Peer::open_with_environment(
        laptop.close(),
        Environment { clock, ..build_environment("later") },
    );
    phone.edit_message(group, id, "15".into()).unwrap();
    assert_eq!(phone.get_texts(group), ["14"], "the edit is queued");
    laptop.edit_message(group, id, "41".into()).unwrap();
    phone.pull(&mut laptop);
    bao.pull(&mut phone);
    assert_eq!(list_urgent_texts(&mut bao, group), ["41"]);

    phone.edit_message(group, id, "42".into()).unwrap();
    bao.pull(&mut phone);
    assert_eq!(list_urgent_texts(&mut bao, group), ["42"]);
}

#[test]
fn text_is_erased_in_any_order_unless_a_reply_needs_it() {
    let ([mut ana, mut bao, mut cleo], group) = create_members(["ana", "bao", "cleo"]);
    let ids = ["secret", "answered", "answered late"].map(|text| ana.send_text(group, text));
    let operation_id = ana.edit_message(group, ids[0], "edited secret".into()).unwrap();
    ana.send(group, NewMessage { parent: Some(ids[1]), ..build_message("reply") });
    cleo.pull(&mut ana);
    cleo.send(group, NewMessage { parent: Some(ids[2]), ..build_message("late reply") });
    ids.iter().for_each(|&id| _ = ana.retract_message(group, id).unwrap());
    let mut events = ana.export();
    let edit_id = ana.get_operation(operation_id).unwrap().event_id.unwrap();
    let [secret, answered, late, edit] =
        [ids[0], ids[1], ids[2], edit_id].map(|id| withhold(events.clone(), id).1);
    sync_and_erase(&mut ana, group);
    assert!(has_ciphertext(&ana, &secret), "no relay has it yet");

    for seed in 0..6 {
        let mut reader = bao.open_snapshot("reader");
        events.shuffle(&mut StdRng::seed_from_u64(seed));
        for event in events.iter().chain(&events) {
            reader.deliver(vec![event.clone()]);
            sync_and_erase(&mut reader, group);
        }
        let stored = [&secret, &edit, &late, &answered].map(|event| has_ciphertext(&reader, event));
        assert_eq!(stored, [false, false, false, true], "seed {seed}");
        let messages = reader.get_messages(group);
        assert!(messages[..3].iter().all(|it| it.retraction.is_some() && it.author_name == "ana"));
        let reply = NewMessage { parent: Some(ids[0]), ..build_message("too late") };
        assert!(is_not_permitted(reader.send_messages(group, vec![reply])));

        let late_reply = cleo.export().into_iter().filter(|it| !events.contains(it));
        reader.deliver(late_reply.collect());
        supply_requested_events(&mut reader, &events);
        let mut courier = bao.open_snapshot("courier");
        courier.import(reader.export()).unwrap();
        courier.finish_work();
        assert_eq!(courier.get_texts(group), ["reply", "late reply"]);
        assert!(!courier.get_messages(group)[0].follows_gap, "its predecessor is retracted");
        assert_eq!(courier.get_status().unwrap().held, 0);
    }
}

/// Everything that a reader sees of the messages, without what depends on its own feed.
fn describe_state(peer: &mut Peer, group: GroupId) -> String {
    let messages = Vec::from_iter(peer.get_messages(group).into_iter().map(|it| {
        let [edit, retraction] = [it.edit, it.retraction].map(|it| Some(it?.event_id));
        (it.event_id, it.text, edit, retraction, it.after_removal, it.is_unread, it.has_urgent_mark)
    }));
    let mut lists = [peer.search("text"), list_urgent_texts(peer, group)];
    lists.iter_mut().for_each(|texts| texts.sort());
    let mut shown = Vec::from_iter(messages.iter().filter_map(|message| message.1.clone()));
    shown.sort();
    assert_eq!(lists[0], shown);
    format!("{messages:#?} {lists:?} {}", peer.get_group_summary(group).unwrap().unread_count)
}

#[test]
fn random_corrections_converge_in_any_arrival_order() {
    let (mut edit_count, mut retraction_count) = (0, 0);
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut peers, group) = create_members(["ana", "bao", "cleo", "reader"]);
        let user_ids = peers.each_mut().map(Peer::get_user_id);
        peers[0].set_role(group, user_ids[1], Role::Admin).unwrap();
        for step in 0..60 {
            let (index, text) = (rng.random_range(0..3), format!("text {step}"));
            let events = peers[rng.random_range(0..3)].export();
            let peer = &mut peers[index];
            let target = peer.get_messages(group).choose(rng).map(|message| message.event_id);
            // The rules refuse many of these calls.
            match (rng.random_range(0..20), target) {
                (0..5, _) => peer.deliver(events),
                (5..12, Some(id)) => _ = peer.edit_message(group, id, text),
                (12..14, Some(id)) => _ = peer.retract_message(group, id),
                (14, _) if step > 30 => _ = peer.remove_member(group, user_ids[1 + step % 2], None),
                (15, _) if step > 20 => _ = peer.set_role(group, user_ids[1], Role::Member),
                (_, parent) => {
                    let message =
                        NewMessage { urgent: rng.random(), parent, ..build_message(&text) };
                    _ = peer.send_messages(group, vec![message]);
                }
            }
        }
        let mut events = Vec::from_iter(peers[..3].iter_mut().flat_map(Peer::export));
        events.sort_by_key(|event| event.id());
        events.dedup_by_key(|event| event.id());
        let states = [1, 7, usize::MAX].map(|batch_length| {
            let mut reader = peers[3].open_snapshot("snapshot");
            events.shuffle(rng);
            for batch in events.chunks(batch_length) {
                reader.deliver(batch.to_vec());
                sync_and_erase(&mut reader, group);
            }
            supply_requested_events(&mut reader, &events);
            let messages = reader.get_messages(group);
            edit_count += messages.iter().filter(|it| it.edit.is_some()).count();
            retraction_count += messages.iter().filter(|it| it.retraction.is_some()).count();
            describe_state(&mut reader, group)
        });
        assert!(states.iter().all(|state| *state == states[0]), "seed {seed}: {states:#?}");
    }
    assert!(edit_count > 50 && retraction_count > 50, "{edit_count} and {retraction_count}");
}

#[test]
fn messages_that_are_found_together_equal_those_that_are_read_alone() {
    let ([mut ana, mut bao], group) = create_members(["ana", "bao"]);
    let ids = ["read", "edited", "retracted", "plain"].map(|text| ana.send_text(group, text));
    ana.edit_message(group, ids[1], "new text".into()).unwrap();
    ana.retract_message(group, ids[2]).unwrap();
    bao.pull(&mut ana);
    bao.mark_messages_read(group, &ids[..1]).unwrap();

    let mut expected = Vec::from(ids.map(|id| Some(bao.get_message(group, id).unwrap())));
    expected.extend([None, None]);
    let mut requested = Vec::from(ids.map(|id| (group, id)));
    requested.extend([(group, EventId([7; 32])), (hoska_wire::Topic([7; 32]), ids[0])]);
    assert_eq!(bao.find_messages(&requested, usize::MAX).unwrap(), expected);
    assert_eq!(bao.find_messages(&requested, 0).unwrap(), expected[..1]);
}
