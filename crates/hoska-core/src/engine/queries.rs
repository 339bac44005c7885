//! The calls that read the feed, groups, operations and the status.

use hoska_base::Error;
use hoska_base::model::{
    EventState, FeedEntry, GroupDetails, GroupId, GroupSummary, Identity, Missing, MissingReason,
    Operation, OperationId, SealingBlocker, Sequence, Status,
};
use hoska_gate::{Condition, Outcome, State};
use hoska_group::Contact;
use hoska_input::NewFile;
use hoska_wire::EventId;

use crate::arguments::check_limit;
use crate::copies;
use crate::engine::Engine;
use crate::events::ConditionKind;
use crate::history::correction_table::Corrections;
use crate::history::duplicates;
use crate::identity::expected_user::find_expected_user;
use crate::identity::recovery::describe_excess_devices;
use crate::identity::resets;
use crate::ingest::topics;
use crate::messages::sends;
use crate::permits::outbox_blockers;
use crate::queries::{feed, operations, status, summaries};
use crate::tasks::binding;

/// The envelopes that are in memory at once while a page of the feed is read.
const MAX_READ_BYTES: usize = 1 << 20;

impl Engine {
    /// Reads up to `limit` entries with a sequence above `after`.
    pub fn read_feed(
        &mut self,
        mut after: Sequence,
        limit: usize,
    ) -> Result<Vec<FeedEntry>, Error> {
        check_limit(limit)?;
        self.check_sequence(after)?;
        let last_sequence = self.get_feed_sequence();
        let mut entries = Vec::new();
        self.transact(|transaction| {
            while entries.len() < limit && after < last_sequence {
                let page =
                    transaction.gate.read_feed(after, limit - entries.len(), MAX_READ_BYTES)?;
                let last = page.last().map_or(after, |entry| entry.sequence);
                let duplicates = duplicates::list_duplicate_entries(transaction, after, last)?;
                let targets = Corrections::new(*transaction.gate).list_feed_targets(after, last)?;
                for entry in page {
                    after = entry.sequence;
                    let is_duplicate = duplicates.binary_search(&after).is_ok();
                    let index = targets.binary_search_by_key(&after, |&(sequence, _)| sequence);
                    let target = index.ok().map(|index| targets[index].1);
                    entries.push(feed::build_feed_entry(transaction, entry, is_duplicate, target)?);
                }
            }
            Ok(entries)
        })
    }

    /// Returns who this device is.
    pub fn get_identity(&mut self) -> Result<Identity, Error> {
        let warning = self.transact(|transaction| resets::describe_reset_conflict(transaction))?;
        let rollback = self.transact(|transaction| copies::describe_rollback(transaction))?;
        let user = self.transact(|transaction| find_expected_user(&transaction.gate))?;
        let (secrets, contact) =
            (self.memory.profile.get_secrets(), self.memory.profile.find_contact());
        Ok(Identity {
            user_id: contact.map(|contact| contact.log.user_id()),
            device_id: secrets.id(),
            name: contact.map(|contact| contact.name.clone()),
            contact: contact.map(|contact| {
                let log = contact.log.with_sibling_key(secrets);
                Contact { name: contact.name.clone(), log }.to_string()
            }),
            link_request: contact.is_none().then(|| {
                hoska_group::LinkRequest { user, ..secrets.to_link_request() }.to_string()
            }),
            is_revoked: self.memory.profile.is_revoked(),
            warning: warning.or_else(|| describe_excess_devices(&contact?.log)).or(rollback),
        })
    }

    /// Lists the groups in which the user is or was a member, except deleted ones: the pinned ones first, then by ID.
    pub fn list_groups(&mut self) -> Result<Vec<GroupSummary>, Error> {
        self.transact(summaries::list_groups)
    }

    /// Returns a group's entry in the list of groups.
    pub fn get_group_summary(&mut self, group_id: GroupId) -> Result<GroupSummary, Error> {
        self.transact(|transaction| summaries::get_summary(transaction, group_id))
    }

    /// Returns why the group's queued sends cannot be sealed even with a connection.
    pub fn find_send_warning(&mut self, group_id: GroupId) -> Result<Option<String>, Error> {
        Ok(self.find_sealing_blocker(group_id)?.and_then(|blocker| blocker.to_warning()))
    }

    /// Returns the group's [`GroupSummary::sealing_blocker`].
    pub fn find_sealing_blocker(
        &mut self,
        group_id: GroupId,
    ) -> Result<Option<SealingBlocker>, Error> {
        self.transact(|transaction| outbox_blockers::report_outbox_blocker(transaction, group_id))
    }

    /// Returns a group with its live members.
    pub fn get_group(&mut self, group_id: GroupId) -> Result<GroupDetails, Error> {
        self.transact(|transaction| summaries::get_group(transaction, group_id))
    }

    /// Returns a send.
    pub fn get_operation(&mut self, operation_id: OperationId) -> Result<Operation, Error> {
        let mut operations = self.transact(|transaction| {
            operations::explain_operations(
                transaction,
                Vec::from_iter(transaction.operations.find_operation(operation_id)?),
            )
        })?;
        operations.pop().ok_or_else(|| Error::from_unknown_id("operation", operation_id))
    }

    /// Lists a group's queued, sealed and failed sends, oldest first.
    pub fn list_unsaved_operations(
        &mut self,
        group_id: GroupId,
        limit: usize,
    ) -> Result<Vec<Operation>, Error> {
        check_limit(limit)?;
        self.transact(|transaction| {
            transaction.groups.get_joined_group(group_id)?;
            operations::explain_operations(
                transaction,
                transaction.operations.list_unsaved(group_id, limit)?,
            )
        })
    }

    /// Returns the file of a queued or failed send.
    pub fn read_operation_file(&mut self, operation_id: OperationId) -> Result<NewFile, Error> {
        let (_, draft) =
            self.transact(|transaction| transaction.operations.get_draft(operation_id))?;
        draft.file.ok_or_else(|| Error::from_unknown_id("file of operation", operation_id))
    }

    /// Deletes a queued or failed send with its content. A sealed one may have left the device.
    pub fn discard_operation(&mut self, operation_id: OperationId) -> Result<(), Error> {
        self.transact(|transaction| {
            let (_, draft) = transaction.operations.get_draft(operation_id)?;
            sends::cancel_draft(transaction, operation_id, &draft)
        })
    }

    /// Returns the state of a received event.
    pub fn get_event_state(&mut self, event_id: EventId) -> Result<EventState, Error> {
        match self.transact(|transaction| Ok(transaction.gate.get_state(event_id)?))? {
            Some(State::Held) => Ok(EventState::Held),
            Some(State::Expired) => Ok(EventState::Expired),
            Some(State::Settled(Outcome::Applied)) => Ok(EventState::Applied),
            Some(State::Settled(Outcome::Opaque)) => Ok(EventState::Opaque),
            Some(State::Settled(Outcome::Rejected)) => Ok(EventState::Rejected),
            None => Err(Error::from_unknown_id("event", event_id)),
        }
    }

    /// Returns the counts of events by state and of outstanding work.
    pub fn get_status(&mut self) -> Result<Status, Error> {
        let (forwarded_counts, unsaved_imports, saved_imports, unsaved, pending_exclusions) = self
            .transact(|transaction| {
                Ok((
                    topics::list_forwarded_counts(transaction)?,
                    transaction.imports.count_unsaved_imports(None)?,
                    transaction.imports.count_saved_imports()?,
                    status::count_unsaved_events(transaction)?,
                    binding::count_pending_exclusions(transaction)?,
                ))
            })?;
        let counts = self.gate.get_counts();
        Ok(Status {
            applied: counts.applied,
            opaque: counts.opaque,
            held: counts.held,
            rejected: counts.rejected,
            expired: counts.expired,
            pending: counts.pending,
            unsaved,
            sequence: counts.last_sequence,
            carried: forwarded_counts.values().sum(),
            unsaved_imports,
            saved_imports,
            pending_exclusions,
            is_storage_full: self.reserve.is_full(&self.connection)?,
        })
    }

    /// Counts the expired events of the inbox and of the groups that the device is in or waits for.
    /// Unlike [`Self::get_status`], it reads every held and expired row.
    pub fn count_own_expired(&mut self) -> Result<u64, Error> {
        self.transact(status::count_own_expired)
    }

    /// Lists up to `limit` root causes of held events.
    pub fn list_missing(&mut self, limit: usize) -> Result<Vec<Missing>, Error> {
        check_limit(limit)?;
        let (roots, own_topics) = self.transact(|transaction| {
            Ok((transaction.gate.list_roots(limit)?, topics::list_own_topics(transaction)?))
        })?;
        let missing = roots.into_iter().map(|(root, waiting_count)| Missing {
            event_id: root.condition.id,
            group_id: root.topic,
            reason: match root.condition.condition_kind {
                Condition::SETTLED => MissingReason::Event,
                ConditionKind::LINK => MissingReason::Link,
                ConditionKind::UPGRADE => MissingReason::Upgrade,
                _ => MissingReason::Key,
            },
            waiting_count,
            request_count: root.request_count,
            is_carried: !own_topics.contains(&root.topic),
        });
        Ok(missing.collect())
    }
}
