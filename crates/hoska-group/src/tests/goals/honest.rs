//! An honest user, which authors on its frontier and withholds nothing.

use hoska_wire::EventId;

use rand::RngExt;

use super::history::*;
use crate::amendment::Amendment;
use crate::control::Operation;
use crate::*;

pub(super) struct HonestUser {
    user: &'static User,
    /// The index of the device that it uses now.
    device_index: usize,
    pub(super) log: UserLog,
    /// Whether it authors open exclusions, or the final ones of format version 1.
    is_open: bool,
}

impl HonestUser {
    /// If `has_stolen_device`, the user has linked device 0, whose secrets the coalition has.
    pub(super) fn new(user: &'static User, has_stolen_device: bool, is_open: bool) -> Self {
        let device = &user.devices[COALITION_DEVICE_COUNT];
        let mut log = UserLog::create(&user.recovery_key, device.public_keys());
        if has_stolen_device {
            log.link_device(LogSigner::Device(device), user.devices[0].public_keys()).unwrap();
        }
        Self { user, device_index: COALITION_DEVICE_COUNT, log, is_open }
    }

    pub(super) fn local(&self) -> LocalDevice<'_> {
        LocalDevice {
            secrets: &self.user.devices[self.device_index],
            log: &self.log,
            defers_invitations: false,
        }
    }

    /// Switches to a new device, which the recovery key links to the current log.
    pub(super) fn recover_device(&mut self, history: &mut History) {
        self.device_index += 1;
        let keys = self.local().secrets.public_keys();
        self.log.link_device(LogSigner::Recovery(&self.user.recovery_key), keys).unwrap();
        history.logs[self.user.index].push(self.log.clone());
    }

    /// Revokes the coalition's devices that are live in the user's log, and tells the group.
    pub(super) fn revoke_unknown_devices(&mut self, history: &mut History) {
        self.sync_log(history);
        while let Some(target) = self.find_unknown_device() {
            let cutoffs = vec![history.honest.build_cutoff(target, Vec::new())];
            let signer = LogSigner::Device(&self.user.devices[self.device_index]);
            let kept = vec![self.local().secrets.public_keys()];
            match self.is_open.then(|| history.rng.random_bool(0.3)) {
                None => self.log.revoke_with_cutoffs(signer, target.device, cutoffs),
                Some(false) => self.log.revoke_device(signer, target.device),
                Some(true) => self.log.reset(&self.user.recovery_key, kept, 0),
            }
            .unwrap();
            history.logs[self.user.index].push(self.log.clone());
        }
        if history.honest.lacks_log_entries(&self.log) {
            self.rotate_key(history);
        }
    }

    /// Returns the key, or `None` if the user is no member.
    pub(super) fn rotate_key(&mut self, history: &mut History) -> Option<EventId> {
        self.rotate_with_logs(history, Vec::new(), &[])
    }

    pub(super) fn rotate_with_logs(
        &mut self,
        history: &mut History,
        mut logs: Vec<UserLog>,
        required: &[EventId],
    ) -> Option<EventId> {
        self.sync_log(history);
        let (group, author) = (&history.honest, self.local().to_author());
        logs.extend(group.lacks_log_entries(&self.log).then(|| self.log.clone()));
        let dependencies = group.list_key_dependencies(required);
        let view = group.evaluate_past(&dependencies, &logs);
        view.find_index(author)?;
        let key_id = history.append_key(author, dependencies, logs, view);
        history.release_event(key_id);
        Some(key_id)
    }

    pub(super) fn grant_user(&mut self, history: &mut History, log: &UserLog, role: Role) {
        let grants = vec![(to_contact(log), role)];
        self.run_admin_operation(history, |authority| Operation::Grant { authority, grants });
    }

    pub(super) fn remove_user(&mut self, history: &mut History, user: UserId) {
        if self.is_open {
            let Some(key_id) = self.rotate_key(history) else { return };
            return self.amend(history, key_id, &[Amendment::Remove { user }]);
        }
        let removals = vec![Removal { user, last_seen: Vec::new() }];
        self.run_admin_operation(history, |authority| Operation::Remove { authority, removals });
    }

    /// Makes the decisions of a synced device, and returns whether there were any.
    pub(super) fn decide(&mut self, history: &mut History) -> bool {
        self.ratify_and_cut_off(history) || self.repeat_exclusions(history)
    }

    fn repeat_exclusions(&mut self, history: &mut History) -> bool {
        let items = history.honest.list_repeated_exclusions(self.user.id);
        let key_id = if items.is_empty() { None } else { self.rotate_key(history) };
        key_id.inspect(|&key_id| self.amend(history, key_id, &items)).is_some()
    }

    fn ratify_and_cut_off(&mut self, history: &mut History) -> bool {
        self.sync_log(history);
        let (group, progress) = (&history.honest, SyncProgress::Messages);
        let decisions = group.list_decisions(self.user.id, progress, &[]);
        let decisions =
            Vec::from_iter(decisions.into_iter().map(|decision| (decision, Vec::new())));
        if decisions.is_empty() || !group.is_live(self.local().to_author()) {
            return false;
        }
        let plan = group.plan_ratification(&decisions, &[]);
        let Some(key_id) = self.rotate_with_logs(history, Vec::new(), &plan.required) else {
            return false;
        };
        let items = history.honest.list_decision_items(&[], &plan, decisions, progress, key_id);
        self.amend(history, key_id, &items);
        for (contact, role) in history.honest.list_regrants(&plan) {
            self.grant_user(history, &contact.log, role);
        }
        true
    }

    fn amend(&self, history: &mut History, key_id: EventId, items: &[Amendment]) {
        let entry = history.key_views[&key_id].find_entry(self.local().to_author()).unwrap();
        if let Ok(id) = history.try_append_amendment(entry, key_id, items) {
            history.release_event(id);
        }
    }

    /// Does nothing but rotate unless the user is an admin.
    fn run_admin_operation(
        &mut self,
        history: &mut History,
        build_operation: impl FnOnce(EventId) -> Operation,
    ) {
        let Some(key_id) = self.rotate_key(history) else { return };
        let member = history.key_views[&key_id].find_member(self.user.id).unwrap();
        if member.role == Role::Admin {
            let operation = build_operation(member.grant);
            let id = history.append_membership(self.local().to_author(), key_id, operation);
            history.release_event(id);
        }
    }

    fn find_unknown_device(&self) -> Option<Author> {
        let to_author = |device: &LinkedDevice| Author { user: self.user.id, device: device.id };
        self.log.iter_live_devices().map(to_author).find(|&author| is_coalition_device(author))
    }

    /// Merges the group's log of this user, and recovers if a stolen device has revoked this one.
    pub(super) fn sync_log(&mut self, history: &mut History) {
        if let Some(log) = history.honest.get_user_log(self.user.id) {
            self.log.merge(&log).unwrap();
        }
        if !self.log.is_live(self.local().secrets.id()) {
            self.recover_device(history);
        }
    }
}
