//! `hoska group remove-everywhere` and `hoska group create-successor`.

use std::collections::BTreeSet;

use hoska::api::groups::CreatedGroup;
use hoska::{Error, ErrorCode};
use hoska_device::model::{BlockerKind, GroupDetails, GroupId, NewGroup, Role, UserId};

use super::alerts::{note_alerts, wait_for_exclusions};
use super::connection::Connection;
use super::lookup::{find_member, find_user};
use super::output::{Output, abbreviate_id};

/// Fails if the user stays in any group of the caller, after the removals that are possible.
pub fn remove_everywhere(connection: &Connection, user: &str, output: Output) -> Result<(), Error> {
    let groups = connection.remove_user_everywhere(find_user(connection, user)?)?;
    let own_user_id = connection.get_identity()?.user_id;
    let mut lines = vec![format!("Removed from {} groups", groups.group_ids.len())];
    for &group_id in &groups.remaining_group_ids {
        let group = connection.get_group(group_id)?;
        let (id, cause) = (abbreviate_id(group_id), describe_refusal(&group, own_user_id));
        lines.push(format!("STILL IN {id} ({cause}): {}", group.summary.name));
    }
    connection.note_pending_upload(output);
    output.print(&groups, lines)?;
    wait_for_exclusions(connection, output)?;
    note_alerts(connection, output)?;
    let ids = Vec::from_iter(groups.remaining_group_ids.iter().map(GroupId::to_string));
    let message = format!("the user is still in these groups: {}", ids.join(", "));
    if ids.is_empty() { Ok(()) } else { Err(Error::new(ErrorCode::NotPermitted, message)) }
}

fn describe_refusal(group: &GroupDetails, own_user_id: Option<UserId>) -> &'static str {
    let own_member = group.members.iter().find(|member| Some(member.user_id) == own_user_id);
    if !group.summary.is_member {
        group.summary.membership.describe()
    } else if group.summary.direct {
        "it is a direct conversation; end it with `hoska group leave`"
    } else if own_member.is_some_and(|member| member.role == Role::Admin) {
        "the user is an admin whom you cannot remove"
    } else {
        "you are not an admin; ask one"
    }
}

/// Creates a group with the name and the members of `group_id`, except `omitted_members`, off-boarded users and a
/// removed creator who is back.
pub fn create_successor(
    connection: &Connection,
    group_id: GroupId,
    omitted_members: &[String],
    output: Output,
) -> Result<(), Error> {
    let group = connection.get_group(group_id)?;
    let omitted_ids = omitted_members.iter().map(|it| find_member(connection, group_id, it));
    let mut omitted_ids = omitted_ids.collect::<Result<BTreeSet<_>, _>>()?;
    omitted_ids.extend(connection.get_identity()?.user_id);
    omitted_ids.extend(connection.list_offboardings()?.iter().map(|it| it.user_id));
    let blocker = group.summary.sealing_blocker.iter();
    let reverted = blocker.filter(|it| it.kind == BlockerKind::RevertedExclusion);
    omitted_ids.extend(reverted.flat_map(|it| &it.user_ids));
    let members = group.members.iter().filter(|member| !omitted_ids.contains(&member.user_id));
    let successor_id = connection.create_group(&NewGroup {
        name: group.summary.name.clone(),
        contacts: members.clone().map(|member| member.contact.clone()).collect(),
        direct: group.summary.direct,
        predecessor: Some(group_id),
    })?;
    for member in members {
        output.print_note(format!("Added {} {:?}", abbreviate_id(member.user_id), member.name));
    }
    output.print_note(
        "This device may not know of a recent removal, so check the members before you send. \
         Queued messages stay in the old group.",
    );
    connection.note_pending_upload(output);
    output.print(&CreatedGroup { group_id: successor_id }, [successor_id])
}
