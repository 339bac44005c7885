//! Link requests that name their user.

use hoska_device::model::UserId;
use hoska_device::{Engine, Error};
use hoska_group::LinkRequest;
use tempfile::TempDir;

use crate::support::{Peer, build_environment, build_network};

fn create_device_for_user(user: UserId) -> (Peer, String) {
    let (directory, environment) = (TempDir::new().unwrap(), build_environment("laptop"));
    let mut engine =
        Engine::create_unlinked_for_user(directory.path(), build_network(), user, environment)
            .unwrap();
    let request = engine.get_identity().unwrap().link_request.unwrap();
    (Peer { engine, directory }, request)
}

#[test]
fn request_is_refused_offline_by_every_user_but_the_one_that_it_names() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let (mut laptop, request) = create_device_for_user(alice.get_user_id());
    assert!(matches!(bob.link_device(&request), Err(Error::NotPermitted(_))));
    assert_eq!(bob.list_devices().unwrap().len(), 1);
    alice.link_device(&request).unwrap();
    laptop.pull(&mut alice);
    assert_eq!(laptop.get_user_id(), alice.get_user_id());
}

#[test]
fn device_rejects_the_link_of_a_user_who_has_removed_the_name_from_its_request() {
    let [mut alice, mut bob] = ["alice", "bob"].map(Peer::create_user);
    let (mut laptop, request) = create_device_for_user(alice.get_user_id());
    let unnamed_request = LinkRequest { user: None, ..request.parse().unwrap() };
    bob.link_device(&unnamed_request.to_string()).unwrap();
    laptop.pull(&mut bob);
    assert_eq!(laptop.get_identity().unwrap().user_id, None);
    alice.link_device(&request).unwrap();
    laptop.pull(&mut alice);
    assert_eq!(laptop.get_user_id(), alice.get_user_id());
}
