//! Times search, corrections, the record, preferences, announcements and forwarding.

use std::io;

use hoska_device::model::*;

use crate::Result;
use crate::fixture::{Fixture, build_message, seal_drafts};
use crate::timer::{RUN_COUNT, Timer};

const MESSAGE_PATH: &str = "POST /v1/groups/{group_id}/messages/{event_id}";

pub fn time_conversations(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, group_id) = (&fixture.device, fixture.group_id);
    timer.time("POST /v1/search (no result)", |_| {
        let mut query = SearchQuery { text: "willow".into(), ..SearchQuery::default() };
        while let cursor @ Some(_) = device.search_messages(&query, 50)?.next_cursor {
            query.cursor = cursor;
        }
        Ok(())
    })?;
    timer.time("hoska search", |_| fixture.run_command("search willow"))?;
    timer.time("GET /v1/groups/{group_id}/changes", |_| Ok(device.list_changes(group_id)?))?;
    timer.time("hoska group changes", |_| fixture.run_command("group changes Large"))?;
    timer.time_once("GET /v1/groups/{group_id}/log", || {
        Ok(io::copy(&mut device.export_log(group_id, LogOptions::default())?, &mut io::sink())?)
    })?;
    timer.time_once("hoska log", || fixture.run_command("log Large log.csv"))?;
    timer.time("POST /v1/groups/{group_id}/preferences", |index| {
        let change = PreferenceChange { is_pinned: Some(index % 2 == 0), is_muted: None };
        Ok(device.set_preferences(group_id, change)?)
    })?;
    for verb in ["pin", "unpin", "mute", "unmute"] {
        let command = format!("group {verb} Large");
        timer.time(&format!("hoska group {verb}"), |_| fixture.run_command(&command))?;
    }
    time_corrections(timer, fixture)?;
    time_announcements(timer, fixture)
}

fn time_corrections(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, group_id) = (&fixture.device, fixture.group_id);
    device.send_batch(group_id, vec![build_message(); 2 * RUN_COUNT])?;
    seal_drafts(device)?;
    let newest = device.list_messages(group_id, None, Order::Descending, 2 * RUN_COUNT)?.messages;
    let ids = Vec::from_iter(newest.iter().map(|message| message.event_id));
    let forward = Forward { group_id, idempotency_key: None, keep_metadata: false };
    timer.time(&format!("{MESSAGE_PATH}/forward"), |index| {
        Ok(device.forward_message(group_id, ids[index], &forward)?)
    })?;
    timer.time(&format!("{MESSAGE_PATH}/edit"), |index| {
        Ok(device.edit_message(group_id, ids[index], "edited".into())?)
    })?;
    timer.time(&format!("{MESSAGE_PATH}/retract"), |index| {
        Ok(device.retract_message(group_id, ids[index])?)
    })?;
    for (verb, suffix) in [("forward", " --to Large"), ("edit", " edited"), ("retract", "")] {
        timer.time(&format!("hoska {verb}"), |index| {
            fixture.run_command(&format!("{verb} Large {}{suffix}", ids[RUN_COUNT + index]))
        })?;
    }
    Ok(())
}

fn time_announcements(timer: &Timer, fixture: &Fixture) -> Result {
    let device = &fixture.device;
    let groups = device.list_groups()?.into_iter().filter(|it| it.is_member && !it.is_closed);
    let group_ids = Vec::from_iter(groups.map(|group| group.group_id));
    let name = format!("POST /v1/announcements ({} groups)", group_ids.len());
    let announcement =
        NewAnnouncement { text: "Evacuate".into(), group_ids, idempotency_key: None };
    let mut ids = Vec::new();
    timer.time(&name, |_| {
        ids.push(device.send_announcement(&announcement)?);
        Ok(())
    })?;
    timer.time("hoska announce", |_| fixture.run_command("announce Evacuate --to Large"))?;
    seal_drafts(device)?;
    timer.time("GET /v1/announcements", |_| Ok(device.list_announcements()?))?;
    timer.time("GET /v1/announcements/{announcement_id}", |index| {
        Ok(device.get_announcement(ids[index])?)
    })?;
    timer.time("hoska announcements", |_| fixture.run_command("announcements"))
}
