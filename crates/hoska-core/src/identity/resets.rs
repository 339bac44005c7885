//! Resetting the user's devices, and repeating the exclusions that another generation discards.

use hoska_group::{DeviceId, DeviceKeys, LogSigner, RecoveryKey, RevocationInbox, UserLog};
use hoska_wire::codec;
use zeroize::Zeroizing;

use crate::rows::query_decoded;
use crate::transaction::Transaction;
use crate::{Engine, parse_recovery_key};
use hoska_base::Error;
use hoska_sync::store::LookupOutcome;

const RESTORED_STORE: &str = "this store was restored from a backup, so a reset would keep every \
    other copy of it; start a new device with `hoska init --recover` and reset there";
const EXCLUDED_BY_RESET: &str = "a reset has excluded this device. If it was recovered or reset \
    after that, one of the clocks was wrong; while connected, recover again or reset here";

impl Engine {
    /// Excludes every device of the user but this one and `kept`, whatever a stolen device has done
    /// or does. It also shrinks the user's contact to those devices.
    ///
    /// It must outrank every earlier use of the recovery key, so the device stores that key until it
    /// has looked up the user's logs, and repeats the reset if necessary. A store that was restored
    /// from a backup refuses, because the lost device has the same keys.
    pub fn reset_devices(&mut self, recovery_key: &str, kept: &[DeviceId]) -> Result<(), Error> {
        let recovery_key = parse_recovery_key(recovery_key)?;
        self.transact(|transaction| {
            if transaction.gate.has_row("SELECT 1 FROM restorations", [])? {
                return Err(Error::NotPermitted(RESTORED_STORE.into()));
            }
            let signer = transaction.get_signer()?;
            let log = &signer.contact.log;
            let mut keys = vec![signer.secrets.public_keys()];
            for &id in kept {
                let device =
                    log.find_device(id).ok_or_else(|| Error::from_unknown_id("device", id))?;
                keys.extend((!keys.contains(&device.keys)).then_some(device.keys));
                transaction.gate.execute("DELETE FROM own_revocations WHERE device = ?", [id.0])?;
            }
            // Another reset may outrank this one and keep these devices.
            for device in log.iter_live_devices().filter(|device| !keys.contains(&device.keys)) {
                transaction.track_revocation(device.id)?;
            }
            transaction.gate.execute("DELETE FROM unexcluded_devices", [])?;
            transaction.publish_reset(&recovery_key, keys)?;
            transaction.track_reset(&recovery_key)?;
            // Some groups may have only the excluded devices.
            transaction.start_recovery(&recovery_key)
        })
    }
}

impl Transaction<'_> {
    /// Records that another device may have the keys of this store.
    pub fn record_restoration(&mut self) -> Result<(), Error> {
        self.gate.execute("INSERT OR IGNORE INTO restorations VALUES (1, NULL)", [])?;
        self.forget_reset()
    }

    /// Records a revocation by this device, and starts a lookup of the user's logs.
    pub(crate) fn track_revocation(&mut self, device: DeviceId) -> Result<(), Error> {
        let row = (device.0, self.memory.environment.get_unix_seconds());
        self.gate.execute("REPLACE INTO own_revocations VALUES (?, ?, 0)", row)?;
        self.memory.changes.has_unchecked_grants = true;
        self.track_log_binding(Some(device))
    }

    /// Revokes again, once, each device that a reset keeps although this device has revoked it since.
    /// A reset is the earlier one if it was already published, or if the clocks say so.
    pub fn repeat_revocations(&mut self) -> Result<(), Error> {
        let signer = self.get_signer()?;
        let (mut log, mut has_changed) = (signer.contact.log.clone(), false);
        let query = "SELECT device, unix_seconds, is_checked FROM own_revocations";
        let rows: Vec<([u8; 32], u64, bool)> =
            self.gate.query_all(query, [], |row| row.try_into())?;
        for (device, unix_seconds, is_checked) in rows {
            if log.is_live(DeviceId(device)) {
                self.gate.execute("DELETE FROM own_revocations WHERE device = ?", [device])?;
                let signer = LogSigner::Device(&signer.secrets);
                // It fails if this device is not live either, or if the log is full.
                if (!is_checked || unix_seconds > log.generation())
                    && log.revoke_device(signer, DeviceId(device)).is_ok()
                {
                    self.track_log_binding(Some(DeviceId(device)))?;
                    has_changed = true;
                }
            }
        }
        if has_changed { self.publish_exclusion(log) } else { Ok(()) }
    }

    /// Returns the user's own inbox if a revocation or reset awaits its lookup.
    pub(crate) fn find_unchecked_inbox(&self) -> Result<Option<RevocationInbox>, Error> {
        let query = "SELECT 1 FROM unchecked_reset
                     UNION ALL SELECT 1 FROM own_revocations WHERE NOT is_checked";
        let contact = self.memory.contact.as_ref();
        let is_unchecked = self.gate.has_row(query, [])?;
        Ok(contact.filter(|_| is_unchecked).map(|contact| RevocationInbox::new(&contact.log)))
    }

    /// Stores a `log` from a lookup. A sibling's exclusion binds this device at once. Its own waits
    /// for the end of the lookup, which may repeat a reset.
    pub fn record_found_log(&mut self, log: &UserLog) -> Result<(), Error> {
        self.record_log(log)?;
        let Some(own) = self.memory.contact.clone() else { return Ok(()) };
        let mut merged = own.log.clone();
        if merged.merge(log) == Ok(true)
            && merged.is_live(self.memory.secrets.id())
            && merged.has_revocation_outside(Some(&own.log))
        {
            self.merge_own_log(log)?;
        }
        Ok(())
    }

    /// Acts on what a lookup of the user's own logs has found.
    pub(crate) fn finish_own_lookup(&mut self, outcome: LookupOutcome) -> Result<(), Error> {
        self.check_reset(outcome)?;
        if let Some(known) = self.user_logs.find_revoking_log(self.get_user_id()?)? {
            self.merge_own_log(&known)?;
            self.update_changed_groups()?;
        }
        if outcome == LookupOutcome::Complete {
            self.gate
                .execute("UPDATE own_revocations SET is_checked = 1 WHERE NOT is_checked", [])?;
        }
        Ok(())
    }

    /// Repeats the unchecked reset if the lookup of the user's logs has found a higher generation.
    fn check_reset(&mut self, outcome: LookupOutcome) -> Result<(), Error> {
        let Some(reset_log) = self.find_reset_log()? else { return Ok(()) };
        let own = self.get_signer()?.contact.log.clone();
        let logs = Vec::from_iter(
            self.user_logs.find_revoking_log(own.user_id())?.into_iter().chain([own]),
        );
        let is_outranked =
            |log: &UserLog| log.compute_next_generation() > reset_log.compute_next_generation();
        // A reset or recovery that is not from the future may be the owner's response to this device's loss.
        let now = self.memory.environment.get_unix_seconds();
        let generation =
            logs.iter().map(|log| log.compute_next_generation() - 1).max().unwrap_or(0);
        let is_superseded = generation > reset_log.generation() && generation <= now;
        if logs.iter().any(is_outranked) && !is_superseded {
            let query = "SELECT recovery_key FROM reset_secret";
            let text = self.gate.query_optional(query, [], |row| row.get::<_, String>(0))?;
            let recovery_key = parse_recovery_key(&Zeroizing::new(text.unwrap_or_default()))?;
            let keys = reset_log.iter_live_devices().map(|device| device.keys).collect();
            self.publish_reset(&recovery_key, keys)?;
        } else if is_superseded {
            let devices = logs.iter().flat_map(UserLog::iter_live_devices);
            for device in devices.filter(|device| !reset_log.is_live(device.id)) {
                let insert = "INSERT OR IGNORE INTO unexcluded_devices VALUES (?)";
                self.gate.execute(insert, [device.id.0])?;
            }
        }
        if outcome == LookupOutcome::Complete { self.forget_reset() } else { Ok(()) }
    }

    /// Describes a result that a wrong clock may have caused. Only the user knows the true order.
    pub fn describe_reset_conflict(&self) -> Result<Option<String>, Error> {
        let Some(log) = self.memory.contact.as_ref().map(|own| &own.log) else { return Ok(None) };
        if log.generation() > 0 && log.find_device(self.memory.secrets.id()).is_none() {
            return Ok(Some(EXCLUDED_BY_RESET.to_owned()));
        }
        let query = "SELECT device FROM unexcluded_devices";
        let ids = self.gate.query_all(query, [], |row| row.get(0).map(DeviceId))?.into_iter();
        let ids = Vec::from_iter(ids.filter(|&id| log.is_live(id)).map(|id| id.to_string()));
        Ok((!ids.is_empty()).then(|| {
            format!(
                "the reset on this device has NOT excluded {}, because another reset or a recovery \
                 has a later time, possibly from a wrong clock; check the devices and reset again",
                ids.join(", ")
            )
        }))
    }

    /// Keeps the devices of a repeated reset in step with this device's links and revocations.
    pub(crate) fn update_reset_log(&mut self, log: &UserLog) -> Result<(), Error> {
        self.gate.execute("UPDATE unchecked_reset SET log = ?", [codec::encode(log)])?;
        Ok(())
    }

    fn find_reset_log(&self) -> Result<Option<UserLog>, Error> {
        query_decoded(&self.gate, "SELECT log FROM unchecked_reset", [])
    }

    fn publish_reset(
        &mut self,
        recovery_key: &RecoveryKey,
        kept: Vec<DeviceKeys>,
    ) -> Result<(), Error> {
        let mut log = self.get_signer()?.contact.log.clone();
        // A lookup may have found a recovery or reset from a clock that is ahead of this one.
        let known = self.user_logs.find_revoking_log(log.user_id())?;
        let generation = (self.memory.environment.get_unix_seconds())
            .max(known.map_or(0, |known| known.compute_next_generation()));
        log.reset(recovery_key, kept, generation)
            .map_err(|error| Error::from_argument("recovery_key", error))?;
        self.track_log_binding(None)?;
        self.publish_exclusion(log)
    }

    /// Starts the lookup. Until it ends, drafts wait, because they could be sealed for a lost device.
    fn track_reset(&mut self, recovery_key: &RecoveryKey) -> Result<(), Error> {
        self.forget_reset()?;
        let log = self.get_signer()?.contact.log.clone();
        let text = Zeroizing::new(recovery_key.to_text());
        self.gate.execute("INSERT INTO reset_secret VALUES (?)", [text.as_str()])?;
        self.gate.execute("INSERT INTO unchecked_reset VALUES (?)", [codec::encode(&log)])?;
        self.memory.changes.has_unchecked_grants = true;
        let inbox = RevocationInbox::new(&log);
        let topics = self.groups.list_live_groups()?;
        topics.into_iter().try_for_each(|topic| self.track_grant(topic, &inbox, None))
    }

    fn forget_reset(&mut self) -> Result<(), Error> {
        // An update of the same length overwrites the row, which a deletion would leave in its page.
        let erase =
            "UPDATE reset_secret SET recovery_key = printf('%*s', length(recovery_key), '')";
        self.memory.has_erased_secret |= self.gate.execute(erase, [])? > 0;
        for statement in ["DELETE FROM reset_secret", "DELETE FROM unchecked_reset"] {
            self.gate.execute(statement, [])?;
        }
        Ok(())
    }
}
