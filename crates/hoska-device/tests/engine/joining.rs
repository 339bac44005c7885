use hoska_device::sync::store::SyncStore;
use hoska_group::{
    Authored, Contact, ControlEvent, DeviceSecrets, Group, GroupInfo, LocalDevice, RecoveryKey,
    Removal, Role, UserLog, create_group,
};
use hoska_wire::Envelope;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::support::Peer;

/// A control history that one admin authors without a store.
struct History {
    group: Option<Group>,
    events: Vec<Envelope>,
}

impl History {
    fn get_group(&self) -> &Group {
        self.group.as_ref().unwrap()
    }

    fn extend(&mut self, authored: Authored) {
        let open_key = |envelope: &Envelope| {
            let (_, secret) = authored.secrets.iter().find(|(id, _)| *id == envelope.id()).unwrap();
            ControlEvent::open(envelope, &secret.derive_control_key()).unwrap()
        };
        for envelope in &authored.events {
            match (&mut self.group, envelope.header().key_id()) {
                (None, _) => {
                    let root_key = open_key(&authored.events[1]).held_keys()[0].1.clone();
                    let create = ControlEvent::open(envelope, &root_key).unwrap();
                    self.group = Some(Group::restore_create(&create).unwrap());
                }
                (Some(group), None) => group.restore(&open_key(envelope)).unwrap(),
                (Some(group), Some(key_id)) => {
                    let event =
                        ControlEvent::open(envelope, group.get_control_key(key_id).unwrap());
                    group.restore(&event.unwrap()).unwrap();
                }
            }
        }
        self.events.extend(authored.events);
    }
}

fn generate_user(rng: &mut StdRng) -> (DeviceSecrets, Contact) {
    let secrets = DeviceSecrets::generate(rng);
    let log = UserLog::create(&RecoveryKey::generate(rng), secrets.public_keys());
    (secrets, Contact { name: "member".to_owned(), log })
}

/// Each round grants and removes a member, and has twenty rotations in all.
fn join_after_history(round_count: usize, member_count: usize) {
    let rng = &mut StdRng::seed_from_u64(1);
    let (secrets, admin) = generate_user(rng);
    let local = LocalDevice { secrets: &secrets, log: &admin.log, defers_invitations: false };
    let members: Vec<_> = (2..member_count).map(|_| generate_user(rng).1).collect();
    let mut history = History { group: None, events: Vec::new() };
    history.extend(create_group(local, "admin", GroupInfo::default(), &members, rng).unwrap());
    for _ in 0..round_count {
        let visitor = generate_user(rng).1;
        let removal = Removal { user: visitor.log.user_id(), last_seen: Vec::new() };
        history.extend(history.get_group().grant(local, &[visitor], Role::Member, rng).unwrap());
        history.extend(history.get_group().remove(local, vec![removal], rng).unwrap());
        for _ in 0..18 {
            history.extend(history.get_group().rotate_key(local, Default::default(), rng).unwrap());
        }
    }
    let mut joiner = Peer::create_user("joiner");
    let contact = joiner.get_contact().parse().unwrap();
    history.extend(history.get_group().grant(local, &[contact], Role::Member, rng).unwrap());

    let group_id = history.get_group().id();
    let hint = joiner.get_device_id().derive_wrap_hint(group_id);
    let trim = |envelope: &Envelope| Envelope::parse(envelope.trim_wraps(hint)).unwrap();
    let events: Vec<_> = history.events.iter().map(trim).collect();
    assert_eq!(events.iter().flat_map(Envelope::iter_wraps).count(), 1);
    let start = std::time::Instant::now();
    events.chunks(1000).for_each(|page| joiner.deliver(page.to_vec()));
    let byte_count: usize = events.iter().map(|envelope| envelope.bytes().len()).sum();
    println!("joined with {} events of {byte_count} B in {:?}", events.len(), start.elapsed());

    let status = joiner.get_status().unwrap();
    assert_eq!((status.applied, status.held), (events.len() as u64, 0));
    assert_eq!(joiner.get_group(group_id).unwrap().members.len(), member_count);
    let interest = joiner.list_topics().unwrap().into_iter().find(|found| found.topic == group_id);
    let first_message_epoch = *interest.unwrap().message_epochs.unwrap().start();
    assert_eq!(first_message_epoch, events.last().unwrap().header().epoch);
}

#[test]
fn joiner_validates_the_history_from_one_wrap_and_asks_for_no_old_message() {
    join_after_history(10, 5);
}

#[test]
#[ignore = "authoring 10,000 rotations for 250 members takes minutes"]
fn joiner_validates_10_000_rotations_and_1000_membership_changes() {
    join_after_history(500, 250);
}
