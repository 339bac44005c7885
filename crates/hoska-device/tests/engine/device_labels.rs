use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::support::Peer;

fn list_names(peer: &mut Peer) -> Vec<String> {
    let devices = peer.list_devices().unwrap();
    assert!(devices.iter().all(|device| device.linked_at_ms.is_some()), "{devices:?}");
    let mut names = Vec::from_iter(devices.into_iter().filter_map(|device| device.name));
    names.sort();
    names
}

fn rename_self(peer: &mut Peer, name: &str) {
    let device_id = peer.get_device_id();
    peer.rename_device(device_id, name).unwrap();
}

#[test]
fn siblings_agree_on_names_and_dates_in_any_arrival_order() {
    for seed in 0..8 {
        let mut laptop = Peer::create_user("alice");
        let [mut phone, mut tablet] = ["phone", "tablet"].map(Peer::create_unlinked);
        rename_self(&mut laptop, "Laptop");
        rename_self(&mut phone, " Phone ");
        rename_self(&mut tablet, "localhost");
        for (device, name) in [(&mut phone, None), (&mut tablet, Some("Tablet"))] {
            let request = device.get_identity().unwrap().link_request.unwrap();
            laptop.link_named_device(&request, name).unwrap();
        }
        let (mut peers, rng) = ([laptop, phone, tablet], &mut StdRng::seed_from_u64(seed));
        for _ in 0..3 {
            let mut envelopes = peers.each_mut().map(Peer::export).concat();
            for peer in &mut peers {
                envelopes.shuffle(rng);
                envelopes.iter().for_each(|envelope| peer.deliver(vec![envelope.clone()]));
            }
        }
        for peer in &mut peers {
            assert_eq!(list_names(peer), ["Laptop", "Phone", "Tablet"], "seed {seed}");
        }
    }
}

#[test]
fn name_changes_neither_the_contact_nor_any_group() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    alice.create_group_with(&mut [&mut bob]);
    alice.link_sibling("phone");
    let count_group_events =
        |peer: &mut Peer| peer.count_feed_entries(|entry| entry.group_id.is_some());
    let expected = (alice.get_contact(), count_group_events(&mut alice));
    rename_self(&mut alice, "Laptop");
    assert_eq!((alice.get_contact(), count_group_events(&mut alice)), expected);
    assert!(alice.rename_device(bob.get_device_id(), "Foreign").is_err());
}

#[test]
fn revoked_device_cannot_rename_its_siblings() {
    let mut laptop = Peer::create_user("alice");
    rename_self(&mut laptop, "Laptop");
    let mut phone = laptop.link_sibling("phone");
    phone.pull(&mut laptop);
    laptop.revoke_device(phone.get_device_id()).unwrap();
    phone.rename_device(laptop.get_device_id(), "Stolen").unwrap();
    laptop.pull(&mut phone);
    assert_eq!(list_names(&mut laptop), ["Laptop"]);
    phone.pull(&mut laptop);
    assert!(phone.rename_device(laptop.get_device_id(), "Stolen").is_err());
}
