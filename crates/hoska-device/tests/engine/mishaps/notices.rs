//! Users and devices are told when they are no longer live.

use super::*;

#[test]
fn dropped_user_is_told_by_the_file_that_also_has_its_invitation() {
    let [mut phone, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
    let group = phone.create_group_with(&mut [&mut bob]);
    let mut laptop = phone.link_sibling("laptop");
    laptop.pull(&mut phone);
    phone.add_members(group, &[carol.get_contact()], Role::Member).unwrap();
    bob.pull(&mut phone);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    bob.pull(&mut laptop);
    carol.import(bob.export()).unwrap();
    carol.finish_work();
    assert_eq!(get_membership(&mut carol, group), Membership::Dropped);
    assert_eq!(carol.get_group(group).unwrap().blocked_by, [bob.get_user_id()]);
}
