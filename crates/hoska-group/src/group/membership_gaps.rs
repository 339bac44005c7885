//! The keys that members have missed while they were dropped.

use hoska_wire::{Epoch, EventId};

use super::Group;
use crate::amendment::Amendment;
use crate::identity::UserId;
use crate::membership::{Evaluation, GapStart, KeyView};

/// The keys that a member has missed by a void grant, removal or leave, or before the ratification of
/// its grant, and that no restoration covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MembershipGap {
    /// The member.
    pub user: UserId,
    /// The keys, each with its epoch. There may be no message under them.
    pub keys: Vec<(Epoch, EventId)>,
    /// The changes that have dropped the member.
    since: Vec<EventId>,
}

impl MembershipGap {
    pub(super) fn to_restoration(&self) -> Amendment {
        Amendment::Restore { user: self.user, since: self.since.clone() }
    }
}

impl Group {
    /// Lists the gaps that [`Self::readmit`] would restore, by user ID.
    pub fn list_membership_gaps(&self) -> &[MembershipGap] {
        self.membership_gaps.get_or_init(|| self.compute_membership_gaps())
    }

    /// Returns false if [`Self::list_membership_gaps`] is empty until the next change. It reads no key.
    pub fn may_have_membership_gaps(&self) -> bool {
        let changes = self.collect_changes();
        !self.list_gap_starts(&mut Evaluation::new(&self.change_log, &changes, &[])).is_empty()
    }

    /// Returns true if devices give `user` the secret of `key`.
    pub(super) fn may_get_secret(&self, user: UserId, key: &KeyView) -> bool {
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        key.has_member(user)
            || self.dag.find_key(key.id).is_some_and(|index| {
                evaluation.is_restored_independently(user, &self.dag[index].changes)
            })
    }

    /// Returns false if devices would not share every key that `restoration` by `admin` covers.
    pub(super) fn can_restore(&self, admin: UserId, restoration: &Amendment) -> bool {
        let Amendment::Restore { user, since } = restoration else { return true };
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        let keys = self.dag.iter_nodes().filter(|node| {
            node.is_key() && since.iter().any(|&start| self.follows(node.id, start))
        });
        let mut pasts = Vec::from_iter(keys.map(|node| &node.changes));
        pasts.dedup();
        pasts.into_iter().all(|past| {
            evaluation.can_restore(admin, past)
                || Evaluation::new(&self.change_log, past, &[]).is_member(*user)
        })
    }

    fn list_gap_starts(&self, evaluation: &mut Evaluation) -> Vec<GapStart> {
        let members = self.get_current_view().members.iter();
        members.filter_map(|member| evaluation.find_gap_start(member.user)).collect()
    }

    fn compute_membership_gaps(&self) -> Vec<MembershipGap> {
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        let starts = self.list_gap_starts(&mut evaluation);
        let mut gaps = Vec::from_iter(starts.iter().map(|start| MembershipGap {
            user: start.user,
            keys: Vec::new(),
            since: evaluation.list_start_ids(start),
        }));
        let keys = self.dag.iter_nodes().filter(|node| !starts.is_empty() && node.is_key());
        // Rotations with no change between them share one evaluation.
        for keys in Vec::from_iter(keys).chunk_by(|first, second| first.changes == second.changes) {
            let past = &keys[0].changes;
            let mut earlier = Evaluation::new(&self.change_log, past, &[]);
            for (start, gap) in starts.iter().zip(&mut gaps) {
                if start.may_contain(past)
                    && !earlier.is_member(start.user)
                    && !evaluation.is_restored_independently(start.user, past)
                {
                    gap.keys.extend(keys.iter().map(|key| (key.epoch, key.id)));
                }
            }
        }
        gaps.retain(|gap| !gap.keys.is_empty());
        gaps
    }
}
