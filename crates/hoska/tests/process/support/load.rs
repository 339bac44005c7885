//! Continuous sends from several devices, and the check that none was lost or duplicated.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hoska::client::Client;
use hoska::process::DeviceProcess;
use hoska_device::model::{GroupId, OperationId};

use super::device::History;
use super::{DeviceExt, Fixture, ONLINE, TIMEOUT, wait_until};

const SEND_INTERVAL: Duration = Duration::from_millis(10);
/// Coprime with the number of senders, so that every sender writes to every group.
const GROUP_COUNT: usize = 4;
const PROGRESS_MESSAGE_COUNT: usize = 60;

/// A message that a device has accepted.
#[derive(Clone)]
struct Record {
    sender_index: usize,
    group_id: GroupId,
    operation_id: OperationId,
    text: String,
}

/// Three devices that keep sending to their groups, and a fourth member that is switched off.
pub struct Load {
    pub senders: [DeviceProcess; 3],
    pub group_ids: Vec<GroupId>,
    absent_member: DeviceProcess,
    records: Arc<Mutex<Vec<Record>>>,
    worker: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Load {
    pub fn start(fixture: &Fixture) -> Self {
        let senders = ["alice", "bob", "carol"].map(|name| fixture.start_user(name, ONLINE));
        let mut absent_member = fixture.start_user("absent", ONLINE);
        let members: [&Client; 3] = [&senders[1], &senders[2], &absent_member];
        let group_ids: Vec<_> =
            (0..GROUP_COUNT).map(|_| senders[0].create_group_with("Load", &members)).collect();
        for member in members {
            group_ids.iter().for_each(|&id| member.wait_for_membership(id, true, TIMEOUT).unwrap());
        }
        absent_member.process.kill().unwrap();

        let records = Arc::<Mutex<Vec<Record>>>::default();
        let (stop_sender, stop_receiver) = mpsc::channel();
        let clients = senders.each_ref().map(|sender| Client::clone(sender));
        let (shared_records, shared_group_ids) = (Arc::clone(&records), group_ids.clone());
        let thread = thread::spawn(move || {
            for number in 0.. {
                if stop_receiver.recv_timeout(SEND_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
                let (sender_index, group_id) =
                    (number % clients.len(), shared_group_ids[number % GROUP_COUNT]);
                let text = format!("message {number}");
                let operation_id = clients[sender_index].send_text(group_id, &text);
                let record = Record { sender_index, group_id, operation_id, text };
                shared_records.lock().unwrap().push(record);
            }
        });
        let worker = Some((stop_sender, thread));
        let load = Self { senders, group_ids, absent_member, records, worker };
        load.wait_for_progress();
        load
    }

    /// Waits until further messages, and all earlier ones, are saved and shown on every sender.
    #[track_caller]
    pub fn wait_for_progress(&self) {
        let count_records = || self.records.lock().unwrap().len();
        let expected_count = count_records() + PROGRESS_MESSAGE_COUNT;
        wait_until("more messages are sent", || count_records() >= expected_count);
        self.wait_for_delivery();
    }

    /// Stops sending. Checks that every message is saved, and that every sender shows exactly the
    /// sent messages in one order.
    #[track_caller]
    pub fn finish(&mut self) -> Vec<History> {
        let (stop_sender, thread) = self.worker.take().unwrap();
        drop(stop_sender);
        thread.join().unwrap();
        self.wait_for_delivery();
        let histories = self.list_histories(&self.senders[0]);
        assert_eq!(histories.concat().len(), self.records.lock().unwrap().len());
        for sender in &self.senders {
            assert!(self.list_histories(sender) == histories, "histories differ");
            sender.wait_until_all_saved();
            sender.read_checked_feed();
        }
        histories
    }

    /// Kills the senders, so that they cannot upload again what a relay loses.
    pub fn stop_senders(&mut self) {
        for sender in &mut self.senders {
            sender.process.kill().unwrap();
        }
    }

    /// Kills the senders and starts the absent member, which can then get `expected` only from
    /// the relays.
    #[track_caller]
    pub fn check_relays_have(mut self, expected: &[History]) {
        self.stop_senders();
        self.absent_member.restart(ONLINE).unwrap();
        wait_until("the absent member has every message", || {
            self.list_histories(&self.absent_member) == expected
        });
        self.absent_member.read_checked_feed();
    }

    fn list_histories(&self, device: &Client) -> Vec<History> {
        self.group_ids.iter().map(|&group_id| device.get_history(group_id)).collect()
    }

    #[track_caller]
    fn wait_for_delivery(&self) {
        let records = self.records.lock().unwrap().clone();
        let mut expected = BTreeSet::new();
        for Record { sender_index, group_id, operation_id, text } in records {
            let operation =
                self.senders[sender_index].wait_until_saved(operation_id, TIMEOUT).unwrap();
            assert!(operation.relays.iter().collect::<BTreeSet<_>>().len() >= 2, "{operation:?}");
            expected.insert((group_id, operation.event_id.unwrap(), Some(text)));
        }
        for sender in &self.senders {
            wait_until("a sender shows every saved message", || {
                let shown = self.group_ids.iter().flat_map(|&group_id| {
                    let history = sender.get_history(group_id).into_iter();
                    history.map(move |(event_id, _, text, _)| (group_id, event_id, text))
                });
                expected.is_subset(&shown.collect())
            });
        }
    }
}
