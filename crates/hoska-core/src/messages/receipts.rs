//! Who an urgent or direct message was addressed to, and who has acknowledged it.

use hoska_wire::{Class, EventId};

use crate::Engine;
use crate::messages::stored::StoredMessage;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{GroupId, Recipient, UserId};

impl Engine {
    /// Lists the other users who may read a message, by ID. It must be urgent or direct, and from
    /// this device, because only the sending device gets the acknowledgments.
    pub fn list_recipients(
        &mut self,
        group_id: GroupId,
        event_id: EventId,
    ) -> Result<Vec<Recipient>, Error> {
        self.transact(|transaction| {
            let message = transaction.get_stored_message(group_id, event_id)?;
            if !transaction.expects_acknowledgments(&message)? {
                let reason = "expected an urgent or direct message that this device sent";
                return Err(Error::from_argument("event_id", reason));
            }
            let acknowledged_by = transaction.list_acknowledging_users(event_id)?;
            let group = transaction.groups.get_joined_group(group_id)?;
            let members = message.key.view.view.members.iter();
            let recipients = members.filter(|member| member.user != message.author.author.user);
            Ok(Vec::from_iter(recipients.map(|member| Recipient {
                user_id: member.user,
                name: member.name.to_string(),
                is_acknowledged: acknowledged_by.contains(&member.user),
                is_member: group.get_current_view().find_member(member.user).is_some(),
            })))
        })
    }
}

impl Transaction<'_> {
    pub(crate) fn expects_acknowledgments(&self, message: &StoredMessage) -> Result<bool, Error> {
        Ok(Some(message.author.author) == self.get_author()
            && (message.envelope.header().class == Class::Urgent
                || self
                    .groups
                    .find_row(message.envelope.topic())?
                    .is_some_and(|row| row.is_direct)))
    }

    pub(crate) fn list_acknowledging_users(&self, id: EventId) -> Result<Vec<UserId>, Error> {
        let query = "SELECT user FROM acknowledgments WHERE id = ?";
        Ok(self.gate.query_all(query, [id.0], |row| row.get(0).map(UserId))?)
    }
}
