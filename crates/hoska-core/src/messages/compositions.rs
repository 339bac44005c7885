//! Compositions: the messages that the user has entered and not sent yet. No call joins two of them.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::{
    Composition, CompositionAddress, CompositionFields, CompositionFile, CompositionSend, GroupId,
    MAX_COMPOSITION_FILE_COUNT, NewMessage, OperationId, UserId,
};
use hoska_input::NewFile;
use hoska_store::reserve::Priority;
use hoska_wire::{Topic, codec};

use crate::arguments::check_length;
use crate::messages::composition_table::{CompositionRecord, list_composition_ids};
use crate::messages::{direct, send_keys, sends};
use crate::tasks::{change_reports, queued_changes};
use crate::transaction::Transaction;

/// Above the members of the largest group.
pub const MAX_EXCLUDED_USER_COUNT: usize = 10_000;

/// See [`crate::Engine::list_compositions`].
pub fn list_compositions(
    transaction: &mut Transaction,
    group_id: GroupId,
) -> Result<Vec<Composition>, Error> {
    transaction.groups.get_joined_group(group_id)?;
    let ids = list_composition_ids(&transaction.gate, group_id)?.into_iter();
    ids.map(|id| {
        let address = CompositionAddress { group_id, composition_id: Some(id) };
        let record = load_record(transaction, address)?;
        describe_record(transaction, &record)
    })
    .collect()
}

/// See [`crate::Engine::get_composition`].
pub fn get_composition(
    transaction: &mut Transaction,
    address: impl Into<CompositionAddress>,
) -> Result<Composition, Error> {
    let record = load_record(transaction, address.into())?;
    describe_record(transaction, &record)
}

/// See [`crate::Engine::update_composition`].
pub fn update_composition(
    transaction: &mut Transaction,
    address: impl Into<CompositionAddress>,
    fields: &CompositionFields,
    expected_version: Option<&str>,
) -> Result<Composition, Error> {
    let mut record = load_record(transaction, address.into())?;
    let stored = describe_record(transaction, &record)?;
    // The stored list belongs to the content, and ends with it.
    let is_empty = *fields == CompositionFields::default() && stored.files.is_empty();
    let requested_ids = fields.excluded_user_ids.clone().or(is_empty.then(Vec::new));
    let excluded_user_ids = requested_ids.clone().or(stored.fields.excluded_user_ids.clone());
    let excluded_user_ids = excluded_user_ids.filter(|ids| !ids.is_empty());
    record.fields = CompositionFields { excluded_user_ids, ..fields.clone() };
    if stored.fields != record.fields {
        check_version(&stored, expected_version)?;
    }
    *transaction.has_erased_secret |= !fields.text.starts_with(&stored.fields.text)
        || stored.fields.location.is_some_and(|it| fields.location != Some(it));
    let topic = record.topic();
    if let (Some(ids), Some(known_users)) = (requested_ids, &mut record.known_users) {
        let mut readers = list_readers(transaction, topic)?;
        readers.retain(|user| {
            expected_version.is_some() || known_users.contains(user) || ids.contains(user)
        });
        *known_users = readers;
    }
    record.store(&transaction.gate)?;
    describe_record(transaction, &record)
}

/// See [`crate::Engine::copy_composition`].
pub fn copy_composition(
    transaction: &mut Transaction,
    source: impl Into<CompositionAddress>,
    copy_id: String,
) -> Result<Composition, Error> {
    let source = load_record(transaction, source.into())?;
    let address = CompositionAddress { group_id: source.topic(), composition_id: Some(copy_id) };
    let mut copy = load_record(transaction, address)?;
    if copy.is_empty() {
        for CompositionFile { file_id, .. } in source.files() {
            transaction.priority = Priority::Ordinary;
            let file = source.read_file(&transaction.gate, file_id)?;
            copy.add_file(&transaction.gate, &file)?;
        }
        (copy.fields, copy.known_users) = (source.fields, source.known_users);
        copy.store(&transaction.gate)?;
    }
    describe_record(transaction, &copy)
}

/// See [`crate::Engine::add_composition_file`].
pub fn add_composition_file(
    transaction: &mut Transaction,
    address: impl Into<CompositionAddress>,
    file: NewFile,
) -> Result<CompositionFile, Error> {
    transaction.priority = Priority::Ordinary;
    let mut record = load_record(transaction, address.into())?;
    let entry = record.add_file(&transaction.gate, &file)?;
    record.store(&transaction.gate)?;
    Ok(entry)
}

/// See [`crate::Engine::read_composition_file`].
pub fn read_composition_file(
    transaction: &mut Transaction,
    address: impl Into<CompositionAddress>,
    file_id: &str,
) -> Result<NewFile, Error> {
    load_record(transaction, address.into())?.read_file(&transaction.gate, file_id)
}

/// See [`crate::Engine::remove_composition_file`].
pub fn remove_composition_file(
    transaction: &mut Transaction,
    address: impl Into<CompositionAddress>,
    file_id: &str,
) -> Result<(), Error> {
    let mut record = load_record(transaction, address.into())?;
    record.remove_file(&transaction.gate, file_id)?;
    *transaction.has_erased_secret = true;
    record.store(&transaction.gate)
}

/// See [`crate::Engine::move_operation`].
pub fn move_operation(
    transaction: &mut Transaction,
    operation_id: OperationId,
    group_id: Option<GroupId>,
    composition_id: Option<String>,
) -> Result<Composition, Error> {
    let (source, draft) = transaction.operations.get_draft(operation_id)?;
    // As a new message, an edit would reach members who cannot read its target.
    if draft.correction.is_some() {
        return Err(Error::NotPermitted("cancel an edit or retraction, and repeat it".into()));
    }
    let group_id = group_id.unwrap_or(source);
    let mut record = load_record(transaction, CompositionAddress { group_id, composition_id })?;
    if !record.is_empty() {
        return Err(Error::CompositionInUse);
    }
    record.fields.text.clone_from(&draft.text);
    record.fields.urgent = draft.is_urgent();
    record.fields.location = draft.get_location();
    let is_same_conversation = direct::is_same_conversation(transaction, group_id, source)?;
    if is_same_conversation {
        let later_users = change_reports::list_later_users(transaction, source, operation_id)?;
        record.fields.parent = draft.get_parent();
        record.fields.excluded_user_ids =
            Some(BTreeSet::from_iter(later_users).into_iter().collect());
    }
    sends::cancel_draft(transaction, operation_id, &draft)?;
    if is_same_conversation {
        record.known_users = Some(list_readers(transaction, group_id)?);
    }
    draft.file.map(|file| record.add_file(&transaction.gate, &file)).transpose()?;
    record.store(&transaction.gate)?;
    describe_record(transaction, &record)
}

fn load_record(
    transaction: &mut Transaction,
    address: CompositionAddress,
) -> Result<CompositionRecord, Error> {
    transaction.groups.get_joined_group(address.group_id)?;
    CompositionRecord::load(&transaction.gate, address)
}

fn describe_record(
    transaction: &mut Transaction,
    record: &CompositionRecord,
) -> Result<Composition, Error> {
    let mut fields = record.fields.clone();
    for user in list_users_added_during_edit(transaction, record)? {
        let ids = fields.excluded_user_ids.get_or_insert_default();
        if !ids.contains(&user) {
            ids.push(user);
        }
    }
    let version = match fields == CompositionFields::default() {
        true => String::new(),
        false => blake3::hash(&codec::encode(&fields)).to_hex()[..32].to_owned(),
    };
    let (composition_id, files) = (record.id().to_owned(), record.files().to_vec());
    Ok(Composition { fields, files, version, composition_id })
}

/// Returns the operations of an earlier send with the key of `request`, in any group of the
/// destination's conversation.
fn find_repeated_send(
    transaction: &mut Transaction,
    record: &CompositionRecord,
    request: &CompositionSend,
) -> Result<Option<Vec<OperationId>>, Error> {
    let Some(key) = request.idempotency_key.as_deref() else { return Ok(None) };
    let destination = request.group_id.unwrap_or(record.topic());
    let CompositionFields { text, urgent, location, .. } = request.fields.clone();
    let message = NewMessage { text, urgent, location, ..NewMessage::default() };
    let candidates = direct::list_repetition_candidates(transaction, destination, 1)?;
    let is_equal = |transaction: &mut Transaction, topic, id| match &request.file_ids[..] {
        [] => direct::has_content(transaction, topic, id, (&message, None)),
        // A send consumes its files, and their IDs are never used again.
        file_ids => Ok(!file_ids.iter().all(|id| record.has_file(id))),
    };
    let topic = direct::find_keyed_group(transaction, destination, &candidates, key, is_equal)?
        .unwrap_or(destination);
    let mut ids = Vec::new();
    for index in 0..=MAX_COMPOSITION_FILE_COUNT {
        ids.push(send_keys::find_keyed_operation(
            transaction,
            topic,
            &derive_part_key(key, index),
        )?);
    }
    match &ids[..] {
        [Some(_), ..] => Ok(Some(ids.into_iter().flatten().collect())),
        // The first message was cancelled, so this request can have any other content.
        ids if ids.iter().any(Option::is_some) => {
            let reason = "a file of an earlier send still has it; use another key";
            Err(Error::from_argument("idempotency_key", reason))
        }
        _ => Ok(None),
    }
}

fn send_record(
    transaction: &mut Transaction,
    mut record: CompositionRecord,
    request: CompositionSend,
) -> Result<Vec<OperationId>, Error> {
    let CompositionSend { fields, file_ids, idempotency_key, group_id, expected_version } = request;
    let CompositionFields { mut text, parent, urgent, location, excluded_user_ids } = fields;
    let stored = describe_record(transaction, &record)?;
    let mut excluded_user_ids =
        excluded_user_ids.or(stored.fields.excluded_user_ids.clone()).unwrap_or_default();
    check_length("excluded_user_ids", excluded_user_ids.len(), MAX_EXCLUDED_USER_COUNT)?;
    check_length("file_ids", file_ids.len(), MAX_COMPOSITION_FILE_COUNT)?;
    check_version(&stored, expected_version.as_deref())?;
    let destination = group_id.unwrap_or(record.topic());
    excluded_user_ids.extend(list_users_added_during_edit(transaction, &record)?);
    check_not_added(transaction, destination, &excluded_user_ids)?;
    let has_first_message_without_file = location.is_some() || file_ids.is_empty();
    let parts = has_first_message_without_file.then_some(None).into_iter();
    let mut sends = Vec::new();
    for (index, file_id) in parts.chain(file_ids.iter().map(Some)).enumerate() {
        let file = file_id.map(|id| record.read_file(&transaction.gate, id)).transpose()?;
        file_id.map(|id| record.remove_file(&transaction.gate, id)).transpose()?;
        let message = NewMessage {
            text: std::mem::take(&mut text),
            parent,
            idempotency_key: idempotency_key.as_deref().map(|key| derive_part_key(key, index)),
            urgent: urgent && index == 0,
            location: location.filter(|_| index == 0),
        };
        sends.push((message, file));
    }
    record.fields = CompositionFields::default();
    // A file that stays may be that of an edited draft.
    if !record.files().is_empty() {
        record.fields.excluded_user_ids = stored.fields.excluded_user_ids;
    }
    record.store(&transaction.gate)?;
    let last_position = transaction.operations.get_last_operation_position()?;
    let precedes_leave = excluded_user_ids.contains(&transaction.profile.get_user_id()?);
    let operation_ids = sends::send(transaction, destination, sends, precedes_leave)?;
    queued_changes::move_drafts_ahead(transaction, destination, last_position, &excluded_user_ids)?;
    Ok(operation_ids)
}

/// Lists the other users who are members of the group or have a queued addition.
fn list_readers(transaction: &mut Transaction, topic: Topic) -> Result<BTreeSet<UserId>, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let mut users = BTreeSet::from_iter(group.get_current_view().members.iter().map(|it| it.user));
    let changes = change_reports::describe_queued_changes(transaction, topic)?;
    users.extend(changes.iter().filter(|it| it.error.is_none()).map(|it| it.user_id));
    users.remove(&transaction.profile.get_user_id()?);
    Ok(users)
}

fn list_users_added_during_edit(
    transaction: &mut Transaction,
    record: &CompositionRecord,
) -> Result<Vec<UserId>, Error> {
    let Some(known_users) = &record.known_users else { return Ok(Vec::new()) };
    Ok(list_readers(transaction, record.topic())?.difference(known_users).copied().collect())
}

/// Fails if one of `users`, other than this user, is a member of the group.
fn check_not_added(
    transaction: &mut Transaction,
    topic: Topic,
    users: &[UserId],
) -> Result<(), Error> {
    let (own_user, group) =
        (transaction.profile.get_user_id()?, transaction.groups.get_joined_group(topic)?);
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

/// See [`crate::Engine::send_composition`].
pub fn send_composition(
    transaction: &mut Transaction,
    address: CompositionAddress,
    request: &CompositionSend,
) -> Result<Vec<OperationId>, Error> {
    let record = load_record(transaction, address)?;
    match find_repeated_send(transaction, &record, request)? {
        Some(operation_ids) => Ok(operation_ids),
        None => send_record(transaction, record, request.clone()),
    }
}
