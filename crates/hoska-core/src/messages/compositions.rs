//! Compositions: what the user has entered in a group's composer and not sent yet.

use std::collections::BTreeSet;

use hoska_wire::{EventId, Topic, codec};

use crate::outbox::drafts::{check_file, check_message};
use crate::transaction::Transaction;
use crate::{Engine, check_length};
use hoska_base::Error;
use hoska_base::model::{
    Attachment, Composition, CompositionFields, CompositionFile, CompositionSend, GroupId,
    Location, MAX_COMPOSITION_FILE_COUNT, MAX_COMPOSITION_SIZE, NewMessage, OperationId, UserId,
};
use hoska_input::NewFile;
use hoska_store::decode;
use hoska_store::reserve::Priority;

/// Above the members of the largest group.
const MAX_EXCLUDED_USER_COUNT: usize = 10_000;

impl Engine {
    /// Returns a group's composition, which is empty by default.
    pub fn get_composition(&mut self, group_id: GroupId) -> Result<Composition, Error> {
        self.transact(|transaction| transaction.get_composition(group_id))
    }

    /// Replaces everything in a group's composition except its files.
    pub fn set_composition(
        &mut self,
        group_id: GroupId,
        fields: &CompositionFields,
    ) -> Result<Composition, Error> {
        self.update_composition(group_id, fields, None)
    }

    /// Like [`Self::set_composition`], but it fails with [`Error::CompositionChanged`] unless the
    /// stored composition has `expected_version`, or has `fields` already.
    ///
    /// Without `expected_version`, a user who was added during an edit stays excluded until `fields`
    /// has listed that user once, because the caller may not have seen the addition.
    pub fn update_composition(
        &mut self,
        group_id: GroupId,
        fields: &CompositionFields,
        expected_version: Option<&str>,
    ) -> Result<Composition, Error> {
        self.transact(|transaction| {
            let stored = transaction.get_composition(group_id)?;
            // The stored list belongs to the content, and ends with it.
            let is_empty = *fields == CompositionFields::default() && stored.files.is_empty();
            let requested_ids = fields.excluded_user_ids.clone().or(is_empty.then(Vec::new));
            let excluded_user_ids =
                requested_ids.clone().or(stored.fields.excluded_user_ids.clone());
            let excluded_user_ids = excluded_user_ids.filter(|ids| !ids.is_empty());
            let fields = CompositionFields { excluded_user_ids, ..fields.clone() };
            if stored.fields != fields {
                check_version(&stored, expected_version)?;
            }
            let mut unseen_users = transaction.list_users_added_during_edit(group_id)?;
            transaction.store_composition_fields(group_id, &fields)?;
            transaction.end_edit_if_empty(group_id)?;
            if let Some(ids) = requested_ids
                && transaction.find_known_users(group_id)?.is_some()
            {
                unseen_users.retain(|user| expected_version.is_none() && !ids.contains(user));
                transaction.store_known_users(group_id, &unseen_users)?;
            }
            transaction.get_composition(group_id)
        })
    }

    /// Appends a file to a group's composition. A photo or video loses its metadata, as in
    /// [`NewFile::strip_metadata`], unless `keep_metadata` is set.
    pub fn add_composition_file(
        &mut self,
        group_id: GroupId,
        file: NewFile,
        keep_metadata: bool,
    ) -> Result<CompositionFile, Error> {
        let file = if keep_metadata { file } else { file.strip_metadata()? };
        self.transact(|transaction| {
            transaction.priority = Priority::Ordinary;
            transaction.add_composition_file(group_id, file)
        })
    }

    /// Returns a file of a group's composition.
    pub fn read_composition_file(
        &mut self,
        group_id: GroupId,
        file_id: &str,
    ) -> Result<NewFile, Error> {
        self.transact(|transaction| transaction.read_composition_file(group_id, file_id))
    }

    /// Removes a file from a group's composition.
    pub fn remove_composition_file(
        &mut self,
        group_id: GroupId,
        file_id: &str,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.remove_composition_file(group_id, file_id)?;
            transaction.end_edit_if_empty(group_id)
        })
    }

    /// Sends `request`, clears the composition's fields and removes the sent files, all atomically.
    ///
    /// The location is one message and each file is another. The first message has the text and the
    /// urgency. A repeated `idempotency_key` returns the same operations and changes nothing.
    pub fn send_composition(
        &mut self,
        group_id: GroupId,
        request: CompositionSend,
    ) -> Result<Vec<OperationId>, Error> {
        self.transact_with_retry(|transaction| {
            transaction.send_composition(group_id, request.clone())
        })
    }

    /// Cancels a queued or failed send and appends its content to a composition, atomically.
    /// `group_id` defaults to the send's own group. In another conversation, the parent is dropped.
    pub fn edit_operation(
        &mut self,
        operation_id: OperationId,
        group_id: Option<GroupId>,
    ) -> Result<Composition, Error> {
        self.transact(|transaction| {
            let (source, draft) = transaction.get_draft(operation_id)?;
            let topic = group_id.unwrap_or(source);
            let mut fields = transaction.get_composition(topic)?.fields;
            let location = draft.get_location();
            if fields.location.is_some() && location.is_some() && fields.location != location {
                let reason = "its composition has another location; send or remove that first";
                return Err(Error::from_argument("group_id", reason));
            }
            fields.location = fields.location.or(location);
            let is_same_conversation = transaction.is_same_conversation(topic, source)?;
            if is_same_conversation {
                fields.parent = fields.parent.or(draft.get_parent());
                let mut ids = BTreeSet::from_iter(fields.excluded_user_ids.into_iter().flatten());
                ids.extend(transaction.list_later_users(source, operation_id)?);
                fields.excluded_user_ids = (!ids.is_empty()).then(|| Vec::from_iter(ids));
            }
            fields.urgent |= draft.is_urgent();
            if !fields.text.is_empty() && !draft.text.is_empty() {
                fields.text.push('\n');
            }
            fields.text.push_str(&draft.text);
            transaction.cancel_draft(operation_id, &draft)?;
            transaction.store_composition_fields(topic, &fields)?;
            if is_same_conversation {
                transaction.store_known_users(topic, &[])?;
            }
            draft.file.map(|file| transaction.add_composition_file(topic, file)).transpose()?;
            transaction.get_composition(topic)
        })
    }
}

impl Transaction<'_> {
    pub fn has_composition(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM compositions WHERE topic = ?1
                     UNION ALL SELECT 1 FROM composition_files WHERE topic = ?1";
        Ok(self.gate.has_row(query, [topic.0])?)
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
        let (first, second) = (self.get_joined_group(first)?, self.get_joined_group(second)?);
        let view = first.get_current_view();
        Ok(first.info().is_direct
            && second.info().is_direct
            && view.members.len() == 2
            && view.members.iter().all(|member| second.find_first_epoch(member.user).is_some()))
    }

    fn get_composition(&mut self, topic: Topic) -> Result<Composition, Error> {
        self.get_joined_group(topic)?;
        let query = "SELECT * FROM compositions WHERE topic = ?";
        let fields = self.gate.query_optional(query, [topic.0], |row| {
            let coordinates = Option::zip(row.get("latitude")?, row.get("longitude")?);
            let accuracy_meters = row.get("accuracy_meters")?;
            let fields = CompositionFields {
                text: row.get("text")?,
                parent: row.get::<_, Option<_>>("parent")?.map(EventId),
                urgent: row.get("is_urgent")?,
                location: coordinates.map(|(latitude, longitude)| Location {
                    latitude,
                    longitude,
                    accuracy_meters,
                }),
                excluded_user_ids: None,
            };
            Ok((fields, row.get::<_, Option<Vec<u8>>>("excluded_users")?))
        })?;
        let (mut fields, excluded_users) = fields.unwrap_or_default();
        let mut ids: Vec<UserId> =
            excluded_users.map(|it| decode(&it)).transpose()?.unwrap_or_default();
        let mut added_users = self.list_users_added_during_edit(topic)?;
        added_users.retain(|user| !ids.contains(user));
        ids.extend(added_users);
        fields.excluded_user_ids = (!ids.is_empty()).then_some(ids);
        let query = "SELECT number, name, media_type, length(bytes) FROM composition_files
                     WHERE topic = ? ORDER BY number";
        let files = self.gate.query_all(query, [topic.0], |row| {
            let (number, name, media_type, size) = row.try_into()?;
            let attachment = Attachment { name, media_type, size };
            Ok(CompositionFile { file_id: format_file_id(number), attachment })
        })?;
        let version = match fields == CompositionFields::default() {
            true => String::new(),
            false => blake3::hash(&codec::encode(&fields)).to_hex()[..32].to_owned(),
        };
        Ok(Composition { fields, files, version })
    }

    fn store_composition_fields(
        &mut self,
        topic: Topic,
        fields: &CompositionFields,
    ) -> Result<(), Error> {
        self.get_joined_group(topic)?;
        let CompositionFields { text, parent, urgent, location, excluded_user_ids } = fields;
        check_message(text, *location)?;
        let excluded_count = excluded_user_ids.as_ref().map_or(0, Vec::len);
        check_length("excluded_user_ids", excluded_count, MAX_EXCLUDED_USER_COUNT)?;
        if *fields == CompositionFields::default() {
            self.gate.execute("DELETE FROM compositions WHERE topic = ?", [topic.0])?;
            return Ok(());
        }
        self.gate.execute(
            "REPLACE INTO compositions VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            (
                topic.0,
                text,
                parent.map(|id| id.0),
                urgent,
                location.map(|location| location.latitude),
                location.map(|location| location.longitude),
                location.and_then(|location| location.accuracy_meters),
                excluded_user_ids.as_ref().map(codec::encode),
            ),
        )?;
        Ok(())
    }

    fn add_composition_file(
        &mut self,
        topic: Topic,
        file: NewFile,
    ) -> Result<CompositionFile, Error> {
        check_file(&file)?;
        let files = self.get_composition(topic)?.files;
        let stored_size: u64 = files.iter().map(|file| file.attachment.size).sum();
        if files.len() >= MAX_COMPOSITION_FILE_COUNT
            || stored_size as usize + file.bytes.len() > MAX_COMPOSITION_SIZE
        {
            let reason = format!(
                "a composition has at most {MAX_COMPOSITION_FILE_COUNT} files and {} MiB; \
                 send the attached files first",
                MAX_COMPOSITION_SIZE >> 20
            );
            return Err(Error::from_argument("file", reason));
        }
        let number = self.gate.insert(
            "INSERT INTO composition_files VALUES (NULL, ?, ?, ?, ?)",
            (topic.0, &file.name, &file.media_type, &file.bytes[..]),
        )?;
        Ok(CompositionFile { file_id: format_file_id(number), attachment: file.to_attachment() })
    }

    fn read_composition_file(&self, topic: Topic, file_id: &str) -> Result<NewFile, Error> {
        let file = self.gate.query_optional(
            "SELECT name, media_type, bytes FROM composition_files WHERE topic = ? AND number = ?",
            (topic.0, parse_file_id(file_id)),
            |row| {
                let (name, media_type, bytes): (_, _, Vec<u8>) = row.try_into()?;
                Ok(NewFile { name, media_type, bytes: bytes.into() })
            },
        )?;
        file.ok_or_else(|| Error::from_unknown_id("file", file_id))
    }

    fn remove_composition_file(&self, topic: Topic, file_id: &str) -> Result<(), Error> {
        let delete = "DELETE FROM composition_files WHERE topic = ? AND number = ?";
        match self.gate.execute(delete, (topic.0, parse_file_id(file_id)))? {
            0 => Err(Error::from_unknown_id("file", file_id)),
            _ => Ok(()),
        }
    }

    fn send_composition(
        &mut self,
        topic: Topic,
        request: CompositionSend,
    ) -> Result<Vec<OperationId>, Error> {
        let CompositionSend { fields, file_ids, idempotency_key, group_id, expected_version } =
            request;
        let CompositionFields { mut text, parent, urgent, location, excluded_user_ids } = fields;
        let stored = self.get_composition(topic)?;
        let mut excluded_user_ids =
            excluded_user_ids.or(stored.fields.excluded_user_ids.clone()).unwrap_or_default();
        check_length("excluded_user_ids", excluded_user_ids.len(), MAX_EXCLUDED_USER_COUNT)?;
        check_length("file_ids", file_ids.len(), MAX_COMPOSITION_FILE_COUNT)?;
        let destination = group_id.unwrap_or(topic);
        let candidates =
            self.list_repetition_candidates(destination, idempotency_key.iter().len())?;
        let destination = self
            .find_group_of_repeated_send(
                destination,
                &candidates,
                idempotency_key.as_deref(),
                None,
            )?
            .unwrap_or(destination);
        let has_first_message_without_file = location.is_some() || file_ids.is_empty();
        let parts = has_first_message_without_file.then_some(None).into_iter();
        let parts = Vec::from_iter(parts.chain(file_ids.iter().map(Some)));
        let get_key = |index| Some(derive_part_key(idempotency_key.as_deref()?, index));
        let mut repeated_ids = Vec::new();
        for key in (0..=MAX_COMPOSITION_FILE_COUNT).filter_map(get_key) {
            repeated_ids.push(self.find_keyed_operation(destination, &key)?);
        }
        match &repeated_ids[..] {
            [Some(_), ..] => return Ok(repeated_ids.into_iter().flatten().collect()),
            // The first message was cancelled, so this request can have any other content.
            ids if ids.iter().any(Option::is_some) => {
                let reason = "a file of an earlier send still has it; use another key";
                return Err(Error::from_argument("idempotency_key", reason));
            }
            _ => {}
        }
        check_version(&stored, expected_version.as_deref())?;
        excluded_user_ids.extend(self.list_users_added_during_edit(topic)?);
        self.check_not_added(destination, &excluded_user_ids)?;
        let mut sends = Vec::new();
        for (index, file_id) in parts.into_iter().enumerate() {
            let file = file_id.map(|id| self.read_composition_file(topic, id)).transpose()?;
            file_id.map(|id| self.remove_composition_file(topic, id)).transpose()?;
            let message = NewMessage {
                text: std::mem::take(&mut text),
                parent,
                idempotency_key: get_key(index),
                urgent: urgent && index == 0,
                location: location.filter(|_| index == 0),
            };
            sends.push((message, file));
        }
        let mut remaining_fields = CompositionFields::default();
        // A file that stays may be that of an edited draft.
        if stored.files.len() > file_ids.len() {
            remaining_fields.excluded_user_ids = stored.fields.excluded_user_ids;
        }
        self.store_composition_fields(topic, &remaining_fields)?;
        self.end_edit_if_empty(topic)?;
        let last_position = self.get_last_operation_position()?;
        let precedes_leave = excluded_user_ids.contains(&self.get_user_id()?);
        let operation_ids = self.send(destination, sends, precedes_leave)?;
        self.move_drafts_ahead(destination, last_position, &excluded_user_ids)?;
        Ok(operation_ids)
    }

    /// Lists the other users who are members of the group or have a queued addition.
    fn list_readers(&mut self, topic: Topic) -> Result<BTreeSet<UserId>, Error> {
        let group = self.get_joined_group(topic)?;
        let mut users =
            BTreeSet::from_iter(group.get_current_view().members.iter().map(|it| it.user));
        let changes = self.describe_queued_changes(topic)?;
        users.extend(changes.iter().filter(|it| it.error.is_none()).map(|it| it.user_id));
        users.remove(&self.get_user_id()?);
        Ok(users)
    }

    /// Records the readers that the stored `excluded_user_ids` of an edited draft accounts for.
    fn store_known_users(&mut self, topic: Topic, unseen_users: &[UserId]) -> Result<(), Error> {
        let mut readers = self.list_readers(topic)?;
        readers.retain(|user| !unseen_users.contains(user));
        let users = codec::encode(&readers);
        self.gate.execute("REPLACE INTO edited_drafts VALUES (?, ?)", (topic.0, users))?;
        Ok(())
    }

    /// Returns `None` unless the group's composition has an edited draft.
    fn find_known_users(&self, topic: Topic) -> Result<Option<BTreeSet<UserId>>, Error> {
        let query = "SELECT known_users FROM edited_drafts WHERE topic = ?";
        let bytes: Option<Vec<u8>> =
            self.gate.query_optional(query, [topic.0], |row| row.get(0))?;
        bytes.map(|bytes| decode(&bytes)).transpose()
    }

    fn list_users_added_during_edit(&mut self, topic: Topic) -> Result<Vec<UserId>, Error> {
        let Some(known_users) = self.find_known_users(topic)? else { return Ok(Vec::new()) };
        Ok(self.list_readers(topic)?.difference(&known_users).copied().collect())
    }

    fn end_edit_if_empty(&self, topic: Topic) -> Result<(), Error> {
        if !self.has_composition(topic)? {
            self.gate.execute("DELETE FROM edited_drafts WHERE topic = ?", [topic.0])?;
        }
        Ok(())
    }

    /// Fails if one of `users`, other than this user, is a member of the group.
    fn check_not_added(&mut self, topic: Topic, users: &[UserId]) -> Result<(), Error> {
        let (own_user, group) = (self.get_user_id()?, self.get_joined_group(topic)?);
        let view = group.get_current_view();
        let mut others = users.iter().filter(|&&user| user != own_user);
        match others.find_map(|&user| view.find_member(user)) {
            Some(member) => Err(Error::NotPermitted(format!(
                "{} was added after the message was first written, and would read it",
                member.name
            ))),
            None => Ok(()),
        }
    }
}

fn check_version(stored: &Composition, expected_version: Option<&str>) -> Result<(), Error> {
    match expected_version {
        Some(version) if version != stored.version => Err(Error::CompositionChanged),
        _ => Ok(()),
    }
}

/// The first message has `key` itself, so that a blank or long key is refused as in any send.
fn derive_part_key(key: &str, index: usize) -> String {
    match index {
        0 => key.to_owned(),
        _ => format!("{}/{index}", blake3::hash(key.as_bytes())),
    }
}

fn format_file_id(number: i64) -> String {
    format!("{number:016x}")
}

fn parse_file_id(file_id: &str) -> Option<i64> {
    i64::from_str_radix(file_id, 16).ok()
}
