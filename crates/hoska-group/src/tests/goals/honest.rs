//! An honest user, which authors on its frontier and withholds nothing.

use hoska_wire::EventId;

use super::history::*;
use crate::control::Operation;
use crate::*;

pub(super) struct HonestUser {
    user: &'static User,
    /// The index of the device that it uses now.
    device_index: usize,
    pub(super) log: UserLog,
}

impl HonestUser {
    /// If `has_stolen_device`, the user has linked device 0, whose secrets the coalition has.
    pub(super) fn new(user: &'static User, has_stolen_device: bool) -> Self {
        let device = &user.devices[COALITION_DEVICE_COUNT];
        let mut log = UserLog::create(&user.recovery_key, device.public_keys());
        if has_stolen_device {
            log.link_device(LogSigner::Device(device), user.devices[0].public_keys()).unwrap();
        }
        Self { user, device_index: COALITION_DEVICE_COUNT, log }
    }

    pub(super) fn local(&self) -> LocalDevice<'_> {
        LocalDevice { secrets: &self.user.devices[self.device_index], log: &self.log }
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
            self.log.revoke_with_cutoffs(signer, target.device, cutoffs).unwrap();
            history.logs[self.user.index].push(self.log.clone());
        }
        if history.honest.lacks_log_entries(&self.log) {
            self.rotate_key(history);
        }
    }

    /// Returns the key, or `None` if the user is no member.
    pub(super) fn rotate_key(&mut self, history: &mut History) -> Option<EventId> {
        self.rotate_with_logs(history, Vec::new())
    }

    pub(super) fn rotate_with_logs(
        &mut self,
        history: &mut History,
        mut logs: Vec<UserLog>,
    ) -> Option<EventId> {
        self.sync_log(history);
        let (group, author) = (&history.honest, self.local().to_author());
        logs.extend(group.lacks_log_entries(&self.log).then(|| self.log.clone()));
        let dependencies = group.list_frontier_heads();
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
        let removals = vec![Removal { user, last_seen: Vec::new() }];
        self.run_admin_operation(history, |authority| Operation::Remove { authority, removals });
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
