//! A minimal device: a keyring, a gate that rescans, and the authoring calls.

use std::collections::BTreeMap;
use std::convert::Infallible;

use hoska_wire::{Class, Envelope, EventId, Seal};
use rand::{TryCryptoRng, TryRng};

use crate::*;

/// A BLAKE3 output stream. Unlike `StdRng`, it is the same in every version of `rand`.
#[derive(Clone)]
pub(super) struct SeededRng(blake3::OutputReader);

impl SeededRng {
    pub(super) fn new(seed: &str) -> Self {
        Self(blake3::Hasher::new().update(seed.as_bytes()).finalize_xof())
    }
}

impl TryRng for SeededRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes(crypto::generate_bytes(self)))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes(crypto::generate_bytes(self)))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for SeededRng {}

#[derive(Clone)]
pub(super) struct Device {
    name: String,
    pub(super) secrets: DeviceSecrets,
    pub(super) recovery_key: RecoveryKey,
    pub(super) log: UserLog,
    pub(super) rng: SeededRng,
    group: Option<Group>,
    /// Control events in the order of application.
    pub(super) applied: Vec<Envelope>,
    pub(super) held: Vec<Envelope>,
    pub(super) key_secrets: BTreeMap<EventId, Secret>,
    pub(super) control_keys: BTreeMap<EventId, ControlKey>,
    pub(super) message_counts: BTreeMap<EventId, u32>,
    pub(super) last_message: Option<LastSeen>,
}

impl Device {
    /// Creates a user with one device.
    pub(super) fn new(name: &str) -> Self {
        let mut rng = SeededRng::new(name);
        let recovery_key = RecoveryKey::generate(&mut rng);
        let secrets = DeviceSecrets::generate(&mut rng);
        Self {
            name: name.to_owned(),
            log: UserLog::create(&recovery_key, secrets.public_keys()),
            secrets,
            recovery_key,
            rng,
            group: None,
            applied: Vec::new(),
            held: Vec::new(),
            key_secrets: BTreeMap::new(),
            control_keys: BTreeMap::new(),
            message_counts: BTreeMap::new(),
            last_message: None,
        }
    }

    /// Returns a copy of the store. Whatever it authors later is backdated.
    pub(super) fn back_up(&mut self) -> Self {
        let seed = hex::encode(crypto::generate_bytes::<16>(&mut self.rng));
        Self { rng: SeededRng::new(&seed), ..self.clone() }
    }

    /// Links a new device and transfers the keyring, without telling the group.
    pub(super) fn link_sibling(&mut self) -> Self {
        let secrets = DeviceSecrets::generate(&mut self.rng);
        self.log.link_device(LogSigner::Device(&self.secrets), secrets.public_keys()).unwrap();
        Self { secrets, last_message: None, ..self.back_up() }
    }

    /// Returns a new device of the same user that starts from the recovery key alone.
    pub(super) fn recover(&mut self) -> Self {
        let secrets = DeviceSecrets::generate(&mut self.rng);
        let log = UserLog::create(&self.recovery_key, secrets.public_keys());
        Self { secrets, log, rng: self.back_up().rng, ..Self::new(&self.name) }
    }

    /// Revokes `target` in format version 1, with a cutoff at what this device has applied, without telling the group.
    pub(super) fn revoke(&mut self, target: &Self) {
        let cutoff =
            self.group().build_cutoff(target.author(), Vec::from_iter(target.last_message));
        let signer = LogSigner::Device(&self.secrets);
        self.log.revoke_with_cutoffs(signer, target.secrets.id(), vec![cutoff]).unwrap();
    }

    pub(super) fn local(&self) -> LocalDevice<'_> {
        LocalDevice { secrets: &self.secrets, log: &self.log, defers_invitations: false }
    }

    pub(super) fn author(&self) -> Author {
        self.local().to_author()
    }

    pub(super) fn user(&self) -> UserId {
        self.log.user_id()
    }

    pub(super) fn to_contact(&self) -> Contact {
        Contact { name: self.name.clone(), log: self.log.clone() }
    }

    pub(super) fn group(&self) -> &Group {
        self.group.as_ref().expect("the create event is applied")
    }

    pub(super) fn list_member_names(&self) -> Vec<&str> {
        let members = &self.group().get_current_view().members;
        let mut names: Vec<&str> = members.iter().map(|member| &*member.name).collect();
        names.sort_unstable();
        names
    }

    pub(super) fn create_group(&mut self, members: &[&Self]) -> Authored {
        self.try_create_group(GroupInfo::default(), members).unwrap()
    }

    pub(super) fn try_create_group(
        &mut self,
        info: GroupInfo,
        members: &[&Self],
    ) -> Result<Authored, AuthorError> {
        let contacts: Vec<_> = members.iter().map(|member| member.to_contact()).collect();
        let local =
            LocalDevice { secrets: &self.secrets, log: &self.log, defers_invitations: false };
        let authored = create_group(local, &self.name, info, &contacts, &mut self.rng)?;
        self.receive(&authored.events);
        Ok(authored)
    }

    /// Authors events and applies them as any recipient would.
    pub(super) fn commit(
        &mut self,
        author: impl FnOnce(&Group, LocalDevice, &mut SeededRng) -> Result<Authored, AuthorError>,
    ) -> Result<Authored, AuthorError> {
        let local =
            LocalDevice { secrets: &self.secrets, log: &self.log, defers_invitations: false };
        let authored = author(self.group.as_ref().unwrap(), local, &mut self.rng)?;
        self.receive(&authored.events);
        assert!(authored.events.iter().all(|event| self.group().contains(event.id())));
        Ok(authored)
    }

    pub(super) fn grant(&mut self, target: &Self, role: Role) -> Result<Authored, AuthorError> {
        self.commit(|group, local, rng| group.grant(local, &[target.to_contact()], role, rng))
    }

    /// Removes the user of `target`, having seen the last message of that copy of its store.
    pub(super) fn remove(&mut self, target: &Self) -> Result<Authored, AuthorError> {
        let removal =
            Removal { user: target.user(), last_seen: Vec::from_iter(target.last_message) };
        self.commit(|group, local, rng| group.remove(local, vec![removal], rng))
    }

    pub(super) fn remove_unsynced(&mut self, target: &Self) {
        self.commit(|group, local, rng| group.remove_unsynced(local, target.user(), rng)).unwrap();
    }

    /// Makes every due decision, having seen the last messages of `authors`. Returns how many.
    pub(super) fn decide(&mut self, progress: SyncProgress, authors: &[&Self]) -> usize {
        let add_last_seen = |decision: Decision| {
            let targets = authors.iter().filter(|author| author.user() == decision.user);
            let last_seen = targets.filter_map(|target| target.last_message).collect();
            (decision, last_seen)
        };
        let decisions = self.group().list_decisions(self.user(), progress, &[]);
        let decisions = Vec::from_iter(decisions.into_iter().map(add_last_seen));
        let decision_count = decisions.len();
        if decision_count > 0 {
            self.commit(|group, local, rng| {
                group.decide(local, decisions, progress, DecisionOptions::default(), rng)
            })
            .unwrap();
        }
        decision_count
    }

    pub(super) fn leave(&mut self) -> Result<Authored, AuthorError> {
        let last_seen = Vec::from_iter(self.last_message);
        self.commit(|group, local, rng| group.leave(local, last_seen, None, rng))
    }

    pub(super) fn leave_unsynced(&mut self) {
        self.commit(|group, local, rng| group.leave_unsynced(local, None, rng)).unwrap();
    }

    pub(super) fn succeed(&mut self) -> Result<Authored, AuthorError> {
        self.commit(|group, local, rng| group.succeed(local, rng))
    }

    pub(super) fn rotate_key(&mut self) -> EventId {
        self.commit(|group, local, rng| group.rotate_key(local, KeyOptions::default(), rng))
            .unwrap()
            .secrets[0]
            .0
    }

    /// Returns `None` if the device must rotate.
    pub(super) fn select_key(
        &self,
        parent_key: Option<EventId>,
    ) -> Result<Option<KeyView>, AuthorError> {
        let get_usage = |key_id| {
            let message_count = self.message_counts.get(&key_id).copied().unwrap_or(0);
            let secret = self.key_secrets.get(&key_id)?.clone();
            Some(KeyUsage { secret, message_count, skips_audit: false })
        };
        Ok(match self.group().select_key(self.local(), parent_key, get_usage)? {
            KeySelection::Use(key) => Some(key),
            KeySelection::Rotate => None,
        })
    }

    pub(super) fn find_send_key(&self) -> Option<EventId> {
        self.select_key(None).unwrap().map(|key| key.id)
    }

    pub(super) fn send(&mut self, text: &str) -> Envelope {
        self.try_send(text, None).unwrap()
    }

    pub(super) fn try_send(
        &mut self,
        text: &str,
        parent: Option<&Envelope>,
    ) -> Result<Envelope, AuthorError> {
        let parent_key = parent.and_then(|parent| parent.header().key_id());
        if self.select_key(parent_key)?.is_none() {
            self.commit(|group, local, rng| {
                group.rotate_key(
                    local,
                    KeyOptions { required: parent_key.as_slice(), ..KeyOptions::default() },
                    rng,
                )
            })?;
        }
        let key = self.select_key(parent_key)?.expect("one rotation satisfies the send rule");
        let message_count = self.message_counts.entry(key.id).or_default();
        *message_count += 1;
        let draft = MessageDraft {
            class: Class::Message,
            parent: parent.map(Envelope::id),
            counter: *message_count,
            sequence: self.last_message.map_or(0, |last| last.sequence + 1),
            previous: self.last_message.map(|last| last.id),
            sent_at_seconds: 1_800_000_000,
            operation_id: None,
            content: &Content::Text(text.to_owned()),
        };
        let envelope = self.seal_draft(&key, &draft);
        let device = self.secrets.id();
        self.last_message = Some(LastSeen { device, sequence: draft.sequence, id: envelope.id() });
        Ok(envelope)
    }

    pub(super) fn seal_draft(&mut self, key: &KeyView, draft: &MessageDraft) -> Envelope {
        let local =
            LocalDevice { secrets: &self.secrets, log: &self.log, defers_invitations: false };
        let content_key = self.key_secrets[&key.id].derive_content_key();
        seal_message(local, key, &content_key, draft, &mut self.rng).unwrap()
    }

    /// Verifies a message, or returns `None` if its key is not applied or its secret is missing.
    pub(super) fn verify_message(&self, envelope: &Envelope) -> Option<Result<Message, Rejection>> {
        let key = self.group.as_ref()?.get_key_view(envelope.header().key_id()?)?;
        verify_messages(&key, &self.key_secrets.get(&key.id)?.derive_content_key(), [envelope])
            .pop()
    }

    pub(super) fn can_read(&self, envelope: &Envelope) -> bool {
        self.verify_message(envelope).is_some_and(|verdict| verdict.is_ok())
    }

    /// Receives the events that `other` has applied, and every control key for them.
    pub(super) fn pull(&mut self, other: &Self) {
        self.control_keys.extend(other.control_keys.clone());
        self.receive(&other.applied);
    }

    /// Asks `holder` for all keys and stores the answer, which is returned.
    pub(super) fn request_keys(&mut self, holder: &Self) -> Vec<(EventId, SharedKey)> {
        let get_secret = |key_id| holder.key_secrets.get(&key_id).cloned();
        let answer =
            holder.group().share_keys(self.author(), &holder.group().list_keys(), get_secret);
        let notices = answer.into_iter().flat_map(|(_, notices)| notices);
        let keys: Vec<_> = notices
            .flat_map(|notice| match notice {
                Notice::KeyShare { keys, .. } => keys,
                other => panic!("expected a key share, got {other:?}"),
            })
            .collect();
        for (key_id, key) in keys.clone() {
            match key {
                SharedKey::Secret(secret) => self.store_secret(key_id, secret),
                SharedKey::Control(key) => drop(self.control_keys.insert(key_id, key)),
            }
        }
        self.receive([]);
        keys
    }

    /// Receives control events in any order. It panics if one is rejected.
    pub(super) fn receive<'a>(&mut self, envelopes: impl IntoIterator<Item = &'a Envelope>) {
        for envelope in envelopes {
            if !self.is_applied(envelope.id()) && !self.held.contains(envelope) {
                if let Some(secret) = unwrap_secret(envelope, &self.secrets) {
                    self.store_secret(envelope.id(), secret);
                }
                self.held.push(envelope.clone());
            }
        }
        loop {
            let progress = (self.held.len(), self.control_keys.len());
            for envelope in std::mem::take(&mut self.held) {
                if self.try_apply(&envelope) { &mut self.applied } else { &mut self.held }
                    .push(envelope);
            }
            if progress == (self.held.len(), self.control_keys.len()) {
                return;
            }
        }
    }

    /// Decrypts a control event, or returns `None` if its control key is missing.
    pub(super) fn open_control(&self, envelope: &Envelope) -> Option<ControlEvent> {
        let key = self.control_keys.get(&envelope.header().key_id().unwrap_or(envelope.id()))?;
        Some(ControlEvent::open(envelope, key).unwrap())
    }

    fn try_apply(&mut self, envelope: &Envelope) -> bool {
        let Some(event) = self.open_control(envelope) else { return false };
        self.control_keys.extend(event.held_keys().iter().cloned());
        if !envelope.header().iter_dependencies().all(|id| self.is_applied(id)) {
            return false;
        }
        match envelope.header().seal {
            Seal::Root { .. } => self.group = Some(Group::from_create(&event).unwrap()),
            _ => self.group.as_mut().unwrap().apply(&event).unwrap(),
        }
        true
    }

    pub(super) fn is_applied(&self, id: EventId) -> bool {
        self.group.as_ref().is_some_and(|group| group.contains(id))
    }

    fn store_secret(&mut self, key_id: EventId, secret: Secret) {
        self.control_keys.insert(key_id, secret.derive_control_key());
        self.key_secrets.insert(key_id, secret);
    }
}
