//! How a device that starts from the recovery key finds its user's groups, and enters them.
//!
//! Whoever grants a user leaves the group's ID and a control key in that user's recovery inbox. The
//! secret that opens it is as strong as the recovery key, so a device erases it after one sync.

use hoska_group::{
    DeviceSecrets, Group, MAX_LIVE_DEVICES, Notice, RecoveryInbox, RecoveryKey, RevocationInbox,
    SharedKey, UserLog,
};
use hoska_wire::{Envelope, Topic};
use rand::rngs::StdRng;
use zeroize::Zeroizing;

use crate::transaction::Transaction;
use crate::{Engine, parse_recovery_key};
use hoska_base::Error;
use hoska_sync::Precondition;

impl Engine {
    /// Returns the lookup of the resets that a recovery with `recovery_key` must follow.
    pub fn prepare_recovery(&self, recovery_key: &str) -> Result<Precondition, Error> {
        let keys = self.memory.secrets.public_keys();
        let log = UserLog::create(&parse_recovery_key(recovery_key)?, keys);
        Ok(Precondition::Lookups(vec![RevocationInbox::new(&log)]))
    }

    /// Returns what lookups have found of the log of the user that owns `recovery_key`.
    pub fn find_user_log(&mut self, recovery_key: &str) -> Result<Option<UserLog>, Error> {
        let user = parse_recovery_key(recovery_key)?.user_id();
        self.transact(|transaction| transaction.user_logs.find_revoking_log(user))
    }
}

/// Generates the secrets of a recovered device. The lowest IDs are live, so it takes one above those of
/// `full_log`. The attempts are bounded, or a stolen device could link an ID that blocks every recovery.
pub(crate) fn generate_secrets(full_log: Option<&UserLog>, rng: &mut StdRng) -> DeviceSecrets {
    const MAX_ATTEMPT_COUNT: usize = 1 << 18;
    let max_live_id = full_log.and_then(|log| Some(log.iter_live_devices().last()?.id));
    let mut candidates = (0..MAX_ATTEMPT_COUNT).map(|_| DeviceSecrets::generate(rng));
    let secrets = candidates.find(|secrets| Some(secrets.id()) > max_live_id);
    secrets.unwrap_or_else(|| DeviceSecrets::generate(rng))
}

/// Describes the devices of `log` that nobody has revoked and that exceed the limit.
pub(crate) fn describe_excess_devices(log: &UserLog) -> Option<String> {
    let devices = log.devices().iter().filter(|device| !device.is_revoked);
    let ids = Vec::from_iter(devices.skip(MAX_LIVE_DEVICES).map(|device| device.id.to_string()));
    (!ids.is_empty()).then(|| {
        format!(
            "the user has more than {MAX_LIVE_DEVICES} devices, so {} cannot read or send; revoke \
             another device, or reset",
            ids.join(", ")
        )
    })
}

impl Transaction<'_> {
    /// Lets a later recovery of the user of `log` open `group` up to its newest key.
    pub fn record_in_recovery_inbox(&mut self, group: &Group, log: &UserLog) -> Result<(), Error> {
        let key =
            group.list_keys().pop().and_then(|id| Some((id, group.get_control_key(id)?.clone())));
        let (Some(recipient), Some((key_id, control_key))) = (RecoveryInbox::derive_keys(log), key)
        else {
            return Ok(());
        };
        let keys = vec![(key_id, SharedKey::Control(control_key))];
        self.send_notice(&recipient, &Notice::KeyShare { group: group.id(), keys })
    }

    /// Lets a later recovery or reset of this user open the removal that this device has just authored.
    /// That device would otherwise wait for another holder of the key.
    pub fn record_own_removal_for_recovery(&mut self, topic: Topic) -> Result<(), Error> {
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        self.record_in_recovery_inbox(&group, &signer.contact.log)
    }

    /// Records a migrated group in the user's own recovery inbox, once. An admin does so for every
    /// member, whose devices may be lost before their upgrade, or join only after it.
    pub fn record_migrated_group(&mut self, topic: Topic) -> Result<(), Error> {
        if self.memory.is_synced(topic) && self.groups.take_recovery_entry_flag(topic)? {
            let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
            self.record_in_recovery_inbox(&group, &signer.contact.log)?;
            let user = signer.contact.log.user_id();
            if group.is_admin(user) {
                let view = group.get_current_view();
                for member in view.members.iter().filter(|member| member.user != user) {
                    self.record_in_recovery_inbox(&group, &member.log)?;
                    // Its grant has left no entry in the sibling inbox, and has had no second lookup.
                    self.withhold_sibling_entry(topic, &group.build_contact("", &member.log).log)?;
                    let inbox = RevocationInbox::new(&member.log);
                    self.request_lookup(topic, &inbox)?;
                }
            }
        }
        Ok(())
    }

    /// Starts to read the recovery inbox.
    pub fn start_recovery(&mut self, recovery_key: &RecoveryKey) -> Result<(), Error> {
        self.gate.execute("DELETE FROM recovery_secret", [])?;
        self.gate.execute(
            "INSERT INTO recovery_secret VALUES (?)",
            [*recovery_key.to_agreement_secret()],
        )?;
        self.load_recovery_inbox()?;
        // Some entries may have arrived in a file before the device had the secret.
        let Some(topic) = self.memory.recovery_inbox.as_ref().map(RecoveryInbox::topic) else {
            return Ok(());
        };
        self.list_notices(topic)?.iter().try_for_each(|notice| self.read_recovery_notice(notice))
    }

    pub fn load_recovery_inbox(&mut self) -> Result<(), Error> {
        let secret =
            self.gate.query_optional("SELECT secret FROM recovery_secret", [], |row| row.get(0))?;
        let Some(secret) = secret.map(Zeroizing::new) else { return Ok(()) };
        self.memory.recovery_inbox = RecoveryInbox::new(&self.get_signer()?.contact.log, &secret);
        self.memory.changes.has_new_interests = true;
        Ok(())
    }

    /// Follows the entry in `envelope`, if it is in the recovery inbox that this device reads.
    pub fn read_recovery_notice(&mut self, envelope: &Envelope) -> Result<(), Error> {
        let notice = self.memory.recovery_inbox.as_ref().and_then(|inbox| inbox.open(envelope));
        let Some(Notice::KeyShare { group, keys }) = notice else { return Ok(()) };
        keys.first().map_or(Ok(()), |(key_id, key)| {
            self.keyring.add_candidate(&mut self.gate, *key_id, key)?;
            self.invitations.open_invitation(
                &mut self.gate,
                &mut self.memory.changes,
                group,
                *key_id,
            )
        })
    }

    /// Erases the secret. Call it when two paths have confirmed the recovery inbox.
    pub fn finish_recovery(&mut self) -> Result<(), Error> {
        // An update of the same length overwrites the row, which a deletion would leave in its page.
        self.gate.execute("UPDATE recovery_secret SET secret = zeroblob(32)", [])?;
        self.gate.execute("DELETE FROM recovery_secret", [])?;
        self.memory.recovery_inbox = None;
        self.memory.has_erased_secret = true;
        self.memory.changes.has_new_interests = true;
        Ok(())
    }
}
