//! Incremental, order-independent summaries of a set of events.

use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

use crate::id::EventId;

const FINGERPRINT_CONTEXT: &str = "hoska v1 set fingerprint";

/// The count of a set's IDs and their sum modulo 2^256, read as little-endian integers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The number of events.
    pub count: u64,
    /// The sum of their IDs.
    pub sum: [u8; 32],
}

/// The form of a [`Digest`] that is sent. It can be compared but not added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// The number of events.
    pub count: u64,
    /// A hash of the sum.
    pub hash: [u8; 16],
}

impl Digest {
    /// Returns the fingerprint.
    pub fn to_fingerprint(&self) -> Fingerprint {
        let hash = blake3::derive_key(FINGERPRINT_CONTEXT, &self.sum);
        Fingerprint { count: self.count, hash: std::array::from_fn(|index| hash[index]) }
    }
}

impl From<EventId> for Digest {
    fn from(id: EventId) -> Self {
        Self { count: 1, sum: id.0 }
    }
}

impl<T: Into<Digest>> AddAssign<T> for Digest {
    /// Adds an event or a set that is disjoint from this one.
    fn add_assign(&mut self, other: T) {
        let other = other.into();
        self.count = self.count.wrapping_add(other.count);
        let mut carry = false;
        for (limb, addend) in self.sum.as_chunks_mut().0.iter_mut().zip(other.sum.as_chunks().0) {
            let total;
            (total, carry) =
                u64::from_le_bytes(*limb).carrying_add(u64::from_le_bytes(*addend), carry);
            *limb = total.to_le_bytes();
        }
    }
}

impl<T: Into<Digest>> SubAssign<T> for Digest {
    /// Removes an event or a subset. The count wraps around like the sum.
    fn sub_assign(&mut self, other: T) {
        let other = other.into();
        self.count = self.count.wrapping_sub(other.count);
        let mut borrow = false;
        for (limb, subtrahend) in self.sum.as_chunks_mut().0.iter_mut().zip(other.sum.as_chunks().0)
        {
            let difference;
            (difference, borrow) =
                u64::from_le_bytes(*limb).borrowing_sub(u64::from_le_bytes(*subtrahend), borrow);
            *limb = difference.to_le_bytes();
        }
    }
}

impl<T: Into<Digest>> Sum<T> for Digest {
    fn sum<I: Iterator<Item = T>>(items: I) -> Self {
        let mut total = Self::default();
        items.for_each(|item| total += item);
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn carry_and_borrow_propagate_through_every_limb() {
        let one = EventId(std::array::from_fn(|index| u8::from(index == 0)));
        let mut digest: Digest = [EventId([0xff; 32]), one].into_iter().sum();
        assert_eq!(digest, Digest { count: 2, sum: [0; 32] });
        digest -= one;
        assert_eq!(digest, EventId([0xff; 32]).into());
    }

    #[test]
    fn fingerprint_depends_on_the_set_and_not_on_the_order() {
        let compute = |bytes: [u8; 3]| {
            bytes.into_iter().map(|byte| EventId([byte; 32])).sum::<Digest>().to_fingerprint()
        };
        assert_eq!(compute([1, 200, 90]), compute([90, 1, 200]));
        assert_ne!(compute([1, 200, 90]), compute([1, 200, 91]));
    }
}
