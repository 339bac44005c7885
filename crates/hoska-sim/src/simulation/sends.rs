//! Send calls, and the record of how each has ended.

use hoska_device::Engine;
use hoska_device::model::{NewMessage, OperationState};
use hoska_wire::Topic;

use super::observe::Outcome;
use super::{SendCall, Simulation};
use crate::Violation;
use crate::check::ensure;

impl Simulation {
    pub(super) fn send_messages(
        &mut self,
        device: usize,
        group: usize,
        count: usize,
        parent: Option<usize>,
        urgent: bool,
    ) -> Result<(), Violation> {
        let parent = parent.and_then(|parent| self.find_message_id(parent));
        let template = NewMessage { parent, urgent, ..NewMessage::default() };
        let indexes = self.add_sends(device, group, count, &template);
        self.submit_sends(&indexes, count)
    }

    pub(super) fn flood_group(
        &mut self,
        device: usize,
        group: usize,
        count: usize,
        text_length: usize,
    ) -> Result<(), Violation> {
        let template = NewMessage { text: " ".repeat(text_length), ..NewMessage::default() };
        let indexes = self.add_sends(device, group, count, &template);
        self.submit_sends(&indexes, 1)
    }

    pub(super) fn resend_message(&mut self, index: usize) -> Result<(), Violation> {
        match self.sends.get(index) {
            Some(call) if call.message.idempotency_key.is_some() => self.submit_sends(&[index], 1),
            _ => Ok(()),
        }
    }

    /// Numbers `count` copies of `template`. Each number replaces the start of the text.
    fn add_sends(
        &mut self,
        device: usize,
        group: usize,
        count: usize,
        template: &NewMessage,
    ) -> Vec<usize> {
        let Some(&group) = self.groups.get(group).filter(|_| self.is_running(device)) else {
            return Vec::new();
        };
        let (indexes, time) = (self.sends.len()..self.sends.len() + count, self.get_time());
        self.sends.extend(indexes.clone().map(|index| {
            let number = index.to_string();
            let text = number.clone() + template.text.get(number.len()..).unwrap_or_default();
            let idempotency_key = (index % 2 == 0).then_some(number);
            let message = NewMessage { text, idempotency_key, ..template.clone() };
            SendCall { device, group, message, time, is_refused: true, events: Vec::new() }
        }));
        indexes.collect()
    }

    /// Submits messages of one device and group, `call_length` of them in each call.
    fn submit_sends(&mut self, indexes: &[usize], call_length: usize) -> Result<(), Violation> {
        let Some(&SendCall { device, group, .. }) = indexes.first().map(|&it| &self.sends[it])
        else {
            return Ok(());
        };
        let calls = indexes.chunks(call_length).map(|indexes| {
            let messages = indexes.iter().map(|&index| self.sends[index].message.clone()).collect();
            move |engine: &mut Engine| engine.send_messages(Topic(group.0), messages)
        });
        let outcomes = self.call_engine_concurrently(device, calls.collect())?;
        for (indexes, outcome) in indexes.chunks(call_length).zip(outcomes) {
            for &index in indexes {
                self.sends[index].is_refused &= matches!(outcome, Outcome::Refused);
            }
            let Outcome::Accepted(operation_ids) = outcome else { continue };
            for (&index, id) in indexes.iter().zip(operation_ids) {
                let (first_id, _) =
                    *self.records[device].operations.entry(index).or_insert_with(|| {
                        self.sends[index].time = self.world.network.now;
                        (id, OperationState::Queued)
                    });
                ensure!(
                    first_id == id,
                    AtMostOnce,
                    "a retry of message {index} has a new operation"
                );
            }
        }
        self.observe_operations(device)
    }
}
