//! Lists everything that a peer should store of this relay's events, once per link and role.
//!
//! The first pass covers the control events, so that a replica counts toward quorums long before it
//! has copied the messages.

use hoska_wire::placement::{PARTITION_COUNT, Partition, get_partition};
use hoska_wire::{Class, EventId, Fingerprint, Topic};

use crate::partition_set::PartitionSet;
use crate::protocol::{OfferItem, OfferScope, Scanned};
use crate::storage::Result;
use crate::store::{FIRST_TOPIC, Listing, Store, TopicCursor};

pub(super) const MAX_OFFER_ITEMS: usize = 1024;
/// The most of [`OfferItem::new_ids`].
const MAX_OFFERED_IDS: u64 = 32;
const FIRST_POSITION: (Pass, TopicCursor) = (Pass::Control, (0, FIRST_TOPIC));

/// The partitions of which a peer gets offers.
#[derive(Clone, Copy, Default)]
pub(super) struct Interest {
    /// For the control events, as a replica.
    pub replica: PartitionSet,
    /// For all events, as a primary replica.
    pub primary: PartitionSet,
    /// For all events, until the primary replicas are available again.
    pub fallback: PartitionSet,
}

impl Interest {
    pub fn includes_control(&self, partition: Partition) -> bool {
        self.replica.contains(partition) || self.fallback.contains(partition)
    }

    pub fn includes_content(&self, partition: Partition) -> bool {
        self.primary.contains(partition) || self.fallback.contains(partition)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    Control,
    /// The topics that have more than control events.
    Content,
}

pub(super) struct Scan {
    /// The first topic that has not been offered, or `None` at the end.
    position: Option<(Pass, TopicCursor)>,
    /// What the confirmation of the outstanding offer adds to `scanned`.
    outstanding: Option<Scanned>,
    scanned: Scanned,
}

impl Scan {
    pub fn new() -> Self {
        Self { position: Some(FIRST_POSITION), outstanding: None, scanned: Scanned::default() }
    }

    pub fn scanned(&self) -> &Scanned {
        &self.scanned
    }

    /// Starts again, for the partitions that are not scanned or are outside `kept`.
    pub fn restart(&mut self, kept: Scanned) {
        self.position = Some(FIRST_POSITION);
        self.outstanding = self.outstanding.map(|_| Scanned::default());
        self.scanned = Scanned {
            control: self.scanned.control & kept.control,
            all: self.scanned.all & kept.all,
        };
    }

    /// Records the confirmation of the outstanding offer, and returns the partitions that it finishes.
    pub fn finish_offer(&mut self) -> PartitionSet {
        let Scanned { control, all } = self.outstanding.take().unwrap_or_default();
        self.scanned =
            Scanned { control: self.scanned.control | control, all: self.scanned.all | all };
        control | all
    }

    /// Returns the next offer, unless one is outstanding or the scan has ended. `nonempty` has the
    /// partitions with events, and `own_partitions` those that this relay is a replica of.
    pub fn build_offer(
        &mut self,
        store: &Store,
        interest: &Interest,
        nonempty: PartitionSet,
        own_partitions: PartitionSet,
    ) -> Result<Option<Vec<OfferItem>>> {
        let (Some((pass, start)), None) = (self.position, self.outstanding) else {
            return Ok(None);
        };
        let unscanned = match pass {
            Pass::Control => interest.replica - self.scanned.control,
            Pass::Content => interest.primary - self.scanned.all,
        };
        let (topics, end) = list_topics(store, start, (unscanned | interest.fallback) & nonempty)?;
        let mut items = Vec::new();
        for topic in topics {
            items.extend(match pass {
                Pass::Control if own_partitions.contains(get_partition(&topic)) => {
                    Some(build_item(store, topic, OfferScope::Control, 0)?)
                }
                Pass::Control => Some(build_forwarded_item(store, topic)?),
                Pass::Content => build_content_item(store, topic)?,
            });
        }
        let finished = unscanned & (start.0..end.0).collect();
        self.outstanding = Some(match pass {
            Pass::Control => Scanned { control: finished, ..Scanned::default() },
            Pass::Content => Scanned { all: finished, ..Scanned::default() },
        });
        self.position = match (pass, end) {
            (_, (..PARTITION_COUNT, _)) => Some((pass, end)),
            (Pass::Control, _) => Some((Pass::Content, (0, FIRST_TOPIC))),
            (Pass::Content, _) => None,
        };
        Ok(Some(items))
    }
}

/// Lists one offer's topics of `partitions` from `cursor` on, and returns where to continue.
fn list_topics(
    store: &Store,
    mut cursor: TopicCursor,
    partitions: PartitionSet,
) -> Result<(Vec<Topic>, TopicCursor)> {
    let mut topics = Vec::new();
    while let (partition @ ..PARTITION_COUNT, _) = cursor
        && topics.len() < MAX_OFFER_ITEMS
    {
        if partitions.contains(partition) {
            let (page, next) = store.list_topics(cursor, MAX_OFFER_ITEMS - topics.len())?;
            topics.extend(page.into_iter().map(|(topic, _)| topic));
            cursor = next;
        } else {
            cursor = (partition + 1, FIRST_TOPIC);
        }
    }
    Ok((topics, cursor))
}

/// Returns the item for control events that this relay only forwards, such as some invitations of an
/// inbox. Their fingerprint is never that of a replica, so without the IDs each scan would pull them all.
fn build_forwarded_item(store: &Store, topic: Topic) -> Result<OfferItem> {
    let item = build_item(store, topic, OfferScope::Control, 0)?;
    Ok(OfferItem {
        new_ids: find_offered_ids(store, topic, Listing::CONTROL, item.fingerprint)?,
        ..item
    })
}

/// Returns the IDs of `listing` if they are few. `fingerprint` includes the skipped events.
fn find_offered_ids(
    store: &Store,
    topic: Topic,
    listing: Listing,
    fingerprint: Fingerprint,
) -> Result<Option<Vec<EventId>>> {
    if fingerprint.count.saturating_sub(listing.skip) > MAX_OFFERED_IDS {
        return Ok(None);
    }
    let page = store.list_page(topic, listing, 0)?;
    Ok(page.next.is_none().then_some(page.ids))
}

/// Returns the item for a whole topic, unless the pass over the control events has covered it.
fn build_content_item(store: &Store, topic: Topic) -> Result<Option<OfferItem>> {
    let item = OfferItem {
        retention_watermark: store.get_retention_watermark(&topic)?,
        ..build_item(store, topic, OfferScope::Topic, 0)?
    };
    let has_content =
        item.retention_watermark > 0 || item.tombstones.is_some() || store.has_content(topic)?;
    Ok(has_content.then_some(item))
}

pub(super) fn build_item(
    store: &Store,
    topic: Topic,
    scope: OfferScope,
    skip: u64,
) -> Result<OfferItem> {
    let fingerprint = get_fingerprint(store, topic, scope)?;
    let tombstones = match scope {
        OfferScope::Topic => store.find_expiry_fingerprint(&topic)?,
        OfferScope::Control | OfferScope::Bucket(_) => None,
    };
    let new_ids = match scope {
        OfferScope::Bucket(bucket) if bucket.class == Class::Control => find_offered_ids(
            store,
            topic,
            Listing { first: bucket, skip, last: bucket },
            fingerprint,
        )?,
        _ => None,
    };
    Ok(OfferItem { topic, scope, skip, fingerprint, retention_watermark: 0, tombstones, new_ids })
}

pub(super) fn get_fingerprint(
    store: &Store,
    topic: Topic,
    scope: OfferScope,
) -> Result<Fingerprint> {
    let digest = match scope {
        OfferScope::Topic => store.get_digest(topic, None)?,
        OfferScope::Control => store.get_control_digest(topic)?,
        OfferScope::Bucket(bucket) => store.get_digest(topic, Some(bucket))?,
    };
    Ok(digest.to_fingerprint())
}
