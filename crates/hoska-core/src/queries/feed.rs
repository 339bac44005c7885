//! The gate's feed, with the kind and the dependencies of each event.

use hoska_base::Error;
use hoska_base::model::{
    Change, EventKind, FeedEntry, MembershipAction, MembershipChange, MembershipEvent, Role,
};
use hoska_gate::Entry;
use hoska_group::{Action, ControlEvent, ControlKey};
use hoska_store::decode;
use hoska_wire::envelope::{Preamble, SealKind};
use hoska_wire::{Class, Envelope, EventId};

use crate::events::records::{Annotation, parse_envelope};
use crate::history::correction_table::Corrections;
use crate::history::duplicates;
use crate::transaction::Transaction;

/// `is_duplicate` and `target_event_id` are those of an `applied` entry.
pub fn build_feed_entry(
    transaction: &Transaction,
    entry: Entry,
    mut is_duplicate: bool,
    mut target_event_id: Option<EventId>,
) -> Result<FeedEntry, Error> {
    let Entry { sequence, change, id, annotation, mut payload } = entry;
    let (mut dependencies, mut reason, mut membership) = (Vec::new(), None, None);
    let change = match change {
        hoska_gate::Change::Applied => {
            let envelope = parse_envelope(id, payload.clone())?;
            dependencies.extend(envelope.header().iter_dependencies());
            match decode(&annotation)? {
                // The key's view implies the group and the grant, so the header omits them.
                Annotation::Message { grant, .. } | Annotation::Chunk { grant } => {
                    let create_id = EventId(envelope.topic().0);
                    dependencies.push(create_id);
                    dependencies.extend((grant != create_id).then_some(grant));
                }
                Annotation::Control { control_key } => {
                    membership = describe_control_event(&envelope, &control_key)?;
                }
                Annotation::Notice => {}
            }
            Change::Applied
        }
        hoska_gate::Change::Opaque => {
            dependencies.extend(parse_envelope(id, payload.clone())?.header().key_id());
            Change::Opaque
        }
        hoska_gate::Change::Rejected => {
            reason = Some(String::from_utf8(annotation).map_err(Error::from_corruption)?);
            Change::Rejected
        }
        hoska_gate::Change::Expired => Change::Expired,
        hoska_gate::Change::Flagged => {
            payload = transaction.gate.find_payload(id)?.unwrap_or_default();
            if let Some(Entry { sequence, .. }) = transaction.gate.find_entry(id)? {
                is_duplicate =
                    !duplicates::list_duplicate_entries(transaction, sequence - 1, sequence)?
                        .is_empty();
            }
            target_event_id = Corrections::new(*transaction.gate).find_target(id)?;
            Change::Flagged
        }
    };
    let preamble = Preamble::parse(id, &payload).map_err(Error::from_corruption)?;
    let kind = match (preamble.seal_kind, preamble.class) {
        _ if target_event_id.is_some() => EventKind::Correction,
        (SealKind::Root, _) => EventKind::Create,
        (SealKind::Key, _) => EventKind::Key,
        (SealKind::Inbox, _) => EventKind::Notice,
        (SealKind::Member, Class::Control) => EventKind::Membership,
        (SealKind::Member, Class::Urgent | Class::Message) => EventKind::Message,
        (SealKind::Member, Class::Bulk) => EventKind::Chunk,
    };
    let group_id = (kind != EventKind::Notice).then_some(preamble.topic);
    Ok(FeedEntry {
        sequence,
        change,
        event_id: id,
        kind,
        group_id,
        dependencies,
        reason,
        is_duplicate,
        membership,
        target_event_id,
    })
}

fn describe_control_event(
    envelope: &Envelope,
    control_key: &ControlKey,
) -> Result<Option<MembershipEvent>, Error> {
    let event = ControlEvent::open(envelope, control_key).map_err(Error::from_corruption)?;
    let changes = Vec::from_iter(event.list_actions().into_iter().map(convert_action));
    Ok((event.is_membership_event() || !changes.is_empty()).then(|| MembershipEvent {
        actor_user_id: event.author().user,
        actor_device_id: event.author().device,
        changes,
    }))
}

fn convert_action(action: Action) -> MembershipChange {
    let (action, user_id, name, role) = match action {
        Action::Grant { user, name, role } => {
            (MembershipAction::Grant, Some(user), Some(name), Some(role.into()))
        }
        Action::Remove(user) => (MembershipAction::Remove, Some(user), None, None),
        Action::Leave(user) => (MembershipAction::Leave, Some(user), None, None),
        Action::Demote(user) => (MembershipAction::Demote, Some(user), None, Some(Role::Member)),
        Action::Ratify(user) => (MembershipAction::Ratify, Some(user), None, None),
        Action::Cutoff(user) => (MembershipAction::Cutoff, Some(user), None, None),
        Action::Restore(user) => (MembershipAction::Restore, Some(user), None, None),
        Action::UpdateDevices(user) => (MembershipAction::UpdateDevices, Some(user), None, None),
        Action::Rename(name) => (MembershipAction::Rename, None, Some(name), None),
        Action::Close => (MembershipAction::Close, None, None, None),
        Action::DismissKeys => (MembershipAction::DismissKeys, None, None, None),
        Action::SetUnsyncedSealing { is_held: true } => {
            (MembershipAction::HoldUnsyncedSealing, None, None, None)
        }
        Action::SetUnsyncedSealing { is_held: false } => {
            (MembershipAction::AllowUnsyncedSealing, None, None, None)
        }
    };
    MembershipChange { action, user_id, name, role }
}
