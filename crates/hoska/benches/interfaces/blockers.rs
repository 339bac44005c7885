//! Times the routes and commands that end a sealing blocker or a member's absence.

use std::time::Duration;

use hoska::poll::wait_until;
use hoska_device::model::*;

use crate::Result;
use crate::fixture::{
    Fixture, build_group, build_message, run_to_completion, seal_drafts, start_user,
};
use crate::timer::{RUN_COUNT, Timer};

const SYNC_TIMEOUT: Duration = Duration::from_secs(30);

pub fn time_blockers(timer: &Timer, fixture: &Fixture) -> Result {
    time_held_additions(timer, fixture)?;
    time_lookup_overrides(timer, fixture)?;
    time_key_dismissals(timer, fixture)?;
    time_absences(timer, fixture)
}

fn time_held_additions(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, group_id) = (&fixture.device, fixture.group_id);
    let settings = [UnsyncedSealing::Hold, UnsyncedSealing::Allow];
    timer.time("PUT /v1/groups/{group_id}/unsynced-sealing", |index| {
        Ok(device.set_unsynced_sealing(group_id, settings[index % 2])?)
    })?;
    // With `hold`, the offline device keeps each addition queued.
    device.set_unsynced_sealing(group_id, UnsyncedSealing::Hold)?;
    let (user_ids, contacts): (Vec<_>, _) =
        fixture.create_users(2 * RUN_COUNT)?.into_iter().unzip();
    device.add_members(group_id, contacts, Role::Member)?;
    timer.time("DELETE /v1/groups/{group_id}/queued-changes/{user_id}", |index| {
        Ok(device.cancel_addition(group_id, user_ids[index], false)?)
    })?;
    timer.time("hoska group cancel-addition", |index| {
        fixture.run_command(&format!("group cancel-addition Large {}", user_ids[RUN_COUNT + index]))
    })?;
    timer.time("hoska group set-unsynced-sealing", |index| {
        let setting = ["allow", "hold"][index % 2];
        fixture.run_command(&format!("group set-unsynced-sealing Large {setting}"))
    })?;
    Ok(device.set_unsynced_sealing(group_id, UnsyncedSealing::Allow)?)
}

fn time_lookup_overrides(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, group_id) = (&fixture.device, fixture.group_id);
    let (user_ids, contacts): (Vec<_>, _) = fixture.create_users(RUN_COUNT)?.into_iter().unzip();
    device.add_members(group_id, contacts, Role::Member)?;
    seal_drafts(device)?;
    timer.time("POST /v1/groups/{group_id}/override-lookups", |index| {
        Ok(device.override_lookups(group_id, vec![user_ids[index]])?)
    })?;
    // The command needs an `incomplete_lookup` blocker, which an offline device does not report.
    timer.time("hoska group override-lookups (refused without a blocker)", |_| {
        match fixture.run_command("group override-lookups Large") {
            Err(error) if error.to_string().contains("nothing waits for a lookup") => Ok(()),
            result => result,
        }
    })
}

fn time_key_dismissals(timer: &Timer, fixture: &Fixture) -> Result {
    let device = &fixture.device;
    let start_user = |name| start_user(&fixture.cluster, &fixture.get_path(name));
    let (creator, remover) = (start_user("key-creator")?, start_user("key-remover")?);
    let (user_ids, contacts): (Vec<_>, Vec<_>) = fixture.create_users(2)?.into_iter().unzip();
    let mut group_ids = Vec::new();
    for _ in 0..2 * RUN_COUNT {
        let group_id = creator.create_group(&build_group("Unopened", &contacts))?;
        let contact = Vec::from_iter(remover.get_identity()?.contact);
        creator.add_members(group_id, contact, Role::Admin)?;
        remover.import_events(creator.export_events(0)?.reader)?;
        remover.wait_for_membership(group_id, true, SYNC_TIMEOUT)?;
        // The second removal is under a key that the device never gets.
        for &user_id in &user_ids {
            remover.remove_member(group_id, user_id, None)?;
        }
        group_ids.push(group_id);
    }
    // The remover must not import these additions, or it would share its keys with the device.
    for &group_id in &group_ids {
        let contact = Vec::from_iter(device.get_identity()?.contact);
        creator.add_members(group_id, contact, Role::Admin)?;
    }
    for source in [creator, remover] {
        device.import_events(source.export_events(0)?.reader)?;
    }
    let get_keys = |&group_id| {
        Ok(wait_until("unopened_keys is not empty", SYNC_TIMEOUT, || {
            Ok(Some(device.get_group(group_id)?.unopened_keys).filter(|keys| !keys.is_empty()))
        })?)
    };
    let keys: Vec<_> = group_ids.iter().map(get_keys).collect::<Result<_>>()?;
    timer.time("POST /v1/groups/{group_id}/dismissed-keys", |index| {
        Ok(device.dismiss_keys(group_ids[index], keys[index].clone())?)
    })?;
    timer.time("hoska group dismiss-keys", |index| {
        let index = RUN_COUNT + index;
        let keys = Vec::from_iter(keys[index].iter().map(EventId::to_string)).join(" ");
        fixture.run_command(&format!("group dismiss-keys {} {keys}", group_ids[index]))
    })
}

/// An absence needs a sync, so these rows use a small store on a connected device.
fn time_absences(timer: &Timer, fixture: &Fixture) -> Result {
    let start_user = |name| start_user(&fixture.cluster, &fixture.get_path(name));
    let (mut creator, mut admin) = (start_user("absence-creator")?, start_user("absence-admin")?);
    let Identity { user_id: admin_id, contact: admin_contact, .. } = admin.get_identity()?;
    let admin_id = admin_id.ok_or(hoska_device::Error::NotLinked)?;
    let mut group_ids = Vec::new();
    for _ in 0..3 * RUN_COUNT {
        let group_id = creator.create_group(&build_group("Absence", &[]))?;
        creator.add_members(group_id, Vec::from_iter(admin_contact.clone()), Role::Admin)?;
        group_ids.push(group_id);
    }
    admin.import_events(creator.export_events(0)?.reader)?;
    for &group_id in &group_ids {
        creator.remove_member(group_id, admin_id, None)?;
        creator.send_message(group_id, &build_message())?;
    }
    seal_drafts(&creator)?;
    // The admin's additions are saved before its removal, so the added user misses one message.
    let (user_id, contact) = fixture.create_users(1)?.remove(0);
    admin.restart(false)?;
    for &group_id in &group_ids {
        admin.wait_for_membership(group_id, true, SYNC_TIMEOUT)?;
        admin.add_members(group_id, vec![contact.clone()], Role::Member)?;
    }
    for &group_id in &group_ids {
        wait_until("the addition is sealed", SYNC_TIMEOUT, || {
            let members = admin.get_group(group_id)?.members;
            Ok(members.iter().any(|member| member.user_id == user_id).then_some(()))
        })?;
    }
    admin.wait_for_status("all events are saved", SYNC_TIMEOUT, |status| status.unsaved == 0)?;
    creator.restart(false)?;
    for &group_id in &group_ids {
        wait_until("members_with_absence has the user", SYNC_TIMEOUT, || {
            Ok(creator.get_group(group_id)?.members_with_absence.contains(&user_id).then_some(()))
        })?;
    }

    timer.time("POST /v1/groups/{group_id}/restore (small store)", |index| {
        Ok(creator.restore_absent_users(group_ids[index])?)
    })?;
    timer.time("DELETE /v1/groups/{group_id}/absences/{user_id} (small store)", |index| {
        Ok(creator.dismiss_absence(group_ids[RUN_COUNT + index], user_id)?)
    })?;
    timer.time("hoska group restore (small store)", |index| {
        let arguments = format!("group restore {}", group_ids[2 * RUN_COUNT + index]);
        let mut command = fixture.build_command(&arguments);
        run_to_completion(command.env("HOSKA_DATA_DIR", &creator.data_directory))
    })
}
