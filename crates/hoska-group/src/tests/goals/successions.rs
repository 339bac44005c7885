//! Checks that no backdated branch gives anyone the admin role while the group has an admin.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use hoska_wire::EventId;
use rand::RngExt;

use super::coalition::{Coalition, append_key, choose_role};
use super::history::*;
use super::{VALIDATION_INTERVAL, run_seeds, trace};
use crate::amendment::Amendment;
use crate::control::Operation;
use crate::tests::device::SeededRng;
use crate::*;

/// Returns a history in which the coalition has every device, and resigns often.
fn generate_history(seed: usize) -> History {
    let mut rng = SeededRng::new(&format!("successions {seed}"));
    let logs = USERS.each_ref().map(|user| {
        let mut log = UserLog::create(&user.recovery_key, user.devices[0].public_keys());
        log.link_device(LogSigner::Device(&user.devices[0]), user.devices[1].public_keys())
            .unwrap();
        log
    });
    let users = [&USERS[0], &USERS[2], &USERS[3]];
    let coalition = Coalition::new(users.to_vec(), true, &mut rng);
    let creator = Author { user: USERS[0].id, device: USERS[0].devices[0].id() };
    let mut history = History::new(rng, creator, &logs, seed.is_multiple_of(VALIDATION_INTERVAL));
    let authority = history.events[0].0.id();
    for user in &users[1..] {
        let heads = history.complete.list_heads();
        let view = history.complete.evaluate_past(&heads, &[]);
        let key_id = history.append_key(creator, heads, Vec::new(), view);
        let grants = vec![(to_contact(&logs[user.index]), choose_role(&mut history.rng))];
        history.append_membership(creator, key_id, Operation::Grant { authority, grants });
    }
    for _ in 0..history.rng.random_range(10..40) {
        if history.rng.random_bool(0.7) {
            coalition.run_step(&mut history);
        } else if let Some((entry, key_id)) = append_key(&mut history, Vec::new()) {
            let resignation = match history.rng.random() {
                true => Amendment::Leave { recovery_signature: None },
                false => Amendment::Demote { user: entry.author.user },
            };
            _ = history.try_append_amendment(entry, key_id, &[resignation]);
        }
    }
    history
}

fn list_successions(history: &History) -> Vec<EventId> {
    let succession = Amendment::Succeed { name: String::new() }.to_extension();
    let events = history.events.iter().filter(|(_, body)| {
        matches!(&body.operation, Operation::Amend { items, .. } if items.contains(&succession))
    });
    events.map(|(envelope, _)| envelope.id()).collect()
}

/// Returns the most senior admin grant of each admin.
fn collect_admin_grants(group: &Group, events: &[EventId]) -> BTreeSet<EventId> {
    let members = group.evaluate_past(events, &[]).members.into_iter();
    members.filter(|member| member.role == Role::Admin).map(|member| member.grant).collect()
}

#[test]
fn succession_promotes_nobody_while_the_other_events_give_an_admin() {
    let [effective_count, contested_count] = [0, 0].map(AtomicUsize::new);
    run_seeds(|seed| {
        let history = generate_history(seed);
        let (group, successions) = (&history.complete, list_successions(&history));
        for &succession in &successions {
            let follows_rival = |&id: &EventId| {
                let is_earlier = |other| other != succession && group.follows(succession, other);
                successions.iter().any(|&other| !is_earlier(other) && group.follows(id, other))
            };
            let mut events = Vec::from_iter(history.events.iter().map(|(event, _)| event.id()));
            events.retain(|id| !follows_rival(id));
            let has_admin = !collect_admin_grants(group, &events).is_empty();
            events.push(succession);
            let is_effective = collect_admin_grants(group, &events).contains(&succession);
            effective_count.fetch_add(is_effective.into(), Ordering::Relaxed);
            contested_count.fetch_add(has_admin.into(), Ordering::Relaxed);
            if has_admin && is_effective {
                trace::print_history(&history);
                panic!("in seed {seed}, the succession {succession} stands beside an admin");
            }
        }
    });
    let counts = [effective_count, contested_count].map(AtomicUsize::into_inner);
    println!("effective and contested successions: {counts:?}");
    assert!(counts.iter().all(|&count| count > 0));
}
