//! The progress of sends.

use const_format::formatcp;
use hoska_wire::{EventId, Topic};
use rusqlite::Params;

use super::check_limit;
use crate::Error;
use crate::engine::Engine;
use crate::engine::outbound::Draft;
use crate::engine::store::decode;
use crate::engine::store::operations::{IS_UNSAVED, decode_state};
use crate::engine::transaction::Transaction;
use crate::model::{GroupId, Operation, OperationId};

impl Engine {
    /// Returns a send.
    pub fn get_operation(&mut self, operation_id: OperationId) -> Result<Operation, Error> {
        let query = "SELECT * FROM operations WHERE id = ?";
        let mut operations =
            self.transact(|transaction| transaction.read_operations(query, [operation_id.0]))?;
        operations.pop().ok_or_else(|| Error::from_unknown_id("operation", operation_id))
    }

    /// Lists a group's queued, sealed and failed sends, oldest first.
    pub fn list_unsaved_operations(
        &mut self,
        group_id: GroupId,
        limit: usize,
    ) -> Result<Vec<Operation>, Error> {
        check_limit(limit)?;
        let query = formatcp!(
            "SELECT * FROM operations WHERE position IN (SELECT position FROM operations
             WHERE topic = ? AND {IS_UNSAVED} ORDER BY position LIMIT ?)"
        );
        self.transact(|transaction| {
            transaction.get_joined_group(group_id)?;
            transaction.read_operations(query, (group_id.0, limit))
        })
    }
}

impl Transaction<'_> {
    fn read_operations(
        &self,
        query: &str,
        parameters: impl Params,
    ) -> Result<Vec<Operation>, Error> {
        let operations = self.gate.query_all(query, parameters, |row| {
            let operation = Operation {
                operation_id: OperationId(row.get("id")?),
                group_id: Topic(row.get("topic")?),
                state: decode_state(row.get("state")?),
                event_id: row.get::<_, Option<_>>("event_id")?.map(EventId),
                relays: Vec::new(),
                error: row.get("error")?,
                text: None,
            };
            let relays = row.get_ref("relays")?.as_blob_or_null()?.map(decode).transpose();
            let draft = row.get_ref("draft")?.as_blob_or_null()?.map(decode::<Draft>).transpose();
            Ok(relays.and_then(|relays| {
                let text = draft?.map(|draft| draft.text);
                Ok(Operation { relays: relays.unwrap_or_default(), text, ..operation })
            }))
        })?;
        operations.into_iter().collect()
    }
}
