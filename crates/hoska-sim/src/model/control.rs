//! What one control event states, and how control events are ordered.

use super::body::{Amendment, LastSeen, Operation, Role};
use super::{Author, Control, Event, EventSet, History, Id, Log};

impl Control {
    /// Lists the users that the event admits.
    pub fn list_grants(&self) -> Vec<(Id, Role)> {
        match &self.operation {
            Operation::Create { contacts, .. } => {
                let get_role =
                    |user| if user == self.author.user { Role::Admin } else { Role::Member };
                contacts
                    .iter()
                    .map(|contact| (contact.log.user, get_role(contact.log.user)))
                    .collect()
            }
            Operation::Grant { grants, .. } => {
                grants.iter().map(|(contact, role)| (contact.log.user, *role)).collect()
            }
            _ => Vec::from_iter(self.is_succession().then_some((self.author.user, Role::Admin))),
        }
    }

    pub(super) fn is_succession(&self) -> bool {
        self.operation.list_amendments().iter().any(|it| matches!(it, Amendment::Succeed { .. }))
    }

    /// Returns whether the event admits `user`.
    pub fn grants(&self, user: Id) -> bool {
        self.list_grants().iter().any(|(target, _)| *target == user)
    }

    /// Returns whether the event gives `user` the admin role.
    pub fn grants_admin(&self, user: Id) -> bool {
        self.list_grants().contains(&(user, Role::Admin))
    }

    /// Returns whether the event is a removal or leave of `user`.
    pub fn removes(&self, user: Id) -> bool {
        self.find_last_seen(user).is_some()
            || self.operation.list_amendments().iter().any(|item| match *item {
                Amendment::Remove { user: target } => target == user,
                Amendment::Leave { .. } => self.author.user == user,
                _ => false,
            })
    }

    /// Returns whether the event is a removal or leave of any user.
    pub fn is_removal(&self) -> bool {
        matches!(self.operation, Operation::Remove { .. } | Operation::Leave { .. })
            || (self.operation.list_amendments().iter())
                .any(|item| matches!(item, Amendment::Remove { .. } | Amendment::Leave { .. }))
    }

    pub(super) fn demotes(&self, user: Id) -> bool {
        let mut items = self.operation.list_amendments().iter();
        items.any(|item| matches!(*item, Amendment::Demote { user: target } if target == user))
    }

    /// Returns the messages that the event covers, if it removes `user` and is not open.
    pub(super) fn find_last_seen(&self, user: Id) -> Option<&[LastSeen]> {
        match &self.operation {
            Operation::Remove { removals, .. } => {
                removals.iter().find(|(target, _)| *target == user).map(|(_, seen)| &seen[..])
            }
            Operation::Leave { last_seen, .. } if self.author.user == user => Some(last_seen),
            _ => None,
        }
    }

    pub fn get_authority(&self) -> Option<Id> {
        match self.operation {
            Operation::Create { .. } | Operation::Rotate { .. } => None,
            Operation::Grant { authority, .. }
            | Operation::Remove { authority, .. }
            | Operation::Leave { authority, .. }
            | Operation::Amend { authority, .. } => Some(authority),
        }
    }
}

impl History {
    /// Returns whether `earlier` is in the past of `later`, which includes `later` itself.
    pub(super) fn precedes(&self, earlier: Id, later: Id) -> bool {
        self.get_control(later).past.contains(&earlier)
    }

    /// Returns whether the control event `event` removes a user or excludes a live device, and its
    /// key has no wrap for `reader`.
    pub fn is_hidden_exclusion(&self, event: &Event, reader: Author) -> bool {
        let (control, key) = (self.get_control(event.id), event.key.unwrap_or(event.id));
        let excludes_device = || {
            let earlier = self.evaluate_view(&(&control.past - &EventSet::from([event.id])));
            !earlier.roster.is_subset(&self.get_view(event.id).roster)
        };
        !self.get_view(key).roster.contains(&reader) && (control.is_removal() || excludes_device())
    }

    /// Returns whether one of `events` dismisses the key of the control event `event`, or one before it.
    pub fn is_dismissed(&self, event: &Event, events: &EventSet) -> bool {
        let past = &self.get_control(event.id).past;
        self.iter_amendments(events).any(|(_, item)| {
            matches!(item, Amendment::DismissKeys { keys } if keys.iter().any(|key| past.contains(key)))
        })
    }

    /// Orders control events by seniority: the lowest is the most senior.
    pub(super) fn get_rank(&self, id: Id) -> (u32, Id) {
        (self.find_event(id).map_or(0, |event| event.epoch), id)
    }

    /// Iterates over the logs of `user` that count in the view of `events`.
    pub(super) fn iter_logs(&self, user: Id, events: &EventSet) -> impl Iterator<Item = &Log> {
        let logs = events.iter().flat_map(|&id| self.get_control(id).operation.list_logs());
        logs.filter(move |log| log.user == user)
    }

    /// Lists those of `events` whose counted logs have the log entry `entry`.
    pub(super) fn list_carriers(&self, entry: Id, events: &EventSet) -> Vec<Id> {
        let has_entry = |&id: &Id| {
            self.get_control(id).operation.list_logs().iter().any(|log| log.has_entry(entry))
        };
        events.iter().copied().filter(has_entry).collect()
    }

    /// Iterates over the amendments in `events`, each with its event.
    pub(super) fn iter_amendments(
        &self,
        events: &EventSet,
    ) -> impl Iterator<Item = (Id, &Amendment)> {
        events.iter().flat_map(|&id| {
            self.get_control(id).operation.list_amendments().iter().map(move |item| (id, item))
        })
    }
}
