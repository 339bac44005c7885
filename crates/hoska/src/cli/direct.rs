//! Direct conversations by the other user. A pair has several groups if both users started one
//! before either invitation arrived.

use hoska::client::Client;
use hoska::{Error, ErrorCode};
use hoska_device::model::{EventId, GroupDetails, GroupId, GroupSummary, Member, Message, UserId};

use super::output::{Output, abbreviate_id};

/// Lists the direct groups that the user is in, by ascending ID, each with its other member.
fn list_direct_groups(client: &Client) -> Result<Vec<(GroupSummary, Member)>, Error> {
    let own_id = client.get_identity()?.user_id;
    let mut groups = Vec::new();
    for summary in client.list_groups()?.into_iter().filter(|it| it.direct && it.is_member) {
        let mut members = client.get_group(summary.group_id)?.members.into_iter();
        groups.extend(members.find(|it| Some(it.user_id) != own_id).map(|peer| (summary, peer)));
    }
    groups.sort_by_key(|(summary, _)| summary.group_id);
    Ok(groups)
}

/// Names the other groups that have messages of the direct conversation `group`.
pub fn note_other_direct_groups(
    client: &Client,
    group: &GroupDetails,
    output: Output,
) -> Result<(), Error> {
    if !group.summary.direct {
        return Ok(());
    }
    for (other, peer) in list_other_groups(client, group)? {
        output.print_note(format!(
            "You have another conversation with {} ({} unread). Run `hoska read {}`.",
            peer.name,
            other.unread_count,
            abbreviate_id(other.group_id)
        ));
    }
    Ok(())
}

/// Lists `group_id`, and the other direct groups that have its other user.
pub fn list_conversation_groups(client: &Client, group_id: GroupId) -> Result<Vec<GroupId>, Error> {
    let (group, mut group_ids) = (client.get_group(group_id)?, vec![group_id]);
    if group.summary.direct {
        group_ids.extend(list_other_groups(client, &group)?.iter().map(|(it, _)| it.group_id));
    }
    Ok(group_ids)
}

/// Returns the other user of `group_id` if it is a direct group, also after either has left.
pub fn find_direct_peer(client: &Client, group_id: GroupId) -> Result<Option<UserId>, Error> {
    match client.get_group(group_id) {
        Err(error) if error.code == ErrorCode::NotFound => Ok(None),
        result => Ok(result?.peer_user_id),
    }
}

/// Returns the one of `group_ids` that has the message `event_id`, or else the first.
pub fn select_group(
    client: &Client,
    group_ids: &[GroupId],
    event_id: Option<EventId>,
) -> Result<GroupId, Error> {
    let Some(event_id) = event_id else { return Ok(group_ids[0]) };
    for &group_id in &group_ids[1..] {
        match client.get_message(group_id, event_id) {
            Err(error) if error.code == ErrorCode::NotFound => {}
            result => return result.map(|_| group_id),
        }
    }
    Ok(group_ids[0])
}

/// Compares messages of different groups. What this device sent follows what it had received by
/// then and precedes the rest, whatever the other user's clock shows.
pub fn is_newer(message: &Message, other: &Message) -> bool {
    match message.operation_id.or(other.operation_id) {
        Some(_) => message.sequence > other.sequence,
        None => (message.sent_at_ms, message.sequence) > (other.sent_at_ms, other.sequence),
    }
}

fn list_other_groups(
    client: &Client,
    group: &GroupDetails,
) -> Result<Vec<(GroupSummary, Member)>, Error> {
    let mut groups = list_direct_groups(client)?;
    groups.retain(|(other, peer)| {
        other.group_id != group.summary.group_id
            && group.members.iter().any(|member| member.user_id == peer.user_id)
    });
    Ok(groups)
}
