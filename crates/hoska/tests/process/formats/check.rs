//! Opens copies of a set of fixtures, compares their content, and continues to use them.

use std::fs::File;
use std::path::Path;

use hoska::process::{DeviceProcess, LocalCluster};
use hoska_device::model::*;
use hoska_relay::RelayConfig;
use hoska_relay::files::{read_json, read_key};
use hoska_relay::ports::reserve_loopback_address;
use hoska_relay::provision::{Operator, RelaySpec};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::snapshot::{assert_includes, read_attachment, read_conversation, read_store};
use super::texts::IdentityTexts;
use crate::support::command::{format_path, run_json, run_with_input};
use crate::support::{DeviceExt, OFFLINE, ONLINE, copy_directory, get_binary, wait_until};

pub const ATTACHMENT: &[u8] = b"The well is north of the school.";
/// The admin's view of the group. Stating it here keeps a wrong `expected.json` from passing.
const TEXTS: [&str; 9] = [
    "before Bao",
    "reply",
    "after the revocation",
    "late",
    "file",
    "urgent 水",
    "missing",
    "held",
    "expired",
];
/// The number of [`TEXTS`] that were sent while the relays ran.
const RELAYED_COUNT: usize = 6;
const POSTDATING_SECONDS: u64 = 0x70 << 28;

/// The contents of `expected.json`.
#[derive(Serialize, Deserialize)]
pub struct Expected {
    pub group_id: GroupId,
    /// Bao's queued, sealed, saved and failed operation.
    pub operation_ids: Vec<OperationId>,
    pub relay_event_count: u64,
    /// Bao's store.
    pub store: Value,
    /// The conversation in the export.
    pub exported: Value,
    /// The conversation on the relay.
    pub relayed: Value,
    /// The `next_cursor` after the first message that Bao shows.
    pub cursor: String,
    pub identity_texts: IdentityTexts,
    /// Bao's recovery key. A backup of version 1 needs none.
    #[serde(default)]
    pub backup_key: String,
}

pub fn check_fixtures(source: &Path, detects_copies: bool) {
    let temporary_directory = tempfile::tempdir().unwrap();
    let root = temporary_directory.path().join("copy");
    copy_directory(source, &root);
    let expected: Expected = read_json(&root.join("expected.json")).unwrap();
    let backup = root.join("backup");
    run_with_input(
        &root.join("restored"),
        &["restore", format_path(&backup)],
        &expected.backup_key,
    )
    .expect_success();
    copy_directory(&root.join("device"), &root.join("copied"));
    if !detects_copies {
        postdate_draft(&root.join("device"));
    }
    for name in ["device", "copied", "restored"] {
        let device = start_device(&root.join(name), OFFLINE);
        let is_restored = name != "device" || detects_copies;
        check_store(&device, &expected, is_restored);
        if is_restored {
            device.resend_draft(expected.operation_ids[0]);
        }
        check_store_continues(&device, &root, expected.group_id);
    }
    let unclean = start_device(&root.join("unclean"), OFFLINE);
    check_conversation(&unclean, expected.group_id, &TEXTS, &expected.exported);
    expected.identity_texts.check(&root, &root.join("operator/network.json"), &unclean);
    check_export(&root, &expected);
    check_relay(&root, &expected);
}

/// Makes a copy of a store before version 4 look like its original, which is older than its draft.
pub fn postdate_draft(directory: &Path) {
    let store = rusqlite::Connection::open(directory.join("device.db")).unwrap();
    store
        .set_db_config(rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)
        .unwrap();
    let query = "SELECT draft FROM operations WHERE state = 0";
    let mut draft: Vec<u8> = store.query_row(query, [], |row| row.get(0)).unwrap();
    // The last byte that is not zero is the highest of the varint `sent_at_seconds`.
    *draft.iter_mut().rfind(|byte| **byte != 0).unwrap() += (POSTDATING_SECONDS >> 28) as u8;
    store.execute("UPDATE operations SET draft = ? WHERE state = 0", [draft]).unwrap();
}

fn check_store(device: &DeviceProcess, expected: &Expected, is_restored: bool) {
    use OperationState::*;
    let Expected { group_id, ref operation_ids, ref store, .. } = *expected;
    let mut actual = read_store(device, operation_ids);
    if is_restored {
        let error = actual["operations"][0]["error"].take();
        assert!(error.as_str().unwrap().contains("from a backup"), "{error}");
        let groups = actual["groups"].as_array_mut().unwrap().iter_mut();
        let operations = groups.flat_map(|group| group["unsaved"].as_array_mut().unwrap());
        // The original waited for relays, and the restored draft waits for the user.
        let blocker = json!(SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new()));
        for operation in operations.filter(|it| it["error"] == error) {
            operation["error"] = Value::Null;
            assert!(std::mem::replace(&mut operation["blocker"], blocker.clone()).is_null());
        }
        assert!(
            std::mem::replace(&mut actual["operations"][0]["blocker"], blocker.clone()).is_null()
        );
        let mut groups = actual["groups"].as_array_mut().unwrap().iter_mut();
        let group = groups.find(|it| it["details"]["group_id"] == group_id.to_string()).unwrap();
        assert_eq!(std::mem::replace(&mut group["details"]["restored_count"], 0.into()), 1);
        assert!(std::mem::replace(&mut group["details"]["sealing_blocker"], blocker).is_null());
    } else {
        let time = actual["operations"][0]["sent_at_ms"].as_u64().unwrap();
        let original_time = (time - POSTDATING_SECONDS * 1000).to_string();
        actual = actual.to_string().replace(&time.to_string(), &original_time).parse().unwrap();
    }
    assert_includes(&actual, store, "store");
    assert_eq!(device.list_texts(group_id), [&TEXTS[1..RELAYED_COUNT], &["sealed"]].concat());
    assert_eq!(read_attachment(device, group_id), ATTACHMENT);
    let page = device.list_messages(group_id, Some(&expected.cursor), Order::Ascending, 1).unwrap();
    assert_eq!(page.messages[0].text.as_deref(), Some(TEXTS[2]));
    let Status { opaque, held, expired, .. } = device.get_status().unwrap();
    assert!(opaque > 0 && held > 0 && expired > 0, "{opaque} {held} {expired}");
    let states = operation_ids.iter().map(|&id| device.get_operation(id).unwrap().state);
    assert_eq!(Vec::from_iter(states), [Queued, Sealed, Saved, Failed]);
    let late =
        device.list_all_messages(group_id).unwrap().into_iter().filter(|it| it.after_removal);
    assert_eq!(Vec::from_iter(late.filter_map(|message| message.text)), ["late"]);
    let devices = device.list_devices().unwrap();
    assert_eq!((devices.len(), devices.iter().filter(|device| device.is_live).count()), (3, 2));
}

/// The held and the expired event apply once their parent arrives, and the draft can be sealed.
fn check_store_continues(device: &DeviceProcess, root: &Path, group_id: GroupId) {
    import_export(device, root);
    device.seal_drafts();
    let (mut texts, mut expected_texts) =
        (device.list_texts(group_id), [&TEXTS[1..], &["sealed", "queued"]].concat());
    texts.sort();
    expected_texts.sort();
    assert_eq!(texts, expected_texts);
    device.read_checked_feed();
}

fn check_export(root: &Path, expected: &Expected) {
    copy_directory(&root.join("reader"), &root.join("importer"));
    let reader = start_device(&root.join("importer"), OFFLINE);
    import_export(&reader, root);
    check_conversation(&reader, expected.group_id, &TEXTS, &expected.exported);
}

/// The stored ports may be in use, so two new relays replace the stored ones. The first gets the
/// stored data, from which alone the reader must learn of the group and receive its messages.
fn check_relay(root: &Path, expected: &Expected) {
    let mut operator = Operator::open(&root.join("operator")).unwrap();
    let network_file = operator.get_network_file();
    let set_network = ["set-network", format_path(&network_file)];
    let guest = operator.list_credentials().unwrap().remove(0);
    let result =
        run_json(&root.join("reader"), &["set-network", format_path(&root.join("guest.json"))]);
    assert!(guest.name == "guest" && result["credential"] == guest.id.to_string(), "{guest:?}");
    let stored_relays = operator.list_relays();
    let specs = [(); 2].map(|()| RelaySpec::new(reserve_loopback_address().unwrap()));
    copy_directory(&root.join("relay"), &operator.add_relays(&specs).unwrap()[0].data_dir);
    for files in stored_relays {
        let config = RelayConfig::load(&files.config_file).unwrap();
        assert_eq!(read_key(&config.key_file).unwrap().public_key(), files.id);
        operator.remove_relay(files.id).unwrap();
    }
    drop(operator);
    let cluster = LocalCluster::start(get_binary(), &root.join("operator"), 2).unwrap();
    let event_count = expected.relay_event_count - count_archive_entries(&root.join("relay"));
    wait_until("both relays have every stored event", || {
        let get_count = |index| cluster.get_relay_status(index).unwrap().event_count;
        [0, 1].map(get_count) == [event_count; 2]
    });

    run_json(&root.join("reader"), &set_network);
    let (reader, texts) = (start_device(&root.join("reader"), ONLINE), &TEXTS[..RELAYED_COUNT]);
    texts.iter().for_each(|text| reader.wait_for_text(expected.group_id, text));
    check_conversation(&reader, expected.group_id, texts, &expected.relayed);
}

/// Release 0.2.0 stored a second copy of each invitation in an archive, which a start deletes.
fn count_archive_entries(relay_directory: &Path) -> u64 {
    let prefix = b"hoska v1 archived invitations ";
    let files = std::fs::read_dir(relay_directory.join("log")).unwrap();
    let log = Vec::from_iter(files.flat_map(|file| std::fs::read(file.unwrap().path()).unwrap()));
    log.windows(prefix.len()).filter(|window| window == prefix).count() as u64
}

fn check_conversation(reader: &DeviceProcess, group_id: GroupId, texts: &[&str], expected: &Value) {
    assert_eq!(reader.list_texts(group_id), texts);
    assert_includes(&read_conversation(reader, group_id), expected, "conversation");
    assert_eq!(read_attachment(reader, group_id), ATTACHMENT);
}

fn import_export(device: &DeviceProcess, root: &Path) {
    let report = device.import_events(File::open(root.join("export.ndjson")).unwrap()).unwrap();
    assert_eq!(report.counts.invalid, 0, "{report:?}");
    device.wait_for_cascade();
}

pub fn start_device(directory: &Path, is_offline: bool) -> DeviceProcess {
    DeviceProcess::start(get_binary(), directory, is_offline).unwrap()
}
