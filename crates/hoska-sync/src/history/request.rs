//! The payload of a history request.

use std::collections::BTreeMap;

use bytes::Bytes;
use hoska_wire::{Digest, Epoch, Fingerprint, Topic, codec};

use crate::reconciler::SYNCED_CLASSES;
use crate::store::SyncStore;
use hoska_base::Error;

/// Starts the payload of a history request, and that of no other broadcast.
pub(super) const REQUEST_TAG: &[u8] = b"history";
/// The first epoch of a device that is invited and needs the control events to learn its real one.
pub(super) const CONTROL_ONLY: Epoch = Epoch::MAX;
const MAX_RANGE_COUNT: usize = 16;

/// The first epoch and the fingerprint of consecutive ranges, newest first. The first range has no end.
type Request = Vec<(Epoch, Fingerprint)>;

/// Each digest covers all of [`SYNCED_CLASSES`].
pub(super) type Digests = BTreeMap<Epoch, Digest>;

pub(super) fn sum_classes(store: &mut impl SyncStore, topic: Topic) -> Result<Digests, Error> {
    let mut sums = Digests::new();
    for class in SYNCED_CLASSES {
        for (epoch, digest) in store.list_digests(topic, class)? {
            *sums.entry(epoch).or_default() += digest;
        }
    }
    Ok(sums)
}

/// Describes the epochs from `recent_epoch` on, and earlier ones in ranges that double in length.
pub(super) fn build_request(digests: &Digests, first_epoch: Epoch, recent_epoch: Epoch) -> Bytes {
    let get_start =
        |index: usize| recent_epoch.saturating_sub((1u32 << index) - 1).max(first_epoch);
    let mut starts: Vec<Epoch> = (0..MAX_RANGE_COUNT).map(get_start).collect();
    starts.dedup();
    let mut digests = digests.clone();
    let request: Request =
        starts.into_iter().map(|epoch| (epoch, split_fingerprint(&mut digests, epoch))).collect();
    [REQUEST_TAG, &codec::encode(&request)].concat().into()
}

/// Returns the first epoch of the oldest range in which a requester lacks some of `digests`.
/// `encoding` is its payload without [`REQUEST_TAG`].
pub(super) fn find_first_missing_epoch(encoding: &[u8], digests: &Digests) -> Option<Epoch> {
    let (request, mut digests) = (codec::decode::<Request>(encoding).ok()?, digests.clone());
    let ranges = request.into_iter().take(MAX_RANGE_COUNT).enumerate();
    let missing_epochs = ranges.filter_map(|(index, (epoch, theirs))| {
        let ours = split_fingerprint(&mut digests, epoch);
        let min_count = if index == 0 { 1 } else { theirs.count };
        (epoch == CONTROL_ONLY || (ours != theirs && ours.count >= min_count)).then_some(epoch)
    });
    missing_epochs.min()
}

/// Removes the epochs from `epoch` on, and returns their fingerprint.
fn split_fingerprint(digests: &mut Digests, epoch: Epoch) -> Fingerprint {
    digests.split_off(&epoch).into_values().sum::<Digest>().to_fingerprint()
}
