//! An honest relay in memory. Unlike [`Peer::pull`], it gives a device only what that subscribes to.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_device::sync::store::{LookupOutcome, Presence, Request, SyncStore, TopicMode};
use hoska_group::RevocationInbox;
use hoska_wire::{Class, Envelope, EventId};

use crate::support::Peer;

/// Enough rounds of [`POLL_INTERVAL`] for every review and for a cycle of key requests.
const ROUND_COUNT: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Relay {
    pub envelopes: Vec<Envelope>,
    ids: BTreeSet<EventId>,
}

impl Relay {
    /// Connects `peers` at the same time, until they are idle, and disconnects them.
    pub fn connect(&mut self, peers: &mut [&mut Peer]) {
        for _ in 0..ROUND_COUNT {
            for index in 0..peers.len() {
                self.sync(peers[index]);
                for request in peers[index].poll_requests(POLL_INTERVAL).unwrap() {
                    let Request::Broadcast { topic, payload } = request else { continue };
                    for peer in peers.iter_mut() {
                        peer.handle_broadcast(topic, &payload).unwrap();
                    }
                }
            }
        }
        for peer in peers {
            self.sync(peer);
            let topics = peer.list_groups().unwrap().into_iter().map(|group| group.group_id);
            for topic in topics.chain([peer.get_inbox()]) {
                peer.set_control_synced(topic, false);
                peer.set_history_confirmed(topic, false);
            }
        }
    }

    /// Gives `peer` the logs in `inbox`.
    pub fn look_up_logs(&self, peer: &mut Peer, inbox: &RevocationInbox) {
        let envelopes = self.envelopes.iter().filter(|event| event.topic() == inbox.topic());
        let logs = Vec::from_iter(envelopes.filter_map(|event| inbox.open_log(event)));
        peer.record_revocations(&logs).unwrap();
    }

    fn sync(&mut self, peer: &mut Peer) {
        self.download(peer);
        let inboxes = peer.list_unchecked_users().unwrap();
        inboxes.iter().for_each(|inbox| self.look_up_logs(peer, inbox));
        let users = inboxes.iter().map(RevocationInbox::user_id);
        peer.finish_lookups(&users.map(|user| (user, LookupOutcome::Complete)).collect()).unwrap();
        for interest in peer.list_topics().unwrap() {
            if interest.mode == TopicMode::Subscribed {
                peer.set_control_synced(interest.topic, true);
                peer.set_history_confirmed(interest.topic, interest.message_epochs.is_some());
            }
        }
        peer.finish_work();
        for class in Class::ALL {
            for upload in peer.list_uploads(class, 0, usize::MAX, usize::MAX).unwrap() {
                self.store(upload.envelope);
            }
        }
        self.upload_imports(peer);
    }

    /// Stores what `peer` has from files, which its own events may depend on.
    fn upload_imports(&mut self, peer: &mut Peer) {
        for interest in peer.list_topics().unwrap().iter().filter(|interest| interest.has_imports) {
            for class in Class::ALL {
                for (epoch, _) in peer.list_digests(interest.topic, class).unwrap() {
                    let mut ids = peer.list_ids(interest.topic, class, epoch).unwrap();
                    ids.retain(|id| !self.ids.contains(id));
                    let envelopes = peer.load_envelopes(&ids).unwrap();
                    envelopes.into_iter().for_each(|envelope| self.store(envelope));
                }
            }
            peer.finish_forwarding(interest.topic).unwrap();
        }
    }

    /// Stores `envelope` and its invitations as if some device had uploaded it.
    pub fn store(&mut self, envelope: Envelope) {
        envelope.iter_invitations().for_each(|invitation| self.store(invitation.to_envelope()));
        if self.ids.insert(envelope.id()) {
            self.envelopes.push(envelope);
        }
    }

    /// Repeats until the events reveal no further topic or epoch.
    fn download(&self, peer: &mut Peer) {
        loop {
            let interests = peer.list_topics().unwrap();
            let is_subscribed = |envelope: &&Envelope| {
                let (class, epoch) = (envelope.header().class, envelope.header().epoch);
                interests.iter().any(|interest| {
                    let epochs = match class {
                        Class::Control => Some(&interest.control_epochs),
                        _ => interest.message_epochs.as_ref(),
                    };
                    interest.topic == envelope.topic()
                        && interest.mode != TopicMode::Forwarded
                        && epochs.is_some_and(|epochs| epochs.contains(&epoch))
                })
            };
            let mut envelopes =
                Vec::from_iter(self.envelopes.iter().filter(is_subscribed).cloned());
            let ids = Vec::from_iter(envelopes.iter().map(Envelope::id));
            let mut presences = peer.list_presences(&ids).unwrap().into_iter();
            envelopes.retain(|_| presences.next() == Some(Presence::Absent));
            let sequence = peer.get_feed_sequence();
            peer.deliver(envelopes);
            if peer.get_feed_sequence() == sequence {
                return;
            }
        }
    }
}
