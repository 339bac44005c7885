//! Who an urgent or direct message was addressed to, and who has acknowledged it.

use hoska_base::Error;
use hoska_base::model::{GroupId, Recipient};
use hoska_wire::EventId;

use crate::history::{acknowledgments, stored};
use crate::transaction::Transaction;

/// See [`crate::Engine::list_recipients`].
pub fn list_recipients(
    transaction: &mut Transaction,
    group_id: GroupId,
    event_id: EventId,
) -> Result<Vec<Recipient>, Error> {
    let message = stored::get_stored_message(transaction, group_id, event_id)?;
    if !acknowledgments::expects_acknowledgments(transaction, &message)? {
        let reason = "expected an urgent or direct message that this device sent";
        return Err(Error::from_argument("event_id", reason));
    }
    let acknowledged_by = acknowledgments::list_acknowledging_users(transaction, event_id)?;
    let group = transaction.groups.get_joined_group(group_id)?;
    let members = message.key.view.view.members.iter();
    let recipients = members.filter(|member| member.user != message.author.author.user);
    Ok(Vec::from_iter(recipients.map(|member| Recipient {
        user_id: member.user,
        name: member.name.to_string(),
        is_acknowledged: acknowledged_by.contains(&member.user),
        is_member: group.get_current_view().find_member(member.user).is_some(),
    })))
}
