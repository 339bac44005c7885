//! Keeps a revoked device out of a create or grant whose contact predates the revocation.

use std::collections::BTreeMap;

use hoska_group::{Authored, Contact, MAX_MEMBERS, RevocationInbox, UserId, UserLog};
use hoska_wire::{Envelope, Topic};

use crate::membership::invitees::UserReview;
use crate::transaction::Transaction;
use crate::{Engine, check_length};
use hoska_base::Error;
use hoska_base::model::NewGroup;
use hoska_sync::Precondition;
use hoska_sync::store::LookupOutcomes;

/// The verified contacts of one create or grant.
#[derive(Clone, Debug)]
pub struct Admission {
    contacts: Vec<(Contact, RevocationInbox)>,
    /// The result of [`Self::to_precondition`]. Users without an outcome are looked up afterwards.
    pub lookups: LookupOutcomes,
    /// Whether an admin has chosen to give dropped users the messages that they have missed.
    pub(crate) is_readmission: bool,
    /// The users whom the caller has chosen before a catch-up.
    pub(crate) reviews: BTreeMap<UserId, UserReview>,
}

impl Admission {
    /// Parses the contacts of a grant.
    pub fn parse(texts: &[String]) -> Result<Self, Error> {
        check_length("contacts", texts.len(), MAX_MEMBERS)?;
        let parse = |(index, text): (usize, &String)| {
            text.parse().map_err(|error| {
                let position = format!("number {} of {}", index + 1, texts.len());
                Error::from_argument("contacts", format!("{position}: {error}"))
            })
        };
        Ok(Self::from_contacts(texts.iter().enumerate().map(parse).collect::<Result<_, _>>()?))
    }

    pub(crate) fn from_contacts(contacts: Vec<Contact>) -> Self {
        let mut admission = Self {
            contacts: Vec::new(),
            lookups: LookupOutcomes::new(),
            is_readmission: false,
            reviews: BTreeMap::new(),
        };
        contacts.into_iter().for_each(|contact| admission.add_contact(contact));
        admission
    }

    /// Adds the contacts of `other` and the outcomes of their lookups.
    pub(crate) fn append(&mut self, other: Self) {
        self.contacts.extend(other.contacts);
        self.lookups.extend(other.lookups);
    }

    /// Returns the lookups that should precede the create or grant.
    pub fn to_precondition(&self) -> Precondition {
        Precondition::Lookups(self.contacts.iter().map(|(_, inbox)| inbox.clone()).collect())
    }

    pub(crate) fn iter_contacts(&self) -> impl Iterator<Item = &Contact> {
        self.contacts.iter().map(|(contact, _)| contact)
    }

    pub(crate) fn list_users(&self) -> Vec<UserId> {
        self.iter_logs().map(UserLog::user_id).collect()
    }

    pub(crate) fn iter_logs(&self) -> impl Iterator<Item = &UserLog> {
        self.contacts.iter().map(|(contact, _)| &contact.log)
    }

    /// Returns true if the lookup of some user has not ended.
    fn awaits_lookups(&self) -> bool {
        self.iter_inboxes().any(|inbox| !self.lookups.contains_key(&inbox.user_id()))
    }

    pub(crate) fn iter_inboxes(&self) -> impl Iterator<Item = &RevocationInbox> {
        self.contacts.iter().map(|(_, inbox)| inbox)
    }

    fn add_contact(&mut self, contact: Contact) {
        let inbox = RevocationInbox::new(&contact.log);
        self.contacts.push((contact, inbox));
    }
}

impl Engine {
    /// Parses the contacts of a new group and adds the user's own, which may be outdated too.
    pub fn prepare_group(&self, group: &NewGroup) -> Result<Admission, Error> {
        let own = self.memory.contact.as_deref().ok_or(Error::NotLinked)?;
        let mut admission = Admission::parse(&group.contacts)?;
        let log = own.log.with_sibling_key(&self.memory.secrets);
        admission.add_contact(Contact { name: own.name.clone(), log });
        Ok(admission)
    }
}

impl Transaction<'_> {
    /// Returns the contacts with the revocations that this device knows or has imported.
    pub(crate) fn update_contacts(&mut self, admission: &Admission) -> Result<Vec<Contact>, Error> {
        let mut contacts = Vec::new();
        for (mut contact, inbox) in admission.contacts.iter().cloned() {
            for envelope in self.list_notices(inbox.topic())? {
                if let Some(log) = inbox.open_log(&envelope) {
                    self.record_log(&log)?;
                }
            }
            self.user_logs.merge_revocations(&mut contact.log)?;
            // Whoever copies the contact from this group needs a sibling key, unless a lookup has one.
            let known = self.user_logs.find_revoking_log(inbox.user_id())?;
            if known.is_some_and(|known| !known.list_sibling_keys().is_empty()) {
                contact.log = contact.log.without_sibling_keys();
            }
            contacts.push(contact);
        }
        Ok(contacts)
    }

    /// Like [`Self::defers_invitations`], for the key that admits the contacts of `admission` to the group
    /// `topic`, or to a new one.
    pub(crate) fn defers_admission(
        &mut self,
        topic: Option<Topic>,
        admission: &Admission,
    ) -> Result<bool, Error> {
        Ok(admission.awaits_lookups()
            || match topic {
                Some(topic) => self.defers_invitations(topic)?,
                // A sibling may have removed one of the users, which only a synced inbox shows.
                None => {
                    self.get_signer()?.contact.log.iter_live_devices().count() > 1
                        && !self.has_current_view(self.memory.get_inbox())?
                }
            })
    }

    /// Like [`Self::submit`], for the events that grant the contacts of `admission`.
    pub(crate) fn submit_admission(
        &mut self,
        mut authored: Authored,
        admission: &Admission,
    ) -> Result<(), Error> {
        let needs_sync = self.needs_sync_to_invite(&authored)?;
        let (topic, invitations) = (authored.group, std::mem::take(&mut authored.invitations));
        let is_creation = self.groups.find_group(topic)?.is_none();
        let event_ids = Vec::from_iter(authored.events.iter().map(Envelope::id));
        self.submit_events(authored, needs_sync)?;
        let group = self.groups.get_joined_group(topic)?;
        let mut roster = Vec::from_iter(group.get_current_view().iter_roster());
        roster.retain(|entry| {
            admission.contacts.iter().any(|(_, inbox)| inbox.user_id() == entry.author.user)
        });
        for (contact, inbox) in &admission.contacts {
            self.record_in_recovery_inbox(&group, &contact.log)?;
            let outcome = admission.lookups.get(&inbox.user_id()).copied();
            self.track_unsaved_grant(topic, inbox, outcome)?;
            if let Some(&head) = event_ids.last() {
                self.record_own_grant(topic, inbox.user_id(), head)?;
            }
        }
        let authors = roster.iter().map(|entry| entry.author);
        let unchecked: BTreeMap<_, _> = authors
            .filter(|author| !admission.lookups.contains_key(&author.user))
            .map(|author| (author.device.derive_inbox_topic(), author))
            .collect();
        for invitation in &invitations {
            let recipient = unchecked.get(&invitation.topic());
            if let Some(&recipient) = recipient {
                self.deferred_events.withhold_invitation(topic, recipient, invitation.id())?;
            }
            // A device that joined now would invite the others before their lookups have ended.
            let awaits_others = recipient.is_none() && (is_creation || admission.awaits_lookups());
            self.submit_invitation(topic, invitation, needs_sync || awaits_others)?;
        }
        for (contact, inbox) in &admission.contacts {
            match admission.lookups.contains_key(&inbox.user_id()) {
                true => self.record_in_sibling_inbox(&group, &contact.log)?,
                false => self.withhold_sibling_entry(topic, &contact.log)?,
            }
        }
        Ok(())
    }
}
