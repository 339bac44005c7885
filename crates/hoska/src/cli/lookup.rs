//! Resolves the names and abbreviated IDs that people type.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::str::FromStr;

use hoska::client::Client;
use hoska::{Error, ErrorCode};
use hoska_device::model::{GroupDetails, GroupId, UserId};
use hoska_device::text::{fold_case, fold_name, parse_value};

use super::direct::list_direct_groups;

const MIN_PREFIX_LENGTH: usize = 4;

/// If no group matches `query`, finds the direct conversation with the user of that name.
pub fn find_group(client: &Client, query: &str) -> Result<GroupId, Error> {
    let result = find_unique("group", query, || {
        Ok(client.list_groups()?.into_iter().map(|group| (group.group_id, group.name)))
    });
    if !result.as_ref().is_err_and(|error| error.code == ErrorCode::NotFound) {
        return result;
    }
    find_unique("group", query, || {
        // Like the device, it chooses the lowest ID among the groups of one pair.
        let mut groups = BTreeMap::new();
        for (group, peer) in list_direct_groups(client)? {
            groups.entry(peer.user_id).or_insert((group.group_id, peer.name));
        }
        Ok(groups.into_values())
    })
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
pub fn find_unique<Id: FromStr + Display + PartialEq, Candidates: Iterator<Item = (Id, String)>>(
    kind: &str,
    query: &str,
    list_candidates: impl FnOnce() -> Result<Candidates, Error>,
) -> Result<Id, Error> {
    if let Ok(id) = parse_value(query) {
        return Ok(id);
    }
    let (accented_name, plain_name) = (fold_case(query), fold_name(query));
    let Ok(prefix) = parse_value::<String>(&accented_name);
    let is_match = |(id, name): &(Id, String)| {
        fold_name(name) == plain_name
            || (prefix.len() >= MIN_PREFIX_LENGTH && id.to_string().starts_with(&prefix))
    };
    let (mut matches, others): (Vec<_>, Vec<_>) = list_candidates()?.partition(is_match);
    if matches.is_empty() {
        // A name can have its own quotation marks or period, so they are ignored only now.
        let bare_name = fold_name(&prefix);
        matches.extend(others.into_iter().filter(|(_, name)| fold_name(name) == bare_name));
    }
    // Typed accents are deliberate. Their absence is not, so "Elodie" may still mean Élodie.
    let has_accents = |(_, name): &(Id, String)| fold_case(name) == accented_name;
    if accented_name != plain_name && matches.iter().any(has_accents) {
        matches.retain(has_accents);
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
        assert_eq!(find("Amína"), Ok(UserId([0xaa; 32])));
        assert_eq!(find("HA\u{300}"), Ok(UserId([0x22; 32])));
        assert_eq!(find("Ha"), Err(ErrorCode::InvalidArgument));
        assert_eq!(find("\u{200f}“১১১১”."), Ok(UserId([0x11; 32])));
    }

    #[test]
    fn duplicate_name_or_name_that_imitates_a_prefix_is_ambiguous() {
        assert_eq!(find("twin"), Err(ErrorCode::InvalidArgument));
        assert_eq!(find("aaaaaa"), Err(ErrorCode::InvalidArgument));
    }
}
