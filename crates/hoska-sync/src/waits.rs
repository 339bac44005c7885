//! Delays calls until the device has what relays know about them, for a bounded time.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_group::{RevocationInbox, UserId};

use crate::Time;
use crate::lookups::Lookups;
use crate::store::LookupOutcomes;

/// Bounds how long a relay, or a stolen device with a backlog, can delay a call.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// What should precede a call if relays are reachable.
#[derive(Clone, Debug)]
pub enum Precondition {
    /// The catch-up of all topics, so that a revocation's cutoffs cover what relays have.
    CatchUp,
    /// The end of a delay, after which the caller checks a condition of its own again.
    Delay(Duration),
    /// A lookup in each inbox, so that a grant admits no revoked device.
    Lookups(Vec<RevocationInbox>),
}

/// Called at the end of a wait with the outcomes of those of its lookups that have ended.
pub type WaitCallback = Box<dyn FnOnce(LookupOutcomes) + Send>;

/// The client's connection, as far as it decides how long to wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ConnectionState {
    Offline,
    Connecting,
    CatchingUp,
    CaughtUp,
}

#[derive(Default)]
pub(super) struct Waits {
    waits: Vec<Wait>,
    /// Time without a connection counts toward the timeout, so calls in a dead zone do not wait.
    connecting_since: Option<Time>,
}

struct Wait {
    needs_catch_up: bool,
    pending_users: BTreeSet<UserId>,
    outcomes: LookupOutcomes,
    started_at: Time,
    /// The only condition, if it is set.
    end_time: Option<Time>,
    callback: WaitCallback,
}

impl Waits {
    pub fn start_wait(
        &mut self,
        precondition: Precondition,
        callback: WaitCallback,
        lookups: &mut Lookups,
        now: Time,
    ) {
        let (needs_catch_up, end_time, inboxes) = match precondition {
            Precondition::CatchUp => (true, None, Vec::new()),
            Precondition::Delay(delay) => (false, Some(now + delay), Vec::new()),
            Precondition::Lookups(inboxes) => (false, None, inboxes),
        };
        self.waits.push(Wait {
            needs_catch_up,
            pending_users: inboxes.iter().map(RevocationInbox::user_id).collect(),
            outcomes: LookupOutcomes::new(),
            started_at: now,
            end_time,
            callback,
        });
        inboxes.into_iter().for_each(|inbox| lookups.start_lookup(inbox));
    }

    pub fn is_waiting(&self) -> bool {
        !self.waits.is_empty()
    }

    pub fn record_outcomes(&mut self, outcomes: &LookupOutcomes) {
        for wait in &mut self.waits {
            let awaited = outcomes.iter().filter(|(user, _)| wait.pending_users.remove(user));
            wait.outcomes.extend(awaited);
        }
    }

    /// Ends the waits whose preconditions hold or whose time is up.
    pub fn advance(&mut self, state: ConnectionState, lookups: &mut Lookups, now: Time) {
        let connecting_since =
            (state == ConnectionState::Connecting).then(|| self.connecting_since.unwrap_or(now));
        self.connecting_since = connecting_since;
        let has_ended = |wait: &mut Wait| {
            let is_satisfied = wait.end_time.is_none()
                && wait.pending_users.is_empty()
                && (!wait.needs_catch_up || state == ConnectionState::CaughtUp);
            is_satisfied
                || state == ConnectionState::Offline
                || now >= wait.get_deadline(connecting_since)
        };
        self.waits.extract_if(.., has_ended).for_each(|wait| (wait.callback)(wait.outcomes));
        lookups
            .retain_lookups(|user| self.waits.iter().any(|wait| wait.pending_users.contains(user)));
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.waits.iter().map(|wait| wait.get_deadline(self.connecting_since)).min()
    }
}

impl Wait {
    fn get_deadline(&self, connecting_since: Option<Time>) -> Time {
        self.end_time
            .unwrap_or(self.started_at.min(connecting_since.unwrap_or(Time::MAX)) + WAIT_TIMEOUT)
    }
}
