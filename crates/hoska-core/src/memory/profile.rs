//! The device's own keys and user, and their row in the table `profile`.

use std::collections::BTreeSet;
use std::sync::Arc;

use hoska_base::Error;
use hoska_gate::Tables;
use hoska_group::{
    Author, Contact, DeviceId, DeviceSecrets, LocalDevice, RecoveryInbox, SiblingInbox, UserId,
};
use hoska_store::decode;
use hoska_wire::{Network, Topic, codec};
use rusqlite::Connection;

/// The keys and the user of a linked device.
#[derive(Clone)]
pub struct Signer {
    pub secrets: DeviceSecrets,
    pub contact: Arc<Contact>,
}

impl Signer {
    pub fn as_local(&self) -> LocalDevice<'_> {
        LocalDevice { secrets: &self.secrets, log: &self.contact.log, defers_invitations: false }
    }
}

pub struct Profile {
    secrets: DeviceSecrets,
    /// The user's name and log, once the device is linked.
    contact: Option<Arc<Contact>>,
    /// Set while the device looks for its user's groups after a recovery.
    recovery_inbox: Option<RecoveryInbox>,
    /// Other users' devices that were sent the current version of the user's log, by group.
    log_delegates: BTreeSet<(Topic, DeviceId)>,
}

impl Profile {
    /// Writes the row of a new store.
    pub fn insert_row(
        connection: &Connection,
        secrets: &DeviceSecrets,
        contact: Option<&Contact>,
        network: &Network,
    ) -> rusqlite::Result<()> {
        let row = (codec::encode(secrets), codec::encode(&contact), codec::encode(network));
        connection.execute("INSERT INTO profile VALUES (?, ?, ?)", row).map(drop)
    }

    pub fn load(connection: &Connection) -> Result<(Self, Network), Error> {
        let (secrets, contact, network): (Vec<u8>, Vec<u8>, Vec<u8>) =
            connection.query_row("SELECT * FROM profile", [], |row| row.try_into())?;
        let (secrets, contact) = (decode(&secrets)?, decode::<Option<_>>(&contact)?.map(Arc::new));
        let profile =
            Self { secrets, contact, recovery_inbox: None, log_delegates: BTreeSet::new() };
        Ok((profile, decode(&network)?))
    }

    pub fn store_network(tables: &Tables<'_>, network: &Network) -> Result<(), Error> {
        Ok(tables.execute("UPDATE profile SET network = ?", [codec::encode(network)]).map(drop)?)
    }

    /// Stores `contact`, and returns the previous one.
    pub fn replace_contact(
        &mut self,
        tables: &Tables<'_>,
        contact: Contact,
    ) -> Result<Option<Arc<Contact>>, Error> {
        debug_assert!(
            self.get_author().is_none_or(|own| own.user == contact.log.user_id()),
            "a linked device has changed its user"
        );
        tables.execute("UPDATE profile SET contact = ?", [codec::encode(&Some(&contact))])?;
        self.log_delegates.clear();
        Ok(self.contact.replace(Arc::new(contact)))
    }

    /// Takes the result of [`Self::clone_contact`] from before a transaction that was rolled back.
    pub fn restore_contact(&mut self, contact: Option<Arc<Contact>>) {
        self.contact = contact;
    }

    pub fn get_secrets(&self) -> &DeviceSecrets {
        &self.secrets
    }

    pub fn get_device_id(&self) -> DeviceId {
        self.secrets.id()
    }

    pub fn get_inbox(&self) -> Topic {
        self.secrets.id().derive_inbox_topic()
    }

    pub fn find_contact(&self) -> Option<&Contact> {
        self.contact.as_deref()
    }

    pub fn clone_contact(&self) -> Option<Arc<Contact>> {
        self.contact.clone()
    }

    pub fn get_author(&self) -> Option<Author> {
        let user = self.contact.as_ref()?.log.user_id();
        Some(Author { user, device: self.secrets.id() })
    }

    pub fn get_user_id(&self) -> Result<UserId, Error> {
        Ok(self.get_author().ok_or(Error::NotLinked)?.user)
    }

    pub fn get_signer(&self) -> Result<Signer, Error> {
        let contact = self.contact.clone().ok_or(Error::NotLinked)?;
        Ok(Signer { secrets: self.secrets.clone(), contact })
    }

    pub fn is_revoked(&self) -> bool {
        self.contact.as_ref().is_some_and(|contact| !contact.log.is_live(self.secrets.id()))
    }

    /// Returns true if the user's own log excludes `author`, which an older view may have as live.
    pub fn is_excluded_sibling(&self, author: Author) -> bool {
        let log = self.contact.as_ref().map(|contact| &contact.log);
        log.is_some_and(|log| log.user_id() == author.user && !log.is_live(author.device))
    }

    pub fn is_sibling_inbox(&self, topic: Topic) -> bool {
        self.contact.as_ref().is_some_and(|own| SiblingInbox::new(&own.log).topic() == topic)
    }

    pub fn is_recovery_inbox(&self, topic: Topic) -> bool {
        self.recovery_inbox.as_ref().is_some_and(|inbox| inbox.topic() == topic)
    }

    pub fn find_recovery_inbox(&self) -> Option<&RecoveryInbox> {
        self.recovery_inbox.as_ref()
    }

    pub fn set_recovery_inbox(&mut self, inbox: Option<RecoveryInbox>) {
        self.recovery_inbox = inbox;
    }

    /// Returns false if `device` has been sent the current log for the group already.
    pub fn add_log_delegate(&mut self, topic: Topic, device: DeviceId) -> bool {
        self.log_delegates.insert((topic, device))
    }

    pub(super) fn clear_log_delegates(&mut self) {
        self.log_delegates.clear();
    }
}
