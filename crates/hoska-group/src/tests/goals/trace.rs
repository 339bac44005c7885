//! Prints a history that violates a goal.

use hoska_wire::EventId;

use super::history::{History, get_user};
use crate::amendment::Amendment;
use crate::control::Operation;
use crate::*;

/// Prints one line per event. Events, users and devices appear as their indices.
pub(super) fn print_history(history: &History) {
    let find_index = |id: EventId| history.events.iter().position(|it| it.0.id() == id).unwrap();
    let format_log = |log: &UserLog| {
        let (user, table) = (get_user(log.user_id()), log.build_device_table());
        let devices =
            log.devices().iter().map(|it| (user.find_device_index(it.id), !it.is_revoked));
        let revocations = table.iter_revocations().map(|revocation| {
            let heads = log.iter_heads(revocation.index, history.complete.id()).copied();
            let signer = revocation.signer.map(|id| user.find_device_index(id));
            (signer, Vec::from_iter(heads.map(find_index)))
        });
        let (devices, revocations) = (Vec::from_iter(devices), Vec::from_iter(revocations));
        format!(
            "user {} generation {}, (device, is live) {devices:?}, (revoker, heads) {revocations:?}",
            user.index,
            log.generation()
        )
    };
    let format_amendment = |amendment| match amendment {
        Amendment::Remove { user } => format!("remove {}", get_user(user).index),
        Amendment::Demote { user } => format!("demote {}", get_user(user).index),
        Amendment::Ratify { user, rejected, .. } => {
            let rejected = Vec::from_iter(rejected.into_iter().map(find_index));
            format!("ratify {} except {rejected:?}", get_user(user).index)
        }
        Amendment::Cutoff { user, is_final, .. } => {
            format!("cutoff {} {is_final}", get_user(user).index)
        }
        Amendment::Restore { user, .. } => format!("restore {}", get_user(user).index),
        other => format!("{other:?}"),
    };
    for (index, (envelope, body)) in history.events.iter().enumerate() {
        let operation = match &body.operation {
            Operation::Create { .. } => "create".to_owned(),
            Operation::Rotate { logs, .. } => {
                format!("key {}", String::from_iter(logs.iter().map(format_log)))
            }
            Operation::Grant { grants, .. } => {
                format!("grant {:?} to {}", grants[0].1, format_log(&grants[0].0.log))
            }
            Operation::Remove { removals, .. } => {
                format!("remove user {}", get_user(removals[0].user).index)
            }
            Operation::Leave { .. } => "leave".to_owned(),
            Operation::Amend { items, .. } => format!(
                "amend {:?}",
                Vec::from_iter(items.iter().filter_map(Extension::decode).map(format_amendment))
            ),
        };
        let user = get_user(body.author.user);
        let author = (user.index, user.find_device_index(body.author.device));
        let dependencies = Vec::from_iter(envelope.header().iter_dependencies().map(find_index));
        let status = if history.honest.contains(envelope.id()) { "applied" } else { "withheld" };
        println!("{index} {status}, after {dependencies:?}, by {author:?}: {operation}");
    }
}
