//! The contacts of a create or grant, with the outcomes of their lookups.

use std::collections::BTreeMap;

use hoska_base::Error;
use hoska_group::{Contact, MAX_MEMBERS, RevocationInbox, UserId, UserLog};
use hoska_sync::Precondition;
use hoska_sync::store::LookupOutcomes;

use crate::arguments::check_length;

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

    pub(crate) fn get_entries(&self) -> &[(Contact, RevocationInbox)] {
        &self.contacts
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
    pub(crate) fn awaits_lookups(&self) -> bool {
        self.iter_inboxes().any(|inbox| !self.lookups.contains_key(&inbox.user_id()))
    }

    pub(crate) fn iter_inboxes(&self) -> impl Iterator<Item = &RevocationInbox> {
        self.contacts.iter().map(|(_, inbox)| inbox)
    }

    pub(crate) fn add_contact(&mut self, contact: Contact) {
        let inbox = RevocationInbox::new(&contact.log);
        self.contacts.push((contact, inbox));
    }
}

/// What the device knew of a user when a caller chose to add it.
#[derive(Clone, Copy, Debug)]
pub struct UserReview {
    /// The user's removals and leaves in the group.
    pub removal_count: usize,
    /// Whether [`crate::Engine::review_contacts`] has reported another status than removed.
    pub was_eligible: bool,
}
