//! The rows of compositions and of their files.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::{
    Attachment, CompositionAddress, CompositionFields, CompositionFile, Location,
    MAX_COMPOSITION_COUNT, MAX_COMPOSITION_FILE_COUNT, MAX_COMPOSITION_SIZE, UserId,
};
use hoska_gate::Batch;
use hoska_input::NewFile;
use hoska_store::decode;
use hoska_wire::{EventId, Topic, codec};

use crate::arguments::check_length;
use crate::transaction::Transaction;

const MAX_ID_LENGTH: usize = 64;

/// A composition as it is stored. An empty one has no row.
pub(super) struct CompositionRecord {
    topic: Topic,
    id: String,
    pub fields: CompositionFields,
    /// Set if it has an edited draft: the readers that `fields.excluded_user_ids` accounts for.
    pub known_users: Option<BTreeSet<UserId>>,
    files: Vec<CompositionFile>,
}

impl CompositionRecord {
    pub fn load(gate: &Batch, address: CompositionAddress) -> Result<Self, Error> {
        let topic = address.group_id;
        let id = match address.composition_id {
            Some(id) => id,
            None => list_composition_ids(gate, topic)?.into_iter().next().unwrap_or_default(),
        };
        check_length("composition_id", id.len(), MAX_ID_LENGTH)?;
        let query = "SELECT * FROM compositions WHERE topic = ? AND id = ?";
        let row = gate.query_optional(query, (topic.0, &id), |row| {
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
            let get_bytes = |column| row.get::<_, Option<Vec<u8>>>(column);
            Ok((fields, get_bytes("excluded_users")?, get_bytes("known_users")?))
        })?;
        let (mut fields, excluded_users, known_users) = row.unwrap_or_default();
        fields.excluded_user_ids = excluded_users.as_deref().map(decode).transpose()?;
        let known_users = known_users.as_deref().map(decode).transpose()?;
        let query = "SELECT number, name, media_type, length(bytes) FROM composition_files
                     WHERE topic = ? AND composition_id = ? ORDER BY number";
        let files = gate.query_all(query, (topic.0, &id), |row| {
            let (number, name, media_type, size) = row.try_into()?;
            let attachment = Attachment { name, media_type, size };
            Ok(CompositionFile { file_id: format_file_id(number), attachment })
        })?;
        Ok(Self { topic, id, fields, known_users, files })
    }

    pub fn topic(&self) -> Topic {
        self.topic
    }

    pub fn id(&self) -> &str {
        &self.id
    }

    pub fn files(&self) -> &[CompositionFile] {
        &self.files
    }

    pub fn is_empty(&self) -> bool {
        self.fields == CompositionFields::default() && self.files.is_empty()
    }

    /// Writes the fields, or deletes the row of an empty composition. Call it after every change.
    pub fn store(&mut self, gate: &Batch) -> Result<(), Error> {
        self.fields.excluded_user_ids.take_if(|ids| ids.is_empty());
        if self.is_empty() {
            self.known_users = None;
            let delete = "DELETE FROM compositions WHERE topic = ? AND id = ?";
            gate.execute(delete, (self.topic.0, &self.id))?;
            return Ok(());
        }
        let ids = list_composition_ids(gate, self.topic)?;
        if ids.len() >= MAX_COMPOSITION_COUNT && !ids.contains(&self.id) {
            let reason = format!(
                "a group has at most {MAX_COMPOSITION_COUNT} compositions; send or clear one first"
            );
            return Err(Error::from_argument("composition_id", reason));
        }
        let CompositionFields { text, parent, urgent, location, excluded_user_ids } = &self.fields;
        gate.execute(
            "REPLACE INTO compositions VALUES
             ((SELECT number FROM compositions WHERE topic = ?1 AND id = ?2),
              ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10)",
            (
                self.topic.0,
                &self.id,
                text,
                parent.map(|id| id.0),
                urgent,
                location.map(|location| location.latitude),
                location.map(|location| location.longitude),
                location.and_then(|location| location.accuracy_meters),
                excluded_user_ids.as_ref().map(codec::encode),
                self.known_users.as_ref().map(codec::encode),
            ),
        )?;
        Ok(())
    }

    pub fn add_file(&mut self, gate: &Batch, file: &NewFile) -> Result<CompositionFile, Error> {
        let stored_size: u64 = self.files.iter().map(|file| file.attachment.size).sum();
        if self.files.len() >= MAX_COMPOSITION_FILE_COUNT
            || stored_size as usize + file.bytes.len() > MAX_COMPOSITION_SIZE
        {
            let reason = format!(
                "a composition has at most {MAX_COMPOSITION_FILE_COUNT} files and {} MiB; \
                 send the attached files first",
                MAX_COMPOSITION_SIZE >> 20
            );
            return Err(Error::from_argument("file", reason));
        }
        let number = gate.insert(
            "INSERT INTO composition_files VALUES (NULL, ?, ?, ?, ?, ?)",
            (self.topic.0, &file.name, &file.media_type, &file.bytes[..], &self.id),
        )?;
        let entry =
            CompositionFile { file_id: format_file_id(number), attachment: file.to_attachment() };
        self.files.push(entry.clone());
        Ok(entry)
    }

    pub fn has_file(&self, file_id: &str) -> bool {
        self.find_file_number(file_id).is_ok()
    }

    pub fn read_file(&self, gate: &Batch, file_id: &str) -> Result<NewFile, Error> {
        let query = "SELECT name, media_type, bytes FROM composition_files WHERE number = ?";
        let file = gate.query_optional(query, [self.find_file_number(file_id)?], |row| {
            let (name, media_type, bytes): (_, _, Vec<u8>) = row.try_into()?;
            Ok(NewFile { name, media_type, bytes: bytes.into() })
        })?;
        file.ok_or_else(|| Error::from_unknown_id("file", file_id))
    }

    pub fn remove_file(&mut self, gate: &Batch, file_id: &str) -> Result<(), Error> {
        let number = self.find_file_number(file_id)?;
        gate.execute("DELETE FROM composition_files WHERE number = ?", [number])?;
        self.files.retain(|file| file.file_id != file_id);
        Ok(())
    }

    fn find_file_number(&self, file_id: &str) -> Result<i64, Error> {
        let is_listed = self.files.iter().any(|file| file.file_id == file_id);
        let number = i64::from_str_radix(file_id, 16).ok().filter(|_| is_listed);
        number.ok_or_else(|| Error::from_unknown_id("file", file_id))
    }
}

/// Lists the IDs of a group's compositions, oldest first.
pub(super) fn list_composition_ids(gate: &Batch, topic: Topic) -> Result<Vec<String>, Error> {
    let query = "SELECT id FROM compositions WHERE topic = ? ORDER BY number";
    Ok(gate.query_all(query, [topic.0], |row| row.get(0))?)
}

pub(crate) fn has_composition(gate: &Batch, topic: Topic) -> Result<bool, Error> {
    Ok(gate.has_row("SELECT 1 FROM compositions WHERE topic = ?", [topic.0])?)
}

fn format_file_id(number: i64) -> String {
    format!("{number:016x}")
}

/// Deletes a group's compositions with their files.
pub fn delete_compositions(transaction: &Transaction, topic: Topic) -> Result<(), Error> {
    for delete in [
        "DELETE FROM compositions WHERE topic = ?",
        "DELETE FROM composition_files WHERE topic = ?",
    ] {
        transaction.gate.execute(delete, [topic.0])?;
    }
    Ok(())
}
