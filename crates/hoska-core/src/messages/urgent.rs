//! Lists the messages that have an urgent mark.

use hoska_base::Error;
use hoska_base::model::{GroupId, GroupMessage, UrgentMessages};

use crate::history::{stored, urgent_marks};
use crate::messages::pages;
use crate::messages::pages::MAX_PAGE_BYTES;
use crate::transaction::Transaction;

/// See [`crate::Engine::list_urgent_messages`].
pub fn list_urgent_messages(
    transaction: &mut Transaction,
    group_id: Option<GroupId>,
    limit: usize,
) -> Result<UrgentMessages, Error> {
    group_id.map(|topic| transaction.groups.get_joined_group(topic)).transpose()?;
    let marks = urgent_marks::list_urgent_marks(transaction, group_id)?;
    let mut list = UrgentMessages { count: marks.len() as u64, messages: Vec::new() };
    let mut byte_count = 0;
    for (group_id, id) in marks.into_iter().take(limit) {
        let stored = stored::get_stored_message(transaction, group_id, id);
        let Some(stored) = stored::skip_damaged(transaction, stored)? else { continue };
        let message = pages::build_message(transaction, stored)?;
        byte_count += message.text.as_ref().map_or(0, String::len);
        list.messages.push(GroupMessage { group_id, message });
        if byte_count > MAX_PAGE_BYTES {
            break;
        }
    }
    Ok(list)
}
