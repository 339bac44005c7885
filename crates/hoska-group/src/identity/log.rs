//! A user: a signed, mergeable DAG of device links and revocations.

mod sibling_keys;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curve25519_dalek::edwards::CompressedEdwardsY;
use hoska_wire::signature::{InvalidSignature, PublicKey, hash_for_signing};
use hoska_wire::{EventId, Topic, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::log_entry::{
    Action, Entry, EntryGraph, EntryId, Generation, Statement, compute_generation,
    discard_superseded,
};
use super::{
    DeviceId, DeviceKeys, DeviceSecrets, DeviceTable, GroupCutoff, LinkedDevice, RecoveryKey,
    UserId,
};
use crate::amendment::ExclusionId;
use crate::crypto::batch::SignatureBatch;

/// The most links and revocations in one serialized log.
pub const MAX_LOG_ENTRIES: usize = 256;
/// The most bytes in one serialized log, and in all logs that a device puts in one key event.
pub const MAX_LOG_SIZE: usize = 512 << 10;
/// The most live devices of one user. The wraps of a full group then fit in one envelope.
pub const MAX_LIVE_DEVICES: usize = 24;

const ENTRY_CONTEXT: &str = "hoska v1 log entry signature";
/// A longer batch needs more memory, and costs little less per signature.
const SIGNATURE_BATCH_LENGTH: usize = 256;

/// The links and revocations of one user's devices. Clones share their entries.
///
/// Deserialization checks every rule except the signatures, so that a store loads quickly. This
/// crate calls [`UserLog::verify`] on every log that arrives in a contact, notice or event.
#[derive(Clone, Debug)]
pub struct UserLog(Arc<EvaluatedLog>);

#[derive(Debug)]
struct EvaluatedLog {
    recovery_key: PublicKey,
    user_id: UserId,
    /// Parents precede their children.
    entries: Vec<(EntryId, Entry)>,
    /// Sorted by ID.
    devices: Vec<LinkedDevice>,
    /// That of the log's resets, or 0 if it has none.
    generation: Generation,
}

/// A device as one log links it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RevocationTarget {
    /// The device.
    pub device: DeviceId,
    /// Whether the recovery key links it. A revocation from a log without that link does not count
    /// in a log with it.
    pub has_recovery_link: bool,
}

/// The key that signs a new entry.
#[derive(Clone, Copy, Debug)]
pub enum LogSigner<'a> {
    /// A live device of the user.
    Device(&'a DeviceSecrets),
    /// The user's recovery key.
    Recovery(&'a RecoveryKey),
}

/// Why an entry cannot be part of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// The signer or the target of a revocation is unknown, void or revoked.
    #[error("device {0} is not a live device of this user")]
    NotLive(DeviceId),
    /// The device is live or revoked already.
    #[error("device {0} has already been linked to this user")]
    AlreadyLinked(DeviceId),
    /// A revocation names its own signer.
    #[error("a device cannot revoke itself; use a sibling device or the recovery key")]
    SelfRevocation,
    /// The recovery key or the other log belongs to another user.
    #[error("key or log belongs to user {0}, not to this user")]
    WrongUser(UserId),
    /// The log would exceed [`MAX_LOG_ENTRIES`].
    #[error("user log of {0} entries exceeds the limit of {MAX_LOG_ENTRIES}")]
    TooLong(usize),
    /// The log would exceed [`MAX_LOG_SIZE`].
    #[error("user log of {0} bytes exceeds the limit of {MAX_LOG_SIZE}")]
    TooLarge(usize),
    /// Either anyone or nobody could sign as the device.
    #[error("signing key of device {0} has small order or is not a curve point")]
    WeakKey(DeviceId),
    /// The user has [`MAX_LIVE_DEVICES`] already.
    #[error("user has {MAX_LIVE_DEVICES} live devices already; revoke one first")]
    TooManyDevices,
    /// A reset or recovery has a parent, a signing device or the generation 0, or an entry is older
    /// than the log's reset.
    #[error("user log has an invalid reset or recovery")]
    InvalidRoot,
    /// An entry is repeated or does not follow its parents.
    #[error("user log entries are repeated or out of causal order")]
    Unordered,
}

impl UserLog {
    /// Creates a user whose only device is `device`. Only [`Self::verify`] checks its keys.
    pub fn create(recovery_key: &RecoveryKey, device: DeviceKeys) -> Self {
        Self::from_root(recovery_key, Action::Link(device))
            .expect("the recovery key may link any device to an empty log")
    }

    /// Starts a log that adds `device` to whatever the user has, unless that has a reset of
    /// `generation` or higher. Use the time in seconds since 1970.
    pub fn recover(recovery_key: &RecoveryKey, device: DeviceKeys, generation: Generation) -> Self {
        Self::from_root(
            recovery_key,
            Action::Recover { generation: generation.max(1), keys: device },
        )
        .expect("the recovery key may link any device to an empty log")
    }

    /// Excludes every device but `kept`, whatever any device has done or does, and discards the
    /// history. Use the time in seconds since 1970 as `min_generation`, so that the reset also wins
    /// over the resets and recoveries that this log lacks.
    pub fn reset(
        &mut self,
        recovery_key: &RecoveryKey,
        kept: Vec<DeviceKeys>,
        min_generation: Generation,
    ) -> Result<(), LogError> {
        if recovery_key.user_id() != self.user_id() {
            return Err(LogError::WrongUser(recovery_key.user_id()));
        }
        let generation = min_generation.max(self.compute_next_generation());
        *self = Self::from_root(recovery_key, Action::Reset { generation, kept })?;
        Ok(())
    }

    /// Returns the lowest generation that outranks every reset and recovery in the log.
    pub fn compute_next_generation(&self) -> Generation {
        self.iter_actions().filter_map(Action::find_generation).max().unwrap_or(0).saturating_add(1)
    }

    /// Returns the generation of the log's reset, or 0.
    pub fn generation(&self) -> Generation {
        self.0.generation
    }

    /// Returns whether the log has a revocation or a reset.
    pub fn has_exclusions(&self) -> bool {
        self.iter_actions().any(Action::is_exclusion)
    }

    /// Returns whether the log has a critical entry that this release does not understand.
    pub fn is_unsupported(&self) -> bool {
        self.iter_actions()
            .any(|action| matches!(action, Action::Extension(extension) if extension.is_critical))
    }

    /// Returns whether merging `other`, a log of the same user, would change the devices or the
    /// generation.
    pub fn lacks_entries_of(&self, other: &Self) -> bool {
        other.generation() > self.generation() || self.to_union(other).devices() != self.devices()
    }

    /// Returns the user ID.
    pub fn user_id(&self) -> UserId {
        self.0.user_id
    }

    /// Returns the devices whose links are not void, revoked ones included, by ID.
    pub fn devices(&self) -> &[LinkedDevice] {
        &self.0.devices
    }

    /// Iterates over the devices that are linked and not revoked, by ID.
    ///
    /// Only concurrent links can exceed [`MAX_LIVE_DEVICES`]; the lowest IDs are then live.
    pub fn iter_live_devices(&self) -> impl Iterator<Item = &LinkedDevice> {
        self.devices().iter().filter(|device| !device.is_revoked).take(MAX_LIVE_DEVICES)
    }

    /// Iterates over the revoked devices that the log still has.
    pub fn iter_revoked_devices(&self) -> impl Iterator<Item = DeviceId> {
        self.devices().iter().filter(|device| device.is_revoked).map(|device| device.id)
    }

    /// Returns what a revocation of `device` in this log applies to.
    pub fn to_revocation_target(&self, device: DeviceId) -> RevocationTarget {
        let has_recovery_link = self.0.entries.iter().any(|(_, Entry { statement, .. })| {
            statement.signer.is_none()
                && matches!(statement.action,
                    Action::Link(keys) | Action::Recover { keys, .. } if keys.derive_id() == device)
        });
        RevocationTarget { device, has_recovery_link }
    }

    /// Returns one of `targets` that this log does not revoke, although its union with `other`
    /// links it. Only the missing revocation could tell which of that device's links are void.
    pub fn find_missing_revocation(
        &self,
        other: &Self,
        targets: &[RevocationTarget],
    ) -> Option<DeviceId> {
        let union = self.to_union(other);
        let is_missing = |&&RevocationTarget { device, has_recovery_link }: &&RevocationTarget| {
            union.find_device(device).is_some()
                && (has_recovery_link || !union.to_revocation_target(device).has_recovery_link)
                && self.iter_revoked_devices().all(|revoked| revoked != device)
        };
        targets.iter().find(is_missing).map(|target| target.device)
    }

    /// Returns a device whose link is not void.
    pub fn find_device(&self, id: DeviceId) -> Option<&LinkedDevice> {
        let index = self.devices().binary_search_by_key(&id, |device| device.id).ok()?;
        Some(&self.devices()[index])
    }

    /// Returns the keys of `device` if it is among [`Self::iter_live_devices`].
    pub(crate) fn find_live_keys(&self, device: DeviceId) -> Option<DeviceKeys> {
        self.iter_live_devices().find(|live| live.id == device).map(|live| live.keys)
    }

    /// Returns true if `device` is among [`Self::iter_live_devices`].
    pub fn is_live(&self, device: DeviceId) -> bool {
        self.find_live_keys(device).is_some()
    }

    /// Links `device`.
    pub fn link_device(&mut self, signer: LogSigner, device: DeviceKeys) -> Result<(), LogError> {
        if self.iter_live_devices().count() == MAX_LIVE_DEVICES {
            return Err(LogError::TooManyDevices);
        }
        if is_weak_key(&device.signing_key) {
            return Err(LogError::WeakKey(device.derive_id()));
        }
        self.append_entry(signer, Action::Link(device))
    }

    /// Revokes `device`, and voids the links that it signs outside this log.
    pub fn revoke_device(&mut self, signer: LogSigner, device: DeviceId) -> Result<(), LogError> {
        self.append_entry(signer, Action::Revoke(device))
    }

    /// Revokes `device` as format version 1 did, and as a modified client still can.
    #[cfg(test)]
    pub(crate) fn revoke_with_cutoffs(
        &mut self,
        signer: LogSigner,
        device: DeviceId,
        mut cutoffs: Vec<GroupCutoff>,
    ) -> Result<(), LogError> {
        cutoffs.retain(|cutoff| !cutoff.heads.is_empty() || !cutoff.last_seen.is_empty());
        self.append_entry(signer, Action::RevokeWithCutoffs { device, cutoffs })
    }

    /// Appends an entry of a later release.
    #[cfg(test)]
    pub(crate) fn append_extension(&mut self, signer: LogSigner, extension: crate::Extension) {
        self.append_entry(signer, Action::Extension(extension)).unwrap();
    }

    /// Adds the entries of `other` and returns true if [`Self::lacks_entries_of`] does. Otherwise
    /// it adds nothing, so a revoked device cannot fill the log with void links.
    pub fn merge(&mut self, other: &Self) -> Result<bool, LogError> {
        if other.user_id() != self.user_id() {
            return Err(LogError::WrongUser(other.user_id()));
        }
        if !self.lacks_entries_of(other) {
            return Ok(false);
        }
        let union = self.to_union(other).prune_sibling_keys();
        union.check_limits()?;
        *self = union;
        Ok(true)
    }

    /// Checks the signature of every entry, and that only its owner can sign with each key.
    pub fn verify(&self) -> Result<(), InvalidSignature> {
        Self::verify_all([self])
    }

    /// Like [`Self::verify`] for each of `logs`, with batch verification across them.
    pub(crate) fn verify_all<'a>(
        logs: impl IntoIterator<Item = &'a Self>,
    ) -> Result<(), InvalidSignature> {
        let mut batch = SignatureBatch::default();
        for log in logs {
            log.queue_signatures(&mut batch)?;
            if batch.len() >= SIGNATURE_BATCH_LENGTH {
                std::mem::take(&mut batch).verify_all()?;
            }
        }
        batch.verify_all()
    }

    /// Adds the signature of every entry to `batch`, and fails for an unknown signer or a weak key.
    fn queue_signatures(&self, batch: &mut SignatureBatch) -> Result<(), InvalidSignature> {
        let mut signing_keys = BTreeMap::from([(None, self.0.recovery_key)]);
        for (id, Entry { statement, signature }) in &self.0.entries {
            let signing_key = signing_keys.get(&statement.signer).ok_or(InvalidSignature)?;
            batch.push(*signing_key, &hash_for_signing(ENTRY_CONTEXT, &[&id.0]), signature);
            for keys in statement.action.list_linked_keys() {
                signing_keys.insert(Some(keys.derive_id()), keys.signing_key);
            }
        }
        if signing_keys.values().any(is_weak_key) { Err(InvalidSignature) } else { Ok(()) }
    }

    /// Returns the log of only the first link of `device` and that entry's past.
    pub fn to_link_past(&self, device: DeviceId) -> Option<Self> {
        let links_device = |(_, entry): &&(EntryId, Entry)| {
            entry.statement.action.list_linked_keys().iter().any(|keys| keys.derive_id() == device)
        };
        let past = self.collect_past(self.0.entries.iter().find(links_device)?.0);
        let entries = self.0.entries.iter().filter(|(id, _)| past.contains(id));
        Self::from_entries(self.0.recovery_key, entries.map(|(_, entry)| entry.clone()).collect())
            .ok()
    }

    /// Lists the IDs of the revocations and resets that leave their cutoffs to each group.
    pub fn list_open_exclusion_ids(&self) -> Vec<ExclusionId> {
        self.iter_open_exclusions().map(|index| self.get_exclusion_id(index)).collect()
    }

    /// Returns `entry_id` and the entries that it follows.
    fn collect_past(&self, entry_id: EntryId) -> BTreeSet<EntryId> {
        let mut past = BTreeSet::from([entry_id]);
        for (id, entry) in self.0.entries.iter().rev() {
            if past.contains(id) {
                past.extend(&entry.statement.parents);
            }
        }
        past
    }

    pub(super) fn fits_first_format(&self) -> bool {
        self.iter_actions()
            .all(|action| matches!(action, Action::Link(_) | Action::RevokeWithCutoffs { .. }))
    }

    /// Returns the length of the encoding.
    pub(crate) fn compute_size(&self) -> usize {
        codec::encode(self).len()
    }

    /// Returns true if the log has a revocation or reset that `other` lacks and does not supersede.
    pub fn has_revocation_outside(&self, other: Option<&Self>) -> bool {
        let Some(other) = other else { return self.has_exclusions() };
        let (union, other_ids) = (other.to_union(self), other.collect_ids());
        let mut entries = union.0.entries.iter();
        entries.any(|(id, entry)| entry.statement.action.is_exclusion() && !other_ids.contains(id))
    }

    pub(crate) fn recovery_key(&self) -> &PublicKey {
        &self.0.recovery_key
    }

    pub(crate) fn build_device_table(&self) -> DeviceTable {
        EntryGraph::new(&self.0.entries).expect("a log is in causal order").build_device_table()
    }

    /// Returns the cutoffs for `group` of the entry at `index`, or `None` if it leaves them open.
    pub(crate) fn find_cutoffs(
        &self,
        index: usize,
        group: Topic,
    ) -> Option<impl Iterator<Item = &GroupCutoff>> {
        match &self.0.entries[index].1.statement.action {
            Action::RevokeWithCutoffs { cutoffs, .. } => {
                Some(cutoffs.iter().filter(move |cutoff| cutoff.group == group))
            }
            _ => None,
        }
    }

    /// Iterates over the heads that the entry at `index` lists for `group`.
    pub(crate) fn iter_heads(&self, index: usize, group: Topic) -> impl Iterator<Item = &EventId> {
        self.find_cutoffs(index, group).into_iter().flatten().flat_map(|cutoff| &cutoff.heads)
    }

    /// Iterates over the heads that any entry lists for `group`.
    pub(crate) fn iter_all_heads(&self, group: Topic) -> impl Iterator<Item = &EventId> {
        (0..self.0.entries.len()).flat_map(move |index| self.iter_heads(index, group))
    }

    pub(crate) fn get_exclusion_id(&self, index: usize) -> ExclusionId {
        ExclusionId(self.0.entries[index].0.0)
    }

    pub(crate) fn is_reset(&self, index: usize) -> bool {
        matches!(self.0.entries[index].1.statement.action, Action::Reset { .. })
    }

    /// Iterates over the indices of the resets, and of the revocations without cutoffs.
    pub(crate) fn iter_open_exclusions(&self) -> impl Iterator<Item = usize> {
        let is_open = |action: &Action| matches!(action, Action::Revoke(_) | Action::Reset { .. });
        self.iter_actions()
            .enumerate()
            .filter_map(move |(index, action)| is_open(action).then_some(index))
    }

    /// Lists the entries that exclude `device`, judged by the links that `is_counted` selects. The
    /// flag is true for a revocation of `device` itself. `table` must be this log's.
    pub(crate) fn list_exclusions(
        &self,
        table: &DeviceTable,
        device: DeviceId,
        is_counted: impl Fn(usize) -> bool,
    ) -> Vec<(usize, bool)> {
        if !table.has_link(device, &is_counted) {
            let resets = (0..self.0.entries.len()).filter(|&index| self.is_reset(index));
            return resets.map(|index| (index, false)).collect();
        }
        let exclusions = table.list_exclusions(device, is_counted).into_iter();
        exclusions.map(|(revocation, is_direct)| (revocation.index, is_direct)).collect()
    }

    /// Returns true if `other` has the entry at `index`.
    pub(crate) fn is_entry_in(&self, index: usize, other: &Self) -> bool {
        other.0.entries.iter().any(|(id, _)| *id == self.0.entries[index].0)
    }

    /// Returns the log with the entries of both logs, which must be of the same user. It can exceed
    /// the limits of an encoded log.
    pub fn to_union(&self, other: &Self) -> Self {
        let known_ids = self.collect_ids();
        let added: Vec<_> =
            other.0.entries.iter().filter(|(id, _)| !known_ids.contains(id)).collect();
        if added.is_empty() {
            return self.clone();
        }
        if known_ids.len() + added.len() == other.0.entries.len() {
            return other.clone();
        }
        let mut entries: Vec<_> = self.0.entries.iter().chain(added).cloned().collect();
        discard_superseded(&mut entries);
        let devices =
            EntryGraph::new(&entries).expect("both logs are in causal order").list_devices();
        let generation = self.generation().max(other.generation());
        Self(Arc::new(EvaluatedLog { entries, devices, generation, ..*self.0 }))
    }

    fn iter_actions(&self) -> impl Iterator<Item = &Action> {
        self.0.entries.iter().map(|(_, entry)| &entry.statement.action)
    }

    fn collect_ids(&self) -> BTreeSet<EntryId> {
        self.0.entries.iter().map(|(id, _)| *id).collect()
    }

    fn from_root(recovery_key: &RecoveryKey, action: Action) -> Result<Self, LogError> {
        let mut log = Self::from_entries(recovery_key.0.public_key(), Vec::new())?;
        log.append_entry(LogSigner::Recovery(recovery_key), action)?;
        Ok(log)
    }

    fn append_entry(&mut self, signer: LogSigner, action: Action) -> Result<(), LogError> {
        let (signer, signing_key) = match signer {
            LogSigner::Device(secrets) => (Some(secrets.id()), secrets.signing_key()),
            LogSigner::Recovery(key) if key.user_id() == self.user_id() => (None, &key.0),
            LogSigner::Recovery(key) => return Err(LogError::WrongUser(key.user_id())),
        };
        let mut heads = self.collect_ids();
        for parent in self.0.entries.iter().flat_map(|(_, entry)| &entry.statement.parents) {
            heads.remove(parent);
        }
        let statement = Statement { parents: heads.into_iter().collect(), signer, action };
        let signature = signing_key.sign(ENTRY_CONTEXT, &[&statement.derive_id(self.user_id()).0]);
        let entries = self.0.entries.iter().map(|(_, entry)| entry.clone());
        let entries = entries.chain([Entry { statement, signature }]).collect();
        *self = Self::from_entries(self.0.recovery_key, entries)?;
        Ok(())
    }

    fn from_entries(recovery_key: PublicKey, entries: Vec<Entry>) -> Result<Self, LogError> {
        check_length(entries.len())?;
        let user_id = UserId::from_recovery_key(&recovery_key);
        let mut entries: Vec<_> =
            entries.into_iter().map(|entry| (entry.statement.derive_id(user_id), entry)).collect();
        entries.shrink_to_fit();
        let entry_count = entries.len();
        discard_superseded(&mut entries);
        if entries.len() != entry_count {
            return Err(LogError::InvalidRoot);
        }
        let graph = EntryGraph::new(&entries)?;
        graph.validate()?;
        let (devices, generation) = (graph.list_devices(), compute_generation(&entries));
        let log =
            Self(Arc::new(EvaluatedLog { recovery_key, user_id, entries, devices, generation }));
        log.check_limits()?;
        Ok(log)
    }

    /// Fails if the log's encoding could not be decoded, which only [`Self::to_union`] can cause.
    pub(crate) fn check_limits(&self) -> Result<(), LogError> {
        check_length(self.0.entries.len())?;
        let size = self.compute_size();
        if size > MAX_LOG_SIZE { Err(LogError::TooLarge(size)) } else { Ok(()) }
    }
}

/// ZIP-215 accepts a signature that anyone can make for a key of small order.
fn is_weak_key(key: &PublicKey) -> bool {
    CompressedEdwardsY(key.0).decompress().is_none_or(|point| point.is_small_order())
}

fn check_length(entry_count: usize) -> Result<(), LogError> {
    if entry_count > MAX_LOG_ENTRIES { Err(LogError::TooLong(entry_count)) } else { Ok(()) }
}

/// Logs are equal if they have the same entries, in whichever order they were merged.
impl PartialEq for UserLog {
    fn eq(&self, other: &Self) -> bool {
        self.user_id() == other.user_id() && self.collect_ids() == other.collect_ids()
    }
}

impl Eq for UserLog {}

impl Serialize for UserLog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entries: Vec<&Entry> = self.0.entries.iter().map(|(_, entry)| entry).collect();
        (self.0.recovery_key, entries).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for UserLog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (recovery_key, entries) = Deserialize::deserialize(deserializer)?;
        Self::from_entries(recovery_key, entries).map_err(de::Error::custom)
    }
}
