//! A device that a reset reactivates has missed every key since its exclusion, so its view can have
//! members who were removed since. It stays pending until another device has admitted it again, or
//! until relays have shown that it can open everything.

use hoska_group::{Author, Group, MAX_SHARED_KEYS, Notice, SharedKey, UserLog};
use hoska_wire::{EventId, Topic, codec};

use crate::events::ConditionKind;
use crate::events::records::parse_intact;
use crate::groups::unopened_events;
use crate::rows::query_decoded;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_store::decode;

impl Transaction<'_> {
    /// Keeps the verified `log` if it is the own user's and may exclude this device. It can arrive
    /// after the reset that supersedes it.
    pub fn record_excluding_log(&mut self, log: &UserLog) -> Result<(), Error> {
        let Some(own) = self.get_author().filter(|own| own.user == log.user_id()) else {
            return Ok(());
        };
        if !log.has_exclusions() || log.is_live(own.device) {
            return Ok(());
        }
        let generation = log.generation().to_be_bytes();
        let query = "SELECT log FROM excluding_logs WHERE generation = ?";
        let merged = match query_decoded::<UserLog>(&self.gate, query, [generation])? {
            Some(mut known) => match known.merge(log) {
                Ok(true) => known,
                Err(_) if known.iter_revoked_devices().all(|id| id != own.device) => log.clone(),
                _ => return Ok(()),
            },
            None => log.clone(),
        };
        let replace = "REPLACE INTO excluding_logs VALUES (?, ?)";
        self.gate.execute(replace, (generation, codec::encode(&merged)))?;
        self.changed_groups.extend(self.groups.list_live_groups()?);
        Ok(())
    }

    /// Returns true if `own` is live in `group` only because it cannot open its exclusion.
    pub(crate) fn has_stale_view(&mut self, group: &Group, own: Author) -> Result<bool, Error> {
        // Nobody could admit this device, and what it seals has no other reader.
        if group.get_current_view().members.len() == 1 {
            return Ok(false);
        }
        let member = group.get_current_view().find_member(own.user);
        let generation = member.map_or(0, |member| member.log.generation());
        let query = "SELECT log FROM excluding_logs";
        for bytes in self.gate.query_all(query, [], |row| row.get::<_, Vec<u8>>(0))? {
            let log: UserLog = decode(&bytes)?;
            // The admitting key may be that of a member whose removal this device cannot open. A key of
            // its own shows nothing, and its decisions would omit the additions that it cannot open.
            if group.lacks_exclusion(own, &log)
                && (generation <= log.generation()
                    || self.may_lack_exclusion(group)?
                    || (!group.is_admitted_by_other_device(own)
                        && unopened_events::has_guaranteed_key(&self.gate, group.id())?))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns true if a reset has reactivated `own`, no other member could admit it, and no unopened key
    /// hides an exclusion.
    pub(crate) fn is_sole_member_reactivated(
        &mut self,
        group: &Group,
        own: Author,
    ) -> Result<bool, Error> {
        Ok(group.get_current_view().members.len() == 1
            && self.lacks_reactivation(group, own)?
            && !self.may_lack_exclusion(group)?)
    }

    /// Returns true if this device is pending and holds no key that it cannot open. Its view is then
    /// current once it is synced with relays, so it can carry its own reset.
    pub(crate) fn can_readmit_itself(&mut self, group: &Group) -> Result<bool, Error> {
        let Some(own) = self.get_author() else { return Ok(false) };
        Ok(self.groups.is_pending_in(group.id())?
            && self.lacks_reactivation(group, own)?
            && !self.may_lack_exclusion(group)?
            && !unopened_events::has_guaranteed_key(&self.gate, group.id())?)
    }

    /// Returns true if `group` has had `own`, has its user as a member, and lacks that user's last reset.
    fn lacks_reactivation(&mut self, group: &Group, own: Author) -> Result<bool, Error> {
        let generation = self.get_signer()?.contact.log.generation();
        let member = group.get_current_view().find_member(own.user);
        Ok(member.is_some_and(|member| member.log.generation() < generation)
            && group.list_linked_devices(own.user).iter().any(|device| device.id == own.device))
    }

    fn may_lack_exclusion(&mut self, group: &Group) -> Result<bool, Error> {
        Ok(!self.list_blocking_events(group.id())?.is_empty()
            || !self.list_unsigned_keys(group)?.is_empty())
    }

    /// Lists the keys without an author proof that the device holds and cannot open. Any of them may
    /// hide a removal, except a damaged copy of an applied one. Only the holder of a control key can
    /// reproduce its commitment or its ciphertext in a valid event, so no other key counts as a copy.
    pub fn list_unsigned_keys(&mut self, group: &Group) -> Result<Vec<EventId>, Error> {
        let mut unopened = Vec::new();
        for id in self.gate.list_condition_kind_roots(group.id(), ConditionKind::CONTROL_KEY)? {
            if self.records.find_envelope(id)?.is_none_or(|key| !key.header().has_proof()) {
                unopened.push((id, self.find_key_digests(id)?));
            }
        }
        for id in group.list_keys().into_iter().rev() {
            if unopened.is_empty() {
                break;
            }
            if let Some(applied) = self.find_key_digests(id)? {
                unopened.retain(|(_, digests)| {
                    digests.is_none_or(|it| it.0 != applied.0 && it.1 != applied.1)
                });
            }
        }
        Ok(unopened.into_iter().map(|(id, _)| id).collect())
    }

    /// Returns the control commitment and the hash of the ciphertext of the stored key event `id`.
    fn find_key_digests(&self, id: EventId) -> Result<Option<([u8; 32], blake3::Hash)>, Error> {
        let envelope = self.gate.find_payload(id)?.and_then(|payload| parse_intact(id, payload));
        Ok(envelope.and_then(|it| {
            Some((it.key_seal()?.control_commitment, blake3::hash(it.ciphertext())))
        }))
    }

    /// If a reset has excluded this device or its user is no member, sends the control keys of the heads
    /// of `group` to the former devices of the group that the reset keeps. No other device may do so.
    pub(crate) fn share_keys_with_reactivated_siblings(
        &mut self,
        group: &Group,
    ) -> Result<(), Error> {
        let signer = self.get_signer()?;
        let log = &signer.contact.log;
        let is_member = group.get_current_view().find_member(log.user_id()).is_some();
        if (is_member && !self.memory.is_revoked())
            || group
                .get_user_log(log.user_id())
                .is_none_or(|it| it.generation() >= log.generation())
        {
            return Ok(());
        }
        let views = self.list_head_key_views(group)?;
        let devices = group.list_linked_devices(log.user_id()).into_iter();
        for device in devices.filter(|it| log.is_live(it.id) && it.id != signer.secrets.id()) {
            let (sibling, mut keys) =
                (Author { user: log.user_id(), device: device.id }, Vec::new());
            for key in views.iter().filter(|key| key.view.find_index(sibling).is_none()) {
                let insert = "INSERT OR IGNORE INTO notified_devices VALUES (?, ?)";
                if let Some(control_key) = group.get_control_key(key.id)
                    && self.gate.execute(insert, (device.id.0, key.id.0))? > 0
                {
                    keys.push((key.id, SharedKey::Control(control_key.clone())));
                }
            }
            for keys in keys.chunks(MAX_SHARED_KEYS) {
                let notice = Notice::KeyShare { group: group.id(), keys: keys.to_vec() };
                self.send_notice(&device.keys, &notice)?;
            }
        }
        Ok(())
    }

    /// Evaluates the standing in `topic` again after a key that [`Self::has_stale_view`] may count.
    pub(crate) fn recheck_reactivation(&mut self, topic: Topic) -> Result<(), Error> {
        if self.gate.has_row("SELECT 1 FROM excluding_logs", [])? {
            self.changed_groups.insert(topic);
        }
        Ok(())
    }
}
