//! A merger's messages, in which consecutive events share an [`EventBatch`].

use std::sync::Arc;

use hoska_wire::Envelope;

use crate::endpoint::Time;
use crate::event_batch::EventBatch;
use crate::message::{Message, RouterInput, ShardInput};

/// Each set of shards has one bit for each.
#[derive(Default)]
pub(super) struct Output {
    messages: Vec<Message>,
    /// The events that follow `messages`.
    batch: EventBatch,
    stalled_shards: u64,
}

impl Output {
    pub fn messages(&mut self) -> &mut Vec<Message> {
        if self.batch.count_events() > 0 {
            let batch = Arc::new(std::mem::take(&mut self.batch));
            self.send_unless_stalled(batch.shards, || ShardInput::Deliver(batch.clone()));
        }
        &mut self.messages
    }

    pub fn set_stalled(&mut self, shard: usize, is_stalled: bool) {
        self.stalled_shards = self.stalled_shards & !(1 << shard) | u64::from(is_stalled) << shard;
    }

    pub fn send_event(&mut self, envelope: Envelope, shards: u64, now: Time) {
        if shards != 0 {
            self.batch.push(envelope, shards, now);
        }
    }

    /// The subscribers of a stalled shard are told when it recovers.
    pub fn send_unless_stalled(&mut self, shards: u64, build_input: impl Fn() -> ShardInput) {
        let mut remaining = shards & !self.stalled_shards;
        while remaining != 0 {
            self.send_to_shard(remaining.trailing_zeros() as usize, build_input());
            remaining &= remaining - 1;
        }
    }

    pub fn send_to_shard(&mut self, shard: usize, input: ShardInput) {
        self.messages().push(Message::Shard(shard, input));
    }

    pub fn send_to_router(&mut self, input: RouterInput) {
        self.messages.push(Message::Router(input));
    }
}
