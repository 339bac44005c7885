//! Events of a later release.

use std::fs;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hoska_device::model::{EventState, GroupId, MissingReason, OperationState};
use hoska_device::transfer::encode_line;
use hoska_group::{
    Content, ControlEvent, Group, GroupInfo, KeyView, MessageDraft, Secret, create_group,
    seal_message,
};
use hoska_wire::{Class, Envelope, Header, Seal, codec};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::command::run_command;
use crate::support::user::MemoryUser;
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, wait_until};

/// An operation whose variant index no release has.
const FUTURE_OPERATION: [u8; 4] = [99, 1, 2, 3];

/// A user of a later release, with a group that it has created.
struct FutureAdmin {
    user: MemoryUser,
    key: KeyView,
    secret: Secret,
    rng: StdRng,
}

impl FutureAdmin {
    /// Also returns the group's events and invitations.
    fn create_group(contact: &str) -> (Self, Vec<Envelope>) {
        let (user, mut rng) = (MemoryUser::generate(1), StdRng::seed_from_u64(2));
        let info = GroupInfo { name: "Shelter".to_owned(), ..GroupInfo::default() };
        let contacts = [contact.parse().unwrap()];
        let authored = create_group(user.as_local(), "admin", info, &contacts, &mut rng).unwrap();
        let (key_id, secret) = authored.secrets[0].clone();
        let key_event =
            ControlEvent::open(&authored.events[1], &secret.derive_control_key()).unwrap();
        let create_event =
            ControlEvent::open(&authored.events[0], &key_event.held_keys()[0].1).unwrap();
        let mut group = Group::from_create(&create_event).unwrap();
        group.apply(&key_event).unwrap();
        let key = group.get_key_view(key_id).unwrap();
        (Self { user, key, secret, rng }, [authored.events, authored.invitations].concat())
    }

    fn seal_content(&mut self, counter: u32, content: &Content) -> Envelope {
        let draft = MessageDraft {
            class: Class::Message,
            parent: None,
            counter,
            sequence: counter.into(),
            previous: None,
            sent_at_seconds: 0,
            operation_id: None,
            content,
        };
        let content_key = self.secret.derive_content_key();
        seal_message(self.user.as_local(), &self.key, &content_key, &draft, &mut self.rng).unwrap()
    }

    /// Follows `docs/protocol.md`, because `hoska-group` seals only the operations that it knows.
    fn seal_future_operation(&self) -> Envelope {
        let header = Header {
            topic: self.key.group,
            class: Class::Control,
            epoch: self.key.epoch,
            seal: Seal::Member { key_id: self.key.id },
            dependencies: Vec::new(),
            nonce: [1; 24],
        };
        let mut body = codec::encode(&(self.user.as_local().to_author(), FUTURE_OPERATION));
        let signing_key = self.user.secrets.signing_key();
        body.extend(signing_key.sign("hoska v1 event signature", &[&header.encode(), &body]).0);
        let key = blake3::keyed_hash(self.secret.derive_control_key().as_bytes(), &header.nonce);
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_bytes()).unwrap())
            .seal_in_place_append_tag(nonce, Aad::from(header.encode()), &mut body)
            .unwrap();
        Envelope::assemble(&header, &body).unwrap()
    }
}

#[test]
fn unknown_content_is_not_unread_and_an_unknown_operation_is_held_with_a_warning() {
    let fixture = Fixture::start(3);
    let [bob, forwarder] = ["bob", "courier"].map(|name| fixture.start_user(name, ONLINE));
    let publish = |envelopes: &[Envelope]| {
        let mut lines = Vec::new();
        envelopes.iter().for_each(|envelope| encode_line(envelope, &mut lines));
        forwarder.import_events(&lines[..]).unwrap();
    };
    let (mut admin, events) = FutureAdmin::create_group(&bob.get_contact());
    let group_id: GroupId = admin.key.group;
    publish(&events);
    let unknown_content = Content::Unknown { content_type: 99, payload: vec![1, 2, 3] };
    publish(&[
        admin.seal_content(0, &unknown_content),
        admin.seal_content(1, &Content::Text("known".into())),
    ]);
    bob.wait_for_text(group_id, "known");
    wait_until("the placeholder arrives", || bob.get_history(group_id).len() == 2);
    let messages = bob.list_all_messages(group_id).unwrap();
    assert_eq!(Vec::from_iter(messages.iter().map(|message| message.is_unread)), [false, true]);
    assert_eq!(bob.get_group(group_id).unwrap().summary.unread_count, 1);

    let operation = admin.seal_future_operation();
    publish(&[operation.clone(), admin.seal_content(2, &Content::Text("later".into()))]);
    bob.wait_for_text(group_id, "later");
    wait_until("bob is told", || bob.get_group(group_id).unwrap().summary.needs_upgrade);
    assert_eq!(bob.get_event_state(operation.id()), Ok(EventState::Held));
    assert_eq!(bob.list_missing(10).unwrap()[0].reason, MissingReason::Upgrade);
    assert_eq!(bob.get_status().unwrap().rejected, 0);
    let outcome = run_command(&bob.data_directory, &["send", "Shelter", "hello"]);
    assert!(outcome.stderr.contains("needs a later release"), "{outcome:?}");
    bob.seal_drafts();
    let draft = &bob.list_unsaved_operations(group_id).unwrap()[0];
    assert!(draft.state == OperationState::Queued && draft.error.is_some(), "{draft:?}");
}

/// Release 0.1.0 wrote the store. It had applied the message "0" in "Shelter", and rejected a rename
/// to "Depot", the removal of carol and the messages "1" to "20".
#[test]
fn upgrade_applies_the_events_that_the_first_release_has_rejected() {
    let fixture = Fixture::start(2);
    fs::create_dir(fixture.get_path("bob")).unwrap();
    let store = include_bytes!("../fixtures/v1-rejected.db");
    fs::write(fixture.get_path("bob/device.db"), store).unwrap();
    let bob = fixture.start_device("bob", OFFLINE);
    assert_eq!(bob.wait_for_cascade().rejected, 0);
    let group_id = bob.list_groups().unwrap()[0].group_id;
    assert_eq!(bob.list_member_names(group_id), ["alice", "bob"]);
    assert_eq!(bob.list_texts(group_id), Vec::from_iter((0..=20).map(|index| index.to_string())));
    let stdout = run_command(&bob.data_directory, &["read", "Depot", "--json"]).expect_success();
    assert_eq!(stdout.lines().count(), 21);
}
