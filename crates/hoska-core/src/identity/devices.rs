//! Linking and revoking the user's devices.

use hoska_base::Error;
use hoska_base::model::DeviceId;
use hoska_gate::Condition;
use hoska_group::{Contact, DeviceKeys, LinkRequest, LogError, LogSigner, Notice, UserLog};
use hoska_wire::EventId;

use crate::authoring::rotation;
use crate::events::ConditionKind;
use crate::history::read_sharing;
use crate::identity::dismissals;
use crate::logs::{delegation, labels, own_log, sibling_inbox, unchecked_exclusions};
use crate::notices;
use crate::permits::permit::{Subject, Timing};
use crate::permits::{key_shares, permit};
use crate::standing::updates;
use crate::tasks::queued_changes;
use crate::transaction::Transaction;

/// See [`crate::Engine::link_device`].
pub fn link_device(transaction: &mut Transaction, request: LinkRequest) -> Result<DeviceId, Error> {
    let (LinkRequest { keys, token, user }, device_id) = (request, request.keys.derive_id());
    let signer = transaction.profile.get_signer()?;
    let mut log = signer.contact.log.clone();
    if log.is_live(device_id) {
        return Ok(device_id);
    }
    if let Some(user) = user.filter(|&user| user != log.user_id()) {
        return Err(Error::NotPermitted(format!(
            "link_request is for user {user}, and this device belongs to another"
        )));
    }
    check_device_is_unused(transaction, device_id)?;
    check_request_is_unclaimed(transaction, &request)?;
    log.link_device(LogSigner::Device(&signer.secrets), keys).map_err(convert_log_error)?;
    notices::publish_revocations(transaction, &log)?;
    own_log::publish_log(transaction, log)?;
    let contact = (*transaction.profile.get_signer()?.contact).clone();
    notices::send_link_notice(transaction, &keys, &Notice::Link { token, contact })?;
    for topic in transaction.groups.list_live_groups()? {
        if delegation::delegate_log_delivery(transaction, topic)? {
            continue;
        }
        if permit::find_sealing_blocker(transaction, topic, Subject::Change, Timing::AfterSync)?
            .is_ok()
        {
            rotation::rotate_if_logs_are_missing(transaction, topic)?;
        } else {
            transaction.groups.require_rotation(topic)?;
            key_shares::queue_keyring(transaction, topic, device_id)?;
            queued_changes::update_invitee_inboxes(transaction, topic)?;
        }
    }
    labels::record_link_date(transaction, device_id)?;
    dismissals::share_dismissals(transaction, &keys)?;
    read_sharing::share_read_state(transaction, keys)?;
    Ok(device_id)
}

pub fn revoke_device(transaction: &mut Transaction, device_id: DeviceId) -> Result<(), Error> {
    let signer = transaction.profile.get_signer()?;
    let mut log = signer.contact.log.clone();
    match log.find_device(device_id) {
        None => return Err(Error::from_unknown_id("device", device_id)),
        Some(device) if device.is_revoked => return Ok(()),
        Some(_) => {}
    }
    log.revoke_device(LogSigner::Device(&signer.secrets), device_id).map_err(convert_log_error)?;
    unchecked_exclusions::track_revocation(transaction, device_id)?;
    updates::publish_exclusion(transaction, log)
}

/// Handles a link of this device, which has a user already. Another user cannot know that.
pub fn receive_further_link(
    transaction: &mut Transaction,
    linker: &DeviceKeys,
    log: &UserLog,
) -> Result<(), Error> {
    match log.user_id() == transaction.profile.get_user_id()? {
        true => updates::merge_own_log(transaction, log),
        false => notices::send_notice(transaction, linker, &Notice::LinkRefusal),
    }
}

/// Revokes `sender` if it is a live sibling, so that it gets no further key of this user.
pub fn receive_link_refusal(transaction: &mut Transaction, sender: DeviceId) -> Result<(), Error> {
    if !transaction.profile.find_contact().is_some_and(|own| own.log.is_live(sender)) {
        return Ok(());
    }
    match revoke_device(transaction, sender) {
        // This device is not live, or the log is full.
        Err(error) if error.is_refused_by_rules() => Ok(()),
        result => result,
    }
}

/// Fails if a group has `device` as another user's. It would stay with that user, and get the keys
/// of this one.
fn check_device_is_unused(transaction: &mut Transaction, device: DeviceId) -> Result<(), Error> {
    let own_user = transaction.profile.get_user_id()?;
    for (topic, _) in transaction.groups.list_epoch_ranges()? {
        let Some(group) = transaction.groups.find_group(topic)? else { continue };
        let has_device = |user| group.list_linked_devices(user).iter().any(|it| it.id == device);
        if let Some(user) =
            group.iter_granted_users().find(|&user| user != own_user && has_device(user))
        {
            return Err(Error::NotPermitted(format!(
                "device {device} of link_request already belongs to user {user}"
            )));
        }
    }
    Ok(())
}

/// Fails if a lookup has found another user's claim to `request`.
fn check_request_is_unclaimed(
    transaction: &Transaction,
    request: &LinkRequest,
) -> Result<(), Error> {
    let claim = request.derive_claim(transaction.profile.get_user_id()?);
    match transaction.user_logs.find_revoking_log(claim.user_id())? {
        Some(claims) if claim.lacks_entries_of(&claims) => Err(Error::NotPermitted(format!(
            "device {} of link_request already belongs to another user",
            request.keys.derive_id()
        ))),
        _ => Ok(()),
    }
}

/// Publishes the log of a migrated store at its first sync. Release 0.1.0 published no link and no
/// sibling key, so a grant of one of its contacts could reach only the devices in that contact.
pub fn publish_migrated_log(transaction: &mut Transaction) -> Result<(), Error> {
    if transaction.freshness.is_synced(transaction.profile.get_inbox())
        && transaction.gate.execute("DELETE FROM unpublished_log", [])? > 0
        && let Some(contact) =
            transaction.profile.clone_contact().filter(|_| !transaction.profile.is_revoked())
    {
        notices::publish_revocations(transaction, &contact.log)?;
    }
    Ok(())
}

pub fn parse_link_request(text: &str) -> Result<LinkRequest, Error> {
    text.parse().map_err(|error| Error::from_argument("link_request", error))
}

fn convert_log_error(error: LogError) -> Error {
    Error::NotPermitted(error.to_string())
}

/// Makes `contact` the user of this device, and evaluates what arrived before that.
pub fn adopt_user(transaction: &mut Transaction, contact: Contact) -> Result<(), Error> {
    own_log::store_contact(transaction, contact)?;
    labels::share_labels(transaction, |_| true)?;
    sibling_inbox::start_sibling_inbox_read(transaction)?;
    let inbox = EventId(transaction.profile.get_inbox().0);
    transaction.gate.satisfy(Condition { id: inbox, condition_kind: ConditionKind::LINK })?;
    for topic in transaction.groups.list_created_groups()? {
        transaction.changed_groups.insert(topic);
        for id in transaction.groups.find_group(topic)?.iter().flat_map(|group| group.list_keys()) {
            transaction.gate.satisfy(Condition { id, condition_kind: ConditionKind::SECRET })?;
        }
    }
    Ok(())
}

/// Returns true until [`publish_migrated_log`] has run.
pub fn has_unpublished_log(transaction: &Transaction) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM unpublished_log", [])?)
}
