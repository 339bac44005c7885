//! Checks the goals of `docs/threat-model.md` against a coalition that authors events directly.
//! Unlike `reference.rs`, the checks restate no rule, so they can show that the rules are wrong.
//!
//! `HOSKA_SEED_COUNT=1000000 cargo test --release -p hoska-group goals` runs more histories.

mod coalition;
mod history;
mod honest;
mod successions;
mod trace;

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::EventId;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use self::coalition::{Coalition, LATE_MESSAGE_ID, choose_recent, choose_role};
use self::history::*;
use self::honest::HonestUser;
use super::device::SeededRng;
use super::get_seed_count;
use crate::*;

const DEFAULT_SEED_COUNT: usize = 3000;
/// One seed in this many signs and validates its events, which takes most of its time.
const VALIDATION_INTERVAL: usize = 50;
const MAX_DECISION_ROUNDS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Violation {
    UserAdmittedOrPromoted,
    CoalitionDeviceLive,
    RegrantDefeated,
    OtherMemberExpelled,
    ExposedKeySelected,
    RotationForced,
    LateMessageUnmarked,
    /// This and the previous one occur in 2 of 40,000 histories. See
    /// `journal/bugs/void-ratification-unmarks-an-accomplice.md`.
    CutoffMissing,
    ViewsDiffer,
    RatificationForced,
    DecisionRepeated,
}

fn require_goal(is_met: bool, violation: Violation) -> Result<(), Violation> {
    is_met.then_some(()).ok_or(violation)
}

struct Scenario {
    history: History,
    coalition: Coalition,
    /// The first is the creator.
    honest_users: [HonestUser; HONEST_USER_COUNT],
    /// The keys that the coalition could have obtained from a wrap or a key request.
    exposed_keys: BTreeSet<EventId>,
    has_amendments: bool,
}

impl Scenario {
    fn new(seed: usize) -> Self {
        Self::with_operations(seed, !seed.is_multiple_of(4))
    }

    /// Without `has_amendments`, both sides use only the operations of format version 1.
    fn with_operations(seed: usize, has_amendments: bool) -> Self {
        let mut rng = SeededRng::new(&format!("goals {seed}"));
        let user_count = rng.random_range(1..=3);
        let users = Vec::from_iter((0..user_count).map(|_| USERS.choose(&mut rng).unwrap()));
        let mut honest_users: [_; HONEST_USER_COUNT] = std::array::from_fn(|index| {
            HonestUser::new(
                &USERS[index],
                users.iter().any(|user| user.index == index),
                has_amendments,
            )
        });
        let logs = USERS.each_ref().map(|user| match honest_users.get(user.index) {
            Some(honest_user) => honest_user.log.clone(),
            None => UserLog::create(&user.recovery_key, user.devices[0].public_keys()),
        });
        let (coalition, creator) =
            (Coalition::new(users.clone(), has_amendments, &mut rng), &mut honest_users[0]);
        let is_validated = seed.is_multiple_of(VALIDATION_INTERVAL);
        let mut history = History::new(rng, creator.local().to_author(), &logs, is_validated);
        creator.grant_user(&mut history, &logs[users[0].index], Role::Admin);
        Self { history, coalition, honest_users, exposed_keys: BTreeSet::new(), has_amendments }
    }

    /// Runs random steps of both sides, expels the coalition, and then lets only the coalition act.
    fn check_goals(&mut self) -> Result<(), Violation> {
        for _ in 0..self.history.rng.random_range(5..40) {
            match self.history.rng.random_range(0..20) {
                0 => self.run_honest_step(),
                1..5 => {
                    for id in self.choose_withheld_past() {
                        self.history.release_event(id);
                        self.check_send_rule()?;
                    }
                }
                _ => self.coalition.run_step(&mut self.history),
            }
        }
        let Some(mut expelled) = self.expel_coalition()? else { return Ok(()) };
        let regranted = self.history.rng.random_bool(0.5).then(|| self.regrant_honest_user());
        self.honest_users[0].rotate_key(&mut self.history);
        self.decide()?;
        // Their grants are void, or still withheld.
        let accomplices = USERS.iter().filter(|user| !user.is_honest());
        for user in accomplices.filter(|user| self.history.honest.count_removals(user.id) == 0) {
            expelled.push(Author { user: user.id, device: user.devices[0].id() });
        }

        for _ in 0..self.history.rng.random_range(0..15) {
            self.coalition.run_step(&mut self.history);
        }
        while let ids @ [_, ..] = &self.choose_withheld_past()[..] {
            ids.iter().try_for_each(|&id| self.check_release(id, &expelled, regranted))?;
        }
        let History { honest, complete, .. } = &self.history;
        require_goal(
            honest.get_current_view() == complete.get_current_view(),
            Violation::ViewsDiffer,
        )
    }

    fn run_honest_step(&mut self) {
        let Self { history, honest_users, .. } = self;
        let index = history.rng.random_range(0..HONEST_USER_COUNT);
        match history.rng.random_range(0..5 + i32::from(self.has_amendments)) {
            5 => _ = honest_users[index].decide(history),
            0 => honest_users[index].revoke_unknown_devices(history),
            // A fork of its log arrives in a notice.
            1 => {
                let fork = choose_recent(&history.logs[index], &mut history.rng);
                honest_users[index].log.merge(fork).unwrap();
            }
            2 => {
                honest_users[0].rotate_key(history);
                let members = history.honest.get_current_view().members.iter().map(|it| it.user);
                if let Some(user) = members.filter(|&it| it != USERS[0].id).choose(&mut history.rng)
                {
                    honest_users[0].remove_user(history, user);
                }
            }
            _ => {
                let rng = &mut history.rng;
                let log = choose_recent(history.logs.choose(rng).unwrap(), rng).clone();
                let role = choose_role(rng);
                honest_users[index].grant_user(history, &log, role);
            }
        }
        self.record_exposed_keys();
    }

    /// Revokes and removes only what the honest users see as live. Returns the removed devices, or
    /// `None` if a stolen device has handed the group over before its revocation.
    fn expel_coalition(&mut self) -> Result<Option<Vec<Author>>, Violation> {
        let mut expelled = Vec::new();
        loop {
            let honest = &self.history.honest;
            let creator = honest.get_current_view().find_member(USERS[0].id);
            if creator.is_none_or(|creator| {
                creator.grant.0 != honest.id().0 || creator.role != Role::Admin
            }) {
                return Ok(None);
            }
            let event_count = self.history.events.len();
            for index in 0..HONEST_USER_COUNT {
                self.revoke_unknown_devices(index)?;
                self.delegate_log_delivery(index);
                self.record_exposed_keys();
            }
            // A ratification can readmit users, and with them their stolen devices.
            self.decide()?;
            if self.history.events.len() > event_count {
                continue;
            }
            let view = self.history.honest.get_current_view();
            let mut members = collect_members(view);
            let targets = members.iter().filter(|&&user| !get_user(user).is_honest());
            let Some(&user) = targets.choose(&mut self.history.rng) else {
                return Ok(Some(expelled));
            };
            expelled.extend(view.iter_roster().map(|it| it.author).filter(|it| it.user == user));
            self.honest_users[0].remove_user(&mut self.history, user);
            members.remove(&user);
            let actual = collect_members(self.history.honest.get_current_view());
            require_goal(actual == members, Violation::OtherMemberExpelled)?;
            self.record_exposed_keys();
        }
    }

    /// Lets the creator decide until nothing is open.
    fn decide(&mut self) -> Result<(), Violation> {
        let decide = |_: &usize| {
            let has_decided = self.honest_users[0].decide(&mut self.history);
            self.record_exposed_keys();
            has_decided
        };
        // A ratification can bring further open exclusions into the frontier.
        let round_count = (0..MAX_DECISION_ROUNDS).take_while(decide).count();
        require_goal(round_count < MAX_DECISION_ROUNDS, Violation::DecisionRepeated)
    }

    fn revoke_unknown_devices(&mut self, user_index: usize) -> Result<(), Violation> {
        let (history, user) = (&mut self.history, &mut self.honest_users[user_index]);
        user.sync_log(history);
        // With entries that only one of the two logs has, a stolen device can void its user's grants.
        let is_synced = history.honest.get_user_log(user.log.user_id()).as_ref() == Some(&user.log);
        let expected = collect_members(history.honest.get_current_view());
        user.revoke_unknown_devices(history);
        let logs = std::slice::from_ref(&user.log);
        let actual =
            collect_members(&history.honest.evaluate_past(&history.honest.list_heads(), logs));
        require_goal(!is_synced || actual == expected, Violation::OtherMemberExpelled)
    }

    /// Models the notice that a device sends if its log voids its user's own grants.
    fn delegate_log_delivery(&mut self, user_index: usize) {
        let log = self.honest_users[user_index].log.clone();
        let delegates = self.history.honest.list_log_delegates(&log).unwrap_or_default();
        for user in &mut self.honest_users {
            if delegates.iter().any(|delegate| delegate.author == user.local().to_author()) {
                user.rotate_with_logs(&mut self.history, vec![log.clone()], &[]);
            }
        }
    }

    fn regrant_honest_user(&mut self) -> UserId {
        let [creator, other] = &mut self.honest_users;
        // A stolen device can revoke any sibling except one that is recovered after its revocation.
        if creator.log.devices().len() > 1 {
            creator.recover_device(&mut self.history);
        }
        creator.grant_user(&mut self.history, &other.log, Role::Member);
        other.log.user_id()
    }

    /// Returns a random withheld event after its withheld past, or nothing if none is left.
    fn choose_withheld_past(&mut self) -> Vec<EventId> {
        let withheld = self.history.list_withheld(&self.history.complete.list_heads());
        let head = withheld.choose(&mut self.history.rng).copied();
        self.history.list_withheld(head.as_slice())
    }

    /// Releases an event of the expelled coalition and checks its effect.
    fn check_release(
        &mut self,
        id: EventId,
        expelled: &[Author],
        regranted: Option<UserId>,
    ) -> Result<(), Violation> {
        let previous_view = self.history.honest.get_current_view().clone();
        let needed_ratification = self.needs_ratification();
        let had_send_key = !self.list_send_keys().is_empty();
        self.history.release_event(id);
        let group = &self.history.honest;
        let view = group.get_current_view();

        let had_role = |member: &Member| {
            previous_view.find_member(member.user).is_some_and(|it| it.role >= member.role)
        };
        require_goal(view.members.iter().all(had_role), Violation::UserAdmittedOrPromoted)?;
        require_goal(!has_coalition(view), Violation::CoalitionDeviceLive)?;
        let is_member = |user| view.find_member(user).is_some();
        require_goal(regranted.is_none_or(is_member), Violation::RegrantDefeated)?;
        if had_send_key && view.state_hash == previous_view.state_hash {
            require_goal(!self.list_send_keys().is_empty(), Violation::RotationForced)?;
        }
        for &author in expelled {
            require_goal(!group.find_cutoffs(author).is_empty(), Violation::CutoffMissing)?;
            require_goal(is_late_message_marked(group, author), Violation::LateMessageUnmarked)?;
        }
        let has_changed = view.state_hash != previous_view.state_hash;
        self.check_send_rule()?;

        // Voiding one of its own earlier cutoffs costs one honest cutoff, which can only mark more.
        require_goal(
            !self.needs_ratification() || needed_ratification || has_changed,
            Violation::RatificationForced,
        )?;
        self.decide()?;
        require_goal(
            !has_coalition(self.history.honest.get_current_view()),
            Violation::CoalitionDeviceLive,
        )?;
        self.check_send_rule()
    }

    fn needs_ratification(&self) -> bool {
        !self.history.honest.list_decisions(USERS[0].id, SyncProgress::Control, &[]).is_empty()
    }

    fn check_send_rule(&mut self) -> Result<(), Violation> {
        self.record_exposed_keys();
        let is_met = has_coalition(self.history.honest.get_current_view())
            || self.list_send_keys().iter().all(|id| !self.exposed_keys.contains(id));
        require_goal(is_met, Violation::ExposedKeySelected)
    }

    /// A live device can request every applied key to which its user is entitled.
    fn record_exposed_keys(&mut self) {
        let History { honest, key_views, .. } = &self.history;
        let authors = honest.get_current_view().iter_roster().map(|entry| entry.author);
        let requesters = Vec::from_iter(authors.filter(|&author| is_coalition_device(author)));
        let restored_keys = BTreeSet::from_iter(requesters.iter().flat_map(|requester| {
            honest.list_restored_keys(requester.user).into_iter().map(|id| (requester.user, id))
        }));
        for (&id, view) in key_views {
            let is_entitled = |requester: &Author| {
                view.find_member(requester.user).is_some()
                    || restored_keys.contains(&(requester.user, id))
            };
            if !self.exposed_keys.contains(&id)
                && (has_coalition(view)
                    || honest.contains(id) && requesters.iter().any(is_entitled))
            {
                self.exposed_keys.insert(id);
            }
        }
    }

    /// Lists every key that the creator would seal under if it had the secret.
    fn list_send_keys(&self) -> Vec<EventId> {
        let mut key_ids = Vec::new();
        _ = self.history.honest.select_key(self.honest_users[0].local(), None, |key_id| {
            key_ids.push(key_id);
            None
        });
        key_ids
    }
}

fn is_late_message_marked(group: &Group, author: Author) -> bool {
    let mut cutoffs = group.find_cutoffs(author).into_iter();
    // The coalition chooses `sent_at_seconds`, so any time covers its message.
    cutoffs.any(|cutoff| {
        cutoff.exempt_before_seconds == 0
            && cutoff.last_seen.iter().all(|it| it.id != LATE_MESSAGE_ID)
    })
}

fn collect_members(view: &View) -> BTreeSet<UserId> {
    view.members.iter().map(|member| member.user).collect()
}

fn has_coalition(view: &View) -> bool {
    view.members.iter().any(|member| !get_user(member.user).is_honest())
        || view.iter_roster().any(|entry| is_coalition_device(entry.author))
}

/// Calls `check_seed` for each seed, on every core.
fn run_seeds(check_seed: impl Fn(usize) + Sync) {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for first_seed in 0..thread_count {
            let seeds = (first_seed..get_seed_count(DEFAULT_SEED_COUNT)).step_by(thread_count);
            scope.spawn(|| seeds.for_each(&check_seed));
        }
    });
}

#[test]
fn expelled_coalition_gains_nothing_from_further_events() {
    let failed_seeds = std::sync::Mutex::new(BTreeMap::<_, BTreeSet<_>>::new());
    run_seeds(|seed| {
        if let Err(violation) = Scenario::new(seed).check_goals() {
            failed_seeds.lock().unwrap().entry(violation).or_default().insert(seed);
        }
    });
    let failed_seeds = failed_seeds.into_inner().unwrap();
    for (violation, seeds) in &failed_seeds {
        let seed = *seeds.first().unwrap();
        println!("{violation:?} in {} histories; seed {seed} is:", seeds.len());
        let mut scenario = Scenario::new(seed);
        _ = scenario.check_goals();
        trace::print_history(&scenario.history);
    }
    assert!(failed_seeds.is_empty());
}

#[test]
fn regrant_follows_the_removal_of_an_admin_whose_grant_a_revocation_covers() {
    assert_eq!(Scenario::with_operations(870_308, false).check_goals(), Ok(()));
}

#[test]
fn removal_follows_the_heads_of_each_revocation_by_its_target() {
    assert_eq!(Scenario::with_operations(103_661, false).check_goals(), Ok(()));
}

#[test]
fn another_member_delivers_a_revocation_that_voids_its_own_user() {
    assert_eq!(Scenario::with_operations(794_200, false).check_goals(), Ok(()));
}

#[test]
fn void_ratification_by_a_stolen_device_unmarks_no_accomplice() {
    assert_eq!(Scenario::new(6123).check_goals(), Ok(()));
}

#[test]
#[should_panic(expected = "CutoffMissing")]
fn void_ratification_before_the_first_sync_unmarks_no_accomplice() {
    assert_eq!(Scenario::new(39_779).check_goals(), Ok(()));
}
