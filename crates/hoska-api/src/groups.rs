//! Groups and their members.

use axum::Json;
use axum::extract::State;
use axum::response::NoContent;
use hoska_device::model::{
    GroupDetails, GroupId, GroupSummary, LeaveOptions, Membership, NewGroup, Role, UserId,
};
use hoska_device::{Device, Engine};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Limit, Path, Query};
use crate::Error;

/// A group that was created.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct CreatedGroup {
    /// The new group.
    pub group_id: GroupId,
}

/// The groups that a device has joined.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupList {
    /// The groups, including those that the user is no longer in.
    pub groups: Vec<GroupSummary>,
}

/// Users to add to a group.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewMembers {
    /// The `contact` of each user's identity.
    #[serde(deserialize_with = "super::extract::deserialize_list")]
    pub contacts: Vec<String>,
    /// The role of all of them. The default is `member`.
    pub role: Option<Role>,
}

/// The groups that a user was removed from.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AffectedGroups {
    /// The groups.
    pub group_ids: Vec<GroupId>,
    /// The caller's open groups in which the user is still a member or a dropped user.
    #[serde(default)]
    pub remaining_group_ids: Vec<GroupId>,
}

/// Selects the additions of a user that are cancelled.
#[derive(Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AdditionFilter {
    /// Keeps the additions that can still be sealed.
    #[serde(default)]
    only_failed: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct UnreadFilter {
    /// Lists only the groups with an urgent mark, and the unmuted ones with an unread message.
    #[serde(default)]
    unread: bool,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_groups, create_group))
        .routes(routes!(get_group))
        .routes(routes!(add_members))
        .routes(routes!(remove_member))
        .routes(routes!(cancel_addition))
        .routes(routes!(remove_user))
}

/// Lists groups, the pinned ones first.
#[utoipa::path(
    get,
    path = "/v1/groups",
    params(UnreadFilter, Limit),
    responses((status = OK, body = GroupList))
)]
async fn list_groups(
    State(device): State<Device>,
    Query(UnreadFilter { unread }): Query<UnreadFilter>,
    limit: Limit,
) -> Result<Json<GroupList>, Error> {
    let mut groups = device.call(Engine::list_groups).await?;
    groups.retain(|group| !unread || group.needs_attention());
    groups.truncate(limit.get_list_length());
    Ok(Json(GroupList { groups }))
}

/// Creates a group. The invited devices join without further calls.
#[utoipa::path(
    post,
    path = "/v1/groups",
    request_body = NewGroup,
    responses((status = OK, body = CreatedGroup))
)]
async fn create_group(
    State(device): State<Device>,
    JsonBody(group): JsonBody<NewGroup>,
) -> Result<Json<CreatedGroup>, Error> {
    let group_id = device.create_group(group).await?;
    Ok(Json(CreatedGroup { group_id }))
}

/// Returns a group with its live members.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}",
    params(("group_id" = GroupId, Path)),
    responses((status = OK, body = GroupDetails))
)]
async fn get_group(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
) -> Result<Json<GroupDetails>, Error> {
    Ok(Json(device.call(move |engine| engine.get_group(group_id)).await?))
}

/// Adds members in one membership event.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/members",
    params(("group_id" = GroupId, Path)),
    request_body = NewMembers,
    responses((status = NO_CONTENT))
)]
async fn add_members(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(NewMembers { contacts, role }): JsonBody<NewMembers>,
) -> Result<NoContent, Error> {
    device.add_members(group_id, contacts, role.unwrap_or_default()).await?;
    Ok(NoContent)
}

/// Removes a member or a dropped user. The user's own ID leaves the group, and only that takes a body.
#[utoipa::path(
    delete,
    path = "/v1/groups/{group_id}/members/{user_id}",
    params(("group_id" = GroupId, Path), ("user_id" = UserId, Path)),
    request_body = Option<LeaveOptions>,
    responses((status = NO_CONTENT))
)]
async fn remove_member(
    State(device): State<Device>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
    JsonBody(options): JsonBody<LeaveOptions>,
) -> Result<NoContent, Error> {
    if device.call(Engine::get_identity).await?.user_id == Some(user_id) {
        device.leave_group(group_id, options).await?;
    } else if options.successor.is_some() || options.close {
        return Err(Error::invalid_argument("successor and close need the caller's own user_id"));
    } else {
        device.remove_member(group_id, user_id).await?;
    }
    Ok(NoContent)
}

/// Cancels a user's queued and failed additions. It never removes a member.
#[utoipa::path(
    delete,
    path = "/v1/groups/{group_id}/queued-changes/{user_id}",
    params(("group_id" = GroupId, Path), ("user_id" = UserId, Path), AdditionFilter),
    responses((status = NO_CONTENT))
)]
async fn cancel_addition(
    State(device): State<Device>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
    Query(AdditionFilter { only_failed }): Query<AdditionFilter>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.cancel_addition(group_id, user_id, only_failed)).await?;
    Ok(NoContent)
}

/// Removes a user from every group in which the caller may do so.
#[utoipa::path(
    delete,
    path = "/v1/users/{user_id}/memberships",
    params(("user_id" = UserId, Path)),
    responses((status = OK, body = AffectedGroups))
)]
async fn remove_user(
    State(device): State<Device>,
    Path(user_id): Path<UserId>,
) -> Result<Json<AffectedGroups>, Error> {
    let group_ids = device.remove_user(user_id).await?;
    let remaining_group_ids =
        device.call(move |engine| list_shared_groups(engine, user_id)).await?;
    Ok(Json(AffectedGroups { group_ids, remaining_group_ids }))
}

/// Omits the groups that the caller has left, because it does not know their members.
fn list_shared_groups(
    engine: &mut Engine,
    user_id: UserId,
) -> Result<Vec<GroupId>, hoska_device::Error> {
    let mut group_ids = Vec::new();
    for summary in engine.list_groups()? {
        if summary.is_closed || summary.membership == Membership::Removed {
            continue;
        }
        let GroupDetails { members, dropped_users, .. } = engine.get_group(summary.group_id)?;
        if members.iter().any(|member| member.user_id == user_id)
            || dropped_users.iter().any(|user| user.user_id == user_id)
        {
            group_ids.push(summary.group_id);
        }
    }
    Ok(group_ids)
}
