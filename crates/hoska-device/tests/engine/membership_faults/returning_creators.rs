//! A removed creator returns by revoking the device on which she had stepped down. Nobody seals for her.

use super::*;

struct Scene {
    relay: Relay,
    group: GroupId,
    /// The creator's device, which has missed her demotion and her removal.
    laptop: Peer,
    phone: Peer,
    /// The admin who has removed her.
    bob: Peer,
    /// A member who has been offline since before the demotion.
    carol: Peer,
}

impl Scene {
    fn remove_creator() -> Self {
        let mut relay = Relay::default();
        let [mut laptop, mut bob, mut carol] = ["alice", "bob", "carol"].map(Peer::create_user);
        let group = create_group(&mut relay, &mut laptop, &mut [&mut carol]);
        let mut phone = link_device(&mut relay, &mut laptop, "phone");
        add_member(&mut relay, group, &mut laptop, &mut bob, Role::Admin);
        relay.connect(&mut [&mut phone, &mut carol]);
        phone.set_role(group, laptop.get_user_id(), Role::Member).unwrap();
        relay.connect(&mut [&mut phone, &mut bob]);
        bob.remove(group, &mut laptop);
        save_text(&mut relay, group, &mut bob, "during");
        Self { relay, group, laptop, phone, bob, carol }
    }

    fn return_creator(&mut self) {
        self.laptop.revoke_device(self.phone.get_device_id()).unwrap();
        forward_export(&mut self.relay, &mut self.laptop);
    }

    fn connect_all(&mut self) {
        self.relay.connect(&mut [&mut self.bob, &mut self.carol, &mut self.laptop]);
    }

    /// Checks that new drafts of bob and carol stay queued, also at an export, and name the creator.
    fn check_is_blocked(&mut self) {
        let creator = self.laptop.get_user_id();
        for sender in [&mut self.bob, &mut self.carol] {
            let id = sender.queue_draft(self.group, build_message("secret"));
            self.relay.connect(&mut [sender]);
            self.laptop.pull(sender);
            let blocker = sender.get_operation(id).unwrap().blocker.unwrap();
            assert_eq!((blocker.kind, blocker.user_ids), (REVERTED, vec![creator]));
            assert_eq!(blocker.device_ids, [self.laptop.get_device_id()]);
        }
        assert_eq!(self.laptop.get_texts(self.group), NO_TEXTS);
    }
}

const REVERTED: BlockerKind = BlockerKind::RevertedExclusion;

#[test]
fn neither_the_remover_nor_a_member_who_was_offline_seals_for_the_creator() {
    let mut scene = Scene::remove_creator();
    scene.return_creator();
    scene.check_is_blocked();
    scene.connect_all();
    assert_eq!(list_admin_names(&mut scene.carol, scene.group), ["alice", "bob"]);
    let summary = scene.laptop.get_group_summary(scene.group).unwrap();
    assert_eq!(summary.sealing_blocker.unwrap().kind, REVERTED);
    scene.bob = scene.bob.restart("bob again");
    scene.check_is_blocked();
}

#[test]
fn admin_whom_the_creator_adds_cannot_end_the_blocker() {
    let (mut scene, mut puppet) = (Scene::remove_creator(), Peer::create_user("puppet"));
    let (group, creator) = (scene.group, scene.laptop.get_contact());
    // Her device does not know of the removal yet, like one that ignores it.
    scene.laptop.add_members(group, &[puppet.get_contact()], Role::Admin).unwrap();
    scene.return_creator();
    puppet.pull(&mut scene.laptop);
    puppet.add_members(group, std::slice::from_ref(&creator), Role::Admin).unwrap();
    forward_export(&mut scene.relay, &mut puppet);
    scene.connect_all();
    scene.relay.connect(&mut [&mut puppet, &mut scene.bob]);
    assert!(puppet.readmit_users(group, &[scene.laptop.get_user_id()]).is_err());
    scene.check_is_blocked();
}

#[test]
fn creator_cannot_grant_herself() {
    let mut scene = Scene::remove_creator();
    let (group, creator) = (scene.group, scene.laptop.get_contact());
    scene.laptop.add_members(group, std::slice::from_ref(&creator), Role::Admin).unwrap();
    scene.return_creator();
    scene.connect_all();
    assert!(scene.laptop.add_members(group, &[creator], Role::Admin).is_err());
    scene.check_is_blocked();
}

#[test]
fn creator_who_also_demotes_her_remover_reads_nothing_new() {
    let mut scene = Scene::remove_creator();
    scene.laptop.set_role(scene.group, scene.bob.get_user_id(), Role::Member).unwrap();
    scene.return_creator();
    scene.check_is_blocked();
    scene.connect_all();
    scene.check_is_blocked();
}

#[test]
fn remover_stays_blocked_although_the_creator_rejects_the_removal() {
    let mut scene = Scene::remove_creator();
    scene.laptop.set_role(scene.group, scene.bob.get_user_id(), Role::Member).unwrap();
    scene.laptop.revoke_device(scene.phone.get_device_id()).unwrap();
    // She decides as if relays had nothing of the others.
    scene.laptop.finish_sync(scene.group);
    forward_export(&mut scene.relay, &mut scene.laptop);
    save_text(&mut scene.relay, scene.group, &mut scene.bob, "secret");
    assert_eq!(scene.bob.find_sealing_blocker(scene.group).unwrap().unwrap().kind, REVERTED);
    scene.laptop.pull(&mut scene.bob);
    assert_eq!(scene.laptop.get_texts(scene.group), NO_TEXTS);
}

#[test]
fn readmission_releases_the_drafts_but_not_the_messages_before_the_return() {
    let mut scene = Scene::remove_creator();
    scene.return_creator();
    scene.check_is_blocked();
    let dave = Peer::create_user("dave").get_contact();
    assert!(scene.bob.add_members(scene.group, &[dave], Role::Member).is_err());
    scene.bob.readmit_users(scene.group, &[scene.laptop.get_user_id()]).unwrap();
    scene.connect_all();
    assert_eq!(scene.laptop.get_texts(scene.group), ["secret", "secret"]);
    assert_eq!(scene.carol.find_sealing_blocker(scene.group).unwrap(), None);
}

#[test]
fn leave_of_the_creator_releases_the_drafts_for_the_others() {
    let mut scene = Scene::remove_creator();
    scene.return_creator();
    scene.check_is_blocked();
    scene.connect_all();
    scene.laptop.queue_draft(scene.group, build_message("blocked too"));
    leave_group(&mut scene.laptop, scene.group);
    scene.connect_all();
    assert_eq!(scene.carol.get_texts(scene.group), ["during", "secret", "secret"]);
    scene.laptop.pull(&mut scene.carol);
    assert_eq!(scene.laptop.get_texts(scene.group), NO_TEXTS);
}

#[test]
fn new_sibling_of_another_member_gets_the_history_during_the_block() {
    let mut scene = Scene::remove_creator();
    scene.return_creator();
    scene.connect_all();
    let mut tablet = link_device(&mut scene.relay, &mut scene.carol, "tablet");
    assert_eq!(tablet.get_texts(scene.group), ["during"]);
    assert_eq!(tablet.find_sealing_blocker(scene.group).unwrap().unwrap().kind, REVERTED);
}

#[test]
fn removal_that_a_revoked_phone_backdates_after_the_decision_blocks_nobody() {
    let relay = &mut Relay::default();
    let [mut laptop, mut bob, mut carol, mut accomplice] =
        ["alice", "bob", "carol", "accomplice"].map(Peer::create_user);
    let group = create_group(relay, &mut laptop, &mut [&mut bob, &mut carol]);
    let mut phone = link_device(relay, &mut laptop, "phone");
    laptop.revoke_device(phone.get_device_id()).unwrap();
    relay.connect(&mut [&mut laptop, &mut bob]);

    phone.add_members(group, &[accomplice.get_contact()], Role::Admin).unwrap();
    phone.set_role(group, laptop.get_user_id(), Role::Member).unwrap();
    accomplice.pull(&mut phone);
    accomplice.remove(group, &mut laptop);
    forward_export(relay, &mut accomplice);
    // Carol gets the revocation and the removal together.
    save_text(relay, group, &mut carol, "from carol");
    save_text(relay, group, &mut bob, "from bob");
    relay.connect(&mut [&mut laptop]);
    assert_eq!(laptop.get_texts(group), ["from carol", "from bob"]);
}
