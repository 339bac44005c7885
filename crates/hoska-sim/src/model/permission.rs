//! Whether the author of a control event had the right to make it.

use super::body::{Amendment, Operation};
use super::membership::Grant;
use super::{History, Id, View};

impl History {
    /// Returns whether `user` can remove `target` in `view`, as an admin or as the successor.
    pub fn can_remove(&self, view: &View, user: Id, target: Id) -> bool {
        let [rank, target_rank] = [user, target].map(|user| {
            let grants = view.iter_grants(user);
            let live =
                grants.filter(|(id, it)| view.is_grant_live(user, *id) && it.has_admin_role());
            live.map(|(id, grant)| (self.get_rank(id), grant.index)).min()
        });
        rank.is_some_and(|rank| target_rank.is_none_or(|other| rank < other))
            || self.is_successor(view, user)
    }

    fn is_successor(&self, view: &View, user: Id) -> bool {
        let live = view.grants.iter().filter(|((user, id), _)| view.is_grant_live(*user, *id));
        let senior = live.min_by_key(|((_, id), grant)| (self.get_rank(*id), grant.index));
        view.admins.is_empty() && !view.is_closed && senior.is_some_and(|((it, _), _)| *it == user)
    }

    /// Returns whether the control event `id` is valid in the view in which it is judged.
    pub fn is_authorized(&self, id: Id) -> bool {
        let (Some(event), control) = (self.find_event(id), self.get_control(id)) else {
            return false;
        };
        let (view, author) = (self.get_view(event.key.unwrap_or(id)), control.author.user);
        let is_in_roster = view.roster.contains(&control.author);
        let Some(authority) = control.get_authority() else { return is_in_roster };
        if !is_in_roster || !view.is_grant_live(author, authority) {
            return false;
        }
        let own_grant = &view.grants[&(author, authority)];
        let is_admin = own_grant.has_admin_role();
        let is_junior = |(id, grant): (Id, &Grant)| {
            !grant.has_admin_role()
                || (self.get_rank(id), grant.index) > (self.get_rank(authority), own_grant.index)
        };
        let iter_unended =
            |user| view.iter_grants(user).filter(|(_, grant)| grant.removals.is_empty());
        let has_only_junior_live_grants = |user| {
            iter_unended(user).filter(|(id, _)| !view.void_events.contains(id)).all(is_junior)
        };
        let is_direct = matches!(
            self.get_control(event.topic).operation,
            Operation::Create { is_direct: true, .. }
        );
        let is_valid_item = |item: &Amendment| match *item {
            Amendment::Remove { user } => {
                is_admin
                    && !is_direct
                    && iter_unended(user).next().is_some()
                    && iter_unended(user).all(is_junior)
            }
            Amendment::Leave { .. } | Amendment::CutoffTime { .. } => true,
            Amendment::Demote { user } => {
                is_admin
                    && !is_direct
                    && (user == author
                        || (view.admins.contains(&user) && has_only_junior_live_grants(user)))
            }
            Amendment::Cutoff { user, .. } if user == author => true,
            Amendment::Ratify { user, .. }
            | Amendment::RatifyMessages { user }
            | Amendment::Restore { user, .. }
            | Amendment::Cutoff { user, .. } => is_admin && view.logs.contains_key(&user),
            // Another's are valid and ignored, but no honest device authors one.
            Amendment::Rename { .. } => is_admin,
            Amendment::DismissKeys { ref keys } => is_admin && !keys.is_empty(),
            Amendment::SetUnsyncedSealing { .. } => is_admin,
            Amendment::Close => is_admin && !is_direct,
            Amendment::Succeed { .. } => !is_direct && self.is_successor(&view, author),
        };
        match &control.operation {
            Operation::Amend { items, .. } => items.iter().all(is_valid_item),
            Operation::Remove { removals, .. } => {
                let is_removable =
                    |user| view.members.contains(&user) && has_only_junior_live_grants(user);
                is_admin && !is_direct && removals.iter().all(|(user, _)| is_removable(*user))
            }
            Operation::Leave { .. } => true,
            _ => is_admin,
        }
    }
}
