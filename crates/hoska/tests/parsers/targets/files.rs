//! The parsers of files: a relay's log, key and configuration, an export and a roster.

use std::fs;
use std::sync::{Arc, LazyLock};

use hoska_device::transfer::{decode_line, encode_line};
use hoska_relay::RelayConfig;
use hoska_relay::files::read_key;
use hoska_relay::provision::{Operator, RelaySpec};
use hoska_relay::storage::{MemoryStorage, Storage};

use super::endpoints::{Endpoint, RelayEndpoint};
use super::fixture::FIXTURE;
use super::sessions::fill_storage;

/// A valid log and its number of events.
static RELAY_LOG: LazyLock<(Vec<u8>, u64)> = LazyLock::new(|| {
    let storage = fill_storage();
    let log = storage.read_log(0, storage.get_log_length() as usize).unwrap();
    (log.to_vec(), count_recovered_events(&log))
});

fn count_recovered_events(log: &[u8]) -> u64 {
    let storage = Arc::<MemoryStorage>::default();
    storage.append_log(log).unwrap();
    RelayEndpoint::accept_device(storage).count_events()
}

pub(super) fn list_relay_logs() -> Vec<Vec<u8>> {
    vec![RELAY_LOG.0.clone()]
}

/// Starts a relay with `input` as its log, and with `input` after a valid log.
pub(super) fn recover_relay_log(input: &[u8]) -> Option<()> {
    let (log, event_count) = &*RELAY_LOG;
    assert!(count_recovered_events(&[log, input].concat()) >= *event_count, "no event is lost");
    (count_recovered_events(input) > 0).then_some(())
}

pub(super) fn list_relay_files() -> Vec<Vec<u8>> {
    let root = tempfile::tempdir().unwrap();
    let operator = Operator::create(root.path(), &[RelaySpec::new("relay.example:7400")]).unwrap();
    let config_file = &operator.list_relays()[0].config_file;
    ["relay.toml", "relay.key"]
        .map(|name| fs::read(config_file.with_file_name(name)).unwrap())
        .into()
}

pub(super) fn parse_relay_file(input: &[u8]) -> Option<()> {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&path, input).unwrap();
    (RelayConfig::load(&path).is_ok() || read_key(&path).is_ok()).then_some(())
}

pub(super) fn list_export_lines() -> Vec<Vec<u8>> {
    let mut export = Vec::new();
    FIXTURE.events.iter().for_each(|event| encode_line(&event.envelope, &mut export));
    export.split_inclusive(|&byte| byte == b'\n').map(Vec::from).collect()
}

pub(super) fn parse_export_line(input: &[u8]) -> Option<()> {
    let (envelope, mut line) = (decode_line(input).ok()?, Vec::new());
    encode_line(&envelope, &mut line);
    assert_eq!(decode_line(&line).unwrap(), envelope);
    Some(())
}

pub(super) fn list_rosters() -> Vec<Vec<u8>> {
    let [first, second] =
        [0, 1].map(|index| FIXTURE.json["devices"][index]["contact"].as_str().unwrap());
    let table =
        format!("\u{feff}Shelter;\r\nName;Contact\r\nAmína;\"{first}\"\r\n;\r\nBo;{second}");
    let utf16 = table.encode_utf16().flat_map(u16::to_le_bytes).collect();
    vec![first.into(), table.replace(';', ",").into(), table.into(), utf16]
}

pub(super) fn parse_roster(input: &[u8]) -> Option<()> {
    let parse = |bytes| hoska_device::text::parse_roster(bytes).map(|list| list.to_texts());
    let contacts = parse(input).ok()?;
    let column = contacts.join("\n");
    assert_eq!(parse(column.as_bytes()).unwrap(), contacts);
    Some(())
}
