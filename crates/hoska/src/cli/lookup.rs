//! Resolves the names and abbreviated IDs that people type.

use std::fmt::Display;
use std::str::FromStr;

use hoska::client::Client;
use hoska::{Error, ErrorCode};
use hoska_device::model::{GroupId, UserId};

const MIN_PREFIX_LENGTH: usize = 4;

pub fn find_group(client: &Client, query: &str) -> Result<GroupId, Error> {
    find_unique("group", query, || {
        Ok(client.list_groups()?.into_iter().map(|group| (group.group_id, group.name)))
    })
}

pub fn find_member(client: &Client, group_id: GroupId, query: &str) -> Result<UserId, Error> {
    find_unique("member", query, || {
        let members = client.get_group(group_id)?.members;
        Ok(members.into_iter().map(|member| (member.user_id, member.name)))
    })
}

/// Returns `query` if it is a whole ID, and otherwise the one candidate with that name or ID prefix.
/// Other users choose names, so neither kind of match takes precedence over the other.
pub fn find_unique<Id: FromStr + Display, Candidates: Iterator<Item = (Id, String)>>(
    kind: &str,
    query: &str,
    list_candidates: impl FnOnce() -> Result<Candidates, Error>,
) -> Result<Id, Error> {
    if let Ok(id) = query.parse() {
        return Ok(id);
    }
    let normalized = query.trim().to_lowercase();
    let is_match = |(id, name): &(Id, String)| {
        name.trim().to_lowercase() == normalized
            || (normalized.len() >= MIN_PREFIX_LENGTH && id.to_string().starts_with(&normalized))
    };
    let mut matches: Vec<Id> = list_candidates()?.filter(is_match).map(|(id, _)| id).collect();
    if matches.len() > 1 {
        let ids = matches.iter().map(Id::to_string).collect::<Vec<_>>().join(", ");
        let message = format!("{query:?} matches more than one {kind}; use one of the IDs {ids}");
        return Err(Error::invalid_argument(message));
    }
    matches
        .pop()
        .ok_or_else(|| Error::new(ErrorCode::NotFound, format!("no {kind} matches {query:?}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(query: &str) -> Result<UserId, ErrorCode> {
        let candidates = [(0xaa, "Amina"), (0xbb, "aaaaaa"), (0xcc, "Twin"), (0xdd, "twin")];
        let candidates = candidates.map(|(byte, name)| (UserId([byte; 32]), name.to_owned()));
        find_unique("member", query, || Ok(candidates.into_iter())).map_err(|error| error.code)
    }

    #[test]
    fn names_and_prefixes_match_in_any_case() {
        assert_eq!(find("amina"), Ok(UserId([0xaa; 32])));
        assert_eq!(find("BBBB"), Ok(UserId([0xbb; 32])));
        assert_eq!(find("bb"), Err(ErrorCode::NotFound));
    }

    #[test]
    fn duplicate_name_or_name_that_imitates_a_prefix_is_ambiguous() {
        assert_eq!(find("twin"), Err(ErrorCode::InvalidArgument));
        assert_eq!(find("aaaaaa"), Err(ErrorCode::InvalidArgument));
    }
}
