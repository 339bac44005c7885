//! A stale device acts concurrently with a succession, under which a user was added and one removed.

use super::lost_phones::check_is_excluded;
use super::*;

/// Carol has succeeded alice and bob, added erin and removed mallory. No laptop has seen any of it.
struct History {
    relay: Relay,
    group: GroupId,
    /// Those of alice, bob and carol.
    phones: [Peer; 3],
    laptops: [Peer; 3],
    dave: Peer,
    erin: Peer,
    mallory: Peer,
}

impl History {
    fn new(erins_role: Role) -> Self {
        let mut relay = Relay::default();
        let mut phones = ["alice", "bob", "carol"].map(Peer::create_user);
        let mut laptops = [0, 1, 2]
            .map(|index| link_device(&mut relay, &mut phones[index], &format!("laptop{index}")));
        let [mut dave, mut erin, mut mallory] = ["dave", "erin", "mallory"].map(Peer::create_user);
        let [alice, bob, carol] = &mut phones;
        let group = create_group(&mut relay, alice, &mut [carol, &mut mallory, &mut dave]);
        add_member(&mut relay, group, alice, bob, Role::Admin);
        relay.connect(&mut Vec::from_iter(&mut laptops));
        for admin in [alice, bob] {
            leave_group(admin, group);
            admin.export().into_iter().for_each(|envelope| relay.store(envelope));
        }
        relay.connect(&mut [carol]);
        add_member(&mut relay, group, carol, &mut erin, erins_role);
        carol.remove(group, &mut mallory);
        save_text(&mut relay, group, carol, "by carol");
        save_text(&mut relay, group, &mut erin, "by erin");
        Self { relay, group, phones, laptops, dave, erin, mallory }
    }

    fn revoke_phone(&mut self, index: usize) {
        self.laptops[index].revoke_device(self.phones[index].get_device_id()).unwrap();
    }

    /// Connects the laptop at `index` first, and then everyone but the phone at `index`.
    fn check_outcome(mut self, index: usize) {
        let (relay, group) = (&mut self.relay, self.group);
        relay.connect(&mut [&mut self.laptops[index]]);
        let phones = self.phones.iter_mut().enumerate().filter(|(other, _)| *other != index);
        let others = [&mut self.dave, &mut self.erin, &mut self.mallory];
        let peers = phones.map(|(_, phone)| phone).chain(&mut self.laptops).chain(others);
        relay.connect(&mut Vec::from_iter(peers));
        assert!(has_admin(&mut self.dave, group));
        assert_eq!(self.dave.get_late_texts(group), NO_TEXTS);
        assert_eq!(self.dave.get_texts(group), ["by carol", "by erin"]);
        check_is_excluded(relay, group, &mut self.dave, &mut self.mallory);
        relay.connect(&mut [&mut self.erin, &mut self.dave]);
        assert_eq!(get_membership(&mut self.erin, group), Membership::Member);
        assert!(has_text(&mut self.erin, group, "secret"));
    }
}

fn check_roles(index: usize, act: impl Fn(&mut History)) {
    for role in [Role::Member, Role::Admin] {
        let mut history = History::new(role);
        act(&mut history);
        history.check_outcome(index);
    }
}

#[test]
fn stale_laptop_of_the_creator_revokes_the_phone_that_has_left() {
    check_roles(0, |history| history.revoke_phone(0));
}

#[test]
fn stale_laptop_of_the_other_admin_revokes_the_phone_that_has_left() {
    check_roles(1, |history| history.revoke_phone(1));
}

#[test]
fn stale_laptop_of_the_successor_revokes_the_phone_that_has_succeeded() {
    check_roles(2, |history| history.revoke_phone(2));
}

#[test]
fn stale_laptop_of_the_successor_leaves() {
    check_roles(2, |history| leave_group(&mut history.laptops[2], history.group));
}

#[test]
fn stale_laptop_of_a_former_admin_removes_the_successor() {
    for index in [0, 1] {
        check_roles(index, |history| {
            history.laptops[index].remove(history.group, &mut history.phones[2]);
        });
    }
}

#[test]
fn stale_laptop_of_a_former_admin_promotes_the_removed_user() {
    for index in [0, 1] {
        check_roles(index, |history| {
            let user_id = history.mallory.get_user_id();
            history.laptops[index].set_role(history.group, user_id, Role::Admin).unwrap();
        });
    }
}

#[test]
fn stale_laptop_of_the_successor_exports_the_revocation_of_its_phone() {
    check_roles(2, |history| {
        history.revoke_phone(2);
        history.laptops[2].export();
    });
}

#[test]
fn user_that_a_disowned_resignation_drops_is_told_and_loses_nothing_when_readmitted() {
    let mut history = History::new(Role::Member);
    history.revoke_phone(0);
    let History { relay, group, laptops: [laptop, ..], dave, erin, .. } = &mut history;
    laptop.export();
    relay.connect(&mut [laptop, dave, erin]);
    assert_eq!(get_membership(erin, *group), Membership::Dropped);
    laptop.readmit_users(*group, &[erin.get_user_id()]).unwrap();
    history.check_outcome(0);
}
