//! What users expect after stale devices, restores and concurrent admins, whatever the rules are.

mod admins;
mod announcements;
mod author_proofs;
mod batches;
mod concurrent_joiners;
mod conflicts;
mod decisions;
mod expired_messages;
mod floods;
mod incomplete_cutoffs;
mod invitations;
mod late_uploads;
mod log_limits;
mod lost_phones;
mod membership_gaps;
mod notices;
mod open_grant_bugs;
mod open_standing;
mod overlapping_calls;
mod queued_changes;
mod queued_grants;
mod queued_renames;
mod random_devices;
mod random_histories;
mod ratified_grants;
mod reactivated_devices;
mod recoveries;
mod relay;
mod replaced_devices;
mod reset_secrets;
mod returning_creators;
mod short_connections;
mod stale_admissions;
mod stale_decisions;
mod stale_successions;
mod successions;
mod unconfirmed_grants;
mod unknown_groups;
mod unopened_keys;
mod wrong_clocks;

use hoska_device::model::*;

use self::relay::Relay;
use crate::support::{Peer, build_message};

const NO_TEXTS: [&str; 0] = [];

fn create_group(relay: &mut Relay, creator: &mut Peer, members: &mut [&mut Peer]) -> GroupId {
    let contacts = members.iter_mut().map(|member| member.get_contact()).collect();
    let group = NewGroup { name: "Water".to_owned(), contacts, ..NewGroup::default() };
    let group_id = creator.create_group(&group).unwrap();
    relay.connect(&mut [creator]);
    relay.connect(members);
    group_id
}

fn link_device(relay: &mut Relay, peer: &mut Peer, name: &str) -> Peer {
    let mut sibling = peer.link_sibling(name);
    relay.connect(&mut [peer, &mut sibling]);
    sibling
}

fn add_member(relay: &mut Relay, group: GroupId, admin: &mut Peer, user: &mut Peer, role: Role) {
    admin.add_members(group, &[user.get_contact()], role).unwrap();
    relay.connect(&mut [admin, user]);
}

/// An addition of a dropped user that would not restore its membership gap is refused until it is
/// removed.
fn add_dropped_user(relay: &mut Relay, group: GroupId, admin: &mut Peer, user: &mut Peer) {
    assert!(admin.add_members(group, &[user.get_contact()], Role::Member).is_err());
    admin.remove(group, user);
    add_member(relay, group, admin, user, Role::Member);
}

fn save_text(relay: &mut Relay, group: GroupId, sender: &mut Peer, text: &str) {
    sender.queue_draft(group, build_message(text));
    relay.connect(&mut [sender]);
}

/// Saves the export of `peer`, as another device that imports it would.
fn forward_export(relay: &mut Relay, peer: &mut Peer) {
    peer.export().into_iter().for_each(|envelope| relay.store(envelope));
}

fn leave_group(peer: &mut Peer, group: GroupId) {
    let user_id = peer.get_user_id();
    peer.remove_member(group, user_id, None).unwrap();
}

fn get_membership(peer: &mut Peer, group: GroupId) -> Membership {
    peer.get_group_summary(group).unwrap().membership
}

fn has_admin(peer: &mut Peer, group: GroupId) -> bool {
    peer.get_group(group).unwrap().members.iter().any(|member| member.role == Role::Admin)
}

fn list_admin_names(peer: &mut Peer, group: GroupId) -> Vec<String> {
    let members = peer.get_group(group).unwrap().members.into_iter();
    let mut names = Vec::from_iter(members.filter(|it| it.role == Role::Admin).map(|it| it.name));
    names.sort();
    names
}

fn has_text(peer: &mut Peer, group: GroupId, text: &str) -> bool {
    peer.get_texts(group).iter().any(|other| other == text)
}
