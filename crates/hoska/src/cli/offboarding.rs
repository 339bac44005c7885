//! `hoska network offboard` and `offboard-status`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hoska::server::build_runtime;
use hoska::{Error, ErrorCode};
use hoska_device::model::{DeviceId, GroupId, OffboardingState, UserId};
use hoska_device::{Device, DeviceOptions, Engine, Environment};
use hoska_group::{Contact, OffboardingReport, RemovalState};
use hoska_relay::admin;
use hoska_relay::provision::Operator;
use hoska_wire::credential::{Scope, derive_user_tag};
use hoska_wire::signature::PublicKey;
use serde::Serialize;

use super::cluster::request_from_relays;
use super::output::{Output, abbreviate_id, format_variant};

const READ_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const COVERAGE_NOTE: &str = "A group is listed once one of its admins, or of 16 other members, has \
    connected. Direct conversations are not listed.";

#[derive(Serialize)]
struct Status {
    user_id: UserId,
    /// The addresses of the relays that have not confirmed the current directory.
    unconfirmed_relays: Vec<String>,
    /// The credentials with which the user's devices have connected since, and that are still valid.
    valid_credentials: BTreeSet<PublicKey>,
    groups: Vec<GroupStatus>,
}

#[derive(Serialize)]
struct GroupStatus {
    group_id: GroupId,
    state: OffboardingState,
    /// The names of those who have reported that state.
    reporters: BTreeSet<String>,
}

/// Accepts a user ID or a contact. A name or a prefix could select the wrong person, for good.
pub fn parse_user(text: &str) -> Result<UserId, Error> {
    let parse_contact = || text.parse::<Contact>().map(|contact| contact.log.user_id());
    hoska_device::text::parse_value(text).or_else(|_| parse_contact()).map_err(|error| {
        Error::invalid_argument(format!(
            "USER must be a whole user ID or a contact; `hoska group show GROUP --json` has each \
             member's `user_id`, of 64 hexadecimal digits (as a contact: {error})"
        ))
    })
}

/// Fails if anything is known to be pending, or if no group has been reported.
pub fn print_status(operator: &Operator, user_id: UserId, output: Output) -> Result<(), Error> {
    let directory = operator.directory();
    if !directory.revokes_any(&[derive_user_tag(&user_id.0)]) {
        return Err(Error::new(ErrorCode::NotFound, format!("user {user_id} is not off-boarded")));
    }
    let relays = request_from_relays(&operator.get_network(), admin::get_status)?.into_iter();
    let unconfirmed_relays = relays
        .filter(|it| it.status.as_ref().is_none_or(|it| it.directory_version < directory.version))
        .map(|report| report.entry.address);
    let unconfirmed_relays = unconfirmed_relays.collect();
    let reports = read_reports(operator, user_id)?;
    let valid_credentials = reports.iter().filter_map(|(_, report)| {
        let OffboardingReport::Credential { chain, .. } = report else { return None };
        let keys = Vec::from_iter(chain.iter().map(|it| it.key));
        let is_tied_to_user =
            chain.iter().any(|it| it.scope == Scope::User(derive_user_tag(&user_id.0)));
        let account = chain.iter().find(|it| it.scope != Scope::Coordinator)?.key;
        (!is_tied_to_user && !directory.revokes_any(&keys)).then_some(account)
    });
    let valid_credentials = valid_credentials.collect();
    let status =
        Status { user_id, unconfirmed_relays, valid_credentials, groups: merge_reports(reports) };
    output.print(&status, format_status(operator, &status)?)?;
    output.print_note(COVERAGE_NOTE);
    let pending_count = status.unconfirmed_relays.len()
        + status.valid_credentials.len()
        + status.groups.iter().filter(|group| group.state.is_pending()).count();
    let message = match pending_count {
        0 if status.groups.is_empty() => {
            "no device has reported a group of this user; check that USER is not a device ID"
                .to_owned()
        }
        0 => return Ok(()),
        count => format!("pending steps of the off-boarding: {count}"),
    };
    Err(Error::new(ErrorCode::Unavailable, message))
}

/// Downloads them with a temporary device.
fn read_reports(
    operator: &Operator,
    user_id: UserId,
) -> Result<Vec<(DeviceId, OffboardingReport)>, Error> {
    let directory = tempfile::tempdir()?;
    let mut engine =
        Engine::create_unlinked(directory.path(), operator.get_network(), Environment::default())?;
    engine.follow_offboarding_reports(user_id)?;
    let (device, deadline) =
        (Device::start(engine, DeviceOptions::default())?, Instant::now() + READ_TIMEOUT);
    build_runtime()?.block_on(async {
        let mut result = Ok(None);
        while matches!(result, Ok(None)) && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            let key = operator.key().clone();
            result =
                device.call(move |engine| engine.list_offboarding_reports(user_id, &key)).await;
        }
        device.shutdown().await;
        result?.ok_or_else(|| {
            Error::new(ErrorCode::Unavailable, "too few relays answer to read the reports")
        })
    })
}

/// Gives each group the state of its most advanced reports. One that a reporter has left stays pending
/// for the others.
fn merge_reports(reports: Vec<(DeviceId, OffboardingReport)>) -> Vec<GroupStatus> {
    let mut groups = BTreeMap::<GroupId, BTreeMap<DeviceId, _>>::new();
    for (sender, report) in reports {
        if let OffboardingReport::Group { group, change_count, state, reporter_name } = report {
            let candidate = (change_count, state, reporter_name);
            let latest =
                groups.entry(group).or_default().entry(sender).or_insert(candidate.clone());
            *latest = candidate.max(latest.clone());
        }
    }
    let statuses = groups.into_iter().filter_map(|(group_id, reports)| {
        let (_, state, _) = reports.values().max_by_key(|it| (it.1 != RemovalState::Left, *it))?;
        let reporters = reports.values().filter(|it| it.1 == *state).map(|it| it.2.clone());
        Some(GroupStatus { group_id, state: (*state).into(), reporters: reporters.collect() })
    });
    statuses.collect()
}

fn format_status(operator: &Operator, status: &Status) -> Result<Vec<String>, Error> {
    let mut lines = vec![match status.unconfirmed_relays.as_slice() {
        [] => "done     every relay refuses the credentials from enrollment links".to_owned(),
        addresses => format!("PENDING  run `hoska network publish` for {}", addresses.join(", ")),
    }];
    let records = operator.list_credentials()?;
    for id in &status.valid_credentials {
        let name = records.iter().find(|it| it.id == *id).map_or("unlisted", |it| &it.name);
        lines.push(format!(
            "PENDING  a device of the user connects with the credential {id} ({name})"
        ));
    }
    for GroupStatus { group_id, state, reporters } in &status.groups {
        let label = if state.is_pending() { "PENDING" } else { "done" };
        let names = Vec::from_iter(reporters.iter().map(String::as_str)).join(", ");
        lines.push(format!(
            "{label:7}  group {}: {}, reported by {names}",
            abbreviate_id(group_id),
            format_variant(state)
        ));
    }
    Ok(lines)
}
