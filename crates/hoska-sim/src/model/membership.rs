//! Who is a member, given a set of control events.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::body::{LastSeen, Operation, Role};
use super::{Author, Control, EventSet, History, Id, Log};

/// The state that a set of control events gives.
#[derive(Debug, Default)]
pub struct View {
    /// The users with a live grant.
    pub members: BTreeSet<Id>,
    /// The members with a live admin grant.
    pub admins: BTreeSet<Id>,
    /// The live devices of the members.
    pub roster: BTreeSet<Author>,
    /// The merged log of every user who has or had a grant.
    pub logs: BTreeMap<Id, Log>,
}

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
            _ => Vec::new(),
        }
    }

    /// Returns the messages that the event vouches for, if it removes `user`.
    pub fn find_removal(&self, user: Id) -> Option<&[LastSeen]> {
        match &self.operation {
            Operation::Remove { removals, .. } => {
                removals.iter().find(|(target, _)| *target == user).map(|(_, seen)| &seen[..])
            }
            Operation::Leave { last_seen, .. } if self.author.user == user => Some(last_seen),
            _ => None,
        }
    }

    /// Returns whether the event is a removal or leave of `user`.
    pub fn removes(&self, user: Id) -> bool {
        self.find_removal(user).is_some()
    }

    fn get_authority(&self) -> Option<Id> {
        match self.operation {
            Operation::Create { .. } | Operation::Rotate { .. } => None,
            Operation::Grant { authority, .. }
            | Operation::Remove { authority, .. }
            | Operation::Leave { authority, .. } => Some(authority),
        }
    }
}

impl History {
    /// Returns the state that `events` give.
    pub fn evaluate_view(&self, events: &EventSet) -> Rc<View> {
        if let Some(view) = self.view_cache.borrow().get(events) {
            return view.clone();
        }
        let mut view = View { logs: self.merge_logs(events), ..View::default() };
        for &grant in events {
            for (user, role) in self.get_control(grant).list_grants() {
                if self.is_grant_live(user, grant, events, &view.logs) {
                    view.members.insert(user);
                    view.admins.extend((role == Role::Admin).then_some(user));
                }
            }
        }
        for &user in &view.members {
            let devices = view.logs[&user].list_live_devices();
            view.roster.extend(devices.into_iter().map(|device| Author { user, device }));
        }
        let view = Rc::new(view);
        self.view_cache.borrow_mut().insert(events.clone(), view.clone());
        view
    }

    /// Returns the view of the control event `id`.
    pub fn get_view(&self, id: Id) -> Rc<View> {
        self.evaluate_view(&self.get_control(id).past)
    }

    /// Returns whether the author of the control event `id` had the right to make it.
    pub fn is_authorized(&self, id: Id) -> bool {
        let control = self.get_control(id);
        let Some(authority) = control.get_authority() else {
            return self.get_view(id).roster.contains(&control.author);
        };
        let mut past = control.past.clone();
        past.remove(&id);
        let (view, user) = (self.evaluate_view(&past), control.author.user);
        // A lower rank is more senior.
        let find_admin_rank = |user: Id, grant: Id| {
            let grants = self.get_control(grant).list_grants();
            let index = grants.iter().position(|&entry| entry == (user, Role::Admin))?;
            let rank = (self.find_event(grant)?.epoch, grant, index);
            self.is_grant_live(user, grant, &past, &view.logs).then_some(rank)
        };
        view.roster.contains(&control.author)
            && match (&control.operation, find_admin_rank(user, authority)) {
                (Operation::Leave { .. }, _) => true,
                (_, None) => false,
                (Operation::Remove { removals, .. }, Some(rank)) => {
                    removals.iter().all(|(target, _)| {
                        let mut ranks =
                            past.iter().filter_map(|&grant| find_admin_rank(*target, grant));
                        view.members.contains(target) && ranks.all(|target_rank| target_rank > rank)
                    })
                }
                (_, Some(_)) => true,
            }
    }

    /// Returns whether a removal among `events` ends the grant of `user` in the event `grant`.
    pub fn is_grant_ended(&self, user: Id, grant: Id, events: &EventSet) -> bool {
        events.iter().any(|&removal| self.ends_grant(user, removal, grant))
    }

    /// A grant is void if its author's own grant or device was cut off without it in the past. Once
    /// that own grant has ended, a revocation's head counts only in the past of each removal.
    pub fn is_void(&self, grant: Id, events: &EventSet, logs: &BTreeMap<Id, Log>) -> bool {
        let control = self.get_control(grant);
        let Some(authority) = control.get_authority() else { return false };
        let Author { user, device } = control.author;
        let removals = events.iter().filter(|&&it| self.ends_grant(user, it, authority));
        let is_admissible = |id| {
            events.contains(&id) && removals.clone().all(|&removal| self.precedes(id, removal))
        };
        let reaches = |head, event| is_admissible(head) && self.precedes(event, head);
        let is_in_past = |link| {
            let mut logs =
                control.past.iter().flat_map(|&id| self.get_control(id).operation.list_logs());
            logs.any(|log| log.has_entry(link))
        };
        let covers_grant = |revocation| logs[&user].covers_event(&[revocation], grant, &reaches);
        !is_admissible(grant)
            || !logs[&user].check_signer(device, &is_in_past, &covers_grant)
            || self.is_void(authority, events, logs)
    }

    fn is_grant_live(
        &self,
        user: Id,
        grant: Id,
        events: &EventSet,
        logs: &BTreeMap<Id, Log>,
    ) -> bool {
        !self.is_grant_ended(user, grant, events) && !self.is_void(grant, events, logs)
    }

    /// A removal ends every grant of its target, except one that follows it and one for which the
    /// removal's own grant or device is not live in their two causal pasts combined.
    fn ends_grant(&self, user: Id, removal: Id, grant: Id) -> bool {
        let control = self.get_control(removal);
        if control.find_removal(user).is_none() || self.precedes(removal, grant) {
            return false;
        }
        if let Some(&is_ended) = self.ending_cache.borrow().get(&(removal, grant)) {
            return is_ended;
        }
        let mut combined = &control.past | &self.get_control(grant).past;
        combined.remove(&removal);
        let (logs, remover) = (self.merge_logs(&combined), control.author);
        let is_live = |authority| self.is_grant_live(remover.user, authority, &combined, &logs);
        let is_ended = logs[&remover.user].is_live(remover.device)
            && control.get_authority().is_some_and(is_live);
        self.ending_cache.borrow_mut().insert((removal, grant), is_ended);
        is_ended
    }

    fn precedes(&self, earlier: Id, later: Id) -> bool {
        self.get_control(later).past.contains(&earlier)
    }

    fn merge_logs(&self, events: &EventSet) -> BTreeMap<Id, Log> {
        let mut logs = BTreeMap::new();
        for log in events.iter().flat_map(|&id| self.get_control(id).operation.list_logs()) {
            logs.entry(log.user).or_insert_with(|| Log::new(log.user)).merge(log);
        }
        logs
    }
}
