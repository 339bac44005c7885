//! Times the routes and commands for names, roles, readmissions, closures and resets.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::time::Duration;

use hoska_device::model::*;
use hoska_device::transfer::{decode_line, encode_line};
use hoska_wire::Class;

use crate::Result;
use crate::fixture::{Fixture, build_group, run_to_completion, seal_drafts, start_user};
use crate::timer::{RUN_COUNT, Timer};

const CASCADE_TIMEOUT: Duration = Duration::from_secs(600);

pub fn time_administration(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, group_id) = (&fixture.device, fixture.group_id);
    let time_command = |command: &str, get_arguments: &dyn Fn(usize) -> String| {
        timer.time(&format!("hoska {command}"), |index| {
            fixture.run_command(&format!("{command} {}", get_arguments(index)))
        })
    };
    timer.time("PUT /v1/groups/{group_id}/name", |_| {
        Ok(device.rename_group(group_id, "Large".into())?)
    })?;
    time_command("group rename", &|_| "Large Large".into())?;

    let user_ids = drop_users(fixture, 2 * RUN_COUNT)?;
    timer.time("POST /v1/groups/{group_id}/readmit", |index| {
        Ok(device.readmit_users(group_id, vec![user_ids[index]])?)
    })?;
    time_command("group readmit", &|index| format!("Large {}", user_ids[RUN_COUNT + index]))?;
    timer.time("PUT /v1/groups/{group_id}/members/{user_id}/role", |index| {
        Ok(device.set_role(group_id, user_ids[index], Role::Admin)?)
    })?;
    time_command("group set-role", &|index| format!("Large {} member", user_ids[index]))?;

    let create_group = |_| Ok(device.create_group(&build_group("Closed", &[]))?);
    let group_ids: Vec<_> = (0..2 * RUN_COUNT).map(create_group).collect::<Result<_>>()?;
    timer.time("POST /v1/groups/{group_id}/close", |index| {
        Ok(device.close_group(group_ids[index])?)
    })?;
    time_command("group close", &|index| group_ids[RUN_COUNT + index].to_string())?;
    time_command("group create-successor", &|index| format!("small-{}", 50 + index))?;

    timer.time("POST /v1/devices/reset", |_| {
        Ok(device.reset_devices(fixture.recovery_key.clone(), Vec::new())?)
    })?;
    let key_file = fixture.get_path("recovery-key");
    fs::write(&key_file, &fixture.recovery_key)?;
    timer.time("hoska devices reset", |_| {
        run_to_completion(fixture.build_command("devices reset").stdin(File::open(&key_file)?))
    })
}

/// Lets an admin of the large group add `count` users after its removal, and returns them.
fn drop_users(fixture: &Fixture, count: usize) -> Result<Vec<UserId>> {
    let (device, group_id) = (&fixture.device, fixture.group_id);
    let admin = start_user(&fixture.cluster, &fixture.get_path("removed-admin"))?;
    let Identity { user_id, contact, .. } = admin.get_identity()?;
    seal_drafts(device)?;
    device.add_members(group_id, Vec::from_iter(contact), Role::Admin)?;
    // The admin needs only control events, which keeps its import small.
    let mut control_lines = Vec::new();
    for line in BufReader::new(device.export_events(0)?.reader).lines() {
        let envelope = decode_line(line?.as_bytes())?;
        if envelope.header().class == Class::Control {
            encode_line(&envelope, &mut control_lines);
        }
    }
    admin.import_events(&control_lines[..])?;
    admin.wait_for_membership(group_id, true, CASCADE_TIMEOUT)?;
    device.remove_member(group_id, user_id.ok_or(hoska_device::Error::NotLinked)?, None)?;
    let (user_ids, contacts) = fixture.create_users(count)?.into_iter().unzip();
    admin.add_members(group_id, contacts, Role::Member)?;
    device.import_events(admin.export_events(0)?.reader)?;
    Ok(user_ids)
}
