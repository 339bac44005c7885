//! Decides whether the live stream of one topic accounts for everything that its holders store.
//!
//! A holder's **residual** is its digest minus the events that this edge has passed on. It is
//! constant while the holder stores exactly those events, and equal at holders that agree. Every
//! other change, whatever its cause, gives a new residual, with which the subscribers must compare.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::{HolderVersion, to_relay_prefix};
use hoska_wire::{Digest, EventId, ShortId};

use crate::endpoint::Time;
use crate::message::Peer;

/// An event that a holder has not pushed within this time of the first copy counts as missing there.
const LAG_TIMEOUT: Duration = Duration::from_millis(1500);
/// A new residual is reported once no holder has changed for this long, which skips the
/// intermediate states of replication.
const SETTLING_TIME: Duration = Duration::from_millis(500);
/// It is reported after this long in any case. Above [`LAG_TIMEOUT`], because a digest can include
/// an event whose first copy arrives later, and the residual is then wrong until that times out.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(2);

/// What the router knows about a holder apart from its events.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum HolderStatus {
    /// Devices cannot compare with it.
    Unreachable,
    /// It is a home, and every home hears every other one.
    Replicating { is_complete: bool },
    /// Only devices may be able to carry events to it or from it.
    Isolated,
}

#[derive(Debug, Default)]
pub(super) struct Ledger {
    accounts: Vec<Account>,
    /// The events that were passed on since the edge subscribed.
    stream: Digest,
    /// The residuals that every subscriber has compared with or was told to, each with its version.
    reported: Vec<(Digest, u32)>,
    last_version: u32,
    changed_at: Time,
    /// Since when a residual has needed a report.
    differs_since: Option<Time>,
}

#[derive(Debug)]
struct Account {
    holder: Peer,
    /// `None` until the holder has answered the subscription.
    digest: Option<Digest>,
    /// The events that were passed on and that this holder has not pushed yet, with their times.
    lag: BTreeMap<EventId, Time>,
    /// A device has compared with it, and `digest` is not known yet.
    was_compared_early: bool,
    has_answered: bool,
    /// As of the last [`Ledger::advance`] or answer.
    is_reachable: bool,
}

impl Account {
    fn get_residual(&self, stream: Digest) -> Option<Digest> {
        let mut residual = self.digest?;
        residual += self.lag.keys().copied().sum::<Digest>();
        residual -= stream;
        Some(residual)
    }
}

impl Ledger {
    pub fn set_holders(&mut self, holders: impl Iterator<Item = Peer>, now: Time) {
        let mut previous = std::mem::take(&mut self.accounts);
        self.accounts.extend(holders.map(|holder| {
            let account = previous.extract_if(.., |account| account.holder == holder).next();
            let lag = BTreeMap::new();
            account.unwrap_or(Account {
                holder,
                digest: None,
                lag,
                was_compared_early: false,
                has_answered: false,
                is_reachable: true,
            })
        }));
        self.accounts.shrink_to_fit();
        if previous.iter().any(|it| it.was_compared_early && it.has_answered) {
            self.discard_reports();
        } else if previous.iter().any(|account| account.is_reachable) {
            // The loss of the others was recorded when they became unreachable.
            self.record_loss();
        }
        self.changed_at = now;
    }

    pub fn record_digest(&mut self, holder: Peer, digest: Digest, now: Time) {
        let Some(account) = self.accounts.iter_mut().find(|it| it.holder == holder) else { return };
        (account.digest, self.changed_at) = (Some(digest), now);
        let was_compared_early = std::mem::take(&mut account.was_compared_early);
        let residual = account.get_residual(self.stream);
        if self.last_version == 0 {
            // Every subscriber compares once anyway, and that covers the first residual.
            self.last_version = 1;
            self.reported.extend(residual.map(|residual| (residual, 1)));
        } else if was_compared_early && !self.is_only_report(residual) {
            self.discard_reports();
        }
    }

    /// Records that `holder` has pushed an event, which the edge has passed on if `is_new`.
    pub fn record_push(&mut self, holder: Peer, id: EventId, is_new: bool, now: Time) {
        if is_new {
            self.stream += id;
        }
        let mut is_comparison_outdated = false;
        for account in &mut self.accounts {
            if account.holder == holder {
                account.digest.iter_mut().for_each(|digest| *digest += id);
                if !is_new && account.lag.remove(&id).is_none() {
                    self.changed_at = now;
                    is_comparison_outdated = account.was_compared_early;
                }
            } else if is_new {
                account.lag.insert(id, now);
            }
        }
        if is_comparison_outdated {
            self.discard_reports();
        }
    }

    /// Returns what a device misses if it subscribes and then compares only with `holder`: events
    /// that were passed on earlier and have not reached it, and holders that differ from it.
    /// Every list has all versions, so a device whose `known_version` is the newest needs none.
    pub fn record_comparison(
        &mut self,
        holder: Peer,
        known_version: u32,
        get_status: impl Fn(Peer) -> HolderStatus,
    ) -> (Vec<ShortId>, Vec<HolderVersion>) {
        let (mut ids, mut residual) = (Vec::new(), None);
        if let Some(account) = self.accounts.iter_mut().find(|it| it.holder == holder) {
            account.was_compared_early |= account.digest.is_none();
            ids.extend(account.lag.keys().map(EventId::to_short));
            residual = account.get_residual(self.stream);
            if residual.is_none() {
                return (ids, Vec::new());
            }
        }
        if self.is_only_report(residual) {
            return (ids, Vec::new());
        }
        // The device cannot compare with a version that has no holder at the moment.
        let mut versions = self.list_versions(get_status);
        for stale in versions.extract_if(.., |version| version.holders.is_empty()) {
            self.reported.retain(|(_, version)| *version != stale.version);
        }
        if versions.last().is_some_and(|newest| newest.version == known_version) {
            versions.clear();
        }
        (ids, versions)
    }

    pub fn record_answer(&mut self, holder: Peer) {
        if let Some(account) = self.accounts.iter_mut().find(|it| it.holder == holder) {
            (account.has_answered, account.is_reachable) = (true, true);
        }
    }

    /// Returns all versions if the subscribers must now compare with a new one.
    pub fn advance(
        &mut self,
        get_status: impl Fn(Peer) -> HolderStatus,
        now: Time,
    ) -> Vec<HolderVersion> {
        let mut has_lost_holder = false;
        for account in &mut self.accounts {
            let is_reachable = get_status(account.holder) != HolderStatus::Unreachable;
            has_lost_holder |=
                std::mem::replace(&mut account.is_reachable, is_reachable) && !is_reachable;
            let expired = account.lag.extract_if(.., |_, time| now >= *time + LAG_TIMEOUT);
            if expired.count() > 0 && is_reachable {
                self.changed_at = now;
            }
        }
        if has_lost_holder {
            self.record_loss();
        }
        let residuals = Vec::from_iter(self.accounts.iter().map(|account| {
            let status = get_status(account.holder);
            let residual = account.get_residual(self.stream);
            residual.filter(|_| status != HolderStatus::Unreachable).zip(Some(status))
        }));
        self.reported.retain(|(old, _)| residuals.iter().flatten().any(|(new, _)| new == old));
        let consensus = find_consensus(&residuals);
        let (mut unreported, mut is_lagging) = (Vec::new(), false);
        for (account, &entry) in self.accounts.iter().zip(&residuals) {
            if let Some((residual, _)) = entry
                && self.reported.iter().all(|(other, _)| *other != residual)
                && consensus.is_none_or(|consensus| consensus == residual)
            {
                unreported.push(residual);
                is_lagging |= !account.lag.is_empty();
            }
        }
        self.differs_since = (!unreported.is_empty()).then(|| self.differs_since.unwrap_or(now));
        let is_settled = !is_lagging && now >= self.changed_at + SETTLING_TIME;
        if self
            .differs_since
            .take_if(|time| is_settled || now >= *time + MAX_SETTLING_TIME)
            .is_none()
        {
            return Vec::new();
        }
        for residual in unreported {
            if self.reported.iter().all(|(other, _)| *other != residual) {
                self.last_version += 1;
                self.reported.push((residual, self.last_version));
            }
        }
        self.list_versions(get_status)
    }

    /// Returns true if [`Self::advance`] has no work until the next change.
    pub fn is_balanced(&self) -> bool {
        let [(residual, _)] = self.reported[..] else { return false };
        let is_equal = |account: &Account| account.get_residual(self.stream) == Some(residual);
        self.accounts.iter().all(|account| account.lag.is_empty() && is_equal(account))
    }

    fn is_only_report(&self, residual: Option<Digest>) -> bool {
        self.reported.iter().all(|(other, _)| Some(*other) == residual)
    }

    /// While holders differ, devices may have left it to the lost one to supply the others.
    fn record_loss(&mut self) {
        if self.reported.len() > 1 {
            self.discard_reports();
        }
    }

    /// Makes every residual new, so that all subscribers compare again.
    fn discard_reports(&mut self) {
        self.reported.clear();
        self.last_version += 1;
    }

    /// Lists the reported versions in ascending order, each with its reachable holders.
    fn list_versions(&self, get_status: impl Fn(Peer) -> HolderStatus) -> Vec<HolderVersion> {
        Vec::from_iter(self.reported.iter().map(|&(residual, version)| {
            let accounts = self.accounts.iter().filter(|account| {
                account.get_residual(self.stream) == Some(residual)
                    && get_status(account.holder) != HolderStatus::Unreachable
            });
            let holders = accounts.map(|account| to_relay_prefix(&account.holder.id)).collect();
            HolderVersion { version, holders }
        }))
    }
}

/// Returns the residual of two complete homes that agree. One of them is honest, and exchanges
/// events with the third without the help of devices.
fn find_consensus(residuals: &[Option<(Digest, HolderStatus)>]) -> Option<Digest> {
    let entries = residuals.iter().flatten();
    let complete = entries.filter(|(_, it)| *it == HolderStatus::Replicating { is_complete: true });
    let is_shared = |residual: &Digest| complete.clone().filter(|it| it.0 == *residual).count() > 1;
    complete.clone().map(|(residual, _)| *residual).find(is_shared)
}
