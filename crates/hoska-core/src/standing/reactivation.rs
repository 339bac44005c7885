//! A device that a reset reactivates has missed every key since its exclusion, so its view can have
//! members who were removed since. It stays pending until another device has admitted it again, or
//! until relays have shown that it can open everything.

use hoska_base::Error;
use hoska_group::{Author, Group, MAX_SHARED_KEYS, Notice, SharedKey};
use hoska_wire::EventId;

use crate::events::ConditionKind;
use crate::events::records::parse_intact;
use crate::groups::unopened_events;
use crate::logs::known_logs;
use crate::members;
use crate::notices;
use crate::permits::unopened_keys;
use crate::transaction::Transaction;

/// Returns true if `own` is live in `group` only because it cannot open its exclusion.
pub(super) fn has_stale_view(
    transaction: &mut Transaction,
    group: &Group,
    own: Author,
) -> Result<bool, Error> {
    // Nobody could admit this device, and what it seals has no other reader.
    if group.get_current_view().members.len() == 1 {
        return Ok(false);
    }
    let member = group.get_current_view().find_member(own.user);
    let generation = member.map_or(0, |member| member.log.generation());
    for log in known_logs::list_excluding_logs(transaction)? {
        // The admitting key may be that of a member whose removal this device cannot open. A key of
        // its own shows nothing, and its decisions would omit the additions that it cannot open.
        if group.lacks_exclusion(own, &log)
            && (generation <= log.generation()
                || may_lack_exclusion(transaction, group)?
                || (!group.is_admitted_by_other_device(own)
                    && unopened_events::has_guaranteed_key(&transaction.gate, group.id())?))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns true if a reset has reactivated `own`, no other member could admit it, and no unopened key
/// hides an exclusion.
pub(super) fn is_sole_member_reactivated(
    transaction: &mut Transaction,
    group: &Group,
    own: Author,
) -> Result<bool, Error> {
    Ok(group.get_current_view().members.len() == 1
        && lacks_reactivation(transaction, group, own)?
        && !may_lack_exclusion(transaction, group)?)
}

/// Returns true if this device is pending and holds no key that it cannot open. Its view is then
/// current once it is synced with relays, so it can carry its own reset.
pub fn can_readmit_itself(transaction: &mut Transaction, group: &Group) -> Result<bool, Error> {
    let Some(own) = transaction.profile.get_author() else { return Ok(false) };
    Ok(transaction.groups.is_pending_in(group.id())?
        && lacks_reactivation(transaction, group, own)?
        && !may_lack_exclusion(transaction, group)?
        && !unopened_events::has_guaranteed_key(&transaction.gate, group.id())?)
}

/// Returns true if `group` has had `own`, has its user as a member, and lacks that user's last reset.
fn lacks_reactivation(
    transaction: &mut Transaction,
    group: &Group,
    own: Author,
) -> Result<bool, Error> {
    let generation = transaction.profile.get_signer()?.contact.log.generation();
    let member = group.get_current_view().find_member(own.user);
    Ok(member.is_some_and(|member| member.log.generation() < generation)
        && group.list_linked_devices(own.user).iter().any(|device| device.id == own.device))
}

fn may_lack_exclusion(transaction: &mut Transaction, group: &Group) -> Result<bool, Error> {
    Ok(!unopened_keys::list_blocking_events(transaction, group.id())?.is_empty()
        || !list_unsigned_keys(transaction, group)?.is_empty())
}

/// Lists the keys without an author proof that the device holds and cannot open. Any of them may
/// hide a removal, except a damaged copy of an applied one. Only the holder of a control key can
/// reproduce its commitment or its ciphertext in a valid event, so no other key counts as a copy.
pub fn list_unsigned_keys(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<Vec<EventId>, Error> {
    let mut unopened = Vec::new();
    for id in transaction.gate.list_condition_kind_roots(group.id(), ConditionKind::CONTROL_KEY)? {
        if transaction.records.find_envelope(id)?.is_none_or(|key| !key.header().has_proof()) {
            unopened.push((id, find_key_digests(transaction, id)?));
        }
    }
    for id in group.list_keys().into_iter().rev() {
        if unopened.is_empty() {
            break;
        }
        if let Some(applied) = find_key_digests(transaction, id)? {
            unopened.retain(|(_, digests)| {
                digests.is_none_or(|it| it.0 != applied.0 && it.1 != applied.1)
            });
        }
    }
    Ok(unopened.into_iter().map(|(id, _)| id).collect())
}

/// Returns the control commitment and the hash of the ciphertext of the stored key event `id`.
fn find_key_digests(
    transaction: &Transaction,
    id: EventId,
) -> Result<Option<([u8; 32], blake3::Hash)>, Error> {
    let envelope = transaction.gate.find_payload(id)?.and_then(|payload| parse_intact(id, payload));
    Ok(envelope
        .and_then(|it| Some((it.key_seal()?.control_commitment, blake3::hash(it.ciphertext())))))
}

/// If a reset has excluded this device or its user is no member, sends the control keys of the heads
/// of `group` to the former devices of the group that the reset keeps. No other device may do so.
pub(super) fn share_keys_with_reactivated_siblings(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<(), Error> {
    let signer = transaction.profile.get_signer()?;
    let log = &signer.contact.log;
    let is_member = group.get_current_view().find_member(log.user_id()).is_some();
    if (is_member && !transaction.profile.is_revoked())
        || group.get_user_log(log.user_id()).is_none_or(|it| it.generation() >= log.generation())
    {
        return Ok(());
    }
    let views = members::list_head_key_views(transaction, group)?;
    let devices = group.list_linked_devices(log.user_id()).into_iter();
    for device in devices.filter(|it| log.is_live(it.id) && it.id != signer.secrets.id()) {
        let (sibling, mut keys) = (Author { user: log.user_id(), device: device.id }, Vec::new());
        for key in views.iter().filter(|key| key.view.find_index(sibling).is_none()) {
            if let Some(control_key) = group.get_control_key(key.id)
                && notices::record_notified_device(transaction, device.id, key.id.0)?
            {
                keys.push((key.id, SharedKey::Control(control_key.clone())));
            }
        }
        for keys in keys.chunks(MAX_SHARED_KEYS) {
            let notice = Notice::KeyShare { group: group.id(), keys: keys.to_vec() };
            notices::send_notice(transaction, &device.keys, &notice)?;
        }
    }
    Ok(())
}
