//! Searches with and without the index.

use hoska_device::Error;
use hoska_device::model::*;

use crate::support::*;

fn count_blocks(peer: &mut Peer) -> (u64, u64) {
    let directory = peer.restore_backup("copy").close();
    let store = rusqlite::Connection::open(directory.path().join("device.db")).unwrap();
    let query = "SELECT count(*), ifnull(sum(length(filters)), 0) FROM search_blocks";
    store.query_row(query, [], |row| row.try_into()).unwrap()
}

#[test]
fn index_finds_what_the_scan_finds_and_no_replaced_or_deleted_text() {
    let [mut ana, mut bao] = ["ana", "bao"].map(Peer::create_user);
    let [water, roads] = [(); 2].map(|()| ana.create_group_with(&mut [&mut bao]));
    let texts =
        ["48 Willow Crescent", "نلتقي بالمَدْرَسَةِ", "স্কুলের সামনে ৪১", "14 School Road", "rumor"];
    let ids = texts.map(|text| ana.send_text(water, text));
    let file = NewFile { name: "willow.txt".into(), media_type: "a/b".into(), bytes: "x".into() };
    let operation_id = ana.send_original_file(roads, build_message("map"), file).unwrap();
    ana.export();
    let file_id = ana.get_operation(operation_id).unwrap().event_id.unwrap();
    ana.edit_message(roads, file_id, "plan".into()).unwrap();
    ana.edit_message(water, ids[3], "41 School Road".into()).unwrap();
    bao.pull(&mut ana);
    let fillers = (0..10_000).map(|index| build_message(&format!("truck {index:x<7} at the gate")));
    ana.send_messages(water, fillers.collect()).unwrap();
    ana.retract_message(water, ids[4]).unwrap();
    bao.pull(&mut ana);

    for is_indexed in [false, true] {
        assert_eq!(count_blocks(&mut bao).0 > 0, is_indexed);
        assert_eq!(bao.search("WILLOW"), ["plan", texts[0]]);
        assert_eq!(bao.search("plan willow.txt"), ["plan"]);
        assert_eq!(bao.search("مدرسه"), [texts[1]]);
        assert_eq!(bao.search("স্কুল 41"), [texts[2]]);
        assert_eq!(bao.search("school"), ["41 School Road"]);
        for query in ["14 school", "rumor", "map", "willow gate"] {
            assert_eq!(bao.search(query), [""; 0], "{query}");
        }
        assert_eq!(bao.search("truck 7").len(), 3439);
        let query = SearchQuery { text: "willow".into(), group_id: Some(water), cursor: None };
        let [hit] = &bao.search_messages(&query, 50).unwrap().messages[..] else { panic!() };
        assert_eq!((hit.message.event_id, &*hit.excerpt.matched), (ids[0], "Willow"));
        bao.finish_idle_work();
    }

    ana.remove(water, &mut bao);
    bao.pull(&mut ana);
    let mut cursor = Some(hoska_device::DeletionCursor::default());
    while let Some(position) = cursor {
        let deletion = Deletion::Conversation { group_id: water };
        cursor = bao.run_deletion_step(deletion, true, position).unwrap();
    }
    assert_eq!(bao.search("willow"), ["plan"]);
    assert!(count_blocks(&mut bao).1 < 100, "the filters of deleted messages remain");
}

#[test]
fn incomplete_result_says_so() {
    let [mut ana, mut bao] = ["ana", "bao"].map(Peer::create_user);
    let group = ana.create_group_with(&mut [&mut bao]);
    let parent = ana.send_text(group, "boat one");
    ana.send(group, NewMessage { parent: Some(parent), ..build_message("boat two") });
    let (rest, withheld) = withhold(ana.export(), parent);
    bao.deliver(rest);
    let query = SearchQuery { text: "boat".into(), ..SearchQuery::default() };
    let page = bao.search_messages(&query, 50).unwrap();
    assert_eq!((page.messages.len(), page.is_complete, page.unavailable_count), (0, false, 1));
    bao.deliver(vec![withheld]);
    assert!(bao.search_messages(&query, 50).unwrap().is_complete);
    assert!(!bao.search_messages(&query, 1).unwrap().is_complete);

    let cursor = Some("-1".to_owned());
    for query in [SearchQuery::default(), SearchQuery { cursor, ..query }] {
        assert!(matches!(bao.search_messages(&query, 50), Err(Error::InvalidArgument { .. })));
    }
}
