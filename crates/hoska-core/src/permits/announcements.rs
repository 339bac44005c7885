//! Grants that no lookup has checked, and exclusions under keys of earlier releases, which have no author
//! proof.
//! See `journal/bugs/newer-member-misses-a-stale-exclusion.md`.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_gate::State;
use hoska_group::{Announcement, AnnouncementKind, Author, DeviceId, Group, UserId, UserLog};
use hoska_wire::{Envelope, EventId, Topic};

use crate::events::ConditionKind;
use crate::groups::unopened_events::BlockingEvent;
use crate::members;
use crate::notices;
use crate::tasks::unconfirmed_grants;
use crate::transaction::Transaction;

const EXCLUSION: u8 = AnnouncementKind::Exclusion as u8;
const PROMOTION: u8 = AnnouncementKind::Promotion as u8;
const REVOCATION: u8 = AnnouncementKind::Revocation as u8;
const UNCHECKED_GRANT: u8 = AnnouncementKind::UncheckedGrant as u8;

/// A row of `announcements`.
struct StoredAnnouncement {
    id: EventId,
    kind: u8,
    /// The sending device, and the user of the announced log.
    sender: Author,
    notice_id: EventId,
}

/// Announces that the grant `id` of this device is unchecked, unless it has done so.
pub fn announce_unchecked_grant(
    transaction: &mut Transaction,
    group: &Group,
    id: EventId,
) -> Result<(), Error> {
    if list_announced_grants(transaction, group)?.contains(&id) {
        return Ok(());
    }
    let (signer, kind) = (transaction.profile.get_signer()?, AnnouncementKind::UncheckedGrant);
    let (body, rng) =
        (Announcement::new(signer.as_local(), id, kind), &mut transaction.environment.rng);
    let notice = group.seal_announcement(&signer.secrets, body, rng)?;
    notices::submit_notice(transaction, &notice)?;
    read_announcement(transaction, group, &notice)
}

/// Stores the announcement in the notice `envelope` of `group`. It can arrive before its event.
/// No row is evicted, because a flood could then hide a removal. The notices are kept anyway.
pub fn read_announcement(
    transaction: &mut Transaction,
    group: &Group,
    envelope: &Envelope,
) -> Result<(), Error> {
    let Some((device, Announcement { id, kind, log })) = group.open_announcement(envelope) else {
        return Ok(());
    };
    if kind != AnnouncementKind::UncheckedGrant && group.contains(id) {
        return Ok(());
    }
    let (topic, user) = (group.id(), log.user_id());
    let is_live = group.get_current_view().iter_roster().any(|it| it.author.device == device);
    transaction.gate.execute(
        "INSERT OR IGNORE INTO announcements VALUES (?, ?, ?, ?, ?, ?, ?, 0)",
        (topic.0, id.0, kind as u8, user.0, device.0, envelope.id().0, is_live),
    )?;
    transaction.changed_groups.extend(transaction.gate.get_state(id)?.map(|_| topic));
    Ok(())
}

/// Evaluates `topic` again if the key `id`, which has arrived or been opened, is announced.
pub fn recheck_announced_key(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    let query = "SELECT 1 FROM announcements WHERE topic = ? AND id = ?";
    transaction
        .changed_groups
        .extend(transaction.gate.has_row(query, (topic.0, id.0))?.then_some(topic));
    Ok(())
}

/// Deletes the announcements of the key `id`, which has an outcome now.
pub(super) fn delete_announcements(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    let delete = "DELETE FROM announcements WHERE topic = ? AND id = ? AND kind != ?";
    Ok(transaction.gate.execute(delete, (topic.0, id.0, UNCHECKED_GRANT)).map(drop)?)
}

/// Lists the verified logs in the announcements of unopened keys that `group` lacks.
pub fn list_announced_logs(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<Vec<UserLog>, Error> {
    let mut logs = Vec::new();
    for StoredAnnouncement { notice_id, .. } in
        list_unopened_announcements(transaction, group.id())?
    {
        logs.extend(find_announced_log(transaction, group, notice_id)?.filter(|log| {
            group.lacks_log_entries(log) && log.verify().is_ok() && !log.is_unsupported()
        }));
    }
    Ok(logs)
}

/// Looks up the users of unchecked grants, which binds what this device seals next.
pub fn apply_announcements(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    for StoredAnnouncement { id, sender, .. } in list_announcements(transaction, group.id(), true)?
    {
        if group.is_authored_by(id, sender.device) {
            let update = "UPDATE announcements SET is_handled = 1 WHERE topic = ? AND id = ?";
            transaction.gate.execute(update, (group.id().0, id.0))?;
            unconfirmed_grants::check_unconfirmed_grant(transaction, group, id)?;
        }
    }
    Ok(())
}

/// Returns the log in the stored announcement `notice_id`, without verifying it.
pub fn find_announced_log(
    transaction: &mut Transaction,
    group: &Group,
    notice_id: EventId,
) -> Result<Option<UserLog>, Error> {
    let envelope = transaction.records.find_envelope(notice_id)?;
    Ok(envelope.and_then(|it| group.open_announcement(&it)).map(|(_, body)| body.log))
}

/// Lists the members' announcements of exclusions that this device cannot open. The word of any other
/// device counts beside a member's announcement of an unknown admin, or of a revocation by the user
/// of that device. Both are listed then.
pub(super) fn list_blocking_announcements(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<BlockingEvent>, Error> {
    let [mut blocking, mut supporting, mut unverified] = [const { Vec::new() }; 3];
    for announcement in list_unopened_announcements(transaction, topic)? {
        let live_sender = find_live_sender(transaction, topic, &announcement)?;
        let StoredAnnouncement { id: key_id, kind, sender, notice_id: id } = announcement;
        let signer = live_sender.unwrap_or(sender);
        let entry = (
            kind,
            sender.user,
            BlockingEvent { id, key_id, signer, is_cause: live_sender.is_some(), is_late: false },
        );
        match (kind, live_sender.is_some()) {
            (EXCLUSION, true) => blocking.push(entry),
            (EXCLUSION, false) => unverified.push(entry),
            (_, true) => supporting.push(entry),
            (_, false) => {}
        }
    }
    let users = BTreeSet::from_iter(unverified.iter().map(|(_, user, _)| *user));
    supporting.retain(|(kind, user, _)| *kind == PROMOTION || users.contains(user));
    if !supporting.is_empty() && !unverified.is_empty() {
        blocking.extend(supporting.into_iter().chain(unverified));
    }
    Ok(blocking.into_iter().map(|(_, _, event)| event).collect())
}

/// Returns the device that has sent `announcement`, if it is live.
fn find_live_sender(
    transaction: &mut Transaction,
    topic: Topic,
    announcement: &StoredAnnouncement,
) -> Result<Option<Author>, Error> {
    let mut sender = announcement.sender;
    // Any member can carry a user's revocation.
    if announcement.kind == REVOCATION {
        let group = transaction.groups.get_joined_group(topic)?;
        let mut authors = group.get_current_view().iter_roster().map(|entry| entry.author);
        sender = authors.find(|author| author.device == sender.device).unwrap_or(sender);
    }
    Ok((!members::is_excluded(transaction, topic, sender)?).then_some(sender))
}

/// Lists the applied grants that their authors have announced as unchecked.
fn list_announced_grants(transaction: &Transaction, group: &Group) -> Result<Vec<EventId>, Error> {
    let query = "SELECT id, device FROM announcements WHERE topic = ? AND kind = ?";
    let rows = transaction.gate.query_all(query, (group.id().0, UNCHECKED_GRANT), |row| {
        Ok((EventId(row.get(0)?), DeviceId(row.get(1)?)))
    })?;
    let rows = rows.into_iter().filter(|&(id, device)| group.is_authored_by(id, device));
    Ok(rows.map(|(id, _)| id).collect())
}

/// Lists the announcements of the keys that have arrived and that this device cannot open. One
/// without its key counts for nothing, because its sender may be lost before the upload.
fn list_unopened_announcements(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<StoredAnnouncement>, Error> {
    let (announcements, mut unopened) =
        (list_announcements(transaction, topic, false)?, Vec::new());
    if announcements.is_empty() {
        return Ok(unopened);
    }
    let key_ids = BTreeSet::from_iter(
        transaction.gate.list_condition_kind_roots(topic, ConditionKind::CONTROL_KEY)?,
    );
    let dismissed_keys = transaction
        .groups
        .find_group(topic)?
        .map(|it| it.collect_dismissed_keys())
        .unwrap_or_default();
    let is_counted = |it: &StoredAnnouncement| !dismissed_keys.contains(&it.id);
    for announcement in announcements.into_iter().filter(is_counted) {
        if key_ids.contains(&announcement.id)
            || (transaction.gate.get_state(announcement.id)? == Some(State::Expired)
                && transaction.keyring.find_verified_secret(announcement.id)?.is_none())
        {
            unopened.push(announcement);
        }
    }
    Ok(unopened)
}

/// Lists the announcements of unchecked grants, or else those of held and expired keys.
fn list_announcements(
    transaction: &Transaction,
    topic: Topic,
    are_grants: bool,
) -> Result<Vec<StoredAnnouncement>, Error> {
    let query = "SELECT id, kind, user, device, notice FROM announcements
                 WHERE topic = ?1 AND NOT is_handled AND (kind = ?2) = ?3
                 AND (?3 OR EXISTS (SELECT 1 FROM gate_held WHERE gate_held.id = announcements.id))";
    Ok(transaction.gate.query_all(query, (topic.0, UNCHECKED_GRANT, are_grants), |row| {
        let (id, kind, user, device, notice_id) = row.try_into()?;
        let sender = Author { user: UserId(user), device: DeviceId(device) };
        Ok(StoredAnnouncement { id: EventId(id), kind, sender, notice_id: EventId(notice_id) })
    })?)
}
