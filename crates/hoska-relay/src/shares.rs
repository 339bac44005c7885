//! Divides a bounded resource among credentials, so that none can take all of it.

use std::collections::BTreeMap;

use hoska_wire::signature::PublicKey;
use serde::{Deserialize, Serialize};

/// Stands for a credential. The operator generates the keys, so a client cannot choose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Requester([u8; 8]);

impl From<&PublicKey> for Requester {
    fn from(key: &PublicKey) -> Self {
        Self(std::array::from_fn(|index| key.0[index]))
    }
}

/// The last quarter of `CAPACITY` is only for requesters that use little.
#[derive(Debug, Default)]
pub(crate) struct Shares<const CAPACITY: usize> {
    total: usize,
    by_requester: BTreeMap<Requester, usize>,
}

impl<const CAPACITY: usize> Shares<CAPACITY> {
    pub fn get_total(&self) -> usize {
        self.total
    }

    pub fn can_admit(&self, requester: Requester) -> bool {
        let is_small =
            || self.by_requester.get(&requester).is_none_or(|used| *used < CAPACITY / 32);
        self.total < CAPACITY / 4 * 3 || (self.total < CAPACITY && is_small())
    }

    pub fn add(&mut self, requester: Requester, amount: usize) {
        if amount > 0 {
            self.total += amount;
            *self.by_requester.entry(requester).or_default() += amount;
        }
    }

    pub fn release(&mut self, requester: Requester, amount: usize) {
        self.total -= amount;
        if let Some(used) = self.by_requester.get_mut(&requester) {
            *used -= amount;
            if *used == 0 {
                self.by_requester.remove(&requester);
            }
        }
    }
}
