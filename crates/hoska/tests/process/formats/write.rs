//! Runs a scenario with real processes, and keeps what they have stored.

use std::fs;
use std::path::Path;

use hoska::api::files::FileParameters;
use hoska::client::Client;
use hoska::process::DeviceProcess;
use hoska_device::model::*;
use hoska_device::sync::store::SyncStore;
use hoska_device::transfer::decode_line;
use hoska_device::{Engine, Environment, Limits};
use serde_json::json;

use super::check::{ATTACHMENT, Expected};
use super::snapshot::{read_attachment, read_conversation, read_store};
use super::texts::IdentityTexts;
use crate::support::command::{format_path, run_json};
use crate::support::device::{build_message, get_line_id};
use crate::support::{DeviceExt, Fixture, OFFLINE, ONLINE, copy_directory, wait_until};

struct Scenario {
    amina: DeviceProcess,
    bao: DeviceProcess,
    group_id: GroupId,
    fixture: Fixture,
}

/// Creates `output_directory` with a set of fixtures.
pub fn write_fixtures(output_directory: &Path) {
    assert!(!output_directory.exists(), "{} already exists", output_directory.display());
    fs::create_dir_all(output_directory).unwrap();
    let get_output = |name| output_directory.join(name);
    let fixture = Fixture::start(2);
    let mut reader = fixture.start_user("Reader", OFFLINE);
    let [amina, bao, carlos] = ["Amina", "Bao", "Carlos"].map(|it| fixture.start_user(it, ONLINE));
    let group_id = amina.create_group_with("Water", &[&carlos, &reader]);
    reader.process.stop().unwrap();
    copy_without_logs(&reader.data_directory, &get_output("reader"));

    let mut scenario = Scenario { amina, bao, group_id, fixture };
    scenario.admit_bao();
    scenario.remove_carlos(carlos);
    let saved = scenario.send_each_content_type();
    let relayed = read_conversation(&scenario.amina, group_id);
    let relay_event_count = scenario.stop_relays();
    copy_without_logs(&scenario.fixture.cluster.relays[0].files.data_dir, &get_output("relay"));
    for relay in &scenario.fixture.cluster.relays {
        fs::remove_dir_all(&relay.files.data_dir).unwrap();
    }
    let (root, guest_file) = (scenario.fixture.get_path("network"), get_output("guest.json"));
    let issue = ["network", "issue-credential", "--output", format_path(&guest_file)];
    run_json(&root, &[&issue[..], &["--data-dir", format_path(&root)]].concat());
    copy_without_logs(&root, &get_output("operator"));

    let failed = scenario.fail_draft();
    scenario.create_orphans();
    let Scenario { amina, bao, fixture, .. } = &mut scenario;
    let sealed = bao.send_text(group_id, "sealed");
    bao.seal_drafts();
    let operation_ids = vec![bao.send_text(group_id, "queued"), sealed, saved, failed];
    bao.create_backup(&get_output("backup"), None).unwrap();
    let store = read_store(bao, &operation_ids);
    let cursor =
        bao.list_messages(group_id, None, Order::Ascending, 1).unwrap().next_cursor.unwrap();
    bao.process.kill().unwrap();
    copy_without_logs(&bao.data_directory, &get_output("device"));

    let mut export = fs::File::create(get_output("export.ndjson")).unwrap();
    std::io::copy(&mut amina.export_file(0).unwrap().reader, &mut export).unwrap();
    write_unclean_store(&reader.data_directory, amina, &get_output("unclean"));
    let exported = read_conversation(amina, group_id);
    let network_file = fixture.cluster.operator.get_network_file();
    let identity_texts = IdentityTexts::create(&fixture.get_path("texts"), &network_file);
    let expected = Expected {
        group_id,
        operation_ids,
        relay_event_count,
        store,
        exported,
        relayed,
        cursor,
        identity_texts,
        backup_key: fixture.get_recovery_key("Bao"),
    };
    hoska_relay::files::write_json(&get_output("expected.json"), &json!(expected)).unwrap();
}

impl Scenario {
    /// Bao gets a reply whose parent is opaque, a linked device and a revoked one.
    fn admit_bao(&self) {
        let Self { amina, bao, group_id, fixture } = self;
        let parent = Some(self.send_as_amina(build_message("before Bao")));
        amina.add_members(*group_id, vec![bao.get_contact()], Role::Admin).unwrap();
        self.send_as_amina(NewMessage { parent, ..build_message("reply") });
        bao.wait_for_text(*group_id, "reply");
        bao.mark_read(*group_id, None).unwrap();
        let [_, lost_device_id] = ["laptop", "lost"].map(|name| {
            let (path, network) = (fixture.get_path(name), fixture.cluster.operator.get_network());
            let engine = Engine::create_unlinked(&path, network, Environment::default());
            bao.link_device(engine.unwrap().get_identity().unwrap().link_request.unwrap()).unwrap()
        });
        bao.revoke_device(lost_device_id).unwrap();
        bao.send_text(*group_id, "after the revocation");
        amina.wait_for_text(*group_id, "after the revocation");
    }

    /// Carlos sends a message that his removal does not cover.
    fn remove_carlos(&self, mut carlos: DeviceProcess) {
        carlos.wait_for_text(self.group_id, "after the revocation");
        carlos.restart(OFFLINE).unwrap();
        carlos.send_text(self.group_id, "late");
        self.amina.remove_member(self.group_id, carlos.get_user_id(), None).unwrap();
        self.amina.import_from(&carlos);
        self.bao.wait_for_text(self.group_id, "late");
    }

    /// Returns Bao's saved operation.
    fn send_each_content_type(&self) -> OperationId {
        let Self { amina, bao, group_id, .. } = self;
        let parameters = json!({ "name": "map.txt", "media_type": "text/plain", "text": "file" });
        let parameters: FileParameters = serde_json::from_value(parameters).unwrap();
        amina.send_file(*group_id, &parameters, ATTACHMENT).unwrap();
        bao.wait_for_text(*group_id, "file");
        read_attachment(bao, *group_id);
        let location = Some(Location { latitude: -19.75, longitude: 34.5, accuracy_meters: None });
        let message = NewMessage { urgent: true, location, ..build_message("urgent 水") };
        let operation_id = bao.send_message(*group_id, &message).unwrap();
        wait_until("the urgent message is acknowledged", || {
            let messages = bao.list_all_messages(*group_id).unwrap();
            messages.iter().any(|message| !message.acknowledged_by.is_empty())
        });
        operation_id
    }

    /// Takes the devices offline, and returns the number of events on the first relay.
    fn stop_relays(&mut self) -> u64 {
        for device in [&mut self.amina, &mut self.bao] {
            device.wait_until_all_saved();
            device.restart(OFFLINE).unwrap();
        }
        // A new process counts its whole store, so no write can be missing from its status.
        self.fixture.restart_relays(&[0]);
        self.fixture.cluster.wait_until_ready(0).unwrap();
        let event_count = self.fixture.cluster.get_relay_status(0).unwrap().event_count;
        self.fixture.cluster.stop().unwrap();
        event_count
    }

    /// Bao has a draft in another group when he learns of his removal from it.
    fn fail_draft(&self) -> OperationId {
        let admin = self.fixture.start_user("Dana", OFFLINE);
        let group_id = admin.create_group_with("Former", &[&self.bao]);
        self.bao.import_from(&admin);
        let operation_id = self.bao.send_text(group_id, "failed");
        admin.remove_member(group_id, self.bao.get_user_id(), None).unwrap();
        self.bao.import_from(&admin);
        operation_id
    }

    /// Bao gets two replies without their parent. Only the one that is not imported can expire.
    fn create_orphans(&mut self) {
        let parent = Some(self.send_as_amina(build_message("missing")));
        let [held_line, expired_line] = ["held", "expired"].map(|text| {
            let event_id = self.send_as_amina(NewMessage { parent, ..build_message(text) });
            let lines = self.amina.export_lines(0).unwrap();
            lines.into_iter().find(|line| get_line_id(line) == event_id).unwrap()
        });
        self.bao.import_lines(&[held_line]);
        self.bao.process.stop().unwrap();
        let mut engine = Engine::open(&self.bao.data_directory, Environment::default()).unwrap();
        engine.receive(vec![decode_line(expired_line.as_bytes()).unwrap()]).unwrap();
        engine.poll_requests(Limits::default().orphan_lifetime).unwrap();
        drop(engine);
        self.bao.restart(OFFLINE).unwrap();
    }

    fn send_as_amina(&self, message: NewMessage) -> EventId {
        let amina: &Client = &self.amina;
        let operation_id = amina.send_message(self.group_id, &message).unwrap();
        amina.seal_drafts();
        amina.get_operation(operation_id).unwrap().event_id.unwrap()
    }
}

/// Copies the store while it is open, as a crash right after a live message would leave it.
fn write_unclean_store(store: &Path, source: &Client, destination: &Path) {
    let lines = source.export_lines(0).unwrap();
    let mut envelopes = Vec::from_iter(lines.iter().map(|it| decode_line(it.as_bytes()).unwrap()));
    let last_message = envelopes.pop().unwrap();
    let mut engine = Engine::open(store, Environment::default()).unwrap();
    engine.import(envelopes).unwrap();
    while engine.prepare_export().unwrap() {}
    engine.receive(vec![last_message]).unwrap();
    copy_without_logs(store, destination);
    assert_ne!(fs::metadata(destination.join("device.db-redo")).unwrap().len(), 0);
}

fn copy_without_logs(source: &Path, destination: &Path) {
    copy_directory(source, destination);
    remove_process_files(destination);
}

fn remove_process_files(directory: &Path) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        // `reserve` is 4 MiB of zeros, which opening the store allocates again.
        let names = ["api.json", "cluster.lock", "device.log", "relay.log", "reserve"];
        if path.is_dir() {
            remove_process_files(&path);
        } else if names.iter().any(|name| path.ends_with(name)) {
            fs::remove_file(path).unwrap();
        }
    }
}
