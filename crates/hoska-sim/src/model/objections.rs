//! Which membership events are void: objections, and the ratifications that overrule them.

use std::collections::BTreeMap;

use super::body::{Amendment, Role};
use super::{Author, EventSet, History, Id, Log, View};

/// An exclusion of an event's author that does not follow the event.
#[derive(Clone)]
pub(super) struct Objection {
    /// The ID of its event or log entry.
    pub exclusion: Id,
    pub carriers: Vec<Id>,
    /// For a log entry, the generation in which it excludes the device.
    pub generation: Option<u64>,
    /// Whether the author's user has made the exclusion.
    is_own: bool,
}

/// Which ratifications count beyond those that decide membership. Only marks use the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Counted {
    Standing,
    /// Also void ones, if all that name an exclusion agree.
    Unanimous,
    /// Also those with a `RatifyMessages`, whatever their seniority.
    Junior,
}

impl History {
    /// Returns the void events, each with its objections that no ratification overrules. The list
    /// is empty if only its authority is void. `view` needs only its grants. `is_ignored` takes
    /// the target of an objection.
    pub(super) fn list_sustained_objections(
        &self,
        events: &EventSet,
        view: &View,
        counted: Counted,
        is_ignored: impl Fn(Id, &Objection) -> bool,
    ) -> BTreeMap<Id, Vec<Objection>> {
        let mut void_events = BTreeMap::new();
        for &id in events {
            if let Some(authority) = self.get_control(id).get_authority() {
                let mut objections = self.list_objections(id, authority, events, view);
                let user = self.get_control(id).author.user;
                objections.retain(|objection| !is_ignored(user, objection));
                void_events.insert(id, objections);
            }
        }
        // Every event starts as void, which gives the least fixed point.
        loop {
            let previous = EventSet::from_iter(void_events.keys().copied());
            let standing = events - &previous;
            void_events.retain(|&id, objections| {
                objections.retain(|objection| {
                    !self.is_overruled(id, objection, (events, &standing), counted)
                });
                let authority = self.get_control(id).get_authority();
                !objections.is_empty() || authority.is_some_and(|id| previous.contains(&id))
            });
            if void_events.len() == previous.len() {
                return void_events;
            }
        }
    }

    /// Lists the events that are void even without the exclusions that await a ratification.
    pub fn list_finally_void(&self, events: &EventSet, view: &View) -> EventSet {
        let is_undecided = |user, objection: &Objection| {
            self.is_open(user, objection, (view, &view.void_events))
                && !self.is_ratified(user, objection.exclusion, events)
        };
        self.list_sustained_objections(events, view, Counted::Standing, is_undecided)
            .into_keys()
            .collect()
    }

    /// Returns whether a ratification among `events`, void or not, names this `exclusion` of `user`.
    pub(super) fn is_ratified(&self, user: Id, exclusion: Id, events: &EventSet) -> bool {
        self.iter_amendments(events).any(|(_, item)| {
            matches!(item, Amendment::Ratify { user: target, exclusions, .. }
                if *target == user && exclusions.contains(&exclusion))
        })
    }

    pub(super) fn list_objections(
        &self,
        id: Id,
        authority: Id,
        events: &EventSet,
        view: &View,
    ) -> Vec<Objection> {
        let control = self.get_control(id);
        let Author { user, device } = control.author;
        let Some(grant) = view.grants.get(&(user, authority)) else { return Vec::new() };
        let demotions = grant.demotions.iter().filter(|&&demotion| !self.precedes(demotion, id));
        let exclusions = grant.removals.iter().chain(demotions);
        let mut objections = Vec::from_iter(exclusions.map(|&exclusion| Objection {
            exclusion,
            carriers: vec![exclusion],
            generation: None,
            is_own: self.get_control(exclusion).author.user == user,
        }));
        let past_logs = Vec::from_iter(self.iter_logs(user, &control.past));
        let first_generation = past_logs.iter().map(|log| log.get_generation()).max();
        let is_in_past = |link| past_logs.iter().any(|log| log.has_entry(link));
        for log in Log::list_generations(user, &Vec::from_iter(self.iter_logs(user, events))) {
            let generation = Some(log.get_generation());
            if generation >= first_generation {
                objections.extend(log.list_exclusions(device, &is_in_past).into_iter().map(
                    |entry| Objection {
                        exclusion: entry,
                        carriers: self.list_carriers(entry, events),
                        generation,
                        is_own: true,
                    },
                ));
            }
        }
        objections.retain(|objection| {
            !objection.carriers.iter().all(|&carrier| self.precedes(id, carrier))
        });
        objections.extend(self.find_succession_objection(id, events));
        objections
    }

    /// A succession is void once a resignation that counts in its past is disowned.
    fn find_succession_objection(&self, id: Id, events: &EventSet) -> Option<Objection> {
        let control = self.get_control(id);
        let group = self.find_event(id).filter(|_| control.is_succession())?.topic;
        let counted = (self.iter_resignations(self.get_control(group).author.user, id))
            .filter(|&resignation| self.list_disowners(resignation, &control.past).is_empty());
        let carriers = Vec::from_iter(
            counted.flat_map(|resignation| self.list_disowners(resignation, events)),
        );
        let exclusion = *carriers.iter().min()?;
        Some(Objection { exclusion, carriers, generation: None, is_own: false })
    }

    /// Returns whether a ratification among `standing` overrules `objection` to the event `id`.
    fn is_overruled(
        &self,
        id: Id,
        objection: &Objection,
        (events, standing): (&EventSet, &EventSet),
        counted: Counted,
    ) -> bool {
        let control = self.get_control(id);
        let user = control.author.user;
        let grants_admin = control.list_grants().iter().any(|(_, role)| *role == Role::Admin);
        let overrules = |(ratification_id, item): (Id, &Amendment)| {
            let Amendment::Ratify { user: target, rejected, .. } = item else { return false };
            let ratification = self.get_control(ratification_id);
            let is_senior = |authority| self.get_rank(authority) < self.get_rank(id);
            let has_later_generation = |generation| {
                self.iter_logs(user, &ratification.past)
                    .any(|log| log.get_generation() > generation)
            };
            let is_ended_by_other = |authority| {
                let grants = self.evaluate_grants(&ratification.past);
                let mut removals = grants[&(user, authority)].removals.iter();
                removals.any(|&removal| self.get_control(removal).author.user != user)
            };
            let mut items = ratification.operation.list_amendments().iter();
            let ignores_seniority = counted == Counted::Junior
                && items.any(
                    |item| matches!(item, Amendment::RatifyMessages { user: it } if *it == user),
                );
            *target == user
                && ratification.past.contains(&id)
                && !rejected.contains(&id)
                && (!grants_admin
                    || ignores_seniority
                    || ratification.get_authority().is_some_and(is_senior))
                && (objection.carriers.iter().any(|carrier| ratification.past.contains(carrier))
                    || objection.generation.is_some_and(has_later_generation)
                    || (objection.is_own && control.get_authority().is_some_and(is_ended_by_other)))
        };
        let naming = Vec::from_iter(self.iter_amendments(events).filter(|(_, item)| {
            matches!(item, Amendment::Ratify { user: target, exclusions, .. }
                if *target == user && exclusions.contains(&objection.exclusion))
        }));
        self.iter_amendments(standing).any(overrules)
            || counted >= Counted::Unanimous
                && !naming.is_empty()
                && naming.into_iter().all(overrules)
    }
}
