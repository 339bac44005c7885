//! Scenarios between named devices, with real cryptography and no I/O.

mod author_proofs;
mod confidentiality;
mod convergence;
mod device;
mod devices;
mod extensions;
mod forgery;
mod goals;
mod invitations;
mod keys;
mod late_messages;
mod membership;
mod messages;
mod notices;
mod reference;
mod send_rule;
mod successions;
mod user_log;
mod vectors;
mod void_grants;

use self::device::Device;
use crate::{AuthorError, Rejection, Role};

/// Returns one device for each name, in a group that the first has created and all have applied.
fn create_members<const N: usize>(names: [&str; N]) -> [Device; N] {
    let mut devices = names.map(Device::new);
    let (creator, others) = devices.split_first_mut().unwrap();
    creator.create_group(&others.iter().collect::<Vec<_>>());
    others.iter_mut().for_each(|device| device.pull(creator));
    devices
}

/// Makes `target` an admin and lets it know.
fn promote(admin: &mut Device, target: &mut Device) {
    admin.grant(target, Role::Admin).unwrap();
    target.pull(admin);
}

fn get_seed_count(default_count: usize) -> usize {
    std::env::var("HOSKA_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, AuthorError>, expected: Rejection) {
    assert_eq!(result.unwrap_err(), AuthorError::Invalid(expected));
}
