//! The keys under which this device has sealed before recomputing their wraps. No message of their
//! group is saved until that is done. See `journal/bad-wraps.md`.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use hoska_gate::Tables;
use hoska_group::{Author, Group, Secret, WrapAudit};
use hoska_wire::{EventId, Topic};
use lru::LruCache;

use hoska_base::Error;

/// This many wraps take about a millisecond. An audit of one step precedes the seal.
const STEP_WRAP_COUNT: usize = 32;
/// A key that has left the cache is audited again.
const CACHED_KEY_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// The part of the audits that outlasts a transaction. Its verdicts survive a rollback.
pub struct AuditState {
    /// False only if `unaudited_keys` has nothing but `bad_keys`.
    pub may_have_audits: bool,
    current: Option<(Topic, EventId, WrapAudit)>,
    passed_keys: LruCache<EventId, ()>,
    /// The groups in which a key has failed. Their audits precede the seal.
    distrusted_groups: BTreeSet<Topic>,
    /// The keys that have failed and are not repaired yet. Their rows stay in `unaudited_keys`.
    bad_keys: BTreeSet<(Topic, EventId)>,
}

impl Default for AuditState {
    fn default() -> Self {
        let mut passed_keys = LruCache::unbounded();
        passed_keys.resize(CACHED_KEY_COUNT);
        let (distrusted_groups, bad_keys) = Default::default();
        Self { may_have_audits: true, current: None, passed_keys, distrusted_groups, bad_keys }
    }
}

impl AuditState {
    /// Returns whether [`Self::advance`] has an audit to work on.
    pub fn is_running(&self) -> bool {
        self.current.is_some()
    }

    /// Call it after a rollback, which can restore rows and discard the work of a repair.
    pub fn requeue_audits(&mut self) {
        self.may_have_audits = true;
        self.bad_keys.clear();
    }

    /// Runs one step. After the last, returns the key and whether its wraps are correct.
    pub fn advance(&mut self) -> Option<(Topic, EventId, bool)> {
        let is_correct = self.current.as_mut()?.2.advance(STEP_WRAP_COUNT)?;
        let (topic, key_id, _) = self.current.take()?;
        match is_correct {
            true => _ = self.passed_keys.put(key_id, ()),
            false => _ = self.distrusted_groups.insert(topic),
        }
        Some((topic, key_id, is_correct))
    }
}

/// The table `unaudited_keys`.
pub struct WrapAudits<'a> {
    tables: Tables<'a>,
    state: &'a mut AuditState,
}

impl<'a> WrapAudits<'a> {
    pub fn new(tables: Tables<'a>, state: &'a mut AuditState) -> Self {
        Self { tables, state }
    }

    /// Returns whether an audit in `group` is long enough to follow the seal.
    pub fn can_defer(&self, group: &Group) -> bool {
        group.get_current_view().iter_roster().len() > STEP_WRAP_COUNT
            && !self.state.distrusted_groups.contains(&group.id())
    }

    /// Queues the audit of `key_id`, unless it has passed or `local` is the key's author.
    pub fn defer_audit(
        &mut self,
        group: &Group,
        local: Author,
        (key_id, secret): (EventId, &Secret),
    ) -> Result<(), Error> {
        if self.state.passed_keys.get(&key_id).is_none()
            && group.start_wrap_audit(local, key_id, secret).is_some()
        {
            let insert = "INSERT OR IGNORE INTO unaudited_keys VALUES (?, ?)";
            self.tables.execute(insert, (group.id().0, key_id.0))?;
            self.state.may_have_audits = true;
        }
        Ok(())
    }

    /// Returns a key whose audit is queued.
    pub fn find_queued_key(&mut self) -> Result<Option<(Topic, EventId)>, Error> {
        let query = "SELECT topic, key_id FROM unaudited_keys";
        let keys = (self.tables)
            .query_all(query, [], |row| Ok((Topic(row.get(0)?), EventId(row.get(1)?))))?;
        let key = keys.into_iter().find(|key| !self.state.bad_keys.contains(key));
        self.state.may_have_audits = key.is_some();
        Ok(key)
    }

    pub fn start_audit(&mut self, topic: Topic, key_id: EventId, audit: WrapAudit) {
        self.state.current = Some((topic, key_id, audit));
    }

    /// Ends the audit of a key that has failed. Its group's messages wait for [`Self::finish_audit`].
    pub fn queue_repair(&mut self, topic: Topic, key_id: EventId) {
        self.state.bad_keys.insert((topic, key_id));
    }

    pub fn iter_bad_keys(&self) -> impl Iterator<Item = (Topic, EventId)> {
        self.state.bad_keys.iter().copied()
    }

    pub fn finish_audit(&mut self, topic: Topic, key_id: EventId) -> Result<(), Error> {
        let delete = "DELETE FROM unaudited_keys WHERE topic = ? AND key_id = ?";
        self.tables.execute(delete, (topic.0, key_id.0))?;
        self.state.bad_keys.remove(&(topic, key_id));
        Ok(())
    }
}

/// Returns whether this device has sealed under a key of `topic` whose audit has not finished.
pub fn has_unaudited_keys(tables: &Tables, topic: Topic) -> Result<bool, Error> {
    Ok(tables.has_row("SELECT 1 FROM unaudited_keys WHERE topic = ?", [topic.0])?)
}
