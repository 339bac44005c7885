//! Generates one group's history with real devices, and verifies a recipient's copy of it.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hoska_device::model::{
    Change, EventKind, GroupId, MAX_PAGE_LENGTH, NewGroup, NewMessage, Order, Role, Sequence,
};
use hoska_device::{Engine, Environment};
use hoska_wire::{Class, Envelope, Network};

use crate::provision::{export_events, import_events};
use crate::text::{build_text, verify_text};

const AUTHOR_COUNT: usize = 5;
/// Makes an envelope about 400 bytes long.
const TEXT_LENGTH: usize = 170;
/// The number of consecutive messages by one author. It divides the 500 between rotations.
const TURN_LENGTH: u32 = 50;

/// A group whose authors take turns.
pub struct Conversation {
    /// Every event of the group, dependencies first.
    pub events: Vec<Envelope>,
    /// The store of a member that has joined and has no later event. It is not open.
    pub recipient_directory: PathBuf,
    group_id: GroupId,
    /// Each with the number of `events` that it has.
    authors: Vec<(Engine, usize)>,
    /// Is added and removed to force rotations.
    guest: Engine,
    is_guest_present: bool,
    message_count: u32,
}

impl Conversation {
    pub fn create(directory: &Path, network: &Network) -> Result<Self> {
        let create_user = |name: &str| {
            let store_directory = directory.join(name);
            std::fs::create_dir_all(&store_directory)?;
            let environment = Environment::default();
            anyhow::Ok(Engine::create_user(&store_directory, network.clone(), name, environment)?.0)
        };
        let mut creator = create_user("creator")?;
        let authors = (1..AUTHOR_COUNT).map(|index| create_user(&format!("author-{index}")));
        let mut members = authors.chain([create_user("recipient")]).collect::<Result<Vec<_>>>()?;
        let contacts = members.iter_mut().map(get_contact).collect::<Result<_>>()?;
        let name = "benchmark".to_owned();
        let group_id = creator.create_group(&NewGroup { name, contacts, ..NewGroup::default() })?;
        let mut events = export_events(&mut creator, 0)?;
        members.iter_mut().try_for_each(|member| import_events(member, events.clone()))?;
        events.retain(|event| event.topic() == group_id);
        members.pop();
        Ok(Self {
            authors: [creator].into_iter().chain(members).map(|it| (it, events.len())).collect(),
            events,
            recipient_directory: directory.join("recipient"),
            group_id,
            guest: create_user("guest")?,
            is_guest_present: false,
            message_count: 0,
        })
    }

    pub fn send_messages(&mut self, count: u32) -> Result<()> {
        let (group_id, end) = (self.group_id, self.message_count + count);
        for start in (self.message_count..end).step_by(TURN_LENGTH as usize) {
            let build_message = |index| NewMessage {
                text: build_text(index, None, TEXT_LENGTH),
                ..NewMessage::default()
            };
            let messages = (start..end.min(start + TURN_LENGTH)).map(build_message).collect();
            let author = (start / TURN_LENGTH) as usize % AUTHOR_COUNT;
            self.run_as_author(author, |engine| {
                engine.send_messages(group_id, messages).map(drop)
            })?;
        }
        self.message_count = end;
        Ok(())
    }

    /// Adds or removes the guest.
    pub fn rotate_key(&mut self) -> Result<()> {
        let (group_id, contact) = (self.group_id, get_contact(&mut self.guest)?);
        let user_id = self.guest.get_identity()?.user_id.context("the guest has no user")?;
        self.is_guest_present = !self.is_guest_present;
        if self.is_guest_present {
            self.run_as_author(0, |engine| engine.add_members(group_id, &[contact], Role::Member))
        } else {
            self.run_as_author(0, |engine| engine.remove_member(group_id, user_id, None))
        }
    }

    /// Returns the mean length of the messages' envelopes.
    pub fn compute_mean_message_length(&self) -> usize {
        let messages = self.events.iter().filter(|event| event.header().class == Class::Message);
        messages.map(|event| event.bytes().len()).sum::<usize>()
            / self.message_count.max(1) as usize
    }

    /// Brings an author up to date, runs `operation` and collects the events that it creates.
    fn run_as_author(
        &mut self,
        author: usize,
        operation: impl FnOnce(&mut Engine) -> Result<(), hoska_device::Error>,
    ) -> Result<()> {
        let (engine, known_count) = &mut self.authors[author];
        import_events(engine, self.events[*known_count..].to_vec())?;
        let sequence = engine.get_feed_sequence();
        operation(engine)?;
        let created = export_events(engine, sequence)?;
        self.events.extend(created.into_iter().filter(|event| event.topic() == self.group_id));
        *known_count = self.events.len();
        Ok(())
    }
}

fn get_contact(engine: &mut Engine) -> Result<String> {
    engine.get_identity()?.contact.context("a new user has no contact")
}

/// Checks that the device shows the `message_count` messages of a [`Conversation`] in the order of
/// sending, and that it has applied each once and after its dependencies.
pub fn verify_history(engine: &mut Engine, message_count: u32) -> Result<()> {
    let group_id = engine.list_groups()?.first().context("the recipient has no group")?.group_id;
    let (mut cursor, mut listed_count) = (None, 0);
    loop {
        let page =
            engine.list_messages(group_id, cursor.as_deref(), Order::Ascending, MAX_PAGE_LENGTH)?;
        for message in page.messages {
            let send = message.text.and_then(|text| verify_text(&text, None));
            ensure!(send == Some(listed_count), "message {listed_count} is listed as {send:?}");
            listed_count += 1;
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    ensure!(listed_count == message_count, "{listed_count} of {message_count} messages are listed");
    verify_feed(engine, message_count)
}

fn verify_feed(engine: &mut Engine, message_count: u32) -> Result<()> {
    let (mut applied, mut applied_message_count) = (HashSet::new(), 0);
    let mut sequence: Sequence = 0;
    while sequence < engine.get_feed_sequence() {
        for entry in engine.read_feed(sequence, MAX_PAGE_LENGTH)? {
            sequence = entry.sequence;
            // The creator's export also has the other members' invitations, which are opaque.
            let is_expected = entry.change == Change::Applied || entry.kind == EventKind::Notice;
            ensure!(is_expected, "unexpected feed entry {entry:?}");
            let is_ordered = entry.dependencies.iter().all(|id| applied.contains(id));
            ensure!(is_ordered, "feed entry {sequence} precedes a dependency");
            ensure!(applied.insert(entry.event_id), "feed entry {sequence} repeats an event");
            applied_message_count += u32::from(entry.kind == EventKind::Message);
        }
    }
    ensure!(
        applied_message_count == message_count,
        "the feed has {applied_message_count} messages"
    );
    Ok(())
}
