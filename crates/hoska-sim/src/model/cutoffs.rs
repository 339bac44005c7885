//! Which messages of an excluded author are marked `after_removal`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::body::{Amendment, LastSeen, Role};
use super::objections::{Counted, Objection};
use super::{Author, Event, EventSet, History, Id, Log, Message, View};

/// `None` covers nothing.
type Cutoff<'a> = Option<Item<'a>>;

/// A `Cutoff` amendment with its `CutoffTime`, or the `last_seen` of a removal or leave.
struct Item<'a> {
    event: Id,
    /// The user whose exclusion it decides.
    target: Id,
    is_amendment: bool,
    last_seen: &'a [LastSeen],
    is_final: bool,
    unread_keys: &'a [Id],
    unix_seconds: u64,
}

impl Item<'_> {
    fn is_void(&self, void_events: &EventSet) -> bool {
        self.is_amendment && void_events.contains(&self.event)
    }
}

/// Omits the void provisional cutoffs if there is a final one that is not void.
fn omit_abandoned<'a>(mut cutoffs: Vec<Cutoff<'a>>, void_events: &EventSet) -> Vec<Cutoff<'a>> {
    if cutoffs.iter().flatten().any(|item| item.is_final && !item.is_void(void_events)) {
        cutoffs.retain(|it| it.as_ref().is_none_or(|it| it.is_final || !it.is_void(void_events)));
    }
    cutoffs
}

/// Lists the `entries` of a cutoff that its author lacked: those to which a message that it had links.
fn list_gaps(entries: &[&LastSeen], messages: &BTreeMap<Id, (&Event, &Message)>) -> BTreeSet<Id> {
    let mut entries = entries.to_vec();
    entries.sort_by_key(|entry| Reverse(entry.sequence));
    let get_previous = |id: &Id| messages.get(id).and_then(|(_, message)| message.previous);
    let mut gap_ids = BTreeSet::new();
    for entry in &entries {
        if !gap_ids.contains(&entry.id) {
            let mut ancestors = std::iter::successors(get_previous(&entry.id), get_previous);
            gap_ids.extend(ancestors.find(|id| entries.iter().any(|entry| entry.id == *id)));
        }
    }
    gap_ids
}

impl History {
    /// Lists the marked messages among `messages`, which are the applied ones of `author`.
    pub fn list_marked_messages(
        &self,
        author: Author,
        events: &EventSet,
        messages: &BTreeMap<Id, (&Event, &Message)>,
    ) -> BTreeSet<Id> {
        let mut marked_ids = BTreeSet::new();
        for cutoff in self.list_cutoffs(author, events) {
            let covered_ids = cutoff.map(|item| self.list_covered(&item, author, events, messages));
            let covered_ids = covered_ids.unwrap_or_default();
            marked_ids.extend(messages.keys().filter(|id| !covered_ids.contains(id)));
        }
        marked_ids
    }

    fn list_cutoffs(&self, author: Author, events: &EventSet) -> Vec<Cutoff<'_>> {
        let (view, Author { user, device }) = (self.evaluate_view(events), author);
        if view.roster.contains(&author) {
            return Vec::new();
        }
        let objections = self.list_decided_objections(events, &view);
        let [decided_void_events, void_events] =
            objections.each_ref().map(|by_event| EventSet::from_iter(by_event.keys().copied()));
        let is_member = |void_events: &EventSet| {
            view.iter_grants(user)
                .any(|(id, grant)| grant.removals.is_empty() && !void_events.contains(&id))
        };
        if is_member(&void_events) && !is_member(&decided_void_events) {
            return vec![None];
        }
        let list_open_cutoffs = |user, exclusion, carriers: &[Id]| {
            let mut items = self.list_items(user, exclusion, carriers, events);
            if items.iter().any(|item| item.is_final && !item.is_void(&void_events)) {
                items.retain(|item| item.is_final);
            }
            items.into_iter().map(Some)
        };

        let grants = view.iter_grants(user).filter(|(id, _)| !void_events.contains(id));
        let (grants, mut cutoffs) = (Vec::from_iter(grants), Vec::new());
        let logs = Vec::from_iter(self.iter_logs(user, events));
        let generations = Log::list_generations(user, &logs);
        let first_index = generations.iter().rposition(|log| log.has_link(device)).unwrap_or(0);
        for log in &generations[first_index..] {
            for entry in log.list_exclusions(device, &|_| true) {
                let carriers = self.list_carriers(entry, events);
                match self.is_entry_open(user, &carriers, grants.iter().map(|(id, _)| *id)) {
                    true => cutoffs.extend(list_open_cutoffs(user, entry, &carriers)),
                    false => cutoffs.push(None),
                }
            }
        }

        if grants.iter().any(|(_, grant)| grant.removals.is_empty()) {
            return omit_abandoned(cutoffs, &void_events);
        }
        let removals = EventSet::from_iter(grants.iter().flat_map(|(_, it)| it.removals.clone()));
        let select_last = |successors: &EventSet| {
            let is_last =
                |&id: &Id| !successors.iter().any(|&it| it != id && self.precedes(id, it));
            Vec::from_iter(removals.iter().copied().filter(is_last))
        };
        let mut last_removals = select_last(&grants.iter().map(|(id, _)| *id).collect());
        if last_removals.is_empty() {
            last_removals = select_last(&removals);
        }
        let mut has_decision = false;
        for (id, grant) in view.iter_grants(user).filter(|_| grants.is_empty()) {
            last_removals.extend(&grant.removals);
            let chain = std::iter::successors(Some(id), |&id| self.get_control(id).get_authority());
            for id in chain {
                let target = self.get_control(id).author.user;
                for objection in objections[1].get(&id).into_iter().flatten() {
                    let Objection { exclusion, carriers, generation, .. } = objection;
                    has_decision |= self.iter_amendments(events).any(|(id, item)| {
                        matches!(item, Amendment::Ratify { user, exclusions, .. }
                            | Amendment::Cutoff { user, exclusions, .. }
                            if *user == target && exclusions.contains(exclusion))
                            && !view.void_events.contains(&id)
                            && carriers.iter().any(|&carrier| self.precedes(carrier, id))
                    });
                    let is_demotion =
                        generation.is_none() && self.get_control(*exclusion).demotes(target);
                    match !is_demotion && self.is_open(target, objection, (&view, &void_events)) {
                        true => cutoffs.extend(list_open_cutoffs(target, *exclusion, carriers)),
                        false => cutoffs.push(None),
                    }
                }
            }
        }
        if grants.is_empty() && !has_decision {
            return vec![None];
        }
        for removal in last_removals {
            match self.get_control(removal).find_last_seen(user) {
                None => cutoffs.extend(list_open_cutoffs(user, removal, &[removal])),
                Some(last_seen) => cutoffs.push(Some(Item {
                    event: removal,
                    target: user,
                    is_amendment: false,
                    last_seen,
                    is_final: true,
                    unread_keys: &[],
                    unix_seconds: 0,
                })),
            }
        }
        omit_abandoned(cutoffs, &void_events)
    }

    /// Lists the events that stay void if the objections of undecided exclusions are ignored. That
    /// can reactivate an admin, whose own exclusion is then undecided too. Both lists count
    /// unanimous ratifications, and the second also each `RatifyMessages`.
    fn list_decided_objections(
        &self,
        events: &EventSet,
        view: &View,
    ) -> [BTreeMap<Id, Vec<Objection>>; 2] {
        let mut void_events = view.void_events.clone();
        loop {
            let is_undecided = |user, objection: &_| {
                self.is_undecided(user, objection, events, (view, &void_events))
            };
            let remaining =
                self.list_sustained_objections(events, view, Counted::Standing, is_undecided);
            if remaining.len() == void_events.len() {
                return [Counted::Unanimous, Counted::Junior].map(|counted| {
                    self.list_sustained_objections(events, view, counted, is_undecided)
                });
            }
            void_events = remaining.into_keys().collect();
        }
    }

    /// Returns whether an exclusion of `user` is open, awaits a ratification and has no
    /// provisional cutoff.
    fn is_undecided(
        &self,
        user: Id,
        objection: &Objection,
        events: &EventSet,
        (view, void_events): (&View, &EventSet),
    ) -> bool {
        let Objection { exclusion, carriers, .. } = objection;
        let grants = || view.iter_grants(user).filter(|(id, _)| !void_events.contains(id));
        let items = self.list_items(user, *exclusion, carriers, events);
        let has_succeeded = view.iter_grants(user).any(|(id, _)| {
            let control = self.get_control(id);
            control.is_succession()
                && control.get_authority().is_some_and(|id| !void_events.contains(&id))
        });
        self.is_open(user, objection, (view, void_events))
            && !self.is_ratified(user, *exclusion, events)
            && (grants().any(|(_, grant)| grant.role == Role::Admin)
                || has_succeeded && items.is_empty())
            && items.iter().all(|item| item.is_final)
    }

    pub(super) fn is_open(
        &self,
        user: Id,
        objection: &Objection,
        (view, void_events): (&View, &EventSet),
    ) -> bool {
        let Objection { exclusion, carriers, generation, .. } = objection;
        let grants = view.iter_grants(user).filter(|(id, _)| !void_events.contains(id));
        match generation {
            Some(_) => self.is_entry_open(user, carriers, grants.map(|(id, _)| id)),
            // The change that objects to a succession is no exclusion of its author.
            None => {
                let control = self.get_control(*exclusion);
                control.demotes(user)
                    || control.removes(user) && control.find_last_seen(user).is_none()
            }
        }
    }

    /// A log entry is open if each of its carriers follows an earlier log of `user`, or if one of
    /// that user's non-void `grants` has no carrier in its past.
    fn is_entry_open(
        &self,
        user: Id,
        carriers: &[Id],
        mut grants: impl Iterator<Item = Id>,
    ) -> bool {
        let follows_log = |&carrier: &Id| {
            let earlier = &self.get_control(carrier).past - &EventSet::from([carrier]);
            self.iter_logs(user, &earlier).next().is_some()
        };
        carriers.iter().all(follows_log)
            || grants.any(|grant| !carriers.iter().any(|&carrier| self.precedes(carrier, grant)))
    }

    /// Lists the cutoffs that name and follow an open exclusion of `user`.
    fn list_items(
        &self,
        user: Id,
        exclusion: Id,
        carriers: &[Id],
        events: &EventSet,
    ) -> Vec<Item<'_>> {
        let items = self.iter_amendments(events).filter_map(|(event, item)| match item {
            Amendment::Cutoff { user: target, exclusions, last_seen, is_final, unread_keys }
                if *target == user
                    && exclusions.contains(&exclusion)
                    && carriers.iter().any(|&carrier| self.precedes(carrier, event)) =>
            {
                let items = self.get_control(event).operation.list_amendments().iter();
                // An event can have a cutoff and a time for each exclusion of the user.
                let mut items = (items.skip_while(|other| !std::ptr::eq(*other, item)).skip(1))
                    .take_while(
                        |it| !matches!(it, Amendment::Cutoff { user: next, .. } if *next == user),
                    );
                let time = items.find_map(|item| match *item {
                    Amendment::CutoffTime { user: target, unix_seconds } if target == user => {
                        Some(unix_seconds)
                    }
                    _ => None,
                });
                let (is_final, unix_seconds) = (*is_final, time.filter(|_| !is_final).unwrap_or(0));
                Some(Item {
                    event,
                    target: user,
                    is_amendment: true,
                    last_seen,
                    is_final,
                    unread_keys,
                    unix_seconds,
                })
            }
            _ => None,
        });
        items.collect()
    }

    /// Returns the epoch of the earliest live grant of the author of the membership event `id`. A
    /// leave has none, because it ends the grants of its author.
    fn find_admission_epoch(&self, id: Id) -> Option<u32> {
        let (view, user) =
            (self.get_view(self.find_event(id)?.key?), self.get_control(id).author.user);
        if self.get_control(id).removes(user) {
            return None;
        }
        let grants = view.iter_grants(user).filter(|(grant, _)| view.is_grant_live(user, *grant));
        grants.map(|(grant, _)| self.get_rank(grant).0).min()
    }

    /// Lists those of `messages`, which are the applied ones of `author`, that `item` covers.
    fn list_covered(
        &self,
        item: &Item,
        author: Author,
        events: &EventSet,
        messages: &BTreeMap<Id, (&Event, &Message)>,
    ) -> BTreeSet<Id> {
        let entries = item.last_seen.iter().filter(|seen| seen.device == author.device);
        let (bounds, tips): (Vec<&LastSeen>, Vec<_>) =
            entries.partition(|seen| events.contains(&seen.id));
        // Each covers the messages with a lower sequence and no higher epoch.
        let mut limits =
            Vec::from_iter(bounds.iter().map(|bound| (bound.sequence, self.get_rank(bound.id).0)));
        if tips.is_empty() && bounds.is_empty() && item.target == author.user {
            limits.extend(self.find_admission_epoch(item.event).map(|epoch| (u64::MAX, epoch)));
        }
        let get_epoch = |id: Id| {
            let key = self.find_event(id).and_then(|event| event.key);
            key.filter(|key| events.contains(key)).map_or(u32::MAX, |key| self.get_rank(key).0)
        };

        let mut covered_ids = BTreeSet::new();
        let mut pending = Vec::from_iter(tips.iter().map(|tip| tip.id));
        while let Some(id) = pending.pop() {
            let Some((_, message)) = messages.get(&id).filter(|_| covered_ids.insert(id)) else {
                continue;
            };
            let Some(previous) = message.previous else { continue };
            pending.push(previous);
            if !messages.contains_key(&previous) && tips.iter().all(|tip| tip.id != previous) {
                limits.push((message.sequence - 1, get_epoch(previous)));
            }
        }
        let gap_ids = list_gaps(&tips, messages);
        let missing_tips =
            tips.iter().filter(|tip| !messages.contains_key(&tip.id) && !gap_ids.contains(&tip.id));
        limits.extend(missing_tips.map(|tip| (tip.sequence, get_epoch(tip.id))));

        let others = messages.values().filter(|(event, message)| {
            limits
                .iter()
                .any(|&(sequence, epoch)| message.sequence < sequence && event.epoch <= epoch)
                || event.key.is_some_and(|key| item.unread_keys.contains(&key))
                || message.sent_at < item.unix_seconds
        });
        covered_ids.extend(others.map(|(event, _)| event.id));
        covered_ids
    }
}
