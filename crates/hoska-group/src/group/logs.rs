//! The user logs that a group knows, and those that a new key event carries.
//!
//! Whoever is admitted later gets every control key. A control event is therefore safe from a
//! revoked device only if each holder of its key knows the revocation, even if the device's user is
//! no longer a member. See `journal/outdated-contacts.md`.

use std::collections::BTreeMap;

use super::Group;
use crate::identity::{Author, Contact, LinkedDevice, MAX_LOG_SIZE, UserId, UserLog};
use crate::index_set::IndexSet;
use crate::membership::{Evaluation, RosterEntry};

const MAX_INTRODUCER_COUNT: usize = 48;

impl Group {
    /// Returns the log of a current or former member, as far as the group knows it.
    pub fn get_user_log(&self, user: UserId) -> Option<UserLog> {
        self.change_log.merge_known_logs(user, &self.collect_changes())
    }

    /// Like [`Self::get_user_log`], in as many parts as the limits of an encoded log require.
    pub fn list_encodable_logs(&self, user: UserId) -> Vec<UserLog> {
        let union = self.get_user_log(user);
        if union.as_ref().is_none_or(|log| log.check_limits().is_ok()) {
            return Vec::from_iter(union);
        }
        let mut logs =
            Vec::from_iter(self.change_log.iter_known_logs(user).map(|(_, log)| log.clone()));
        logs.sort_by_cached_key(|log| std::cmp::Reverse(log.compute_size()));
        let mut union = logs[0].clone();
        let mut parts = vec![union.clone()];
        for log in logs {
            if union.lacks_entries_of(&log) {
                union = union.to_union(&log);
                parts.push(log);
            }
        }
        parts
    }

    /// Lists the logs of current and former members that revoke a device. Unlike the result of
    /// [`Self::get_user_log`], each is within the limits of an encoded log.
    pub fn list_revoking_logs(&self) -> Vec<UserLog> {
        let users = self.change_log.collect_revoking_users();
        users.into_iter().filter_map(|user| self.build_encodable_log(user)).collect()
    }

    /// Forks of a log can exceed its limits together. The smallest are then merged first, so that
    /// the inflated forks of a stolen device do not displace its revocation.
    fn build_encodable_log(&self, user: UserId) -> Option<UserLog> {
        self.get_user_log(user).filter(|log| log.check_limits().is_ok()).or_else(|| {
            let mut logs =
                Vec::from_iter(self.change_log.iter_known_logs(user).map(|(_, log)| log.clone()));
            logs.sort_by_cached_key(UserLog::compute_size);
            logs.into_iter().reduce(|mut merged, log| {
                // An error leaves `merged` unchanged.
                let _ = merged.merge(&log);
                merged
            })
        })
    }

    /// Returns a contact with `name` and `log`, which is that of a view, or with as much of the user's
    /// log as can be encoded.
    pub fn build_contact(&self, name: &str, log: &UserLog) -> Contact {
        let replacement =
            log.check_limits().err().and_then(|_| self.build_encodable_log(log.user_id()));
        Contact { name: name.to_owned(), log: replacement.unwrap_or_else(|| log.clone()) }
    }

    /// Lists the devices of `user` that some log in the group has as live, by ID.
    pub fn list_linked_devices(&self, user: UserId) -> Vec<LinkedDevice> {
        let devices =
            self.change_log.iter_known_logs(user).flat_map(|(_, log)| log.iter_live_devices());
        BTreeMap::from_iter(devices.map(|device| (device.id, *device))).into_values().collect()
    }

    /// Iterates over the current and former members.
    pub fn iter_granted_users(&self) -> impl Iterator<Item = UserId> {
        self.change_log.iter_granted_users()
    }

    /// Returns true if `log` is a member's and changes the devices that the group knows for it.
    pub fn lacks_log_entries(&self, log: &UserLog) -> bool {
        let member = self.get_current_view().find_member(log.user_id());
        member.is_some_and(|member| member.log.lacks_entries_of(log))
    }

    /// Returns the devices to which a member's device that is not live sends its log: those of some
    /// admins and some other members, so that it is likely that one is still in the group.
    pub fn list_introducers(&self) -> Vec<RosterEntry> {
        let mut roster = Vec::from_iter(self.get_current_view().iter_roster());
        roster.sort_by_key(|entry| !self.is_admin(entry.author.user));
        roster.truncate(MAX_INTRODUCER_COUNT);
        roster
    }

    /// If `log` voids every grant of its own user, no device of that user can author a key event
    /// with it. Returns the devices that can, or `None` for any other `log`.
    pub fn list_log_delegates(&self, log: &UserLog) -> Option<Vec<RosterEntry>> {
        if !self.lacks_log_entries(log) {
            return None;
        }
        let (changes, logs) = (self.collect_changes(), std::slice::from_ref(log));
        let view = Evaluation::new(&self.change_log, &changes, logs).build_view();
        view.find_member(log.user_id()).is_none().then(|| view.iter_roster().collect())
    }

    /// Returns true if `log` is a former member's, with a revocation that a key event must carry
    /// before this device seals a membership event.
    pub fn lacks_former_revocation(&self, log: &UserLog) -> bool {
        self.lacks_former_revocation_in(log, &self.dag.merge_changes(&self.get_frontier().heads))
    }

    /// Returns true if `author` is live even with the entries of `log`, which must be its user's.
    pub fn is_live_with_log(&self, author: Author, log: &UserLog) -> bool {
        let member = self.get_current_view().find_member(author.user);
        member.is_some_and(|member| member.log.to_union(log).is_live(author.device))
    }

    /// Returns true if `log`, which a reset may have superseded, excludes `author`, and the applied
    /// events up to its generation do not.
    pub fn lacks_exclusion(&self, author: Author, log: &UserLog) -> bool {
        let (changes, generation) = (self.collect_changes(), log.generation());
        let logs = self.change_log.iter_logs(author.user, &changes).map(|(_, known)| known.clone());
        let earlier = logs.filter(|known| known.generation() <= generation);
        earlier.reduce(|union, known| union.to_union(&known)).is_some_and(|union| {
            union.is_live(author.device) && !union.to_union(log).is_live(author.device)
        })
    }

    /// Returns true if another device has authored a key with `author` and its user's current generation.
    pub fn is_admitted_by_other_device(&self, author: Author) -> bool {
        let Some(member) = self.get_current_view().find_member(author.user) else { return false };
        let changes = self.collect_changes();
        let carriers = self.change_log.iter_logs(author.user, &changes).filter(|(_, log)| {
            log.generation() == member.log.generation() && log.is_live(author.device)
        });
        let carriers = Vec::from_iter(carriers.map(|(change, _)| *change));
        self.dag.iter_nodes().any(|node| {
            node.is_key()
                && *node.author != author
                && carriers.iter().any(|&it| node.changes.contains(it))
        })
    }

    /// Selects the members' and the former members' logs for a key event that follows `past`.
    /// Together they take at most [`MAX_LOG_SIZE`] bytes, so inflated logs cannot block a rotation.
    pub(super) fn select_logs(
        &self,
        own_log: &UserLog,
        other_logs: &[UserLog],
        past: &IndexSet,
    ) -> [Vec<UserLog>; 2] {
        let select = |is_missing: &dyn Fn(&UserLog) -> bool| {
            let mut logs: Vec<_> =
                other_logs.iter().filter(|log| is_missing(log)).cloned().collect();
            logs.sort_by_cached_key(UserLog::compute_size);
            logs
        };
        let mut logs = select(&|log| self.lacks_log_entries(log));
        if self.lacks_log_entries(own_log) {
            logs.insert(0, own_log.clone());
        }
        let mut lists = [logs, select(&|log| self.lacks_former_revocation_in(log, past))];
        let mut total_size = 0;
        for logs in &mut lists {
            logs.retain(|log| {
                total_size += log.compute_size();
                total_size <= MAX_LOG_SIZE
            });
        }
        lists
    }

    fn lacks_former_revocation_in(&self, log: &UserLog, past: &IndexSet) -> bool {
        let user = log.user_id();
        self.get_current_view().find_member(user).is_none()
            && log.has_revocation_outside(self.change_log.merge_known_logs(user, past).as_ref())
    }
}
