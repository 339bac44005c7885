//! Resolves the names and abbreviated IDs that people type.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};
use std::str::FromStr;

use hoska::client::Client;
use hoska::{Error, ErrorCode};
use hoska_device::model::{GroupDetails, GroupId, UserId};
use hoska_device::text::{fold_case, is_blank, is_name_match, list_unquoted_forms, parse_value};

use super::direct::list_conversation_groups;
use super::output::abbreviate_id;

const MIN_PREFIX_LENGTH: usize = 4;

/// What a GROUP argument can mean.
#[derive(Clone, Copy, PartialEq)]
enum Target {
    Group(GroupId),
    /// A member of one of the user's groups, without a direct conversation.
    User(UserId),
}

impl Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Group(group_id) => group_id.fmt(formatter),
            Self::User(user_id) => write!(formatter, "user {}", abbreviate_id(*user_id)),
        }
    }
}

/// Finds a group by its name, queued name or ID, or a direct conversation by its other user's name.
///
/// Other users choose all of these names, so they are matched together. A namesake without a direct
/// conversation also makes `query` ambiguous, because the caller may mean that user.
pub fn find_group(client: &Client, query: &str) -> Result<GroupId, Error> {
    if let Ok(group_id) = parse_value(query) {
        return Ok(group_id);
    }
    let own_id = client.get_identity()?.user_id;
    let mut groups = Vec::new();
    for group in client.list_groups()? {
        let details = group.is_member.then(|| client.get_group(group.group_id)).transpose()?;
        groups.push((group, details));
    }
    // Like the device, it chooses the lowest ID among the direct groups of one pair without a queued
    // leave or a successor, and prefers one with a predecessor.
    let open_groups = groups.iter().flat_map(|(_, details)| details).filter(|it| !is_leaving(it));
    let replaced = BTreeSet::from_iter(open_groups.map(|it| (it.peer_user_id, it.predecessor)));
    groups.sort_by_key(|(group, details)| {
        let is_replaced =
            |it: &GroupDetails| replaced.contains(&(it.peer_user_id, Some(group.group_id)));
        (
            details.as_ref().map(|it| (is_leaving(it), is_replaced(it), it.predecessor.is_none())),
            group.group_id,
        )
    });
    let (mut direct_groups, mut users, mut matches) = (BTreeMap::new(), Vec::new(), Vec::new());
    let (mut concurrent_groups, mut candidates) = (BTreeMap::new(), Vec::new());
    for (group, details) in groups {
        let (members, rename, predecessor) =
            details.map(|it| (it.members, it.queued_rename, it.predecessor)).unwrap_or_default();
        let (mut group_id, mut description) = (group.group_id, group.name.clone());
        for member in members.into_iter().filter(|member| Some(member.user_id) != own_id) {
            if group.direct {
                let peer_group_id = *direct_groups.entry(member.user_id).or_insert(group_id);
                group_id = match has_name(query, &member.name) {
                    true => peer_group_id,
                    false => {
                        *concurrent_groups.entry((member.user_id, predecessor)).or_insert(group_id)
                    }
                };
                description = describe_direct_group(member.user_id, &member.name);
            }
            users.push((member.user_id, member.name));
        }
        if is_id_prefix(query, group.group_id) {
            matches.push((Target::Group(group.group_id), description.clone()));
        }
        if let Some(rename) = rename.filter(|rename| rename.error.is_none()) {
            description = format!("{description}, to be renamed to {}", rename.name);
            candidates.push(((Target::Group(group_id), description.clone()), rename.name));
        }
        candidates.push(((Target::Group(group_id), description), group.name));
    }
    candidates.extend(users.into_iter().map(|(user_id, name)| {
        let choice = match direct_groups.get(&user_id) {
            Some(&group_id) => (Target::Group(group_id), describe_direct_group(user_id, &name)),
            None => (Target::User(user_id), format!("{name}, without a direct conversation")),
        };
        (choice, name)
    }));
    matches.extend(filter_by_name(query, &candidates).into_iter().map(|it| it.0.clone()));
    match select_unique("group", query, matches)? {
        Target::Group(group_id) => Ok(group_id),
        user => {
            let message =
                format!("no group matches \"{query}\"; {user} has no direct conversation");
            Err(Error::new(ErrorCode::NotFound, message))
        }
    }
}

/// Like [`find_group`], but a name also selects the other groups of a direct conversation.
/// Only the other user's name selects its predecessors and successors too.
pub fn find_conversation(client: &Client, query: &str) -> Result<Vec<GroupId>, Error> {
    let group_id = find_group(client, query)?;
    if parse_value::<GroupId>(query).is_ok() || is_id_prefix(query, group_id) {
        return Ok(vec![group_id]);
    }
    let group = client.get_group(group_id)?;
    let mut peers = group.members.iter().filter(|it| Some(it.user_id) == group.peer_user_id);
    let is_peer_name = peers.any(|peer| has_name(query, &peer.name));
    let mut group_ids = Vec::new();
    for id in list_conversation_groups(client, group_id)? {
        if id == group_id || is_peer_name || client.get_group(id)?.predecessor == group.predecessor
        {
            group_ids.push(id);
        }
    }
    Ok(group_ids)
}

fn is_leaving(group: &GroupDetails) -> bool {
    group.queued_changes.iter().any(|change| change.role.is_none() && change.error.is_none())
}

fn has_name(query: &str, name: &str) -> bool {
    list_unquoted_forms(query).iter().any(|form| is_name_match(form, name))
}

fn describe_direct_group(peer_id: UserId, peer_name: &str) -> String {
    format!("direct, with user {}: {peer_name}", abbreviate_id(peer_id))
}

/// Finds a member, a dropped user, or a user whose addition is queued.
pub fn find_member(client: &Client, group_id: GroupId, query: &str) -> Result<UserId, Error> {
    find_unique("member", query, || Ok(iter_users(client.get_group(group_id)?)))
}

/// Like [`find_member`], in any of the user's groups.
pub fn find_user(client: &Client, query: &str) -> Result<UserId, Error> {
    find_unique("member", query, || {
        let mut users = Vec::new();
        for group in client.list_groups()? {
            users.extend(iter_users(client.get_group(group.group_id)?));
        }
        Ok(users.into_iter())
    })
}

fn iter_users(group: GroupDetails) -> impl Iterator<Item = (UserId, String)> {
    let members = group.members.into_iter().map(|member| (member.user_id, member.name));
    let dropped_users = group.dropped_users.into_iter().map(|user| (user.user_id, user.name));
    let queued_users = group.queued_changes.into_iter().map(|change| (change.user_id, change.name));
    members.chain(dropped_users).chain(queued_users)
}

/// Returns `query` if it is a whole ID, and otherwise the one candidate with that name or ID prefix.
/// Other users choose names, so neither kind of match takes precedence over the other.
pub fn find_unique<
    Id: FromStr + Display + PartialEq + Clone,
    Candidates: Iterator<Item = (Id, String)>,
>(
    kind: &str,
    query: &str,
    list_candidates: impl FnOnce() -> Result<Candidates, Error>,
) -> Result<Id, Error> {
    if let Ok(id) = parse_value(query) {
        return Ok(id);
    }
    let candidates = Vec::from_iter(list_candidates()?);
    let mut matches = filter_by_name(query, &candidates);
    matches.extend(candidates.iter().filter(|(id, _)| is_id_prefix(query, id)));
    select_unique(kind, query, matches.into_iter().cloned().collect())
}

fn is_id_prefix(query: &str, id: impl Display) -> bool {
    let Ok(prefix) = parse_value::<String>(&fold_case(query));
    prefix.len() >= MIN_PREFIX_LENGTH && id.to_string().starts_with(&prefix)
}

/// A name can have its own quotation marks or period, so the fewest are removed from `query`.
fn filter_by_name<'a, T>(query: &str, candidates: &'a [(T, String)]) -> Vec<&'a (T, String)> {
    let list_matches = |form: &String| {
        Vec::from_iter(candidates.iter().filter(|(_, name)| is_name_match(form, name)))
    };
    let forms = list_unquoted_forms(query);
    let mut matches_by_length = forms
        .chunk_by(|first, second| first.chars().count() == second.chars().count())
        .map(|forms| Vec::from_iter(forms.iter().flat_map(list_matches)));
    matches_by_length.find(|matches| !matches.is_empty()).unwrap_or_default()
}

/// Returns the ID that all `matches` have. Each has a description for the error message.
fn select_unique<Id: Display + PartialEq>(
    kind: &str,
    query: &str,
    mut matches: Vec<(Id, String)>,
) -> Result<Id, Error> {
    if is_blank(query) {
        return Err(Error::invalid_argument(format!("the name of the {kind} is blank")));
    }
    if matches.iter().any(|(id, _)| *id != matches[0].0) {
        let choices = matches.iter().map(|(id, name)| format!("{id} ({name})"));
        let choices = Vec::from_iter(BTreeSet::from_iter(choices)).join(", ");
        let message =
            format!("\"{query}\" matches more than one {kind}; use one of the IDs {choices}");
        return Err(Error::invalid_argument(message));
    }
    let id = matches.pop().map(|(id, _)| id);
    id.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("no {kind} matches \"{query}\"")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(query: &str) -> Result<UserId, ErrorCode> {
        let candidates = [(0xaa, "Amina"), (0xbb, "aaaaaa"), (0xcc, "Twin"), (0xdd, "twin")];
        let accented = [(0x11, "Élodie"), (0x11, "Elodie"), (0x22, "Hà"), (0x33, "Ha")];
        let candidates = candidates
            .into_iter()
            .chain(accented)
            .chain([(0x44, "Camp (north)"), (0x55, ""), (0x66, "Zone 2²")])
            .map(|(byte, name)| (UserId([byte; 32]), name.to_owned()));
        find_unique("member", query, || Ok(candidates)).map_err(|error| error.code)
    }

    #[test]
    fn names_and_prefixes_match_in_any_case() {
        assert_eq!(find("amina"), Ok(UserId([0xaa; 32])));
        assert_eq!(find("“Amina”."), Ok(UserId([0xaa; 32])));
        assert_eq!(find("BBBB"), Ok(UserId([0xbb; 32])));
        assert_eq!(find("bb"), Err(ErrorCode::NotFound));
    }

    #[test]
    fn accents_are_optional_and_decide_between_names_if_typed() {
        assert_eq!(find("elodie"), Ok(UserId([0x11; 32])));
        assert_eq!(find("Amína"), Err(ErrorCode::NotFound));
        assert_eq!(find("Hạ"), Err(ErrorCode::NotFound));
        assert_eq!(find("“Hà”."), Ok(UserId([0x22; 32])));
        assert_eq!(find("HA\u{300}"), Ok(UserId([0x22; 32])));
        assert_eq!(find("Ha"), Err(ErrorCode::InvalidArgument));
        assert_eq!(find("\u{200f}“১১১১”."), Ok(UserId([0x11; 32])));
    }

    #[test]
    fn name_keeps_its_own_punctuation_and_a_blank_query_selects_nothing() {
        for query in ["“Camp (north)”", "Camp (north).", "(Camp (north))."] {
            assert_eq!(find(query), Ok(UserId([0x44; 32])), "{query}");
        }
        assert_eq!(find(""), Err(ErrorCode::InvalidArgument));
        assert_eq!(find("“”"), Err(ErrorCode::NotFound));
        assert_eq!(find("Zone 22"), Err(ErrorCode::NotFound));
    }

    #[test]
    fn duplicate_name_or_name_that_imitates_a_prefix_is_ambiguous() {
        assert_eq!(find("twin"), Err(ErrorCode::InvalidArgument));
        assert_eq!(find("aaaaaa"), Err(ErrorCode::InvalidArgument));
    }
}
