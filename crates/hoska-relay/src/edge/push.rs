//! A shard's part of Web Push: it passes on registrations, and reports the events of watched topics.

use std::num::NonZeroU32;

use hoska_wire::envelope::Seal;
use hoska_wire::frame::{Refusal, RelayFrame};
use hoska_wire::push::PushSubscription;
use hoska_wire::{Class, Envelope, Topic};

use super::Shard;
use crate::context::Context;
use crate::endpoint::{ConnectionKey, Time};
use crate::message::{Client, RouterInput};
use crate::push::{PushInput, Registration, Urgency};
use crate::refusal::OVERLOADED;

/// Per second and connection.
const REGISTRATION_RATE: NonZeroU32 = NonZeroU32::new(2).unwrap();

/// Never waits. If the queue is full, the topic's next event has another chance.
pub(super) fn report_event(context: &Context, envelope: &Envelope) {
    let urgency = match (envelope.header().class, &envelope.header().seal) {
        (Class::Urgent, _) => Urgency::High,
        // An invitation may begin a conversation whose topic the device has not registered.
        (Class::Message, _) | (_, Seal::Inbox { .. }) => Urgency::Normal,
        _ => return,
    };
    if let Some(queue) = context.push_queue.get() {
        _ = queue.try_send(PushInput::Event(envelope.topic(), urgency));
    }
}

impl Shard {
    pub(super) fn register_push(
        &mut self,
        connection: ConnectionKey,
        subscription: PushSubscription,
        now: Time,
    ) {
        if let Err(refusal) = self.forward_registration(connection, subscription, now) {
            self.send_response(connection, &RelayFrame::PushRegistered(Err(refusal)), now);
        }
    }

    fn forward_registration(
        &mut self,
        connection: ConnectionKey,
        subscription: PushSubscription,
        now: Time,
    ) -> Result<(), Refusal> {
        let Some(session) = self.sessions.get_mut(connection) else { return Ok(()) };
        let queue = self.context.push_queue.get();
        let queue = queue.ok_or_else(|| Refusal::Invalid("the relay sends no Web Push".into()))?;
        let requests = &mut session.requests;
        if !requests.push_registrations.try_consume(REGISTRATION_RATE, now) {
            return Err(OVERLOADED);
        }
        let topics = requests.subscriptions.values().copied();
        let authorization = requests.authorization.as_ref().ok_or(Refusal::Unauthorized)?;
        let registration = Registration::new(authorization, subscription, topics)?;
        let client = Client { shard: self.index, connection };
        // Long registrations must not fill a queue that is sized for events.
        let permit = self.context.push_registration_permits.clone().try_acquire_owned();
        let input = PushInput::Register(client, registration.into(), permit.or(Err(OVERLOADED))?);
        queue.try_send(input).or(Err(OVERLOADED))
    }

    /// Follows `topics` like a subscriber, or stops doing so.
    pub(super) fn watch_topics(&mut self, mut topics: Vec<Topic>, is_watched: bool) {
        if !is_watched {
            for topic in &topics {
                self.topics.entry(*topic).and_modify(|state| state.is_watched = false);
            }
            return self.remove_unused_topics(topics);
        }
        topics.retain(|topic| {
            let is_new = !self.topics.contains_key(topic);
            self.topics.entry(*topic).or_default().is_watched = true;
            is_new
        });
        if !topics.is_empty() {
            self.send_to_router(RouterInput::Subscribe { shard: self.index, topics });
        }
    }
}
