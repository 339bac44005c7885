//! The steps of the demo. Each returns the claims that it has checked.

use std::fmt::Display;
use std::path::Path;
use std::time::{Duration, Instant};

use hoska::client::Client;
use hoska::poll::wait_until;
use hoska::process::{DeviceProcess, LocalCluster};
use hoska::verify::{check_feed, find_file_containing};
use hoska::{Error, ErrorCode};
use hoska_device::model::*;

use crate::cli::output::abbreviate_id;

type Step = fn(&mut Scenario) -> Result<Vec<String>, Error>;

pub const STEPS: [(&str, Step); 6] = [
    (
        "Three relays and four devices start, and Amina writes to a group",
        Scenario::send_first_message,
    ),
    ("Bao's device goes offline and returns", Scenario::interrupt_device),
    ("A message reaches Carlos before its key", Scenario::deliver_message_before_key),
    ("The relay that Amina uses is killed", Scenario::kill_relay),
    ("Amina removes Dana", Scenario::remove_member),
    ("The records of all processes are checked", Scenario::check_records),
];

const TIMEOUT: Duration = Duration::from_secs(60);
const GROUP_NAME: &str = "Water distribution";
const FIRST_TEXT: &str = "The water truck reaches the school at noon.";
const BACKLOG_LENGTH: usize = 1200;

pub struct Scenario {
    cluster: LocalCluster,
    amina: DeviceProcess,
    bao: DeviceProcess,
    carlos: DeviceProcess,
    dana: DeviceProcess,
    group_id: GroupId,
}

impl Scenario {
    /// Starts the processes under `root` and creates the group.
    pub fn start(binary: &Path, root: &Path) -> Result<Self, Error> {
        let cluster = LocalCluster::start(binary, &root.join("network"), 3)?;
        let start_user = |name: &str| {
            let (directory, network_file) =
                (root.join(name.to_lowercase()), cluster.operator.get_network_file());
            DeviceProcess::create_store(binary, &directory, &network_file, Some(name))?;
            DeviceProcess::start(binary, &directory, false)
        };
        let (amina, bao) = (start_user("Amina")?, start_user("Bao")?);
        let (carlos, dana) = (start_user("Carlos")?, start_user("Dana")?);
        let mut group = NewGroup { name: GROUP_NAME.to_owned(), ..NewGroup::default() };
        for member in [&bao, &carlos, &dana] {
            group.contacts.extend(member.get_identity()?.contact);
        }
        let group_id = amina.create_group(&group)?;
        let scenario = Self { cluster, amina, bao, carlos, dana, group_id };
        for (_, device) in scenario.list_devices() {
            device.wait_for_membership(group_id, true, TIMEOUT)?;
        }
        Ok(scenario)
    }

    pub fn list_devices(&self) -> [(&'static str, &DeviceProcess); 4] {
        [("Amina", &self.amina), ("Bao", &self.bao), ("Carlos", &self.carlos), ("Dana", &self.dana)]
    }

    fn send_first_message(&mut self) -> Result<Vec<String>, Error> {
        let (event_id, relays) = self.send_until_saved(FIRST_TEXT)?;
        self.wait_for_message(&[&self.bao, &self.carlos, &self.dana], event_id, FIRST_TEXT)?;
        Ok(vec![
            format!("{FIRST_TEXT:?} is saved: relays {} signed receipts", format_relays(&relays)),
            "Bao, Carlos and Dana show it".to_owned(),
        ])
    }

    fn interrupt_device(&mut self) -> Result<Vec<String>, Error> {
        self.bao.process.kill()?;
        let key_count = count_keys(&self.amina)?;
        let backlog = (1..=BACKLOG_LENGTH).map(|number| build_message(format!("Report {number}")));
        self.amina.send_batch(self.group_id, backlog.collect())?;
        self.amina
            .wait_for_status("the backlog is saved", TIMEOUT, |status| status.unsaved == 0)?;
        let rotation_count = count_keys(&self.amina)? - key_count;
        require(rotation_count >= BACKLOG_LENGTH / 500, "the key rotates every 500 messages")?;

        let start = Instant::now();
        self.bao.restart(false)?;
        self.wait_for_same_history(&self.bao)?;
        let elapsed = start.elapsed();
        Ok(vec![
            format!(
                "Amina sent {BACKLOG_LENGTH} messages meanwhile, with {rotation_count} key rotations"
            ),
            format!("Bao shows the same history as Amina {elapsed:.2?} after the restart"),
        ])
    }

    /// Carlos gets the events from a file, so that the demo controls their order.
    fn deliver_message_before_key(&mut self) -> Result<Vec<String>, Error> {
        const TEXT: &str = "The bridge on the north road is closed.";
        self.wait_for_same_history(&self.carlos)?;
        self.carlos.restart(true)?;
        let sequence = self.amina.get_status()?.sequence;
        let filler = vec![build_message("Routine check-in"); 500];
        self.amina.send_batch(self.group_id, filler)?;
        let (event_id, _) = self.send_until_saved(TEXT)?;
        let (message_lines, other_lines): (Vec<_>, Vec<_>) = (self.amina.export_lines(sequence)?)
            .into_iter()
            .partition(|line| line.contains(&event_id.to_string()));

        self.carlos.import_events(message_lines.join("\n").as_bytes())?;
        self.carlos.restart(true)?;
        let is_held = self.carlos.get_event_state(event_id)? == EventState::Held;
        require(is_held && !self.shows_text(&self.carlos, TEXT)?, "the message is held")?;
        let missing = self.carlos.list_missing(1)?.pop();
        let key_id =
            missing.ok_or_else(|| describe_failure("the key is listed as missing"))?.event_id;
        let is_key = |entry: &FeedEntry| entry.event_id == key_id && entry.kind == EventKind::Key;
        require(self.amina.read_whole_feed()?.iter().any(is_key), "the missing event is a key")?;

        self.carlos.import_events(other_lines.join("\n").as_bytes())?;
        self.wait_for_message(&[&self.carlos], event_id, TEXT)?;
        self.carlos.restart(false)?;
        Ok(vec![
            format!("The message is held, also after SIGKILL, for key {}", abbreviate_id(key_id)),
            format!("The key arrives and releases it: {TEXT:?}"),
        ])
    }

    fn kill_relay(&mut self) -> Result<Vec<String>, Error> {
        const TEXT: &str = "Use the south road instead.";
        let edge =
            wait_until("Amina is connected", TIMEOUT, || Ok(self.amina.get_connectivity()?.edge))?;
        for relay in self.cluster.relays.iter_mut().filter(|relay| relay.files.id == edge) {
            relay.process.kill()?;
        }
        let start = Instant::now();
        let (event_id, relays) = self.send_until_saved(TEXT)?;
        require(!relays.contains(&edge), "the killed relay signs no receipt")?;
        self.wait_for_message(&[&self.bao, &self.carlos, &self.dana], event_id, TEXT)?;
        let (edge, elapsed) = (abbreviate_id(edge), start.elapsed());
        Ok(vec![
            format!("Without relay {edge}, {TEXT:?} is saved on {}", format_relays(&relays)),
            format!("Bao, Carlos and Dana show it {elapsed:.2?} after the kill"),
        ])
    }

    fn remove_member(&mut self) -> Result<Vec<String>, Error> {
        const TEXT: &str = "The code of the warehouse is 4417.";
        let user_id = self.dana.get_identity()?.user_id.ok_or(hoska_device::Error::NotLinked)?;
        self.amina.remove_member(self.group_id, user_id, None)?;
        let (event_id, _) = self.send_until_saved(TEXT)?;
        self.wait_for_message(&[&self.bao, &self.carlos], event_id, TEXT)?;

        self.dana.wait_for_membership(self.group_id, false, TIMEOUT)?;
        self.dana.import_events(self.amina.export_events(0)?.reader)?;
        self.dana.wait_for_status("Dana's import is applied", TIMEOUT, |it| it.pending == 0)?;
        require(!self.shows_text(&self.dana, TEXT)?, "Dana cannot read the new message")?;
        require(self.shows_text(&self.dana, FIRST_TEXT)?, "Dana keeps the earlier messages")?;
        Ok(vec![
            format!("Bao and Carlos show {TEXT:?}"),
            "Dana imports every ciphertext that Amina has, and still shows only earlier messages"
                .to_owned(),
        ])
    }

    fn check_records(&mut self) -> Result<Vec<String>, Error> {
        self.wait_for_same_history(&self.bao)?;
        let message_count = self.wait_for_same_history(&self.carlos)?;
        for (name, device) in self.list_devices() {
            check_feed(&device.read_whole_feed()?)
                .map_err(|violation| describe_failure(format!("{name}'s feed: {violation}")))?;
        }
        for relay in &self.cluster.relays {
            for plaintext in [GROUP_NAME, FIRST_TEXT] {
                let file = find_file_containing(&relay.files.data_dir, plaintext.as_bytes())?;
                require(file.is_none(), format_args!("no relay stores {plaintext:?}"))?;
            }
        }
        Ok(vec![
            format!(
                "Amina, Bao and Carlos show the same {message_count} messages in the same order"
            ),
            "Every device applied each event once, and after its dependencies".to_owned(),
            "No relay's disk has the group's name or the first message's text".to_owned(),
        ])
    }

    fn send_until_saved(&self, text: &str) -> Result<(EventId, Vec<RelayId>), Error> {
        let operation_id = self.amina.send_message(self.group_id, &build_message(text))?;
        match self.amina.wait_until_saved(operation_id, TIMEOUT)? {
            Operation { event_id: Some(id), relays, .. } if relays.len() >= 2 => Ok((id, relays)),
            _ => Err(describe_failure("a saved message has an event ID and two receipts")),
        }
    }

    fn wait_for_message(&self, devices: &[&Client], id: EventId, text: &str) -> Result<(), Error> {
        devices.iter().try_for_each(|device| {
            let message = wait_until(format_args!("{text:?} arrives"), TIMEOUT, || {
                match device.get_message(self.group_id, id) {
                    Err(error) if error.code == ErrorCode::NotFound => Ok(None),
                    result => result.map(Some),
                }
            })?;
            require(message.text.as_deref() == Some(text), "a message keeps its text")
        })
    }

    /// Returns the number of messages.
    fn wait_for_same_history(&self, device: &Client) -> Result<usize, Error> {
        let list_history = |device: &Client| -> Result<Vec<_>, Error> {
            let messages = device.list_all_messages(self.group_id)?;
            Ok(messages.into_iter().map(|message| (message.event_id, message.text)).collect())
        };
        let expected = list_history(&self.amina)?;
        wait_until("a device shows the same history as Amina", TIMEOUT, || {
            Ok((list_history(device)? == expected).then_some(expected.len()))
        })
    }

    fn shows_text(&self, device: &Client, text: &str) -> Result<bool, Error> {
        let messages = device.list_all_messages(self.group_id)?;
        Ok(messages.iter().any(|message| message.text.as_deref() == Some(text)))
    }
}

fn build_message(text: impl Into<String>) -> NewMessage {
    NewMessage { text: text.into(), ..NewMessage::default() }
}

fn count_keys(device: &Client) -> Result<usize, Error> {
    Ok(device.read_whole_feed()?.iter().filter(|entry| entry.kind == EventKind::Key).count())
}

fn format_relays(relays: &[RelayId]) -> String {
    relays.iter().map(|id| abbreviate_id(id).to_string()).collect::<Vec<_>>().join(" and ")
}

fn require(condition: bool, claim: impl Display) -> Result<(), Error> {
    if condition { Ok(()) } else { Err(describe_failure(claim)) }
}

fn describe_failure(claim: impl Display) -> Error {
    Error::new(ErrorCode::Internal, format_args!("check failed: {claim}"))
}
