//! The conversations and files that the user has deleted, and their return.

use hoska_base::Error;
use hoska_base::model::Membership;
use hoska_group::Group;
use hoska_wire::{Class, Envelope, Topic};

use crate::permits::blockers;
use crate::transaction::Transaction;

/// Returns whether the user has deleted the conversation and has not been readmitted since.
pub fn is_deleted_group(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM deleted_groups WHERE topic = ?", [topic.0])?)
}

/// Ends the deletion of a conversation if a grant since then has admitted this device. The user
/// may have been removed again in the same transaction, so its standing does not show that.
pub fn show_readmitted_group(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    let row = if is_deleted_group(transaction, group.id())? {
        transaction.groups.find_row(group.id())?
    } else {
        None
    };
    let deleted_at = row.map(|row| row.read_sequence);
    let (Some(_), Some(own)) = (deleted_at, transaction.profile.get_author()) else {
        return Ok(());
    };
    // A false report of a removal ends without a grant.
    let mut is_readmitted =
        blockers::get_membership(transaction, group.id())? == Membership::Member;
    for key_id in group.list_keys() {
        if !is_readmitted
            && transaction.gate.find_sequence(key_id)? > deleted_at
            && let Some(entry) = group.get_key_view(key_id).and_then(|it| it.view.find_entry(own))
        {
            is_readmitted = transaction.gate.find_sequence(entry.grant)? > deleted_at;
        }
    }
    if is_readmitted {
        transaction.gate.execute("DELETE FROM deleted_groups WHERE topic = ?", [group.id().0])?;
    }
    Ok(())
}

/// Stores the content of a duplicate if it is a chunk of a deleted file.
pub fn restore_chunk(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    if envelope.header().class == Class::Bulk
        && transaction.records.is_pruned(envelope.id())?
        && !is_deleted_group(transaction, envelope.topic())?
    {
        transaction.gate.restore_payload(envelope.id(), envelope.bytes())?;
        transaction.records.record_completion(&transaction.gate, envelope.id())?;
    }
    Ok(())
}

pub fn record_deleted_group(transaction: &Transaction, topic: Topic) -> Result<(), Error> {
    transaction.gate.execute("INSERT INTO deleted_groups VALUES (?)", [topic.0])?;
    Ok(())
}
