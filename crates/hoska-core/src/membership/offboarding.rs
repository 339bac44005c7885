//! Finds the off-boarded users of one group, removes those that this user may, and reports the rest.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_group::{Group, OffboardingReport, RemovalState, UserId};
use hoska_wire::Topic;
use hoska_wire::signature::PublicKey;

use crate::notices;
use crate::tasks::offboardings::{Case, Offboardings};
use crate::tasks::{binding, queued_removals};
use crate::transaction::Transaction;

/// Besides its admins, this many members of a group report on it. The user may be its only admin.
const REPORTING_MEMBER_COUNT: usize = 16;

pub fn check_group(
    transaction: &mut Transaction<'_>,
    topic: Topic,
    operator_key: &PublicKey,
) -> Result<(), Error> {
    let tables = Offboardings::new(*transaction.gate);
    let own_user = transaction.profile.get_user_id()?;
    let Some(group) = transaction.groups.find_group(topic)? else { return Ok(()) };
    let is_live = transaction.groups.is_live_in(topic)?;
    let (mut names, mut others) = (BTreeMap::new(), Vec::new());
    for member in &group.get_current_view().members {
        match tables.is_offboarded(member.user)? {
            true => _ = names.insert(member.user, member.name.to_string()),
            false => others.push(member.user),
        }
    }
    for dropped in group.list_dropped_users() {
        if tables.is_offboarded(dropped.contact.log.user_id())? {
            names.insert(dropped.contact.log.user_id(), dropped.contact.name);
        }
    }
    let granted_users = BTreeSet::from_iter(names.keys().copied());
    let is_reporter = !group.info().is_direct
        && (group.is_admin(own_user)
            || others.iter().take(REPORTING_MEMBER_COUNT).any(|it| *it == own_user));

    let mut previous = BTreeMap::new();
    let is_closed = transaction.groups.is_closed(topic)?;
    // A group that needed nothing from the start gets no case.
    names.retain(|_, _| is_live && !is_closed && others.contains(&own_user));
    for case in tables.list_cases(Some(topic))? {
        previous.insert(case.user, (case.state, case.is_reported));
        names.insert(case.user, case.name);
    }
    for (user, name) in names {
        let state = match (granted_users.contains(&user), is_closed) {
            (true, false) if !is_live => RemovalState::Left,
            (true, false) => select_remover(&group, own_user, &others, user),
            _ if !is_confirmed(transaction, topic, user)? => RemovalState::Removing,
            (true, true) => RemovalState::Closed,
            (false, _) => RemovalState::Removed,
        };
        if state == RemovalState::Removing
            && granted_users.contains(&user)
            && !is_closed
            && !queued_removals::is_removal_queued(transaction, topic, user)?
        {
            queued_removals::replace_removal(transaction, topic, user)?;
        }
        let previous = previous.get(&user).copied();
        let is_reported = is_reporter || previous.is_some_and(|(_, is_reported)| is_reported);
        if previous == Some((state, is_reported)) {
            continue;
        }
        tables.store_case(&Case { topic, user, name, state, is_reported })?;
        if is_reported {
            let reporter_name = transaction.profile.get_signer()?.contact.name.clone();
            let change_count = group.count_changes() as u64;
            let report =
                OffboardingReport::Group { group: topic, change_count, state, reporter_name };
            send_report(transaction, report, user, operator_key)?;
        }
    }
    Ok(())
}

pub fn send_report(
    transaction: &mut Transaction<'_>,
    report: OffboardingReport,
    user: UserId,
    operator_key: &PublicKey,
) -> Result<(), Error> {
    let notice = report.seal(
        transaction.profile.get_secrets(),
        user,
        operator_key,
        &mut transaction.environment.rng,
    )?;
    notices::submit_notice(transaction, &notice)
}

/// Returns the state of a group that still has `user`. `others` are its members who are not off-boarded.
fn select_remover(
    group: &Group,
    own_user: UserId,
    others: &[UserId],
    user: UserId,
) -> RemovalState {
    let can_remove = |admin: &UserId| group.is_admin(*admin) && group.can_remove(*admin, user);
    match (can_remove(&own_user), others.iter().any(can_remove)) {
        (true, _) => RemovalState::Removing,
        (false, true) => RemovalState::AwaitingAdmin,
        (false, false) => RemovalState::NeedsSuccessor,
    }
}

/// Returns true if the group's control events are from relays or saved there, and this device's own
/// removal of `user` is binding.
fn is_confirmed(
    transaction: &mut Transaction<'_>,
    topic: Topic,
    user: UserId,
) -> Result<bool, Error> {
    let mut exclusions = binding::list_exclusions(&transaction.gate)?.into_iter();
    Ok(!exclusions.any(|it| it.group_id == Some(topic) && it.user_id == user)
        && !transaction.uploads.has_required_uploads(topic)?
        && !transaction.imports.list_topics()?.contains(&topic))
}
