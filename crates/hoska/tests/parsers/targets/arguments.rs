//! The parsers of command-line values and of the API's cursor.

use std::cell::RefCell;

use hoska::arguments::{parse_location, parse_name, parse_peer_address, parse_relay_spec};
use hoska_device::model::{MessagePage, Order};
use hoska_device::{Error, ErrorCategory};

use super::endpoints::Store;

pub(super) fn list_arguments() -> Vec<Vec<u8>> {
    let relay = "relay.example:7400,zone=North,listen=[::]:7400,metrics=127.0.0.1:7401";
    ["-19.8333, 34.85", "[2001:db8::1]:7400", relay].map(Vec::from).into()
}

pub(super) fn parse_argument(input: &[u8]) -> Option<()> {
    let text = parse_name(str::from_utf8(input).ok()?).ok()?;
    let relay = parse_relay_spec(&text);
    if let Ok(address) = parse_peer_address(&text) {
        assert_eq!(relay.as_ref().unwrap().address, address, "an address has no separator");
    }
    (relay.is_ok() | parse_location(&text).is_ok()).then_some(())
}

fn list_messages(cursor: Option<&str>, order: Order, limit: usize) -> Result<MessagePage, Error> {
    thread_local!(static STORE: RefCell<Store> = Store::create_sender().into());
    STORE.with_borrow_mut(|Store { engine, .. }| {
        let group_id = engine.list_groups()?[0].group_id;
        engine.list_messages(group_id, cursor, order, limit)
    })
}

pub(super) fn list_cursors() -> Vec<Vec<u8>> {
    vec![list_messages(None, Order::Ascending, 1).unwrap().next_cursor.unwrap().into()]
}

/// A cursor must split the three messages into those before and after it, except one that it names.
pub(super) fn parse_cursor(input: &[u8]) -> Option<()> {
    let cursor = str::from_utf8(input).ok()?;
    let list_ids = |order| {
        let page = list_messages(Some(cursor), order, 3)
            .inspect_err(|error| assert_eq!(error.category(), ErrorCategory::InvalidArgument));
        Some(Vec::from_iter(page.ok()?.messages.iter().map(|message| message.event_id)))
    };
    let (before, after) = (list_ids(Order::Descending)?, list_ids(Order::Ascending)?);
    assert!(before.len() + after.len() >= 2 && !before.iter().any(|id| after.contains(id)));
    Some(())
}
