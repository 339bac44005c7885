//! The tables of off-boarding.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_gate::Tables;
use hoska_group::{Contact, RemovalState, UserId};
use hoska_store::decode;
use hoska_wire::credential::derive_user_tag;
use hoska_wire::signature::PublicKey;
use hoska_wire::{Topic, codec};

use crate::transaction::Transaction;

/// A row of `offboarding_cases`.
pub struct Case {
    pub topic: Topic,
    pub user: UserId,
    pub name: String,
    pub state: RemovalState,
    pub is_reported: bool,
}

/// The tables `offboarded_tags`, `offboarding_checks` and `offboarding_cases`.
pub struct Offboardings<'a>(Tables<'a>);

impl<'a> Offboardings<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self(tables)
    }

    pub fn list_tags(&self) -> Result<BTreeSet<PublicKey>, Error> {
        let tags = self
            .0
            .query_all("SELECT tag FROM offboarded_tags", [], |row| row.get(0).map(PublicKey))?;
        Ok(BTreeSet::from_iter(tags))
    }

    pub fn insert_tag(&self, tag: PublicKey) -> Result<(), Error> {
        Ok(self.0.execute("INSERT OR IGNORE INTO offboarded_tags VALUES (?)", [tag.0]).map(drop)?)
    }

    pub fn is_offboarded(&self, user: UserId) -> Result<bool, Error> {
        Ok(self
            .0
            .has_row("SELECT 1 FROM offboarded_tags WHERE tag = ?", [derive_user_tag(&user.0).0])?)
    }

    /// Fails if `contact` is about to be added although it was off-boarded.
    pub fn check_contact(&self, contact: &Contact) -> Result<(), Error> {
        match self.is_offboarded(contact.log.user_id())? {
            true => {
                Err(Error::NotPermitted(format!("the operator has off-boarded {:?}", contact.name)))
            }
            false => Ok(()),
        }
    }

    pub fn find_check(&self) -> Result<Option<Topic>, Error> {
        let query = "SELECT topic FROM offboarding_checks LIMIT 1";
        Ok(self.0.query_optional(query, [], |row| row.get(0).map(Topic))?)
    }

    pub fn finish_check(&self, topic: Topic) -> Result<(), Error> {
        Ok(self.0.execute("DELETE FROM offboarding_checks WHERE topic = ?", [topic.0]).map(drop)?)
    }

    /// Lists the cases of one group, or of all.
    pub fn list_cases(&self, topic: Option<Topic>) -> Result<Vec<Case>, Error> {
        let query = "SELECT * FROM offboarding_cases WHERE topic BETWEEN ? AND ?";
        let range = topic.map_or([[0; 32], [u8::MAX; 32]], |topic| [topic.0; 2]);
        let parse_row = |(topic, user, name, state, is_reported): (_, _, _, Vec<u8>, _)| {
            Ok(Case {
                topic: Topic(topic),
                user: UserId(user),
                name,
                state: decode(&state)?,
                is_reported,
            })
        };
        self.0.query_all(query, range, |row| row.try_into())?.into_iter().map(parse_row).collect()
    }

    pub fn list_topics_in_state(&self, state: RemovalState) -> Result<Vec<Topic>, Error> {
        let query = "SELECT DISTINCT topic FROM offboarding_cases WHERE state = ?";
        Ok(self.0.query_all(query, [codec::encode(&state)], |row| row.get(0).map(Topic))?)
    }

    pub fn store_case(&self, case: &Case) -> Result<(), Error> {
        let row =
            (case.topic.0, case.user.0, &case.name, codec::encode(&case.state), case.is_reported);
        Ok(self
            .0
            .execute("REPLACE INTO offboarding_cases VALUES (?, ?, ?, ?, ?)", row)
            .map(drop)?)
    }
}

/// Call it when the members of a group, or what relays have confirmed of them, may have changed.
pub fn queue_offboarding_check(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let replace =
        "REPLACE INTO offboarding_checks SELECT ? WHERE EXISTS (SELECT 1 FROM offboarded_tags)";
    if transaction.gate.execute(replace, [topic.0])? > 0 {
        transaction.work.set_offboarding_work_flag(true);
    }
    Ok(())
}
