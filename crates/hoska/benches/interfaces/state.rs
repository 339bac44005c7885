//! Times the routes and commands for read state, urgent marks, compositions and device names.

use hoska::api::compositions::{EditDestination, FileDescription};
use hoska::api::read_markers::ReadMarker;
use hoska_device::model::*;

use crate::Result;
use crate::fixture::{Fixture, build_group, build_message, start_user};
use crate::timer::{RUN_COUNT, Timer};

/// The large group's messages must still be unread.
pub fn time_state(timer: &Timer, fixture: &Fixture) -> Result {
    time_reading(timer, fixture)?;
    time_urgent_marks(timer, fixture)?;
    time_compositions(timer, fixture)?;
    let (device, device_id) = (&fixture.device, fixture.device.get_identity()?.device_id);
    timer.time("PUT /v1/devices/{device_id}/name", |index| {
        Ok(device.rename_device(device_id, index.to_string())?)
    })?;
    timer.time("hoska devices rename", |_| {
        fixture.run_command(&format!("devices rename {device_id} Laptop"))
    })
}

fn time_reading(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, group_id) = (&fixture.device, fixture.group_id);
    let newest = device.list_messages(group_id, None, Order::Descending, 20 * RUN_COUNT)?.messages;
    let ids = Vec::from_iter(newest.iter().map(|message| message.event_id));
    timer.time("GET /v1/groups/{group_id}/unread", |_| {
        Ok(device.count_unread(group_id, ids.first().copied())?)
    })?;
    timer.time("POST /v1/groups/{group_id}/read (20 messages)", |index| {
        let event_ids = ids.chunks(20).nth(index).map(<[_]>::to_vec);
        Ok(device
            .mark_selection_read(group_id, &ReadMarker { event_ids, ..ReadMarker::default() })?)
    })
}

fn time_urgent_marks(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, sender) =
        (&fixture.device, start_user(&fixture.cluster, &fixture.get_path("sender"))?);
    let contact = device.get_identity()?.contact;
    let group_id = sender.create_group(&build_group("Urgent", contact.as_slice()))?;
    sender.send_batch(group_id, vec![NewMessage { urgent: true, ..build_message() }; 100])?;
    device.import_events(sender.export_events(0)?.reader)?;
    let ids =
        Vec::from_iter(sender.list_all_messages(group_id)?.iter().map(|found| found.event_id));
    timer.time("GET /v1/groups/{group_id}/messages/{event_id}/receipts", |index| {
        Ok(sender.list_recipients(group_id, ids[index])?)
    })?;
    timer.time("GET /v1/urgent (100 marks)", |_| Ok(device.list_urgent_messages(None, 100)?))?;
    timer.time("hoska urgent", |_| fixture.run_command("urgent"))?;
    timer.time("hoska dismiss", |index| fixture.run_command(&format!("dismiss {}", ids[index])))?;
    timer.time("POST /v1/urgent/dismiss", |index| {
        Ok(device.dismiss_urgent_marks(vec![ids[RUN_COUNT + index]])?)
    })
}

fn time_compositions(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, group_id) = (&fixture.device, fixture.group_id);
    timer.time("PUT /v1/groups/{group_id}/composition", |index| {
        let fields = CompositionFields { text: index.to_string(), ..CompositionFields::default() };
        Ok(device.set_composition(group_id, &fields)?)
    })?;
    let (mut file_ids, mut operation_ids) = (Vec::new(), Vec::new());
    let description = FileDescription { name: "1-MiB".into(), ..FileDescription::default() };
    timer.time("POST /v1/groups/{group_id}/composition/files (1 MiB)", |_| {
        let file = device.add_composition_file(group_id, &description, &vec![0; 1 << 20])?;
        file_ids.push(file.file_id);
        Ok(())
    })?;
    timer
        .time("GET /v1/groups/{group_id}/composition", |_| Ok(device.get_composition(group_id)?))?;
    timer.time("GET /v1/groups/{group_id}/composition/files/{file_id}", |index| {
        Ok(device.read_composition_file(group_id, &file_ids[index])?)
    })?;
    timer.time("POST /v1/groups/{group_id}/composition/send", |index| {
        let file_ids = vec![file_ids[index].clone()];
        let request = CompositionSend { file_ids, ..CompositionSend::default() };
        operation_ids.extend(device.send_composition(group_id, &request)?);
        Ok(())
    })?;
    timer.time("GET /v1/operations/{operation_id}/attachment", |index| {
        Ok(device.read_operation_file(operation_ids[index])?)
    })?;
    timer.time("hoska recover-file", |index| {
        fixture.run_command(&format!("recover-file {} -", operation_ids[index]))
    })?;
    let mut files = Vec::new();
    timer.time("POST /v1/operations/{operation_id}/edit", |index| {
        let destination =
            EditDestination { group_id: None, composition_id: Some(index.to_string()) };
        files.extend(device.move_operation(operation_ids[index], &destination)?.files);
        Ok(())
    })?;
    // Each removal empties the oldest composition.
    timer.time("DELETE /v1/groups/{group_id}/composition/files/{file_id}", |index| {
        Ok(device.remove_composition_file(group_id, &files[index].file_id)?)
    })?;
    let operation_ids = device.send_batch(group_id, vec![build_message(); RUN_COUNT])?;
    timer.time("hoska cancel", |index| {
        fixture.run_command(&format!("cancel {}", operation_ids[index]))
    })
}
