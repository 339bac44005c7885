//! Bounds the uplink that speculative work takes. See `journal/background-shares.md`.
//!
//! Priorities keep a backlog from delaying live traffic by much, and a backlog ends. Work for orphans may
//! never end, and would keep the link's queue filled. So it also draws on an account, and the accounts
//! that are not full share a fixed fraction of the link equally.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;

/// One [`BackgroundShare`] takes one byte in this many of the estimated uplink.
const UPLINK_DIVISOR: f64 = 16.0;
/// The balance of an unused account, in bytes. Ordinary requests and imports stay below it.
const MAX_BALANCE: f64 = (32 << 10) as f64;

/// Token buckets with a common rate. Each key has its own, so no kind of work can starve another.
pub(crate) struct BackgroundShare<K> {
    /// The bytes that each account may still spend, unless it is full. A debt is negative.
    balances: BTreeMap<K, f64>,
    bytes_per_second: f64,
    update_time: Time,
}

impl<K> Default for BackgroundShare<K> {
    fn default() -> Self {
        Self { balances: BTreeMap::new(), bytes_per_second: 1.0, update_time: Time::ZERO }
    }
}

impl<K: Ord> BackgroundShare<K> {
    /// Refills the accounts. `uplink_rate` is in bytes per second.
    pub fn advance(&mut self, uplink_rate: f64, now: Time) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.update_time, now));
        let refill = elapsed.as_secs_f64() * self.get_account_rate();
        self.balances.retain(|_, balance| {
            *balance += refill;
            *balance < MAX_BALANCE
        });
        self.bytes_per_second = (uplink_rate / UPLINK_DIVISOR).max(1.0);
    }

    /// Returns whether work of `account` may start.
    pub fn has_credit(&self, account: &K) -> bool {
        self.balances.get(account).is_none_or(|balance| *balance >= 0.0)
    }

    pub fn charge(&mut self, account: K, length: usize) {
        *self.balances.entry(account).or_insert(MAX_BALANCE) -= length as f64;
    }

    /// Charges `length` bytes and returns true, if `account` has credit.
    pub fn try_charge(&mut self, account: K, length: usize) -> bool {
        self.has_credit(&account) && {
            self.charge(account, length);
            true
        }
    }

    /// Returns when the first debt is paid at the current rates.
    pub fn find_credit_time(&self) -> Option<Time> {
        let debts = self.balances.values().filter(|balance| **balance < 0.0);
        let seconds = debts.map(|balance| -balance / self.get_account_rate()).reduce(f64::min)?;
        Some(self.update_time + Duration::from_secs_f64(seconds) + Duration::from_millis(1))
    }

    fn get_account_rate(&self) -> f64 {
        self.bytes_per_second / self.balances.len().max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accounts_share_one_rate_equally_whatever_their_demand() {
        let (mut share, mut lengths) = (BackgroundShare::default(), [0; 3]);
        for step in 0..100_000 {
            share.advance(3000.0 * UPLINK_DIVISOR, Duration::from_millis(10 * step));
            for (account, length) in [100, 1000, 10_000].into_iter().enumerate() {
                lengths[account] += if share.try_charge(account, length) { length } else { 0 };
            }
        }
        let expected = 1000 * 1000 + MAX_BALANCE as usize;
        assert!(lengths.iter().all(|length| length.abs_diff(expected) <= 10_000), "{lengths:?}");
        assert!(share.has_credit(&3));
    }
}
