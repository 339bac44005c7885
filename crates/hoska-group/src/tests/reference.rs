//! The membership rules of `docs/protocol.md`, written as their recursive definitions over explicit
//! sets. It shares only the user log with the change log.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::{EventId, Topic};

use super::Device;
use crate::control::{ControlBody, Operation};
use crate::identity::Revocation;
use crate::*;

type Past = BTreeSet<EventId>;

pub(super) struct Reference {
    group: Topic,
    bodies: BTreeMap<EventId, ControlBody>,
    /// Each includes its own event.
    pub(super) pasts: BTreeMap<EventId, Past>,
}

impl Reference {
    pub(super) fn new(device: &Device) -> Self {
        let (mut bodies, mut pasts) = (BTreeMap::new(), BTreeMap::<_, Past>::new());
        for event in &device.applied {
            let ancestors = event.header().iter_dependencies().flat_map(|id| pasts[&id].clone());
            pasts.insert(event.id(), ancestors.chain([event.id()]).collect());
            bodies.insert(event.id(), device.open_control(event).unwrap().body.clone());
        }
        Self { group: device.group().id(), bodies, pasts }
    }

    /// Returns the live devices of the members in `past`.
    pub(super) fn list_roster(&self, past: &Past) -> BTreeSet<Author> {
        let mut roster = BTreeSet::new();
        for &grant in past {
            for user in self.list_granted(grant).iter().map(UserLog::user_id) {
                if self.is_grant_live(past, user, grant) {
                    let log = self.merge_logs(past, user);
                    roster.extend(
                        log.iter_live_devices().map(|device| Author { user, device: device.id }),
                    );
                }
            }
        }
        roster
    }

    fn list_granted(&self, id: EventId) -> Vec<UserLog> {
        match &self.bodies[&id].operation {
            Operation::Create { contacts, .. } => {
                contacts.iter().map(|contact| contact.log.clone()).collect()
            }
            Operation::Grant { grants, .. } => {
                grants.iter().map(|(contact, _)| contact.log.clone()).collect()
            }
            _ => Vec::new(),
        }
    }

    fn merge_logs(&self, past: &Past, user: UserId) -> UserLog {
        let logs = past.iter().flat_map(|&id| match &self.bodies[&id].operation {
            Operation::Rotate { logs, .. } => logs.clone(),
            _ => self.list_granted(id),
        });
        logs.filter(|log| log.user_id() == user)
            .reduce(|left, right| left.to_union(&right))
            .unwrap()
    }

    fn is_grant_live(&self, past: &Past, user: UserId, grant: EventId) -> bool {
        !past.iter().any(|&removal| self.ends_grant(removal, user, grant))
            && !self.is_void(past, grant)
    }

    fn ends_grant(&self, removal: EventId, user: UserId, grant: EventId) -> bool {
        let ControlBody { author, operation } = &self.bodies[&removal];
        let authority = match operation {
            Operation::Remove { authority, removals }
                if removals.iter().any(|r| r.user == user) =>
            {
                authority
            }
            Operation::Leave { authority, .. } if author.user == user => authority,
            _ => return false,
        };
        if self.pasts[&grant].contains(&removal) {
            return false;
        }
        let mut combined = &self.pasts[&removal] | &self.pasts[&grant];
        combined.remove(&removal);
        self.pasts[&removal].contains(&grant)
            || self.merge_logs(&combined, author.user).is_live(author.device)
                && self.is_grant_live(&combined, author.user, *authority)
    }

    fn is_void(&self, past: &Past, grant: EventId) -> bool {
        let ControlBody { author, operation: Operation::Grant { authority, .. } } =
            &self.bodies[&grant]
        else {
            return false;
        };
        let removals = past.iter().filter(|&&it| self.ends_grant(it, author.user, *authority));
        let admissible = removals.fold(past.clone(), |past, removal| &past & &self.pasts[removal]);
        let [log, grant_log] =
            [past, &self.pasts[&grant]].map(|it| self.merge_logs(it, author.user));
        let table = log.build_device_table();
        let revocations =
            table.list_signer_revocations(author.device, |link| log.is_entry_in(link, &grant_log));
        let is_covered = revocations.is_some_and(|revocations| {
            revocations.iter().all(|it| self.covers_event(&admissible, &log, &[it], grant))
        });
        !admissible.contains(&grant) || !is_covered || self.is_void(past, *authority)
    }

    /// Returns true if `chain[0]` covers `event`. Each revocation revokes the signer of the next.
    fn covers_event(
        &self,
        admissible: &Past,
        log: &UserLog,
        chain: &[&Revocation],
        event: EventId,
    ) -> bool {
        let (&Revocation { index, signer, ref past }, table) = (chain[0], log.build_device_table());
        let is_signer_covered = |signer, head| {
            let revocations = table.list_signer_revocations(signer, |link| past.contains(link));
            revocations.is_some_and(|revocations| {
                let mut chains = revocations.iter().map(|&next| [&[next], chain].concat());
                chains.all(|chain| self.covers_event(admissible, log, &chain, head))
            })
        };
        chain[1..].iter().all(|revocation| revocation.index != index)
            && log.iter_heads(index, self.group).any(|head| {
                admissible.contains(head)
                    && self.pasts[head].contains(&event)
                    && signer.is_none_or(|signer| is_signer_covered(signer, *head))
            })
    }
}
