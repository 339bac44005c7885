//! The changes that a timeline shows.

use hoska_device::model::*;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::support::*;

/// Lists the changes and the texts of the messages in display order.
fn list_timeline(peer: &mut Peer, group: GroupId) -> Vec<String> {
    let changes = peer.list_changes(group).unwrap().into_iter().map(|change| {
        let mut names =
            Vec::from_iter(change.users.into_iter().map(|it| it.name).chain(change.name));
        names.sort();
        let suffix = if change.is_void { " void" } else { "" };
        (
            change.epoch,
            1,
            format!("{} {:?} {}{suffix}", change.actor.name, change.action, names.join("+")),
        )
    });
    let messages = peer.get_messages(group).into_iter().map(|it| (it.epoch, 0, it.text.unwrap()));
    let mut rows = Vec::from_iter(changes.chain(messages));
    rows.sort_by_key(|&(epoch, rank, _)| (epoch, rank));
    Vec::from_iter(rows.into_iter().map(|(.., text)| text))
}

#[test]
fn changes_are_between_the_messages_in_any_arrival_order() {
    let [mut ana, mut bao, mut cleo, mut dev] =
        ["ana", "bao", "cleo", "dev"].map(Peer::create_user);
    let group = ana.create_group_with(&mut [&mut bao, &mut cleo]);
    ana.send_text(group, "one");
    ana.rename_group(group, "Flood").unwrap();
    ana.send_text(group, "two");
    ana.set_role(group, bao.get_user_id(), Role::Admin).unwrap();
    ana.add_members(group, &[dev.get_contact()], Role::Member).unwrap();
    ana.send_text(group, "three");
    bao.pull(&mut ana);
    bao.remove(group, &mut dev);
    ana.pull(&mut bao);
    ana.set_role(group, bao.get_user_id(), Role::Member).unwrap();
    ana.send_text(group, "four");

    let expected = [
        "ana Create Water",
        "ana Add bao+cleo",
        "one",
        "ana Rename Flood",
        "two",
        "ana Promote bao",
        "ana Add dev",
        "three",
        "bao Remove dev",
        "ana Demote bao",
        "four",
    ];
    let mut events = ana.export();
    for seed in 0..8 {
        let mut reader = cleo.open_snapshot("reader");
        events.shuffle(&mut StdRng::seed_from_u64(seed));
        events.iter().for_each(|event| reader.deliver(vec![event.clone()]));
        assert_eq!(list_timeline(&mut reader, group), expected, "seed {seed}");
    }
    dev.pull(&mut ana);
    assert_eq!(list_timeline(&mut dev, group), expected[6..9]);
}

#[test]
fn change_of_a_removed_admin_is_shown_as_void() {
    let [mut ana, mut bao] = ["ana", "bao"].map(Peer::create_user);
    let group = ana.create_group_with(&mut [&mut bao]);
    ana.set_role(group, bao.get_user_id(), Role::Admin).unwrap();
    bao.pull(&mut ana);
    ana.remove(group, &mut bao);
    ana.finish_sync(group);
    bao.rename_group(group, "Mine").unwrap();
    ana.pull(&mut bao);
    assert!(list_timeline(&mut ana, group).contains(&"bao Rename Mine void".to_owned()));
}
