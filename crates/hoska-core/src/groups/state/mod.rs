//! Each group's control state, which is replayed from its applied control events.

mod rows;

use std::num::NonZeroUsize;
use std::sync::Arc;

use hoska_gate::{Batch, Ready, Tables};
use hoska_group::{ControlEvent, ControlKey, Group, Rejection};
use hoska_wire::{Topic, codec};
use lru::LruCache;

pub use self::rows::EpochRange;
use crate::events::records::{Annotation, parse_intact};
use hoska_base::Error;
use hoska_store::decode;

/// A group that is not cached is replayed from the store when it is next needed.
const CACHED_GROUP_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();

pub struct StateCache(LruCache<Topic, Arc<Group>>);

impl Default for StateCache {
    fn default() -> Self {
        let mut groups = LruCache::unbounded();
        // Unlike `LruCache::new`, this allocates no table for groups that the device does not have.
        groups.resize(CACHED_GROUP_COUNT);
        Self(groups)
    }
}

impl StateCache {
    pub(super) fn clear(&mut self) {
        self.0.clear();
    }
}

/// What a control event has done to the state of its group.
pub struct StateChange {
    /// Why the event is invalid, if it is.
    pub verdict: Result<(), Rejection>,
    /// The state, if the event has created it.
    pub created_group: Option<Arc<Group>>,
    /// Whether the members or devices of an existing group have changed.
    pub has_new_view: bool,
    /// Whether the group has concurrent branches.
    pub is_forked: bool,
}

/// The tables `control_events` and `groups`.
pub struct Groups<'a> {
    tables: Tables<'a>,
    cache: &'a mut StateCache,
}

impl<'a> Groups<'a> {
    pub fn new(tables: Tables<'a>, cache: &'a mut StateCache) -> Self {
        Self { tables, cache }
    }

    /// Returns the applied control events of `topic`, whether or not the user is a member.
    pub fn find_group(&mut self, topic: Topic) -> Result<Option<Arc<Group>>, Error> {
        if let Some(group) = self.cache.0.get(&topic) {
            return Ok(Some(group.clone()));
        }
        let group = self.replay_group(topic)?.map(Arc::new);
        if let Some(group) = &group {
            self.cache.0.put(topic, group.clone());
        }
        Ok(group)
    }

    /// Returns a group in which the user has or had a grant. No other group is ever shown.
    pub fn get_joined_group(&mut self, topic: Topic) -> Result<Arc<Group>, Error> {
        let group = match self.find_epoch_range(topic)? {
            Some(_) => self.find_group(topic)?,
            None => None,
        };
        group.ok_or_else(|| Error::from_unknown_id("group", topic))
    }

    /// Validates `event` and applies it to the state in memory. [`Self::settle_event`] must follow
    /// unless it is invalid.
    pub fn apply_event(
        &mut self,
        topic: Topic,
        event: &ControlEvent,
    ) -> Result<StateChange, Error> {
        let Some(mut group) = self.find_group(topic)? else {
            let (verdict, created_group) = match Group::from_create(event) {
                Ok(group) => (Ok(()), Some(Arc::new(group))),
                Err(rejection) => (Err(rejection), None),
            };
            if let Some(group) = &created_group {
                debug_assert_eq!(group.id(), topic, "a create event has the ID of its group");
                self.cache.0.put(topic, group.clone());
            }
            return Ok(StateChange {
                verdict,
                created_group,
                has_new_view: false,
                is_forked: false,
            });
        };
        // With the cache's reference gone, the group changes in place instead of being copied.
        self.cache.0.pop(&topic);
        let change_count = group.count_changes();
        let verdict = Arc::make_mut(&mut group).apply(event);
        let has_new_view = group.count_changes() != change_count;
        let is_forked = group.list_heads().len() > 1;
        self.cache.0.put(topic, group);
        Ok(StateChange { verdict, created_group: None, has_new_view, is_forked })
    }

    /// Stores the event of [`Self::apply_event`] as applied, and returns the sequence of its feed entry.
    pub fn settle_event(
        &mut self,
        gate: &mut Batch,
        ready: Ready,
        control_key: ControlKey,
    ) -> Result<u64, Error> {
        let (id, topic) = (ready.event().id, ready.event().topic);
        debug_assert!(
            self.cache.0.peek(&topic).is_some_and(|group| group.contains(id)),
            "event {id} is settled before its group has it"
        );
        gate.settle(ready, &codec::encode(&Annotation::Control { control_key }))?;
        let sequence = gate.get_counts().last_sequence;
        self.tables.execute("INSERT INTO control_events VALUES (?, ?)", (topic.0, sequence))?;
        Ok(sequence)
    }

    /// Lists the topics with an applied create event, whether or not the user is a member.
    pub fn list_created_groups(&self) -> Result<Vec<Topic>, Error> {
        let query = "SELECT DISTINCT topic FROM control_events";
        Ok(self.tables.query_all(query, [], |row| row.get(0).map(Topic))?)
    }

    fn replay_group(&self, topic: Topic) -> Result<Option<Group>, Error> {
        let query = "SELECT sequence FROM control_events WHERE topic = ? ORDER BY sequence";
        let mut group: Option<Group> = None;
        for sequence in self.tables.query_all(query, [topic.0], |row| row.get(0))? {
            let build_error = || Error::Corrupt(format!("entry {sequence} is not a control event"));
            let entry = self.tables.get_entry(sequence)?.ok_or_else(build_error)?;
            let Annotation::Control { control_key } = decode(&entry.annotation)? else {
                return Err(build_error());
            };
            let envelope =
                parse_intact(entry.id, entry.payload).ok_or(Error::DamagedEvent(entry.id))?;
            ControlEvent::open(&envelope, &control_key)
                .and_then(|event| match &mut group {
                    Some(group) => group.restore(&event),
                    None => Group::restore_create(&event).map(|created| group = Some(created)),
                })
                .map_err(Error::from_corruption)?;
        }
        Ok(group)
    }
}
