//! The drafts in a restored or copied store, which the original may have sent or cancelled since.
//! See `journal/bug-restore-sends-a-cancelled-draft.md`.
//!
//! They stand outside the outbox, so that later sends never wait for them. Each is completed by its
//! message if that arrives. The others return to the outbox only if nothing shows that the original
//! has run since, and nobody has joined. Otherwise they fail, and keep their content for the user.

use std::collections::BTreeSet;

use const_format::formatcp;
use hoska_group::{Content, Message, SyncProgress, UserId};
use hoska_wire::{Envelope, Epoch, Topic, codec};

use super::Draft;
use crate::Error;
use crate::engine::store::decode;
use crate::engine::store::draft_identity::DraftIdentity;
use crate::engine::store::operations::{FAILED, IS_QUEUED, IS_RESTORED, QUEUED, RESTORED};
use crate::engine::transaction::Transaction;
use crate::model::OperationId;

const MAY_BE_SENT: &str =
    "it is from a backup or a copy, and may have been sent or cancelled since";

impl Transaction<'_> {
    /// Takes the queued drafts out of their outboxes. Call it on a store that was just restored.
    pub fn record_restored_drafts(&mut self) -> Result<(), Error> {
        let query = formatcp!("SELECT DISTINCT topic FROM operations WHERE {IS_QUEUED}");
        for topic in self.gate.query_all(query, [], |row| row.get(0).map(Topic))? {
            let group = self.get_joined_group(topic)?;
            let epoch = group.list_heads().into_iter().filter_map(|id| group.get_epoch(id)).min();
            let members = codec::encode(&self.list_member_ids(topic)?);
            self.gate.execute(
                "INSERT OR IGNORE INTO restored_outboxes VALUES (?, ?, ?, ?, 0)",
                (topic.0, group.count_changes(), members, epoch.unwrap_or(0)),
            )?;
        }
        let update = formatcp!("UPDATE operations SET state = {RESTORED} WHERE {IS_QUEUED}");
        Ok(self.gate.execute(update, []).map(drop)?)
    }

    /// Handles an authentic `message` of this device that another copy of its store has sealed.
    pub fn receive_own_message(&mut self, topic: Topic, message: &Message) -> Result<(), Error> {
        // A cancellation leaves no event, so any use of the original may have included one.
        let update =
            "UPDATE restored_outboxes SET has_later_messages = 1 WHERE NOT has_later_messages";
        self.gate.execute(update, [])?;
        let Some(id) = message.operation_id else { return Ok(()) };
        let query = "SELECT position, draft FROM operations
                     WHERE (id = ?1 OR message_id = ?1) AND topic = ?2 AND draft IS NOT NULL";
        let row: Option<(i64, Vec<u8>)> =
            self.gate.query_optional(query, (id.0, topic.0), |row| row.try_into())?;
        let Some((position, draft)) = row else { return Ok(()) };
        self.adopt_sent_draft(topic, position, id, &decode(&draft)?).map(drop)
    }

    /// Decides about the restored drafts once relays have confirmed the history of every group. An
    /// export or a LAN peer cannot provide that, so they decide about those of `topic` at once.
    pub(super) fn review_restored_drafts(&mut self, topic: Topic) -> Result<(), Error> {
        let mut topics = self.list_restored_groups()?;
        if self.memory.get_sync_progress(topic) == SyncProgress::FilesOnly {
            topics.retain(|&other| other == topic);
        } else if !topics.is_empty()
            && let mut groups = self.list_live_groups()?.into_iter()
            && let Some(group) = groups.find(|it| !self.memory.confirmed_topics.contains(it))
        {
            self.memory.groups_awaiting_history.insert(group);
            return Ok(());
        }
        for topic in topics {
            match self.find_restore_hazard(topic)? {
                Some(cause) => self.fail_restored_drafts(topic, cause)?,
                None => self.release_restored_drafts(topic)?,
            }
        }
        Ok(())
    }

    /// A draft that fails is still completed if its message arrives later.
    pub(super) fn fail_restored_drafts(&mut self, topic: Topic, cause: &str) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE operations SET state = {FAILED}, error = ? WHERE topic = ? AND {IS_RESTORED}"
        );
        self.gate.execute(update, (format!("{MAY_BE_SENT}: {cause}"), topic.0))?;
        self.forget_restored_drafts(topic)?;
        // The others may wait for the history of this group, which the user may have left.
        let topics = self.list_restored_groups()?;
        self.memory.groups_with_work.extend(topics);
        Ok(())
    }

    fn list_restored_groups(&self) -> Result<Vec<Topic>, Error> {
        let query = "SELECT topic FROM restored_outboxes";
        Ok(self.gate.query_all(query, [], |row| row.get(0).map(Topic))?)
    }

    fn release_restored_drafts(&mut self, topic: Topic) -> Result<(), Error> {
        let update =
            formatcp!("UPDATE operations SET state = {QUEUED} WHERE topic = ? AND {IS_RESTORED}");
        self.gate.execute(update, [topic.0])?;
        self.memory.groups_with_work.insert(topic);
        self.forget_restored_drafts(topic)
    }

    fn forget_restored_drafts(&mut self, topic: Topic) -> Result<(), Error> {
        self.gate.execute("DELETE FROM restored_outboxes WHERE topic = ?", [topic.0])?;
        Ok(())
    }

    /// Returns why the user must decide about the group's restored drafts.
    fn find_restore_hazard(&mut self, topic: Topic) -> Result<Option<&'static str>, Error> {
        let query = "SELECT change_count, members, epoch, has_later_messages
                     FROM restored_outboxes WHERE topic = ?";
        let row: Option<(usize, Option<Vec<u8>>, Epoch, bool)> =
            self.gate.query_optional(query, [topic.0], |row| row.try_into())?;
        let Some((change_count, members, epoch, has_later_messages)) = row else { return Ok(None) };
        let has_later_member = match members {
            Some(members) => !self.list_member_ids(topic)?.is_subset(&decode(&members)?),
            None => self.get_joined_group(topic)?.count_changes() > change_count,
        };
        let is_incomplete = self.find_last_missed_epoch(topic)? >= Some(epoch)
            || self.gate.list_held_counts()?.contains_key(&topic);
        Ok(if has_later_member {
            Some("the group has new members")
        } else if has_later_messages {
            Some("the original device has sent other messages")
        } else {
            is_incomplete.then_some("this device lacks some messages of the group")
        })
    }

    fn list_member_ids(&mut self, topic: Topic) -> Result<BTreeSet<UserId>, Error> {
        let group = self.get_joined_group(topic)?;
        Ok(group.get_current_view().members.iter().map(|member| member.user).collect())
    }

    /// Completes the operation at `position` with this device's applied message of its `draft`, in
    /// which the operation ID is `id`. Returns false if there is none.
    pub(super) fn adopt_sent_draft(
        &mut self,
        topic: Topic,
        position: i64,
        id: OperationId,
        draft: &Draft,
    ) -> Result<bool, Error> {
        let identity = DraftIdentity {
            topic,
            author: self.get_signer()?.as_local().to_author(),
            operation_id: id,
            class: draft.class,
            parent: draft.get_parent(),
            content: &draft.to_content(Vec::new()),
        };
        for copy in self.list_copies(&identity)? {
            // The original may have been lost before it had uploaded the chunks.
            let chunks = self.seal_chunks(&copy.key, Some(id), draft)?;
            if let Content::Attachment(manifest) = &copy.body.content
                && !chunks.iter().map(Envelope::id).eq(manifest.chunks.iter().copied())
            {
                continue;
            }
            self.record_sealed_operation(position, copy.envelope.id())?;
            for chunk in &chunks {
                self.submit_message(&copy.key, position, chunk)?;
            }
            // Only receipts make an operation saved.
            self.queue_own_upload(&copy.envelope, Some(position))?;
            return Ok(true);
        }
        Ok(false)
    }
}
