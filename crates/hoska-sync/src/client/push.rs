//! Registers an app's Web Push subscription at the edge and the standby.

use hoska_wire::frame::{DeviceFrame, Refusal};
use hoska_wire::push::PushSubscription;

use super::Client;
use crate::ConnectionId;
use crate::link::Link;

/// The latest subscription that a link has sent, and the relay's latest answer.
#[derive(Debug)]
pub(crate) struct PushRegistration {
    endpoint: String,
    result: Option<Result<(), Refusal>>,
}

impl Client {
    /// Asks the current relays to push for the subscribed topics, unless this call follows an event.
    pub fn register_push(&mut self, subscription: PushSubscription) {
        let endpoint = subscription.endpoint.clone();
        let frame = DeviceFrame::RegisterPush(subscription.into());
        for connection in [self.links.edge(), self.links.standby()].into_iter().flatten() {
            // A connection without a session has no topics yet.
            let link = self.links.get_mut(connection);
            if let Some(link) = link.filter(|_| self.sessions.contains_key(&connection)) {
                link.send(&frame);
                if link.push.as_ref().is_none_or(|it| it.endpoint != endpoint) {
                    let endpoint = endpoint.clone();
                    link.push = Some(PushRegistration { endpoint, result: None }.into());
                }
            }
        }
    }

    pub(super) fn record_push_result(
        &mut self,
        connection: ConnectionId,
        result: Result<(), Refusal>,
    ) {
        if let Some(push) = self.links.get_mut(connection).and_then(|link| link.push.as_mut()) {
            push.result = Some(result);
        }
    }
}

/// Returns how many of `links` have saved the subscription, and the refusal of another.
pub(super) fn summarize_results(links: [Option<&Link>; 2]) -> (usize, Option<String>) {
    let results = links.into_iter().flatten().flat_map(|link| link.push.as_ref()?.result.as_ref());
    let refusal = results.clone().find_map(|result| result.as_ref().err());
    (results.filter(|result| result.is_ok()).count(), refusal.map(Refusal::to_string))
}
