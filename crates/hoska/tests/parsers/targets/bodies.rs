//! The parsers of `hoska-group`.

use hoska_group::*;
use hoska_wire::{EventId, Topic, codec};

use super::fixture::{Event, FIXTURE, decode_hex};

pub(super) fn list_texts() -> Vec<Vec<u8>> {
    let fields = ["contact", "link_request", "recovery_key", "user_id"];
    fields.map(|field| FIXTURE.json["devices"][0][field].as_str().unwrap().into()).into()
}

pub(super) fn parse_text(input: &[u8]) -> Option<()> {
    let text = str::from_utf8(input).ok()?;
    let verdicts = [
        text.parse::<Contact>().is_ok(),
        text.parse::<LinkRequest>().is_ok(),
        text.parse::<RecoveryKey>().is_ok(),
        text.parse::<UserId>().is_ok(),
    ];
    verdicts.contains(&true).then_some(())
}

fn get_final_group() -> &'static Group {
    FIXTURE.groups.last().unwrap()
}

/// Returns the creator's log, which has two links and a revocation.
fn get_creator_log() -> UserLog {
    get_final_group().get_current_view().members[0].log.clone()
}

pub(super) fn list_payloads() -> Vec<Vec<u8>> {
    vec![decode_hex(&FIXTURE.json["request"]), codec::encode(&get_creator_log())]
}

/// Parses a request, or a user log without the checksum that guards a contact.
pub(super) fn parse_payload(input: &[u8]) -> Option<()> {
    if let Ok(request) = Request::decode(input) {
        let group = &FIXTURE.groups[1];
        group.is_responder(group.get_current_view().iter_roster().next().unwrap().author, &request);
        group.share_keys(request.requester, &request.ids, |_| None);
        return Some(());
    }
    let (log, mut merged) = (codec::decode::<UserLog>(input).ok()?, get_creator_log());
    if merged.merge(&log).is_ok() {
        assert_eq!(codec::decode(&codec::encode(&merged)), Ok(merged), "a union is valid");
    }
    log.verify().ok()
}

pub(super) fn list_controls() -> Vec<Vec<u8>> {
    let events = FIXTURE.events[..FIXTURE.groups.len()].iter();
    events.zip(0..).map(|(event, index)| [&[index], &event.body[..]].concat()).collect()
}

/// The first byte selects the control event whose body the others replace.
pub(super) fn apply_control(input: &[u8]) -> Option<()> {
    let (&selector, body) = input.split_first()?;
    let index = usize::from(selector) % FIXTURE.groups.len();
    let original = &FIXTURE.events[index];
    let event =
        ControlEvent::open(&original.reseal(body)?, &ControlKey::from_bytes(original.key)).ok()?;
    let group = if index == 0 {
        Group::from_create(&event).ok()?
    } else {
        let mut group = get_final_group().clone();
        group.apply(&event).ok()?;
        group
    };
    for author in group.list_former_authors() {
        assert!(!group.find_cutoffs(author).is_empty());
    }
    let local = LocalDevice {
        secrets: &FIXTURE.devices[0],
        log: &get_creator_log(),
        defers_invitations: false,
    };
    let _ = group.select_key(local, None, |_| None);
    Some(())
}

fn get_message() -> &'static Event {
    &FIXTURE.events[FIXTURE.groups.len()]
}

pub(super) fn list_messages() -> Vec<Vec<u8>> {
    let author_index = get_message().body[0];
    let build_body =
        |type_and_flags: u8, rest: &[u8]| [&[author_index, 0, 0, 0, type_and_flags], rest].concat();
    vec![
        get_message().body.clone(),
        build_body(3, &[b'x'; 60]),
        build_body(1 << 2, &codec::encode(&(1, -1, Some(5_u32), "label"))),
        build_body(
            2 << 2,
            &codec::encode(&("name", "text/plain", 9_u64, vec![EventId([1; 32])], "")),
        ),
    ]
}

pub(super) fn verify_message(input: &[u8]) -> Option<()> {
    let original = get_message();
    let (envelope, content_key) = (original.reseal(input)?, ContentKey::from_bytes(original.key));
    let key = get_final_group().get_key_view(envelope.header().key_id()?)?;
    let mut verdicts = verify_messages(&key, &content_key, [&original.envelope, &envelope]);
    assert!(verdicts[0].is_ok(), "a neighbor in the batch is unaffected");
    let message = verdicts.pop()?.ok()?;
    assert_eq!(open_message(&envelope, &content_key), Ok(message));
    Some(())
}

pub(super) fn list_notices() -> Vec<Vec<u8>> {
    let (group, id) = (Topic([1; 32]), EventId([2; 32]));
    let contact = FIXTURE.json["devices"][1]["contact"].as_str().unwrap().parse().unwrap();
    let notices = [
        Notice::Invitation { group, key_id: id },
        Notice::Link { token: FIXTURE.devices[1].to_link_request().token, contact },
        Notice::UserLog(get_creator_log()),
        Notice::KeyShare {
            group,
            keys: vec![(id, SharedKey::Secret(Secret::from_bytes([3; 32])))],
        },
        Notice::Acknowledgment { group, ids: vec![id] },
        Notice::Dismissals { log: get_creator_log(), ids: vec![id] },
        Notice::DeviceLabels {
            log: get_creator_log(),
            labels: vec![hoska_group::DeviceLabel::new(FIXTURE.devices[1].id())],
        },
    ];
    notices.map(|notice| codec::encode(&(FIXTURE.devices[0].public_keys(), notice))).into()
}

pub(super) fn receive_notice(input: &[u8]) -> Option<()> {
    open_notice(&FIXTURE.events.last()?.reseal(input)?, &FIXTURE.devices[1]).ok().map(drop)
}
