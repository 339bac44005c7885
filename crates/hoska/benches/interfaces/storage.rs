//! Times measuring and freeing storage. Each deletion but that of one file reads the whole store.

use hoska::api::files::FileParameters;
use hoska_device::model::*;

use crate::Result;
use crate::fixture::{Fixture, build_group, start_user};
use crate::timer::Timer;

pub fn time_storage(timer: &Timer, fixture: &Fixture) -> Result {
    let (device, sender) =
        (&fixture.device, start_user(&fixture.cluster, &fixture.get_path("file-sender"))?);
    let identity = device.get_identity()?;
    let contacts = Vec::from_iter(identity.contact);
    let group_id = sender.create_group(&build_group("Files", &contacts))?;
    let other_id = sender.create_group(&build_group("Other", &contacts))?;
    let parameters = FileParameters { name: "file".to_owned(), ..FileParameters::default() };
    let operation_id = sender.send_file(group_id, &parameters, &vec![0; MAX_ATTACHMENT_SIZE])?;
    device.import_events(sender.export_events(0)?.reader)?;
    let event_id = sender.get_operation(operation_id)?.event_id.ok_or("file is not sealed")?;
    for group_id in [group_id, other_id] {
        sender.remove_member(group_id, identity.user_id.ok_or("device is not linked")?, None)?;
    }
    device.import_events(sender.export_events(0)?.reader)?;

    timer.time_once("GET /v1/storage", || Ok(device.measure_storage()?))?;
    for (path, deletion) in [
        ("groups/{group_id}/messages/{event_id}/attachment", Deletion::File { group_id, event_id }),
        ("groups/{group_id}/files", Deletion::Files { group_id }),
        ("groups/{group_id}", Deletion::Conversation { group_id }),
        ("storage/carried", Deletion::Carried),
    ] {
        timer.time_once(&format!("DELETE /v1/{path}"), || {
            Ok(device.delete_content(deletion, true)?)
        })?;
    }
    for (command, arguments) in [
        ("show", ""),
        ("delete-files", " Other --force"),
        ("delete-conversation", " Other --force"),
        ("delete-carried", " --force"),
    ] {
        let run = || fixture.run_command(&format!("storage {command}{arguments}"));
        timer.time_once(&format!("hoska storage {command}"), run)?;
    }
    Ok(())
}
