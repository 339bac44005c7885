//! The end of each transaction: the tasks that it has enqueued, and its commit.

use hoska_base::Error;
use hoska_group::RecoveryInbox;
use hoska_store::reserve::Priority;

use crate::authoring::rotation;
use crate::events::damage::request_damaged;
use crate::history::{acknowledgments, late};
use crate::logs::sibling_inbox;
use crate::standing::updates;
use crate::tasks::{binding, unconfirmed_grants};
use crate::transaction::Transaction;

/// Writes everything that the operation has deferred.
pub fn finish_operation(transaction: &mut Transaction) -> Result<(), Error> {
    for id in std::mem::take(&mut transaction.damaged_ids) {
        request_damaged(&mut transaction.gate, &mut transaction.buckets, id)?;
    }
    updates::update_changed_groups(transaction)?;
    late::update_late_marks(transaction)?;
    acknowledgments::send_acknowledgments(transaction)?;
    rotation::schedule_due_rotations(transaction)?;
    binding::track_new_log_events(transaction)?;
    debug_assert!(
        transaction.changed_groups.is_empty()
            && transaction.late_authors.is_empty()
            && transaction.acknowledgments.is_empty(),
        "a task has enqueued one that runs before it"
    );
    flush_rows(transaction)
}

fn flush_rows(transaction: &mut Transaction) -> Result<(), Error> {
    transaction.buckets.flush()?;
    transaction.chains.flush()?;
    transaction.draft_blocks.flush(&transaction.gate)
}

/// Runs the maintenance that the stored state calls for, which any later transaction can
/// repeat, and commits unless `check` then fails. Call [`finish_operation`] first.
pub fn commit_transaction(
    mut transaction: Transaction,
    check: impl FnOnce(Priority) -> Result<(), Error>,
) -> Result<(), Error> {
    transaction.uploads.save_waiting_operations(
        transaction.freshness.get_save_conditions(transaction.environment),
    )?;
    if transaction.work.may_have_undelivered_exclusions() {
        finish_exclusion_delivery(&mut transaction)?;
        binding::track_delivered_logs(&mut transaction)?;
    }
    let confirmation_delay = unconfirmed_grants::confirm_saved_invitations(&mut transaction)?;
    flush_rows(&mut transaction)?;
    let request_delay = transaction.gate.get_request_delay()?;
    check(transaction.priority)?;
    transaction.gate.commit()?;
    transaction.work.set_request_delay(request_delay);
    transaction.work.set_confirmation_delay(confirmation_delay);
    Ok(())
}

/// Stops counting this device's revocations and resets as unsaved, once it has read everything that
/// can name a group of its user, and has queued the uploads for each.
fn finish_exclusion_delivery(transaction: &mut Transaction) -> Result<(), Error> {
    if !binding::has_undelivered_exclusions(transaction)? {
        return Ok(());
    }
    let mut topics = transaction.invitations.list_topics()?;
    topics.push(transaction.profile.get_inbox());
    topics.extend(sibling_inbox::find_subscribed_sibling_inbox(transaction)?);
    topics.extend(transaction.profile.find_recovery_inbox().map(RecoveryInbox::topic));
    if transaction.gate.get_counts().pending > 0
        || !topics.iter().all(|topic| transaction.freshness.is_control_synced(*topic))
    {
        return Ok(());
    }
    for topic in transaction.groups.list_topics(|row| row.needs_rotation && row.is_live())? {
        if transaction
            .groups
            .get_joined_group(topic)?
            .lacks_log_entries(&transaction.profile.get_signer()?.contact.log)
        {
            return Ok(());
        }
    }
    binding::record_exclusion_delivery(transaction)
}
