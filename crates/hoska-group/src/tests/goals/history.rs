//! The users and control events of one history, and which events the honest users have applied.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use hoska_wire::{Class, Envelope, EventId, Header, KeySeal, Seal, codec};

use crate::amendment::Amendment;
use crate::control::{ControlBody, Operation};
use crate::crypto::{cipher, generate_bytes};
use crate::group::build_amendment;
use crate::tests::device::SeededRng;
use crate::*;

/// The users before this index are honest. The first creates the group.
pub(super) const HONEST_USER_COUNT: usize = 2;
/// The coalition has the secrets of each user's devices before this index.
pub(super) const COALITION_DEVICE_COUNT: usize = 4;

pub(super) static USERS: LazyLock<[User; 5]> = LazyLock::new(|| {
    let mut rng = SeededRng::new("users");
    std::array::from_fn(|index| {
        let recovery_key = RecoveryKey::generate(&mut rng);
        let devices = (0..16).map(|_| DeviceSecrets::generate(&mut rng)).collect();
        User { index, id: recovery_key.user_id(), recovery_key, devices }
    })
});

pub(super) struct User {
    pub(super) index: usize,
    pub(super) id: UserId,
    pub(super) recovery_key: RecoveryKey,
    pub(super) devices: Vec<DeviceSecrets>,
}

impl User {
    pub(super) fn is_honest(&self) -> bool {
        self.index < HONEST_USER_COUNT
    }

    pub(super) fn find_device_index(&self, device: DeviceId) -> usize {
        self.devices.iter().position(|secrets| secrets.id() == device).unwrap()
    }
}

pub(super) fn get_user(id: UserId) -> &'static User {
    USERS.iter().find(|user| user.id == id).unwrap()
}

pub(super) fn is_coalition_device(author: Author) -> bool {
    get_user(author.user).find_device_index(author.device) < COALITION_DEVICE_COUNT
}

pub(super) fn to_contact(log: &UserLog) -> Contact {
    Contact { name: String::new(), log: log.clone() }
}

pub(super) struct History {
    pub(super) rng: SeededRng,
    /// Every event, withheld ones included.
    pub(super) complete: Group,
    /// The events that the honest users have applied.
    pub(super) honest: Group,
    /// In the order of authoring.
    pub(super) events: Vec<(Envelope, ControlBody)>,
    pub(super) key_views: BTreeMap<EventId, View>,
    /// Every version of each user's log, by user index.
    pub(super) logs: Vec<Vec<UserLog>>,
    /// Whether events are signed and validated, which shows that the generators author valid ones.
    is_validated: bool,
    /// Overwritten with each event to apply, which avoids encrypting and decrypting it.
    event_buffer: ControlEvent,
}

impl History {
    /// Starts a group whose only member is the user of `logs[0]`. All events share one control key.
    pub(super) fn new(
        mut rng: SeededRng,
        creator: Author,
        logs: &[UserLog],
        is_validated: bool,
    ) -> Self {
        let control_key = ControlKey::from_bytes(generate_bytes(&mut rng));
        let mut header = Header {
            topic: hoska_wire::Topic([0; 32]),
            class: Class::Control,
            epoch: 0,
            seal: Seal::Root { control_commitment: [0; 32] },
            dependencies: Vec::new(),
            nonce: [0; 24],
        };
        header.seal = Seal::Root { control_commitment: control_key.commit_to(&header) };
        let contacts = vec![to_contact(&logs[0])];
        let operation = Operation::Create { info: GroupInfo::default(), contacts };
        let event = seal_event(&header, &control_key, &ControlBody { author: creator, operation });
        let group = Group::restore_create(&event).unwrap();
        Self {
            rng,
            complete: group.clone(),
            honest: group,
            events: vec![(event.envelope.clone(), event.body.clone())],
            key_views: BTreeMap::new(),
            logs: logs.iter().map(|log| vec![log.clone()]).collect(),
            is_validated,
            event_buffer: event,
        }
    }

    /// Appends a withheld key event whose view is `view`.
    pub(super) fn append_key(
        &mut self,
        author: Author,
        dependencies: Vec<EventId>,
        logs: Vec<UserLog>,
        view: View,
    ) -> EventId {
        let held_keys = self.complete.list_held_keys(&dependencies);
        let epochs = dependencies.iter().filter_map(|&id| self.complete.get_epoch(id));
        let epoch = epochs.max().unwrap() + 1;
        let mut header = Header { epoch, dependencies, ..self.build_header() };
        header.seal = Seal::Key(Box::new(KeySeal {
            ephemeral_key: [0; 32],
            control_commitment: self.event_buffer.control_key.commit_to(&header),
            content_commitment: [0; 32],
            wraps_hash: [0; 32],
            invitations_hash: None,
        }));
        let operation = Operation::Rotate { held_keys, logs, former_logs: Vec::new() };
        let id = self.append_event(&header, ControlBody { author, operation });
        self.key_views.insert(id, view);
        id
    }

    /// Appends a withheld membership event.
    pub(super) fn append_membership(
        &mut self,
        author: Author,
        key_id: EventId,
        operation: Operation,
    ) -> EventId {
        let epoch = self.complete.get_epoch(key_id).unwrap();
        let header = Header { epoch, seal: Seal::Member { key_id }, ..self.build_header() };
        self.append_event(&header, ControlBody { author, operation })
    }

    /// Appends a withheld amendment, unless it is invalid.
    pub(super) fn try_append_amendment(
        &mut self,
        RosterEntry { author, grant, .. }: RosterEntry,
        key_id: EventId,
        items: &[Amendment],
    ) -> Result<EventId, Rejection> {
        let epoch = self.complete.get_epoch(key_id).unwrap();
        let header = Header { epoch, seal: Seal::Member { key_id }, ..self.build_header() };
        let body = ControlBody { author, operation: build_amendment(grant, items) };
        let event = seal_event(&header, &self.event_buffer.control_key, &body);
        self.complete.apply(&event)?;
        self.events.push((event.envelope.clone(), body));
        Ok(event.id())
    }

    /// Lists the withheld events in the pasts of `heads`, dependencies first.
    pub(super) fn list_withheld(&self, heads: &[EventId]) -> Vec<EventId> {
        let (mut past, mut withheld) = (BTreeSet::from_iter(heads.iter().copied()), Vec::new());
        for (envelope, _) in self.events.iter().rev() {
            if past.contains(&envelope.id()) && !self.honest.contains(envelope.id()) {
                past.extend(envelope.header().iter_dependencies());
                withheld.insert(0, envelope.id());
            }
        }
        withheld
    }

    /// Lets the honest users apply an event whose dependencies they have applied.
    pub(super) fn release_event(&mut self, id: EventId) {
        let event = self.events.iter().rfind(|(envelope, _)| envelope.id() == id).unwrap();
        (self.event_buffer.envelope, self.event_buffer.body) = event.clone();
        self.honest.restore(&self.event_buffer).unwrap();
    }

    fn build_header(&mut self) -> Header {
        let nonce = generate_bytes(&mut self.rng);
        Header { topic: self.complete.id(), nonce, ..self.events[0].0.header().clone() }
    }

    fn append_event(&mut self, header: &Header, body: ControlBody) -> EventId {
        let event = &mut self.event_buffer;
        if self.is_validated {
            *event = seal_event(header, &event.control_key, &body);
            self.complete.apply(event).unwrap();
        } else {
            (event.envelope, event.body) = (Envelope::assemble(header, &[0; 80]).unwrap(), body);
            self.complete.restore(event).unwrap();
        }
        self.events.push((event.envelope.clone(), event.body.clone()));
        event.id()
    }
}

fn seal_event(header: &Header, control_key: &ControlKey, body: &ControlBody) -> ControlEvent {
    let user = get_user(body.author.user);
    let signer = user.devices[user.find_device_index(body.author.device)].signing_key();
    let envelope = cipher::seal(header, control_key.as_bytes(), signer, &codec::encode(body));
    ControlEvent::open(&envelope.unwrap(), control_key).unwrap()
}
