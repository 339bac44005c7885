//! Tells the user of states in which messages do not get through, or reach the wrong people.

use std::thread;
use std::time::Duration;

use hoska::Error;
use hoska::client::Client;
use hoska_device::model::*;

use super::output::{Output, abbreviate_id};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(3);

/// Prints each alert when it begins. It returns if a request fails.
pub fn watch_alerts(client: &Client, output: Output) {
    let mut previous_alerts = Vec::new();
    while !output.is_json()
        && let Ok(alerts) = client.list_groups().and_then(|groups| list_alerts(client, &groups))
    {
        let new_alerts = alerts.iter().filter(|alert| !previous_alerts.contains(*alert));
        print_alerts(new_alerts, output);
        previous_alerts = alerts;
        thread::sleep(POLL_INTERVAL);
    }
}

/// Prints the alerts of the device and of all its groups.
pub fn note_alerts(client: &Client, output: Output) -> Result<(), Error> {
    if !output.is_json() {
        print_alerts(&list_alerts(client, &client.list_groups()?)?, output);
    }
    Ok(())
}

/// Prints the alerts of the device and of one group.
pub fn note_group_alerts(
    client: &Client,
    group: &GroupSummary,
    output: Output,
) -> Result<(), Error> {
    if !output.is_json() {
        print_alerts(&list_alerts(client, std::slice::from_ref(group))?, output);
    }
    Ok(())
}

fn print_alerts<'a>(alerts: impl IntoIterator<Item = &'a String>, output: Output) {
    alerts.into_iter().for_each(|alert| output.print_note(format_args!("WARNING: {alert}")));
}

fn list_alerts(client: &Client, groups: &[GroupSummary]) -> Result<Vec<String>, Error> {
    let (identity, connectivity) = (client.get_identity()?, client.get_connectivity()?);
    let mut alerts = Vec::from_iter(identity.warning);
    alerts.extend(identity.is_revoked.then(|| {
        "this device was revoked, so it cannot send or receive. If that was a mistake, run `hoska \
         init --link` in a new directory and link that, or run `hoska devices reset` here."
            .to_owned()
    }));
    alerts.extend((connectivity.edge.is_none() && connectivity.is_credential_refused).then(|| {
        "relays REFUSE this device, because its credential is revoked or invalid. Ask a coordinator \
         for a link and run `hoska enroll join`, or the operator for a file for `hoska set-network`."
            .to_owned()
    }));
    let enrollment = client.get_enrollment_status()?;
    alerts.extend(
        enrollment.own_request.filter(|_| enrollment.is_applicant).map(|request| {
            format!("this device is not enrolled yet: {}.", request.state.describe())
        }),
    );
    alerts.extend(client.list_pending_exclusions()?.iter().map(format_pending_exclusion));
    let offboardings = client.list_offboardings()?;
    alerts.extend(offboardings.iter().filter_map(|it| format_offboarding(it, groups)));
    let open_groups = groups.iter().filter(|group| !group.is_closed);
    alerts.extend(open_groups.flat_map(list_group_alerts).flatten());
    Ok(alerts)
}

fn format_offboarding(offboarding: &Offboarding, groups: &[GroupSummary]) -> Option<String> {
    let Offboarding { name, group_id, state, .. } = offboarding;
    let (group, id) = (groups.iter().find(|it| it.group_id == *group_id)?, abbreviate_id(group_id));
    let advice = match state {
        OffboardingState::Removing => "Keep `hoska device` running with a connection.".to_owned(),
        OffboardingState::AwaitingAdmin => {
            "An admin's device removes them when it connects.".to_owned()
        }
        OffboardingState::NeedsSuccessor if group.direct => {
            format!("Run `hoska group leave {id}`.")
        }
        OffboardingState::NeedsSuccessor => format!(
            "Nobody can remove them. Run `hoska group create-successor {id}`, and close or leave this group."
        ),
        OffboardingState::Left | OffboardingState::Closed | OffboardingState::Removed => {
            return None;
        }
    };
    Some(format!(
        "the operator has off-boarded {name:?}, who may still be in {:?}. {advice}",
        group.name
    ))
}

fn format_pending_exclusion(exclusion: &PendingExclusion) -> String {
    let PendingExclusion { kind, group_id, name, device_id, .. } = exclusion;
    let group = String::from_iter(group_id.map(|id| abbreviate_id(id).to_string()));
    let device = String::from_iter(device_id.map(|id| abbreviate_id(id).to_string()));
    let (subject, target) = match kind {
        ExclusionKind::Removal => (format!("removal of {name:?} from group {group}"), "that user"),
        ExclusionKind::Revocation => (format!("revocation of device {device}"), "that device"),
        ExclusionKind::Reset => ("reset of your devices".to_owned(), "the old devices"),
    };
    format!(
        "the {subject} is PENDING. Until enough relays confirm it, others can still write to \
         {target}. Keep `hoska device` running with a connection; `hoska status` shows when it is done."
    )
}

/// Gives a connected device time to make its exclusions binding, so that no alert follows an
/// ordinary one.
pub fn wait_for_exclusions(client: &Client, output: Output) -> Result<(), Error> {
    if !output.is_json() && client.get_connectivity()?.edge.is_some() {
        let is_done = |status: &Status| status.pending_exclusions == 0;
        // After a timeout, the alerts report what is pending.
        let _ = client.wait_for_status("no exclusion is pending", EXCLUSION_TIMEOUT, is_done);
    }
    Ok(())
}

fn list_group_alerts(group: &GroupSummary) -> Vec<Option<String>> {
    let (name, id) = (&group.name, abbreviate_id(group.group_id));
    let GroupSummary { dropped_count, absence_count, restored_count, .. } = *group;
    let OutboxCounts { failed_count, failed_change_count, .. } = group.outbox;
    // A dropped user and a necessary upgrade have their own alerts.
    let is_other_cause = group.membership != Membership::Dropped && !group.needs_upgrade;
    let blocker = group.sealing_blocker.as_ref().filter(|_| is_other_cause);
    vec![
        blocker.and_then(SealingBlocker::to_warning).map(|cause| {
            format!(
                "your messages to {name:?} are NOT GOING OUT: {cause}. See `hoska group show {id}`."
            )
        }),
        (absence_count > 0).then(|| {
            format!(
                "{name:?} has members who missed messages: {absence_count}. See `hoska group show \
                 {id}`, then run `hoska group restore {id}`."
            )
        }),
        group.has_absence.then(|| {
            format!("you may have missed messages in {name:?}. An admin can restore them.")
        }),
        (group.membership == Membership::Dropped).then(|| {
            format!(
                "your messages to {name:?} are NOT GOING OUT, and you receive none. Your \
                 membership is suspended until an admin confirms it; they stay queued until then."
            )
        }),
        group.needs_upgrade.then(|| {
            format!(
                "your messages to {name:?} are NOT GOING OUT, and new ones may wait. The group \
                 needs a later release of Hoska; nothing is lost if you upgrade."
            )
        }),
        (dropped_count > 0).then(|| {
            format!(
                "{name:?} has dropped users, who cannot read or send: {dropped_count}. See `hoska \
                 group show {id}`, then run `hoska group readmit` or `hoska group remove`."
            )
        }),
        (restored_count > 0).then(|| {
            format!(
                "{name:?} has messages or membership changes from a backup or a copy that are NOT \
                 GOING OUT: {restored_count}. See `hoska outbox {id}` and `hoska group show {id}`, \
                 then repeat or cancel them."
            )
        }),
        (restored_count == 0 && failed_count > 0).then(|| {
            format!("messages to {name:?} have FAILED: {failed_count}. See `hoska outbox {id}`.")
        }),
        (restored_count == 0 && failed_change_count > 0).then(|| {
            format!("a change of the members of {name:?} has FAILED. See `hoska group show {id}`.")
        }),
    ]
}

/// Prints what a reader of this group must know, but what does not concern other commands.
pub fn note_group_remarks(group: &GroupDetails, output: Output) {
    let (summary, id) = (&group.summary, abbreviate_id(group.summary.group_id));
    let has_admin = group.members.iter().any(|member| member.role == Role::Admin);
    let successor_hint = format!("start again with `hoska group create-successor {id}`");
    let state_remark = match summary.membership {
        _ if summary.is_closed => None,
        Membership::Removed if !summary.direct => {
            Some("You are no longer a member. Only an admin can add you again.".to_owned())
        }
        Membership::DevicePending => Some(format!(
            "This device gets the group's messages when another member connects. If none will, \
             {successor_hint}."
        )),
        Membership::Member if !has_admin && !summary.direct => Some(format!(
            "The group has no admin, so nobody can change its members until its most senior member \
             connects. If that will not happen, {successor_hint}."
        )),
        _ => None,
    };
    state_remark.into_iter().for_each(|remark| output.print_note(remark));
    if group.missed_count > 0 {
        output.print_note(format!(
            "{} of this group's messages expired at the relays before this device had them. \
             Import another member's export to get them.",
            group.missed_count
        ));
    }
    for member in group.members.iter().filter(|it| group.members_with_absence.contains(&it.user_id))
    {
        output.print_note(format!(
            "{:?} missed messages while that membership was undecided. An admin can share them with \
             `hoska group readmit {id} {}`, which may include messages from before the addition.",
            member.name,
            abbreviate_id(member.user_id)
        ));
    }
}
