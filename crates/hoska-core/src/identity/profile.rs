//! The device's own keys and user.

use std::sync::Arc;

use hoska_group::{Author, Contact, DeviceSecrets, LocalDevice, UserId, UserLog};
use hoska_wire::codec;

use crate::transaction::Transaction;
use hoska_base::Error;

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

impl Transaction<'_> {
    pub fn get_author(&self) -> Option<Author> {
        let user = self.memory.contact.as_ref()?.log.user_id();
        Some(Author { user, device: self.memory.secrets.id() })
    }

    pub fn get_user_id(&self) -> Result<UserId, Error> {
        Ok(self.get_author().ok_or(Error::NotLinked)?.user)
    }

    pub fn get_signer(&self) -> Result<Signer, Error> {
        let contact = self.memory.contact.clone().ok_or(Error::NotLinked)?;
        Ok(Signer { secrets: self.memory.secrets.clone(), contact })
    }

    pub fn store_contact(&mut self, mut contact: Contact) -> Result<(), Error> {
        contact.log = contact.log.without_sibling_keys();
        self.gate.execute("UPDATE profile SET contact = ?", [codec::encode(&Some(&contact))])?;
        let previous = self.memory.contact.replace(Arc::new(contact));
        self.memory.log_delegates.clear();
        self.share_log_change(previous.as_ref().map(|previous| &previous.log))
    }

    pub fn store_own_log(&mut self, log: UserLog) -> Result<(), Error> {
        let previous = self.get_signer()?.contact;
        self.record_excluding_log(&previous.log)?;
        self.store_contact(Contact { name: previous.name.clone(), log })
    }
}
