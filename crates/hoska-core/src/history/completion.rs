//! Recomputes the wraps and invitations that a stored key event omits.

use hoska_base::Error;
use hoska_group::rebuild_wraps;
use hoska_wire::Envelope;

use crate::transaction::Transaction;

/// Returns a key event with its invitations and all its wraps, as far as this device can recompute
/// them, and any other `envelope` as it is.
pub fn complete_key(
    transaction: &mut Transaction,
    mut envelope: Envelope,
) -> Result<Envelope, Error> {
    let (has_wraps, has_invitations) = (envelope.is_complete(), envelope.has_all_invitations());
    if has_wraps && has_invitations {
        return Ok(envelope);
    }
    let Some(group) = transaction.groups.find_group(envelope.topic())? else { return Ok(envelope) };
    if !has_invitations {
        envelope = group.rebuild_invitations(&envelope).unwrap_or(envelope);
    }
    let secret = if has_wraps { None } else { transaction.keyring.find_secret(envelope.id())? };
    let rebuilt = secret.and_then(|secret| {
        rebuild_wraps(&envelope, &group.get_key_view(envelope.id())?, &secret).ok()
    });
    Ok(rebuilt.unwrap_or(envelope))
}
