//! Everything that a device shows, as JSON.

use hoska::client::Client;
use hoska::poll::wait_until;
use hoska_device::model::*;
use hoska_group::Contact;
use serde_json::{Value, json};

use crate::support::{DeviceExt, TIMEOUT};

/// Reads a device's whole store. Saved operations cannot be listed, so the caller names them all.
pub fn read_store(device: &Client, operation_ids: &[OperationId]) -> Value {
    let groups =
        device.list_groups().unwrap().into_iter().map(|GroupSummary { group_id, .. }| {
            json!({
                "details": device.get_group(group_id).unwrap(),
                "messages": device.list_all_messages(group_id).unwrap(),
                "unsaved": device.list_unsaved_operations(group_id).unwrap(),
            })
        });
    // The stored log has no sibling key, which a device appends when it shows its contact.
    let mut identity = device.get_identity().unwrap();
    identity.contact = identity.contact.map(|text| {
        let Contact { name, log } = text.parse().unwrap();
        Contact { name, log: log.without_sibling_keys() }.to_string()
    });
    let operations = operation_ids.iter().map(|&id| device.get_operation(id).unwrap());
    json!({
        "identity": identity,
        "devices": device.list_devices().unwrap(),
        "status": device.get_status().unwrap(),
        "groups": Vec::from_iter(groups),
        "operations": Vec::from_iter(operations),
        "missing": device.list_missing(MAX_PAGE_LENGTH).unwrap(),
        "feed": device.read_checked_feed(),
    })
}

/// Reads what a device shows of a group, without the fields that differ between devices.
pub fn read_conversation(device: &Client, group_id: GroupId) -> Value {
    let messages = device.list_all_messages(group_id).unwrap().into_iter();
    let messages = messages.map(|message| Message {
        sequence: 0,
        operation_id: None,
        acknowledged_by: Vec::new(),
        recipient_count: None,
        is_unread: false,
        has_urgent_mark: false,
        sealed_unsynced: false,
        ..message
    });
    let members = device.get_group(group_id).unwrap().members;
    json!({ "members": members, "messages": Vec::from_iter(messages) })
}

/// Returns the file of the group's first message that has one.
pub fn read_attachment(device: &Client, group_id: GroupId) -> Vec<u8> {
    let messages = device.list_all_messages(group_id).unwrap();
    let event_id = messages.iter().find(|message| message.attachment.is_some()).unwrap().event_id;
    let poll = || match device.read_attachment(group_id, event_id)? {
        AttachmentContent::Complete(bytes) => Ok(Some(bytes)),
        AttachmentContent::Partial { .. } => Ok(None),
    };
    wait_until("the attachment is complete", TIMEOUT, poll).unwrap()
}

/// Asserts equality, except that objects in `actual` may have fields that a later version added.
pub fn assert_includes(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, field) in fields {
                assert_includes(&actual[name], field, &format!("{path}.{name}"));
            }
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            for (index, (actual, expected)) in actual.iter().zip(expected).enumerate() {
                assert_includes(actual, expected, &format!("{path}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}
