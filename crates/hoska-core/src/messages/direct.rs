//! One direct conversation per contact.

use hoska_group::{Contact, Content, UserId};
use hoska_wire::Topic;

use crate::sealing::sends::derive_file_id;
use crate::transaction::Transaction;
use crate::{Admission, Engine};
use hoska_base::Error;
use hoska_base::model::{GroupId, NewGroup, NewMessage, OperationId, Role};
use hoska_input::NewFile;

/// The estimated cost of loading a group. It selects the cheaper of two equivalent searches.
const KEY_LOOKUPS_PER_GROUP_LOAD: usize = 100;

impl Engine {
    /// Returns the existing direct conversation that `group` would duplicate, after adding to it any
    /// devices that only the new contact has. `admission` is that of [`Self::prepare_group`].
    pub fn reuse_direct_group(
        &mut self,
        group: &NewGroup,
        admission: &Admission,
    ) -> Result<Option<GroupId>, Error> {
        if !group.direct || group.predecessor.is_some() {
            return Ok(None);
        }
        // A user can have several contacts, of which any may have a newer device or a revocation.
        let parse_log = |text: &String| text.parse().map(|Contact { log, .. }| log);
        let logs: Result<Vec<_>, _> = group.contacts.iter().map(parse_log).collect();
        let logs = logs.map_err(|error| Error::from_argument("contacts", error))?;
        let peer = logs.first().map(|log| log.user_id());
        let Some(peer) = peer.filter(|&peer| logs.iter().all(|log| log.user_id() == peer)) else {
            return Ok(None);
        };
        let existing = self.transact(|transaction| {
            let Some(topic) = transaction.find_direct_group(peer)? else { return Ok(None) };
            let stored = transaction.groups.get_joined_group(topic)?;
            let lacks_entries = logs.iter().any(|log| stored.lacks_log_entries(log));
            Ok(Some((topic, lacks_entries && transaction.groups.is_live_in(topic)?)))
        })?;
        if let Some((group_id, true)) = existing {
            let mut update = Admission::parse(&group.contacts)?;
            update.lookups = admission.lookups.clone();
            self.admit_members(group_id, &update, Role::Member)?;
        }
        Ok(existing.map(|(group_id, _)| group_id))
    }
}

impl Transaction<'_> {
    /// Returns a refusal if the group is a direct conversation in which no other user would read.
    pub fn find_missing_peer_refusal(
        &mut self,
        topic: Topic,
    ) -> Result<Option<&'static str>, Error> {
        let group = self.groups.get_joined_group(topic)?;
        let is_peer_missing = group.info().is_direct
            && group.get_current_view().members.len() + group.list_dropped_users().len() < 2;
        Ok(is_peer_missing
            .then_some("the other user has left this direct conversation; start a new one"))
    }

    /// Returns whether the groups are equal, or are direct groups of one pair of users.
    pub(crate) fn is_same_conversation(
        &mut self,
        first: Topic,
        second: Topic,
    ) -> Result<bool, Error> {
        if first == second {
            return Ok(true);
        }
        let (first, second) =
            (self.groups.get_joined_group(first)?, self.groups.get_joined_group(second)?);
        let view = first.get_current_view();
        Ok(first.info().is_direct
            && second.info().is_direct
            && view.members.len() == 2
            && view.members.iter().all(|member| second.find_first_epoch(member.user).is_some()))
    }

    /// Lists the groups that [`Self::find_group_of_repeated_send`] searches for each of `key_count` keys.
    pub fn list_repetition_candidates(
        &mut self,
        topic: Topic,
        key_count: usize,
    ) -> Result<Vec<Topic>, Error> {
        let mut candidates = Vec::new();
        if key_count == 0 || !self.groups.find_row(topic)?.is_some_and(|row| row.is_direct) {
            return Ok(candidates);
        }
        for other in self.groups.list_topics(|row| row.is_direct && row.topic != topic)? {
            if key_count < KEY_LOOKUPS_PER_GROUP_LOAD || self.is_same_conversation(other, topic)? {
                candidates.push(other);
            }
        }
        Ok(candidates)
    }

    /// Returns another group of the direct conversation `topic` that has a send with `idempotency_key`.
    /// The group that clients select for a conversation changes when a second one arrives. A successor
    /// has its own keys, unless the send repeats the content of `send`.
    pub fn find_group_of_repeated_send(
        &mut self,
        topic: Topic,
        candidates: &[Topic],
        idempotency_key: Option<&str>,
        send: Option<(&NewMessage, Option<&NewFile>)>,
    ) -> Result<Option<Topic>, Error> {
        let (Some(key), Some(send)) = (idempotency_key, send) else { return Ok(None) };
        self.find_keyed_group(topic, candidates, key, |it, other, id| {
            it.has_content(other, id, send)
        })
    }

    /// Like [`Self::find_group_of_repeated_send`]. `is_equal` compares the content with that of an
    /// operation beyond a succession.
    pub(super) fn find_keyed_group(
        &mut self,
        topic: Topic,
        candidates: &[Topic],
        key: &str,
        is_equal: impl Fn(&mut Transaction, Topic, OperationId) -> Result<bool, Error>,
    ) -> Result<Option<Topic>, Error> {
        for &other in candidates {
            if let Some(id) = self.find_keyed_operation(other, key)?
                && self.find_keyed_operation(topic, key)?.is_none()
                && self.is_same_conversation(other, topic)?
                && (self.groups.get_joined_group(other)?.info().predecessor
                    == self.groups.get_joined_group(topic)?.info().predecessor
                    || is_equal(self, other, id)?)
            {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// Returns whether the keyed operation `id` has the text and location of `message`, and `file`.
    pub(super) fn has_content(
        &mut self,
        topic: Topic,
        id: OperationId,
        (message, file): (&NewMessage, Option<&NewFile>),
    ) -> Result<bool, Error> {
        let content =
            match self.operations.find_content(id, file.map(|file| derive_file_id(id, file)))? {
                Some((_, true)) => Some(self.operations.get_draft(id)?.1.to_content(Vec::new())),
                Some((Some(id), false)) => self.find_message(topic, id)?.map(|it| it.body.content),
                _ => None,
            };
        let chunks = match &content {
            Some(Content::Attachment(manifest)) => manifest.chunks.clone(),
            _ => Vec::new(),
        };
        let message = NewMessage { parent: None, ..message.clone() };
        Ok(content == Some(self.build_draft(topic, message, file.cloned())?.to_content(chunks)))
    }

    /// Both users can create one before either invitation arrives. Both then choose the lowest ID
    /// among the groups without a successor, and prefer one with a predecessor.
    fn find_direct_group(&mut self, peer: UserId) -> Result<Option<Topic>, Error> {
        if peer == self.get_user_id()? {
            return Ok(None);
        }
        let (mut topics, mut predecessors) = (Vec::new(), Vec::new());
        for topic in
            self.groups.list_topics(|row| row.is_direct && (row.is_live() || row.is_pending))?
        {
            let group = self.groups.get_joined_group(topic)?;
            if group.get_current_view().find_member(peer).is_some()
                && !self.has_queued_leave(topic)?
            {
                topics.push((group.info().predecessor.is_none(), topic));
                predecessors.extend(group.info().predecessor);
            }
        }
        topics.retain(|(_, topic)| !predecessors.contains(topic));
        Ok(topics.into_iter().min().map(|(_, topic)| topic))
    }
}
