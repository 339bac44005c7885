//! Who is a member, given a set of control events.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::body::{Amendment, Operation, Role};
use super::objections::Counted;
use super::{Author, EventSet, History, Id, Log};

/// The state that a set of control events gives.
#[derive(Debug, Default)]
pub struct View {
    /// The users with a live grant.
    pub members: BTreeSet<Id>,
    /// The members with a live admin grant that is not demoted.
    pub admins: BTreeSet<Id>,
    /// The users who are no members although no entitled user has removed them.
    pub dropped_users: BTreeSet<Id>,
    /// The live devices of the members.
    pub roster: BTreeSet<Author>,
    /// The merged log of every user who has or had a grant.
    pub logs: BTreeMap<Id, Log>,
    pub name: String,
    pub is_closed: bool,
    /// Whether `unsynced_sealing` is `hold`.
    pub is_held: bool,
    /// By user and granting event.
    pub(super) grants: BTreeMap<(Id, Id), Grant>,
    pub(super) void_events: EventSet,
}

#[derive(Debug)]
pub(super) struct Grant {
    pub role: Role,
    /// The position in its event.
    pub index: usize,
    /// The removals and leaves that end it.
    pub removals: Vec<Id>,
    pub demotions: Vec<Id>,
}

impl View {
    /// Returns whether the grant of `user` in the event `grant` is neither ended nor void.
    pub(super) fn is_grant_live(&self, user: Id, grant: Id) -> bool {
        self.grants.get(&(user, grant)).is_some_and(|state| state.removals.is_empty())
            && !self.void_events.contains(&grant)
    }

    pub fn is_void(&self, id: Id) -> bool {
        self.void_events.contains(&id)
    }

    /// Iterates over the removals that end the grant of `user` in the event `grant`.
    pub fn iter_removals(&self, user: Id, grant: Id) -> impl Iterator<Item = Id> {
        self.grants.get(&(user, grant)).into_iter().flat_map(|state| state.removals.iter().copied())
    }

    /// Iterates over the grants of `user`, each with its event.
    pub(super) fn iter_grants(&self, user: Id) -> impl Iterator<Item = (Id, &Grant)> {
        let grants = self.grants.iter().filter(move |((target, _), _)| *target == user);
        grants.map(|((_, id), grant)| (*id, grant))
    }
}

impl Grant {
    pub fn has_admin_role(&self) -> bool {
        self.role == Role::Admin && self.demotions.is_empty()
    }
}

impl History {
    /// Returns the state that `events` give.
    pub fn evaluate_view(&self, events: &EventSet) -> Rc<View> {
        if let Some(view) = self.view_cache.borrow().get(events) {
            return view.clone();
        }
        let mut view = View { grants: self.evaluate_grants(events), ..View::default() };
        for &(user, _) in view.grants.keys() {
            let merge_logs = || Log::from_union(user, self.iter_logs(user, events));
            view.logs.entry(user).or_insert_with(merge_logs);
        }
        let objections =
            self.list_sustained_objections(events, &view, Counted::Standing, |_, _| false);
        view.void_events = objections.keys().copied().collect();
        for (&(user, id), grant) in &view.grants {
            if view.is_grant_live(user, id) {
                view.members.insert(user);
                view.admins.extend(grant.has_admin_role().then_some(user));
            }
            let is_void_removal = |removal: &Id| {
                objections.get(removal).is_some_and(|objections| {
                    self.get_control(*removal).author.user != user
                        || objections.iter().any(|objection| objection.generation.is_some())
                })
            };
            view.dropped_users.extend(grant.removals.iter().all(is_void_removal).then_some(user));
        }
        view.dropped_users = &view.dropped_users - &view.members;
        for &user in &view.members {
            let devices = view.logs[&user].list_live_devices();
            view.roster.extend(devices.into_iter().map(|device| Author { user, device }));
        }
        self.evaluate_properties(events, &mut view);
        let view = Rc::new(view);
        self.view_cache.borrow_mut().insert(events.clone(), view.clone());
        view
    }

    /// Returns the view of the control event `id`.
    pub fn get_view(&self, id: Id) -> Rc<View> {
        self.evaluate_view(&self.get_control(id).past)
    }

    fn evaluate_properties(&self, events: &EventSet, view: &mut View) {
        let mut ids = Vec::from_iter(events.difference(&view.void_events).copied());
        ids.sort_by_key(|&id| self.get_rank(id));
        for operation in ids.into_iter().map(|id| &self.get_control(id).operation) {
            if let Operation::Create { name, .. } = operation {
                view.name.clone_from(name);
            }
            for item in operation.list_amendments() {
                match item {
                    Amendment::Rename { name } => view.name.clone_from(name),
                    Amendment::Close => view.is_closed = true,
                    _ => {}
                }
            }
        }
        view.is_held = self.is_held(events, view);
    }

    /// A `hold` counts unless a decided exclusion voids it, or an `allow` without any objection follows it.
    fn is_held(&self, events: &EventSet, view: &View) -> bool {
        let list_settings = |value: bool| {
            let items = self.iter_amendments(events);
            let items = items.filter(|(_, item)| matches!(item, Amendment::SetUnsyncedSealing { is_held } if *is_held == value));
            Vec::from_iter(items.map(|(id, _)| id))
        };
        let (holds, mut allows) = (list_settings(true), list_settings(false));
        if holds.is_empty() {
            return false;
        }
        allows.retain(|&id| {
            let authority = self.get_control(id).get_authority();
            !view.is_void(id)
                && authority.is_some_and(|it| self.list_objections(id, it, events, view).is_empty())
        });
        let void_events = self.list_finally_void(events, view);
        holds.iter().any(|&hold| {
            !void_events.contains(&hold) && !allows.iter().any(|&allow| self.precedes(hold, allow))
        })
    }

    pub(super) fn evaluate_grants(&self, events: &EventSet) -> BTreeMap<(Id, Id), Grant> {
        let mut grants = BTreeMap::new();
        for &id in events {
            let control = self.get_control(id);
            for (index, (user, role)) in control.list_grants().into_iter().enumerate() {
                let is_original = control.get_authority().is_none() && user == control.author.user;
                let select = |is_exclusion: &dyn Fn(Id) -> bool| {
                    let exclusions = events.iter().copied().filter(|&exclusion| {
                        is_exclusion(exclusion)
                            && self.applies_to_grant(user, exclusion, id)
                            && (!is_original || self.follows_resignation(user, exclusion, events))
                    });
                    exclusions.collect()
                };
                let removals = select(&|id| self.get_control(id).removes(user));
                let demotions = select(&|id| self.get_control(id).demotes(user));
                grants.insert((user, id), Grant { role, index, removals, demotions });
            }
        }
        grants
    }

    /// A removal or demotion of `user` applies to every grant, except one that follows it and one
    /// for which its author lacks the right in their two causal pasts combined.
    fn applies_to_grant(&self, user: Id, exclusion: Id, grant: Id) -> bool {
        if self.precedes(exclusion, grant) || self.precedes(grant, exclusion) {
            return self.precedes(grant, exclusion);
        }
        let control = self.get_control(exclusion);
        let mut combined = &control.past | &self.get_control(grant).past;
        combined.remove(&exclusion);
        let (view, author) = (self.evaluate_view(&combined), control.author);
        view.logs[&author.user].is_live(author.device)
            && control.get_authority().is_some_and(|authority| {
                view.is_grant_live(author.user, authority)
                    && (user == author.user
                        || view.grants[&(author.user, authority)].demotions.is_empty())
            })
    }

    /// Returns whether `exclusion` is or follows a leave or demotion by `creator` that counts.
    fn follows_resignation(&self, creator: Id, exclusion: Id, events: &EventSet) -> bool {
        self.iter_resignations(creator, exclusion)
            .any(|id| self.list_disowners(id, events).is_empty())
    }

    /// Iterates over the leaves of `creator`, and its demotions of itself, in the past of `later`.
    pub(super) fn iter_resignations(&self, creator: Id, later: Id) -> impl Iterator<Item = Id> {
        self.get_control(later).past.iter().copied().filter(move |&id| {
            let control = self.get_control(id);
            control.author.user == creator && (control.removes(creator) || control.demotes(creator))
        })
    }

    /// Lists the changes among `events` because of which the resignation `id` does not count.
    pub(super) fn list_disowners(&self, id: Id, events: &EventSet) -> Vec<Id> {
        let resignation = self.get_control(id);
        let creator = resignation.author.user;
        let is_final = resignation.find_last_seen(creator).is_some()
            || (resignation.operation.list_amendments().iter())
                .any(|item| matches!(item, Amendment::Leave { recovery_signature: Some(_) }));
        let is_disowner = |&other: &Id| {
            let change = self.get_control(other);
            let is_concurrent = !self.precedes(id, other) && !self.precedes(other, id);
            let excludes_device = || {
                let combined = &resignation.past | &change.past;
                let log = Log::from_union(creator, self.iter_logs(creator, &combined));
                !log.is_live(resignation.author.device)
            };
            let is_change =
                change.get_authority().is_some() || !change.operation.list_logs().is_empty();
            !is_final
                && change.author.user == creator
                && is_change
                && is_concurrent
                && excludes_device()
        };
        events.iter().copied().filter(is_disowner).collect()
    }
}
