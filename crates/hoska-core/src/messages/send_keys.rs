//! Derives operation IDs from idempotency keys.

use hoska_base::Error;
use hoska_base::model::OperationId;
use hoska_input::NewFile;
use hoska_wire::Topic;

use crate::arguments::check_length;
use crate::transaction::Transaction;

const KEYED_ID_CONTEXT: &str = "hoska v1 operation id";
pub const RANDOM_ID_CONTEXT: &str = "hoska v1 random operation id";
const FILE_ID_CONTEXT: &str = "hoska v1 file operation id";
const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 1024;

/// Returns the operation ID in the message of the keyed operation `id` with `file`.
pub(super) fn derive_file_id(id: OperationId, file: &NewFile) -> OperationId {
    hash_operation_id(FILE_ID_CONTEXT, &[&id.0[..], &file.bytes].concat())
}

pub(super) fn hash_operation_id(context: &str, input: &[u8]) -> OperationId {
    let hash = blake3::derive_key(context, input);
    OperationId(std::array::from_fn(|index| hash[index]))
}

/// Returns the operation that an earlier send with `idempotency_key` has created.
pub(super) fn find_keyed_operation(
    transaction: &Transaction,
    topic: Topic,
    idempotency_key: &str,
) -> Result<Option<OperationId>, Error> {
    let id = derive_operation_id(transaction, topic, idempotency_key)?;
    Ok(transaction.operations.has_operation(id)?.then_some(id))
}

pub(super) fn derive_operation_id(
    transaction: &Transaction,
    topic: Topic,
    idempotency_key: &str,
) -> Result<OperationId, Error> {
    check_length("idempotency_key", idempotency_key.len(), MAX_IDEMPOTENCY_KEY_LENGTH)?;
    // An unset variable would otherwise make every later message a repetition of the first.
    if idempotency_key.trim().is_empty() {
        return Err(Error::from_argument("idempotency_key", "it is blank; omit it instead"));
    }
    // Recipients see the ID, so the device's secret keeps them from guessing the key.
    let input =
        [transaction.profile.get_secrets().seed(), &topic.0, idempotency_key.as_bytes()].concat();
    Ok(hash_operation_id(KEYED_ID_CONTEXT, &input))
}
