//! Seals a sequence of control events, and validates each on a copy of the group.

use std::collections::BTreeSet;
use std::sync::Arc;

use hoska_wire::envelope::{
    INVITATION_LENGTH, MAX_DEPENDENCIES, MAX_ENVELOPE_LENGTH, WRAP_LENGTH, hash_invitations,
    hash_wraps,
};
use hoska_wire::{Class, Envelope, EventId, Header, KeySeal, Seal, codec};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::dag::NodeIndex;
use super::{Authored, Group};
use crate::author_proof::AuthorProof;
use crate::control::{ControlBody, ControlEvent, Operation};
use crate::crypto::wraps::compute_wraps;
use crate::crypto::{ControlKey, Secret, cipher, generate_bytes};
use crate::error::{AuthorError, Rejection};
use crate::identity::{Author, LocalDevice, UserLog};
use crate::membership::{Evaluation, InviteeHint, RosterEntry, View, to_invitee_hint};
use crate::notice::{Notice, seal_notice};

/// Above the length of a key event's header and author proof.
const MAX_KEY_OVERHEAD: usize = 128 << 10;

/// What a new key event carries and follows, beyond the device's own log and its frontier.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeyOptions<'a> {
    /// Other users' logs. The key carries those for which [`Group::lacks_log_entries`] or
    /// [`Group::lacks_former_revocation`] is true.
    pub logs: &'a [UserLog],
    /// Events that it must follow, such as the key of a reply's parent.
    pub required: &'a [EventId],
    /// Changes that arrived from a device that was known to be revoked. A key that carries the
    /// revocation does not follow them, because it would then cover them.
    pub distrusted: &'a [EventId],
}

/// A sequence of new events, and a copy of the group that has applied them.
pub(super) struct Transaction<'a, R: ?Sized> {
    pub(super) group: Group,
    local: LocalDevice<'a>,
    /// The logs for the keys that the transaction makes by itself.
    pub(super) known_logs: &'a [UserLog],
    rng: &'a mut R,
    pub(super) authored: Authored,
    /// The view before the first event.
    previous_view: Arc<View>,
    /// The devices that the new keys invite.
    invitees: BTreeSet<Author>,
}

impl<'a, R: CryptoRng + ?Sized> Transaction<'a, R> {
    pub(super) fn new(group: Group, local: LocalDevice<'a>, rng: &'a mut R) -> Self {
        let (events, secrets, invitations) = Default::default();
        Self {
            authored: Authored { group: group.id, events, secrets, invitations },
            previous_view: group.get_current_view().clone(),
            invitees: BTreeSet::new(),
            group,
            local,
            known_logs: &[],
            rng,
        }
    }

    /// Appends a key, and further ones for the invitations that do not fit. Returns the last.
    pub(super) fn append_key(&mut self, options: KeyOptions) -> Result<EventId, AuthorError> {
        loop {
            if let (key_id, true) = self.append_one_key(options)? {
                return Ok(key_id);
            }
        }
    }

    /// Also returns whether the key has room for all its invitees.
    fn append_one_key(&mut self, options: KeyOptions) -> Result<(EventId, bool), AuthorError> {
        let group = &self.group;
        let heads = self.select_heads(options)?;
        let changes = group.dag.merge_changes(&heads);
        let [logs, former_logs] = group.select_logs(self.local.log, options.logs, &changes);
        let view = if logs.is_empty() {
            group.evaluate_view(&changes)
        } else {
            Evaluation::new(&group.change_log, &changes, &logs).build_view().into()
        };
        view.find_index(self.local.to_author()).ok_or(Rejection::NotLive)?;

        let held_keys = group.dag.list_held_keys(&heads);
        let proof = group.build_key_proof(self.local, &changes, &logs);
        let mut body = encode_body(
            self.local,
            Operation::Rotate { held_keys, logs: logs.clone(), former_logs },
        );
        let mut invitees = self.select_invitees(&heads, &view);
        let used_length = MAX_KEY_OVERHEAD + body.len() + view.iter_roster().len() * WRAP_LENGTH;
        let max_count = (MAX_ENVELOPE_LENGTH.saturating_sub(used_length)
            / (INVITATION_LENGTH + size_of::<InviteeHint>()))
        .max(1);
        let has_room = invitees.len() <= max_count;
        invitees.truncate(max_count);
        let hints =
            Vec::from_iter(BTreeSet::from_iter(invitees.iter().copied().map(to_invitee_hint)));
        codec::encode_into(&hints, &mut body);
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
        let control_commitment = control_key.commit_to(&header);
        let invitations =
            group.compute_invitations(&heads, &logs, &hints, (&control_key, control_commitment))?;
        header.seal = Seal::Key(Box::new(KeySeal {
            ephemeral_key: secret.derive_ephemeral_pair().public_key,
            control_commitment,
            content_commitment: secret.derive_content_key().commit_to(&header),
            wraps_hash: hash_wraps(&wraps),
            invitations_hash: Some(hash_invitations(&invitations)),
        }));
        let envelope =
            self.seal_with_proof(&header, &control_key, &body, &proof)?.with_wraps(wraps)?;
        let id = self.append_event(envelope.with_invitations(&invitations)?, &control_key)?;
        self.authored.secrets.push((id, secret));
        self.invitees.extend(invitees);
        Ok((id, has_room))
    }

    /// Selects the invitees of a key with the dependencies `heads` and `view`. A device that becomes
    /// live again without a grant is among them, because it may have stopped syncing the group.
    fn select_invitees(&self, heads: &[NodeIndex], view: &View) -> Vec<Author> {
        let mut invitees = BTreeSet::from_iter(self.group.list_uninvited(heads, view));
        invitees.extend(view.iter_roster().map(|entry| entry.author).filter(|author| {
            self.previous_view.find_index(*author).is_none() && !self.invitees.contains(author)
        }));
        // Only its inbox can tell the author of the group after a restore from an older backup.
        invitees
            .retain(|&author| !self.local.defers_invitations || author == self.local.to_author());
        invitees.into_iter().collect()
    }

    fn select_heads(&self, options: KeyOptions) -> Result<Vec<NodeIndex>, Rejection> {
        let group = &self.group;
        let find_index = |&id| group.dag.find_index(id).ok_or(Rejection::InvalidDependency(id));
        let required: Vec<_> = options.required.iter().map(find_index).collect::<Result<_, _>>()?;
        let heads = group.select_dependencies(&group.dag.select_maximal(required.into_iter()));
        let distrusted = options.distrusted.iter().filter_map(|&id| group.dag.find_index(id));
        // A reset can have kept the author since, and this key then excludes nobody.
        let is_newly_excluded = |&index: &NodeIndex| {
            let author = *group.dag[index].author;
            let mut logs = options.logs.iter().chain([self.local.log]);
            group.is_live(author)
                && logs
                    .any(|log| log.user_id() == author.user && !group.is_live_with_log(author, log))
        };
        let avoided = Vec::from_iter(distrusted.filter(is_newly_excluded));
        if avoided.is_empty() || !options.required.is_empty() {
            return Ok(heads);
        }
        // Omitting what follows those changes must not bring back anyone, nor omit this device.
        let earlier = group.avoid_events(&heads, &avoided);
        let view = group.evaluate_view(&group.dag.merge_changes(&earlier));
        let is_safe = earlier.len() <= MAX_DEPENDENCIES
            && view.find_member(self.local.log.user_id()).is_some()
            && view.iter_roster().all(|entry| group.is_live(entry.author));
        Ok(if is_safe { earlier } else { heads })
    }

    /// Returns a key under which this device can seal a membership event that follows `required`.
    pub(super) fn prepare_membership_key(
        &mut self,
        required: &[EventId],
    ) -> Result<EventId, AuthorError> {
        let follows_all =
            |&key_id: &EventId| required.iter().all(|&id| self.group.follows(key_id, id));
        match self.group.find_membership_key(self.local).map(|key| key.id).filter(follows_all) {
            Some(key_id) => Ok(key_id),
            None => self.append_key(KeyOptions {
                required,
                logs: self.known_logs,
                ..KeyOptions::default()
            }),
        }
    }

    /// Appends the event that `build_operation` returns for its key and the author's grant.
    pub(super) fn append_membership(
        &mut self,
        build_operation: impl FnOnce(EventId, EventId) -> Operation,
    ) -> Result<EventId, AuthorError> {
        let key_id = self.prepare_membership_key(&[])?;
        self.append_under(key_id, |authority| build_operation(key_id, authority))
    }

    /// Like [`Self::append_membership`], under the result of [`Self::prepare_membership_key`].
    pub(super) fn append_under(
        &mut self,
        key_id: EventId,
        build_operation: impl FnOnce(EventId) -> Operation,
    ) -> Result<EventId, AuthorError> {
        let key = self.group.get_key_view(key_id).zip(self.group.get_control_key(key_id).cloned());
        let (key, control_key) = key.ok_or(Rejection::InvalidDependency(key_id))?;
        let authority =
            key.view.find_entry(self.local.to_author()).ok_or(Rejection::NotLive)?.grant;
        let mut header = Header {
            topic: key.group,
            class: Class::Control,
            epoch: key.epoch,
            seal: Seal::Membership { key_id },
            dependencies: Vec::new(),
            nonce: [0; 24],
        };
        let operation = build_operation(authority);
        let proof = AuthorProof::new(self.local, operation.ends_membership(), true, Vec::new());
        let body = encode_body(self.local, operation);
        header.nonce = self.local.secrets.generate_hedged(&header.encode(), &body, self.rng);
        self.append_event(self.seal_with_proof(&header, &control_key, &body, &proof)?, &control_key)
    }

    fn seal_with_proof(
        &self,
        header: &Header,
        control_key: &ControlKey,
        body: &[u8],
        proof: &AuthorProof,
    ) -> Result<Envelope, AuthorError> {
        let envelope = seal_control(header, control_key, self.local, body)?;
        let create_key = self.group.dag.get_create_key().ok_or(Rejection::InvalidProof)?;
        Ok(proof.attach(&envelope, create_key, self.local.secrets)?)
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

    /// Rotates, and invites the devices of the new key that `previous_roster` lacks.
    pub(super) fn rotate_and_finish(
        mut self,
        previous_roster: &[RosterEntry],
    ) -> Result<Authored, AuthorError> {
        let key_id =
            self.append_key(KeyOptions { logs: self.known_logs, ..KeyOptions::default() })?;
        self.finish(key_id, previous_roster)
    }

    /// Seals a notice for each device of the final key `key_id` that `previous_roster` lacks and
    /// that no new key invites.
    pub(super) fn finish(
        mut self,
        key_id: EventId,
        previous_roster: &[RosterEntry],
    ) -> Result<Authored, AuthorError> {
        let notice = Notice::Invitation { group: self.group.id, key_id };
        for entry in self.group.get_current_view().iter_roster() {
            let is_new =
                previous_roster.binary_search_by_key(&entry.author, |old| old.author).is_err();
            if is_new
                && entry.author != self.local.to_author()
                && !self.invitees.contains(&entry.author)
            {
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

pub(super) fn encode_body(local: LocalDevice, operation: Operation) -> Zeroizing<Vec<u8>> {
    Zeroizing::new(codec::encode(&ControlBody { author: local.to_author(), operation }))
}

pub(super) fn seal_control(
    header: &Header,
    control_key: &ControlKey,
    local: LocalDevice,
    body: &[u8],
) -> Result<Envelope, AuthorError> {
    Ok(cipher::seal(header, control_key.as_bytes(), local.secrets.signing_key(), body)?)
}
