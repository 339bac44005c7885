//! Authors create, key and membership events.
//!
//! Every function validates its events on a copy of the group, with the rules that recipients
//! use. The group itself changes only when the caller has stored the events and applies them.

use hoska_wire::{Class, Envelope, EventId, Header, Seal, Topic};
use rand::CryptoRng;

use super::Group;

use super::transaction::{KeyOptions, Transaction, encode_body, seal_control};
use crate::amendment::Amendment;
use crate::control::{
    CREATOR_LEAVE_CONTEXT, ControlEvent, GroupInfo, MAX_MEMBERS, Operation, Removal, Role,
};
use crate::crypto::{ControlKey, Secret, generate_bytes};
use crate::error::AuthorError;
use crate::identity::{Contact, LastSeen, LocalDevice, RecoveryKey};
use crate::membership::DroppedUser;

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
    /// A [`crate::Notice::Invitation`] for each other device that the events make live or whose user
    /// they grant, unless one of their keys invites it. See [`LocalDevice::defers_invitations`].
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
    transaction.rotate_and_finish(&[])
}

impl Group {
    /// Authors a key event, and further ones for the members' logs that do not fit.
    pub fn rotate_key(
        &self,
        local: LocalDevice,
        options: KeyOptions,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        loop {
            let key_id = transaction.append_key(options)?;
            if !options.logs.iter().any(|log| transaction.group.lacks_log_entries(log)) {
                return transaction
                    .finish(key_id, &Vec::from_iter(self.get_current_view().iter_roster()));
            }
        }
    }

    /// Grants `role` to `contacts`, and rotates. For a current member, this promotes the user or
    /// updates its name and devices; it never demotes. A dropped user who had been accepted as a member
    /// is also entitled to the keys that it has missed, unless a removal or leave of it may be genuine.
    pub fn grant(
        &self,
        local: LocalDevice,
        contacts: &[Contact],
        role: Role,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        self.grant_and_restore(local, contacts, role, false, rng)
    }

    /// Returns true if [`Self::grant`] entitles `dropped` to the keys that it has missed.
    pub fn is_restored_by_grant(&self, dropped: &DroppedUser) -> bool {
        !dropped.has_undecided_removal && self.was_accepted(dropped)
    }

    /// Like [`Self::grant`], and entitles every dropped user, and every member with a membership
    /// gap, to the keys that it has missed.
    pub fn readmit(
        &self,
        local: LocalDevice,
        contacts: &[Contact],
        role: Role,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        self.grant_and_restore(local, contacts, role, true, rng)
    }

    /// Returns true if the user's grant stands, or another live device has built on it before the drop.
    /// That is never so for a backdated grant, whose user must not gain from a later honest one.
    fn was_accepted(&self, dropped: &DroppedUser) -> bool {
        let view = self.get_current_view();
        !dropped.is_grant_void
            || self.dag.iter_nodes().any(|node| {
                view.find_index(*node.author).is_some()
                    && *node.author != dropped.granted_by
                    && self.follows(node.id, dropped.grant)
                    && !dropped.causes.iter().any(|&cause| self.follows(node.id, cause))
            })
    }

    fn grant_and_restore(
        &self,
        local: LocalDevice,
        contacts: &[Contact],
        role: Role,
        is_readmission: bool,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let contacts = merge_contacts(contacts.iter());
        let view = self.get_current_view();
        if view.is_closed {
            return Err(AuthorError::Closed);
        }
        let joiners =
            contacts.iter().filter(|contact| view.find_member(contact.log.user_id()).is_none());
        let member_count = view.members.len() + joiners.count();
        if member_count > MAX_MEMBERS {
            return Err(AuthorError::GroupFull(member_count));
        }
        // A current member is invited too. It may have applied a concurrent removal that does not
        // end this grant, and would then never sync the group again.
        let mut roster = Vec::from_iter(view.iter_roster());
        roster.retain(|entry| {
            contacts.iter().all(|contact| contact.log.user_id() != entry.author.user)
        });
        let is_granted = |user| contacts.iter().any(|contact| contact.log.user_id() == user);
        let gaps = if is_readmission { self.list_membership_gaps() } else { &[] };
        let gaps = gaps.iter().filter(|gap| is_granted(gap.user));
        let mut restorations = Vec::from_iter(gaps.map(|gap| gap.to_restoration()));
        let admin = local.log.user_id();
        for dropped in self.list_dropped_users() {
            let user = dropped.contact.log.user_id();
            if is_granted(user) && (is_readmission || self.is_restored_by_grant(&dropped)) {
                let restoration = Amendment::Restore { user, since: dropped.missed_since };
                // A grant that stands leaves a gap, which another admin can restore.
                if is_readmission || dropped.is_grant_void || self.can_restore(admin, &restoration)
                {
                    restorations.push(restoration);
                }
            }
        }
        if self.is_admin(admin) && !restorations.iter().all(|it| self.can_restore(admin, it)) {
            return Err(AuthorError::CannotRestore);
        }
        let readmitting_authority = is_granted(self.get_creator())
            .then(|| self.find_readmitting_authority(admin))
            .flatten();
        let grants = contacts.into_iter().map(|contact| (contact, role)).collect();
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_membership(|_, authority| Operation::Grant {
            authority: readmitting_authority.unwrap_or(authority),
            grants,
        })?;
        if !restorations.is_empty() {
            transaction.append_amendments(&restorations)?;
        }
        transaction.rotate_and_finish(&roster)
    }

    /// Removes other users, and rotates. This is final, so the device must have the group's control
    /// events and messages. Otherwise use [`Self::remove_unsynced`].
    pub fn remove(
        &self,
        local: LocalDevice,
        removals: Vec<Removal>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_membership(|_, authority| Operation::Remove { authority, removals })?;
        transaction.rotate_and_finish(&Vec::from_iter(self.get_current_view().iter_roster()))
    }

    /// Removes the device's own user, whose last messages are `last_seen`. The next sender rotates.
    /// This is final, like [`Self::remove`], and the group's creator needs `recovery_key` for it.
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
