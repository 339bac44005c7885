//! Authors create, key and membership events.
//!
//! Every function validates its events on a copy of the group, with the rules that recipients
//! use. The group itself changes only when the caller has stored the events and applies them.

use hoska_wire::envelope::hash_wraps;
use hoska_wire::{Class, Envelope, EventId, Header, KeySeal, Seal, Topic, codec};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::Group;
use crate::control::{
    CREATOR_LEAVE_CONTEXT, ControlBody, ControlEvent, GroupInfo, MAX_MEMBERS, Operation, Removal,
    Role,
};
use crate::crypto::wraps::compute_wraps;
use crate::crypto::{ControlKey, Secret, cipher, generate_bytes};
use crate::error::{AuthorError, Rejection};
use crate::identity::{Contact, LastSeen, LocalDevice, RecoveryKey, UserLog};
use crate::membership::{Evaluation, RosterEntry};
use crate::notice::{Notice, seal_notice};

/// The events of one operation. Store them in one transaction.
#[derive(Clone, Debug)]
pub struct Authored {
    /// The group.
    pub group: Topic,
    /// Control events with complete wraps, dependencies first. Like any other member, this device
    /// can open them all from its own wraps.
    pub events: Vec<Envelope>,
    /// The secrets of the key events among `events`.
    pub secrets: Vec<(EventId, Secret)>,
    /// An invitation for each other device that the events make live, or whose user they grant.
    pub invitations: Vec<Envelope>,
}

/// Creates a group and its first key. The creator is admin under `creator_name`, and `contacts`
/// are members. Repeated contacts, and the creator's own, are merged.
pub fn create_group(
    local: LocalDevice,
    creator_name: &str,
    info: GroupInfo,
    contacts: &[Contact],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Authored, AuthorError> {
    let creator = Contact { name: creator_name.to_owned(), log: local.log.clone() };
    let contacts = merge_contacts([&creator].into_iter().chain(contacts));
    let body = encode_body(local, Operation::Create { info, contacts });
    let control_key = ControlKey::from_bytes(local.secrets.generate_hedged(&[], &body, rng));
    let mut header = Header {
        topic: Topic([0; 32]),
        class: Class::Control,
        epoch: 0,
        seal: Seal::Root { control_commitment: [0; 32] },
        dependencies: Vec::new(),
        nonce: generate_bytes(rng),
    };
    header.seal = Seal::Root { control_commitment: control_key.commit_to(&header) };
    let envelope = seal_control(&header, &control_key, local, &body)?;
    let group = Group::from_create(&ControlEvent::open(&envelope, &control_key)?)?;
    let mut transaction = Transaction::new(group, local, rng);
    transaction.authored.events.push(envelope);
    let key_id = transaction.append_key(&[], None)?;
    transaction.finish(key_id, &[])
}

impl Group {
    /// Authors a key event that follows `parent_key`, if any. It carries the device's own log and
    /// those of `other_logs` for which [`Self::lacks_log_entries`] or
    /// [`Self::lacks_former_revocation`] is true. Members' logs that do not fit go into further keys.
    pub fn rotate_key(
        &self,
        local: LocalDevice,
        other_logs: &[UserLog],
        parent_key: Option<EventId>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        loop {
            let key_id = transaction.append_key(other_logs, parent_key)?;
            if !other_logs.iter().any(|log| transaction.group.lacks_log_entries(log)) {
                return transaction
                    .finish(key_id, &Vec::from_iter(self.get_current_view().iter_roster()));
            }
        }
    }

    /// Grants `role` to `contacts`, and rotates. For a current member, this promotes the user or
    /// updates its name and devices; it never demotes.
    pub fn grant(
        &self,
        local: LocalDevice,
        contacts: &[Contact],
        role: Role,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let contacts = merge_contacts(contacts.iter());
        let view = self.get_current_view();
        let joiners =
            contacts.iter().filter(|contact| view.find_member(contact.log.user_id()).is_none());
        let member_count = view.members.len() + joiners.count();
        if member_count > MAX_MEMBERS {
            return Err(AuthorError::GroupFull(member_count));
        }
        // A current member is invited too. It may have applied a concurrent removal that does not
        // end this grant, and would then never sync the group again.
        let mut roster = Vec::from_iter(view.iter_roster());
        roster.retain(|entry| contacts.iter().all(|it| it.log.user_id() != entry.author.user));
        let grants = contacts.into_iter().map(|contact| (contact, role)).collect();
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_membership(|_, authority| Operation::Grant { authority, grants })?;
        let key_id = transaction.append_key(&[], None)?;
        transaction.finish(key_id, &roster)
    }

    /// Removes other users, and rotates.
    pub fn remove(
        &self,
        local: LocalDevice,
        removals: Vec<Removal>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_membership(|_, authority| Operation::Remove { authority, removals })?;
        let key_id = transaction.append_key(&[], None)?;
        transaction.finish(key_id, &Vec::from_iter(self.get_current_view().iter_roster()))
    }

    /// Removes the device's own user, whose last messages are `last_seen`. The next sender rotates.
    /// Only the group's creator needs `recovery_key`.
    pub fn leave(
        &self,
        local: LocalDevice,
        last_seen: Vec<LastSeen>,
        recovery_key: Option<&RecoveryKey>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_membership(|key_id, authority| {
            let sign = |key: &RecoveryKey| key.0.sign(CREATOR_LEAVE_CONTEXT, &[&key_id.0]);
            Operation::Leave { authority, last_seen, recovery_signature: recovery_key.map(sign) }
        })?;
        Ok(transaction.authored)
    }
}

/// A sequence of new events, and a copy of the group that has applied them.
struct Transaction<'a, R: ?Sized> {
    group: Group,
    local: LocalDevice<'a>,
    rng: &'a mut R,
    authored: Authored,
}

impl<'a, R: CryptoRng + ?Sized> Transaction<'a, R> {
    fn new(group: Group, local: LocalDevice<'a>, rng: &'a mut R) -> Self {
        let (events, secrets, invitations) = Default::default();
        Self {
            authored: Authored { group: group.id, events, secrets, invitations },
            group,
            local,
            rng,
        }
    }

    fn append_key(
        &mut self,
        other_logs: &[UserLog],
        parent_key: Option<EventId>,
    ) -> Result<EventId, AuthorError> {
        let group = &self.group;
        let find_key = |id| group.dag.find_key(id).ok_or(Rejection::InvalidDependency(id));
        let heads = group.select_dependencies(parent_key.map(find_key).transpose()?);
        let changes = group.dag.merge_changes(&heads);
        let [logs, former_logs] = group.select_logs(self.local.log, other_logs, &changes);
        let view = if logs.is_empty() {
            group.evaluate_view(&changes)
        } else {
            Evaluation::new(&group.ledger, &changes, &logs).build_view().into()
        };
        view.find_index(self.local.to_author()).ok_or(Rejection::NotLive)?;

        let held_keys = group.dag.list_held_keys(&heads);
        let body = encode_body(self.local, Operation::Rotate { held_keys, logs, former_logs });
        let mut header = Header {
            topic: group.id,
            class: Class::Control,
            epoch: group.dag.compute_key_epoch(&heads),
            // Replaced below: the commitments cover the other fields.
            seal: Seal::Root { control_commitment: [0; 32] },
            dependencies: group.dag.to_sorted_ids(heads.iter().copied()),
            nonce: generate_bytes(self.rng),
        };
        let secret = Secret::from_bytes(self.local.secrets.generate_hedged(
            &header.encode(),
            &body,
            self.rng,
        ));
        let control_key = secret.derive_control_key();
        let wraps = compute_wraps(group.id, &view, &secret);
        header.seal = Seal::Key(Box::new(KeySeal {
            ephemeral_key: secret.derive_ephemeral_pair().public_key,
            control_commitment: control_key.commit_to(&header),
            content_commitment: secret.derive_content_key().commit_to(&header),
            wraps_hash: hash_wraps(&wraps),
        }));
        let envelope = seal_control(&header, &control_key, self.local, &body)?.with_wraps(wraps)?;
        let id = self.append_event(envelope, &control_key)?;
        self.authored.secrets.push((id, secret));
        Ok(id)
    }

    /// Appends the event that `build_operation` returns for its key and the author's grant.
    fn append_membership(
        &mut self,
        build_operation: impl FnOnce(EventId, EventId) -> Operation,
    ) -> Result<EventId, AuthorError> {
        let key_id = match self.find_membership_key() {
            Some(key_id) => key_id,
            None => self.append_key(&[], None)?,
        };
        let key = self.group.get_key_view(key_id).zip(self.group.get_control_key(key_id).cloned());
        let (key, control_key) = key.ok_or(Rejection::InvalidDependency(key_id))?;
        let authority =
            key.view.find_entry(self.local.to_author()).ok_or(Rejection::NotLive)?.grant;
        let mut header = Header {
            topic: key.group,
            class: Class::Control,
            epoch: key.epoch,
            seal: Seal::Member { key_id },
            dependencies: Vec::new(),
            nonce: [0; 24],
        };
        let body = encode_body(self.local, build_operation(key_id, authority));
        header.nonce = self.local.secrets.generate_hedged(&header.encode(), &body, self.rng);
        self.append_event(seal_control(&header, &control_key, self.local, &body)?, &control_key)
    }

    /// Returns a key that follows every change of the frontier. The same state is not enough: a
    /// user who was added and removed since the key has learned its control key.
    fn find_membership_key(&self) -> Option<EventId> {
        if self.group.lacks_log_entries(self.local.log) {
            return None;
        }
        let (dag, frontier) = (&self.group.dag, self.group.get_frontier());
        let changes = dag.merge_changes(&frontier.heads);
        let mut keys = frontier.keys.iter().map(|key| &dag[key.index]);
        keys.find(|key| key.changes == changes).map(|key| key.id)
    }

    fn append_event(
        &mut self,
        envelope: Envelope,
        key: &ControlKey,
    ) -> Result<EventId, AuthorError> {
        let id = envelope.id();
        self.group.apply(&ControlEvent::open(&envelope, key)?)?;
        self.authored.events.push(envelope);
        Ok(id)
    }

    /// Invites the devices of the final key `key_id` that `previous_roster` lacks.
    fn finish(
        mut self,
        key_id: EventId,
        previous_roster: &[RosterEntry],
    ) -> Result<Authored, AuthorError> {
        let notice = Notice::Invitation { group: self.group.id, key_id };
        for entry in self.group.get_current_view().iter_roster() {
            let is_new =
                previous_roster.binary_search_by_key(&entry.author, |old| old.author).is_err();
            if is_new && entry.author != self.local.to_author() {
                match seal_notice(self.local.secrets, &entry.keys, &notice, self.rng) {
                    Ok(invitation) => self.authored.invitations.push(invitation),
                    // One member's unusable device must not block the group.
                    Err(AuthorError::InvalidRecipient) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(self.authored)
    }
}

fn encode_body(local: LocalDevice, operation: Operation) -> Zeroizing<Vec<u8>> {
    Zeroizing::new(codec::encode(&ControlBody { author: local.to_author(), operation }))
}

fn seal_control(
    header: &Header,
    control_key: &ControlKey,
    local: LocalDevice,
    body: &[u8],
) -> Result<Envelope, AuthorError> {
    Ok(cipher::seal(header, control_key.as_bytes(), local.secrets.signing_key(), body)?)
}

/// Returns one contact per user, with the first name and the union of the logs.
fn merge_contacts<'a>(contacts: impl Iterator<Item = &'a Contact>) -> Vec<Contact> {
    let mut indices = std::collections::BTreeMap::new();
    let mut merged = Vec::<Contact>::new();
    for contact in contacts {
        let index = *indices.entry(contact.log.user_id()).or_insert(merged.len());
        match merged.get_mut(index) {
            Some(first) => first.log = first.log.to_union(&contact.log),
            None => merged.push(contact.clone()),
        }
    }
    merged
}
