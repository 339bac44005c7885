//! Shorthands for steps in group 0. A violation panics.

use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use hoska_device::Admission;
use hoska_device::model::{EventState, MAX_PAGE_LENGTH, Message, OperationState, Order, Status};
use hoska_device::sync::Precondition;
use hoska_sim::scenario::{CrashKind, LinkProfile, Node, Scenario, Setup, Step};
use hoska_sim::{Simulation, Summary, Verbosity};
use hoska_wire::Envelope;

pub struct Run {
    simulation: Simulation,
}

impl Run {
    /// Starts devices `0..user_count`, of which the first `member_count` have joined a group.
    pub fn start(user_count: usize, member_count: usize) -> Self {
        Self::start_with(&Setup::default(), user_count, member_count)
    }

    pub fn start_with(setup: &Setup, user_count: usize, member_count: usize) -> Self {
        // The test harness shows the output only for a failure.
        let mut run = Self { simulation: Simulation::new(setup, Verbosity::Events) };
        (0..user_count).for_each(|_| run.apply(Step::CreateUser));
        run.apply(Step::CreateGroup {
            device: 0,
            targets: (1..member_count).collect(),
            is_direct: false,
        });
        run.wait(8000);
        run
    }

    /// Performs the steps of a stored scenario.
    pub fn replay(text: &str) -> Self {
        let Scenario { setup, steps } = text.parse().unwrap();
        let mut run = Self { simulation: Simulation::new(&setup, Verbosity::Events) };
        steps.into_iter().for_each(|step| run.apply(step));
        run
    }

    #[track_caller]
    pub fn apply(&mut self, step: Step) {
        self.perform(step).unwrap();
        self.check_deadlines().unwrap();
    }

    #[track_caller]
    pub fn wait(&mut self, delay_ms: u64) {
        self.apply(Step::Wait(delay_ms));
    }

    /// Returns the virtual time until `condition` holds, which must be at most ten seconds.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&mut Self) -> bool) -> Duration {
        self.wait_at_most(Duration::from_secs(10), condition)
    }

    /// Returns the virtual time until `condition` holds, to a thousandth of `timeout`.
    #[track_caller]
    pub fn wait_at_most(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&mut Self) -> bool,
    ) -> Duration {
        let start = self.get_time();
        while !condition(self) {
            assert!(self.get_time() < start + timeout, "timeout after {timeout:?}");
            self.wait(timeout.as_secs().max(1));
        }
        self.get_time() - start
    }

    #[track_caller]
    pub fn finish(&mut self) -> Summary {
        self.simulation.finish().unwrap()
    }

    /// Returns the number of the message.
    pub fn send(&mut self, device: usize) -> usize {
        self.send_many(device, 1).start
    }

    /// Like [`Self::send`], and waits for the seal, as the runtime does before it replies.
    #[track_caller]
    pub fn send_sealed(&mut self, device: usize) -> usize {
        let message = self.send(device);
        self.wait_at_most(Duration::from_secs(2), |run| run.find_message_id(message).is_some());
        message
    }

    pub fn send_many(&mut self, device: usize, count: usize) -> Range<usize> {
        self.apply(Step::Send { device, group: 0, count, parent: None, is_urgent: false });
        self.count_messages() - count..self.count_messages()
    }

    /// Returns the numbers of the messages.
    pub fn flood(&mut self, device: usize, count: usize, text_length: usize) -> Range<usize> {
        self.apply(Step::Flood { device, group: 0, count, text_length });
        self.count_messages() - count..self.count_messages()
    }

    pub fn reply(&mut self, device: usize, parent: usize) -> usize {
        self.apply(Step::Send {
            device,
            group: 0,
            count: 1,
            parent: Some(parent),
            is_urgent: false,
        });
        self.count_messages() - 1
    }

    pub fn grant(&mut self, device: usize, target: usize) {
        self.apply(Step::Grant { device, group: 0, target, is_admin: false });
    }

    /// Makes `target` an admin, and lets connected devices learn it.
    pub fn promote(&mut self, target: usize) {
        self.apply(Step::Grant { device: 0, group: 0, target, is_admin: true });
        self.wait(1000);
    }

    /// Makes an admin rotate the key, through a grant to itself that changes nothing.
    pub fn rotate(&mut self, device: usize) {
        self.apply(Step::Grant { device, group: 0, target: device, is_admin: true });
    }

    pub fn remove(&mut self, device: usize, target: usize) {
        self.apply(Step::Remove { device, group: 0, target });
    }

    pub fn set_offline(&mut self, devices: &[usize], is_offline: bool) {
        devices.iter().for_each(|&device| self.apply(Step::SetOffline { device, is_offline }));
        self.wait(10);
    }

    pub fn cycle_power(&mut self, node: Node) {
        self.apply(Step::Crash(node, CrashKind::PowerLoss));
        self.apply(Step::Start(node));
    }

    /// Lets a device connect over a 2G link, so that it has measured no faster round trip.
    pub fn restart_on_2g(&mut self, device: usize) {
        self.apply(Step::SetLink(Node::Device(device), Some(LinkProfile::MOBILE_2G)));
        self.cycle_power(Node::Device(device));
        self.wait(9000);
    }

    pub fn transfer(&mut self, from: usize, to: usize) {
        self.apply(Step::Transfer { from, to, percent: 100, is_corrupted: false });
    }

    /// Returns the group events of `from` that `to` lacks, dependencies first.
    pub fn export_missing(&mut self, from: usize, to: usize) -> Vec<Envelope> {
        let mut envelopes = self.export_events(from).unwrap();
        envelopes.retain(|envelope| envelope.topic() == self.get_group_id(0));
        envelopes.retain(|envelope| self.engine(to).get_event_state(envelope.id()).is_err());
        envelopes
    }

    #[track_caller]
    pub fn import(&mut self, device: usize, envelopes: &[Envelope]) {
        self.import_events(device, envelopes).unwrap();
    }

    /// Has `uploader` save `count` notices of 32 KiB in the revocation inbox of the user of `device`,
    /// which must have linked a sibling.
    pub fn fill_revocation_inbox(&mut self, device: usize, uploader: usize, count: u8) {
        let contact = self.engine(device).get_identity().unwrap().contact.unwrap();
        let Precondition::Lookups(inboxes) =
            Admission::parse(&[contact]).unwrap().to_precondition()
        else {
            unreachable!()
        };
        let mut envelopes = self.export_events(device).unwrap().into_iter();
        let log = envelopes.find(|envelope| envelope.topic() == inboxes[0].topic()).unwrap();
        let pad =
            |byte| Envelope::parse([&log.bytes()[..], &[byte; 32 << 10]].concat().into()).unwrap();
        self.import(uploader, &Vec::from_iter((0..count).map(pad)));
        self.wait(5000);
    }

    pub fn get_status(&mut self, device: usize) -> Status {
        self.engine(device).get_status().unwrap()
    }

    pub fn find_state(&mut self, device: usize, message: usize) -> Option<EventState> {
        let id = self.find_message_id(message)?;
        self.engine(device).get_event_state(id).ok()
    }

    pub fn is_applied(&mut self, device: usize, message: usize) -> bool {
        self.find_state(device, message) == Some(EventState::Applied)
    }

    pub fn get_operation_state(&mut self, message: usize) -> OperationState {
        self.find_operation(message).unwrap().state
    }

    pub fn list_messages(&mut self, device: usize) -> Vec<Message> {
        let group_id = self.get_group_id(0);
        self.engine(device)
            .list_messages(group_id, None, Order::Ascending, MAX_PAGE_LENGTH)
            .unwrap()
            .messages
    }

    /// Lists the numbers of the messages that a device shows, in display order.
    pub fn list_shown(&mut self, device: usize) -> Vec<usize> {
        self.list_messages(device)
            .into_iter()
            .map(|message| message.text.unwrap().trim_end().parse().unwrap())
            .collect()
    }

    /// Lists those of `devices` whose users are members for `observer`.
    pub fn filter_members(&mut self, observer: usize, devices: Range<usize>) -> Vec<usize> {
        let group_id = self.get_group_id(0);
        let members = self.engine(observer).get_group(group_id).unwrap().members;
        let is_member = |&device: &usize| {
            let user_id = self.engine(device).get_identity().unwrap().user_id;
            members.iter().any(|member| Some(member.user_id) == user_id)
        };
        devices.filter(is_member).collect()
    }
}

impl Deref for Run {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

impl DerefMut for Run {
    fn deref_mut(&mut self) -> &mut Simulation {
        &mut self.simulation
    }
}
