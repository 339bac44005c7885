//! Every event that any device has authored, decrypted.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::body::{ControlBody, Message, Notice, NoticeItem, Operation, SharedKey};
use super::crypto::{
    DeviceKey, Key, decrypt, derive_content_key, derive_control_key, derive_hash, reencrypt,
};
use super::envelope::{Envelope, Seal};
use super::{Author, Id, Log, View};

/// Control events of one group, with all their dependencies.
pub type EventSet = BTreeSet<Id>;

#[derive(Default)]
pub struct History {
    pub(super) devices: BTreeMap<Id, DeviceKey>,
    /// By user.
    revocation_inboxes: BTreeMap<Id, DeviceKey>,
    /// By user.
    recovery_inboxes: BTreeMap<Id, DeviceKey>,
    /// The private keys of all sibling inboxes, by their secrets.
    sibling_keys: BTreeMap<Key, DeviceKey>,
    events: BTreeMap<Id, Event>,
    pub(super) control_keys: BTreeMap<Id, Key>,
    content_keys: BTreeMap<Id, Key>,
    /// The key events, by their control commitments.
    committed_keys: BTreeMap<Id, Id>,
    /// For each `Removal` notice, its sender and the group's control events that it had applied.
    pub report_sources: BTreeMap<Id, (Author, EventSet)>,
    pub(super) view_cache: RefCell<BTreeMap<EventSet, Rc<View>>>,
}

pub struct Event {
    pub(super) envelope: Envelope,
    pub id: Id,
    pub topic: Id,
    pub epoch: u32,
    /// The key of a message or membership event.
    pub key: Option<Id>,
    /// Everything that the header names, the key included.
    pub dependencies: Vec<Id>,
    /// The device that sealed it.
    pub device: Id,
    pub body: Body,
}

pub enum Body {
    Control(Control),
    Message { key: Id, parent: Option<Id>, message: Message },
    Notice { recipient: Id, notice: Notice },
}

pub struct Control {
    pub author: Author,
    pub operation: Operation,
    /// Includes the event itself.
    pub past: EventSet,
}

impl History {
    pub fn add_device(&mut self, key: DeviceKey) {
        self.add_sibling_secret(key.first_sibling_secret);
        self.devices.insert(key.id, key);
    }

    /// Derives the inboxes of `user`, or returns `None` if `recovery_key` is malformed.
    pub fn add_user(&mut self, user: Id, recovery_key: &str) -> Option<()> {
        let key = DeviceKey::from_recovery_key(recovery_key)?;
        self.revocation_inboxes.insert(user, key.derive_revocation_inbox()?);
        self.recovery_inboxes.insert(user, key);
        Some(())
    }

    /// Returns whether `recipient` identifies the recovery inbox of `user`.
    pub fn is_recovery_inbox(&self, user: Id, recipient: Id) -> bool {
        self.recovery_inboxes.get(&user).is_some_and(|key| key.id == recipient)
    }

    /// Records new events of `device`, dependencies first, or says why one cannot be decoded.
    pub fn add_events<'a>(
        &mut self,
        device: Id,
        encodings: impl Iterator<Item = &'a [u8]>,
    ) -> Result<(), String> {
        let envelopes: Option<Vec<_>> = encodings.map(Envelope::parse).collect();
        let envelopes = envelopes.ok_or("an envelope is malformed")?;
        // The key of a create event is inside the key event that follows it.
        envelopes.iter().for_each(|envelope| _ = self.learn_keys(device, envelope));
        for envelope in envelopes {
            let (id, topic, epoch) = (envelope.id, envelope.topic, envelope.epoch);
            let key = if let Seal::Member { key } = envelope.seal { Some(key) } else { None };
            let dependencies: Vec<_> = key.iter().chain(&envelope.dependencies).copied().collect();
            let body = self.decrypt_body(&envelope, key, &dependencies).ok_or_else(|| {
                format!("event {id:?} with dependencies {dependencies:?} cannot be decoded")
            })?;
            if let Body::Notice {
                notice: Notice::Extension(NoticeItem::SiblingSecrets { secrets, .. }),
                ..
            } = &body
            {
                secrets.iter().for_each(|secret| self.add_sibling_secret(*secret));
            }
            let event = Event { envelope, id, topic, epoch, key, dependencies, device, body };
            self.events.insert(id, event);
        }
        Ok(())
    }

    pub fn find_event(&self, id: Id) -> Option<&Event> {
        self.events.get(&id)
    }

    pub fn iter_events(&self) -> impl Iterator<Item = &Event> {
        self.events.values()
    }

    /// Lists every control event of the group `topic`.
    pub fn list_control_events(&self, topic: Id) -> EventSet {
        let events = self.iter_events().filter(|event| matches!(event.body, Body::Control(_)));
        events.filter(|event| event.topic == topic).map(|event| event.id).collect()
    }

    /// Returns, for each generation of `user`, the union of its logs in all events up to that one.
    pub fn list_generations(&self, user: Id) -> Vec<Log> {
        Log::list_generations(user, &Vec::from_iter(self.iter_events().flat_map(Event::list_logs)))
    }

    /// Returns whether the log in some event, or of some generation, excludes the device of `author`.
    pub fn was_ever_cut_off(&self, author: Author) -> bool {
        let mut logs = self.iter_events().flat_map(Event::list_logs);
        logs.any(|log| log.user == author.user && log.is_revoked(author.device))
            || (self.list_generations(author.user).iter())
                .skip_while(|log| !log.has_link(author.device))
                .any(|log| !log.is_live(author.device))
    }

    /// Returns whether the event `key` has a wrap that the device of `author` can open.
    pub fn has_wrap(&self, key: Id, author: Author) -> bool {
        self.devices[&author.device].unwrap_secret(&self.events[&key].envelope).is_some()
    }

    /// Returns the topic of the inbox of the device of `author`.
    pub fn get_inbox(&self, author: Author) -> Id {
        self.devices[&author.device].inbox
    }

    /// Iterates over the notices in the revocation inbox of `user`.
    pub fn iter_revocation_notices(&self, user: Id) -> impl Iterator<Item = &Event> {
        let topic = self.revocation_inboxes.get(&user).map(|key| key.inbox);
        self.iter_events().filter(move |event| Some(event.topic) == topic)
    }

    /// Returns the create, key or membership event `id`, which must exist.
    pub fn get_control(&self, id: Id) -> &Control {
        self.find_control(id).expect("a causal past has only control events")
    }

    /// Returns the encoding of the message `id` under another nonce.
    pub fn reencrypt_message(&self, id: Id) -> Option<Vec<u8>> {
        let event = self.events.get(&id)?;
        reencrypt(&event.envelope, self.content_keys.get(&event.key?)?)
    }

    fn find_control(&self, id: Id) -> Option<&Control> {
        if let Body::Control(control) = &self.events.get(&id)?.body { Some(control) } else { None }
    }

    fn add_sibling_secret(&mut self, secret: Key) {
        if !self.sibling_keys.contains_key(&secret) {
            self.sibling_keys
                .extend(DeviceKey::from_agreement_secret(&secret).map(|key| (secret, key)));
        }
    }

    /// Decrypts a notice in a group's inbox or a sibling inbox.
    fn decrypt_shared_notice(&self, envelope: &Envelope) -> Option<Vec<u8>> {
        let Some(control_key) = self.control_keys.get(&envelope.topic) else {
            return self.sibling_keys.values().find_map(|key| key.decrypt_notice(envelope));
        };
        DeviceKey::from_agreement_secret(&derive_hash("hoska v1 group inbox key", &[control_key]))?
            .decrypt_notice(envelope)
    }

    fn learn_keys(&mut self, device: Id, envelope: &Envelope) -> Option<()> {
        let secret = self.devices[&device].unwrap_secret(envelope)?;
        if let Seal::Key { control_commitment, .. } = envelope.seal {
            self.committed_keys.insert(control_commitment, envelope.id);
        }
        let control_key = derive_control_key(&secret);
        self.control_keys.insert(envelope.id, control_key);
        self.content_keys.insert(envelope.id, derive_content_key(&secret));
        let body = ControlBody::parse(&decrypt(envelope, &control_key)?)?;
        if let Operation::Rotate { held_keys, .. } = body.operation {
            self.control_keys.extend(held_keys);
        }
        Some(())
    }

    fn decrypt_body(
        &self,
        envelope: &Envelope,
        key: Option<Id>,
        dependencies: &[Id],
    ) -> Option<Body> {
        if envelope.is_listed_invitation() {
            let recipient = self.devices.values().find(|device| device.inbox == envelope.topic)?;
            let (group, commitment) = recipient.decrypt_invitation(envelope)?;
            let notice = Notice::Invitation { group, key: *self.committed_keys.get(&commitment)? };
            return Some(Body::Notice { recipient: recipient.id, notice });
        }
        if let Seal::Inbox { .. } = envelope.seal {
            let inboxes = self.revocation_inboxes.values();
            let mut keys =
                self.devices.values().chain(inboxes).chain(self.recovery_inboxes.values());
            let (recipient, body) = match keys.find(|device| device.inbox == envelope.topic) {
                Some(recipient) => (recipient.id, recipient.decrypt_notice(envelope)?),
                None => (envelope.topic, self.decrypt_shared_notice(envelope)?),
            };
            return Some(Body::Notice { recipient, notice: Notice::parse(&body)? });
        }
        if !envelope.is_control {
            let message = Message::parse(&decrypt(envelope, self.content_keys.get(&key?)?)?)?;
            return Some(Body::Message {
                key: key?,
                parent: dependencies.get(1).copied(),
                message,
            });
        }
        let control_key = self.control_keys.get(&key.unwrap_or(envelope.id))?;
        let ControlBody { author, operation } =
            ControlBody::parse(&decrypt(envelope, control_key)?)?;
        let mut past = EventSet::from([envelope.id]);
        for &dependency in dependencies {
            past.extend(&self.find_control(dependency)?.past);
        }
        Some(Body::Control(Control { author, operation, past }))
    }
}

impl Event {
    /// Returns the encoding without wraps. A corrupted copy shares the header or the ciphertext,
    /// but not both.
    pub fn core_bytes(&self) -> &[u8] {
        &self.envelope.core
    }

    /// Returns the key event in whose list this event is an invitation.
    pub fn find_inviting_key(&self) -> Option<Id> {
        let Body::Notice { notice: Notice::Invitation { key, .. }, .. } = self.body else {
            return None;
        };
        self.envelope.is_listed_invitation().then_some(key)
    }

    /// Returns the length of the encoding.
    pub fn get_length(&self) -> usize {
        self.envelope.length
    }

    /// Lists the user logs that the event carries.
    pub fn list_logs(&self) -> Vec<&Log> {
        match &self.body {
            Body::Control(Control {
                operation: Operation::Rotate { logs, former_logs, .. },
                ..
            }) => logs.iter().chain(former_logs).collect(),
            Body::Control(control) => control.operation.list_logs(),
            Body::Notice { notice: Notice::Link { contact, .. }, .. } => vec![&contact.log],
            Body::Notice {
                notice:
                    Notice::UserLog(log)
                    | Notice::DeviceLabels { log, .. }
                    | Notice::Extension(NoticeItem::SiblingSecrets { log, .. }),
                ..
            } => vec![log],
            Body::Notice { .. } | Body::Message { .. } => Vec::new(),
        }
    }

    /// Summarizes the event in one line.
    pub fn describe(&self) -> String {
        let body = match &self.body {
            Body::Control(Control {
                operation: Operation::Rotate { logs, former_logs, .. },
                ..
            }) => {
                format!("Rotate {logs:?} {former_logs:?}")
            }
            Body::Control(control) => format!("{:?}", control.operation),
            Body::Message { message, .. } => format!("Message {:?}", message.text.trim_end()),
            Body::Notice { recipient, notice: Notice::KeyShare { keys, .. } } => {
                let [secrets, control_keys] = [true, false].map(|is_secret| {
                    let keys = keys
                        .iter()
                        .filter(|(_, key)| matches!(key, SharedKey::Secret(_)) == is_secret);
                    Vec::from_iter(keys.map(|(id, _)| id))
                });
                format!("KeyShare {secrets:?}, control keys {control_keys:?} to {recipient:?}")
            }
            Body::Notice { recipient, notice } => format!("{notice:?} to {recipient:?}"),
        };
        let Self { id, topic, epoch, dependencies, device, .. } = self;
        format!("{id:?} ({body} by {device:?} in {topic:?}, epoch {epoch}, after {dependencies:?})")
    }
}
