//! Keeps the sessions in step with the roles of the connections and with the replica's topics.

use hoska_wire::Class;
use hoska_wire::frame::{Holder, SubscriptionMode};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::Client;
use crate::Error;
use crate::replica::Replica;
use crate::sync::reconciler::{HolderPreference, UploadPolicy};
use crate::sync::session::Session;
use crate::sync::{ConnectionId, Time};

impl Client {
    pub(super) fn collect_changes(&mut self, replica: &mut impl Replica, now: Time) {
        let changes = replica.take_changes();
        self.has_new_interests |= changes.has_new_interests;
        if changes.has_unchecked_grants {
            self.lookups.notice_unchecked_grants();
        }
        if changes.has_new_uploads {
            self.publisher.notice_new_uploads();
        }
        if let Some(edge) = &mut self.sessions.edge {
            for topic in changes.imported_topics {
                edge.reconciler.schedule_rounds(topic, &Class::ALL, UploadPolicy::Always, now);
            }
        }
    }

    /// Makes the subscriptions and the rounds follow the replica's topics.
    pub(super) fn follow_changes(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        self.follow_roles(replica, now);
        self.collect_changes(replica, now);
        if !self.has_new_interests || self.links.is_offline {
            return Ok(());
        }
        let changes = self.subscriptions.replace_interests(replica.list_topics()?);
        self.has_new_interests = false;
        self.history.invalidate_outages();
        for (old, new) in &changes {
            let Some(old) = old else { continue };
            if !self.subscriptions.is_subscribed(old.topic) {
                self.confirmations.reset_topic(replica, old.topic);
            } else if new.as_ref().is_some_and(|new| new.message_epochs != old.message_epochs) {
                self.confirmations.reset_messages(replica, old.topic);
            }
        }
        for session in self.sessions.iter_mut() {
            session.update_topics(&changes, now);
            if let Some(link) = self.links.get_mut(session.connection) {
                self.subscriptions
                    .build_frames(&changes, session.mode)
                    .iter()
                    .for_each(|it| link.send(it));
            }
        }
        Ok(())
    }

    /// Starts a session for each connection that has a new role.
    pub(super) fn follow_roles(&mut self, replica: &mut impl Replica, now: Time) {
        let mut failures = self.links.take_failures();
        failures.extend(self.links.iter_auditors().filter(|id| !self.is_responsive(*id, now)));
        for connection in failures {
            self.publisher.handle_failed_route(connection, now);
        }
        if self.sessions.edge.as_ref().map(|session| session.connection) != self.links.edge() {
            self.replace_edge_session(replica, now);
        }
        let (links, sessions) = (&self.links, &mut self.sessions);
        sessions.auditors.retain(|it| links.iter_auditors().any(|id| id == it.connection));
        let old_standby = std::mem::replace(&mut sessions.standby, links.standby());
        if links.standby().is_some() && links.standby() != old_standby {
            self.publisher.handle_new_standby(links.edge());
        }
        let new_auditors = links.iter_auditors().filter(|id| !sessions.has_auditor(*id));
        for connection in Vec::from_iter(new_auditors) {
            let session = self.start_session(connection, SubscriptionMode::Audit, now);
            self.sessions.auditors.push(session);
            for topic in self.subscriptions.list_topics() {
                self.schedule_audits(connection, topic, now);
            }
        }
    }

    fn replace_edge_session(&mut self, replica: &mut impl Replica, now: Time) {
        // An auditor has been subscribed all along, so its promotion leaves the device synced.
        if !self.links.edge().is_some_and(|edge| self.sessions.has_auditor(edge)) {
            self.mark_unsynced(replica);
        }
        self.is_caught_up = false;
        self.sessions.edge = self.links.edge().map(|connection| {
            let mut edge = self.start_session(connection, SubscriptionMode::Deliver, now);
            if let Some(relay) = self.links.find_slow_relay(now) {
                for topic in self.subscriptions.list_topics() {
                    let holders = HolderPreference {
                        preferred: vec![Holder::Except(relay)],
                        ..HolderPreference::default()
                    };
                    edge.reconciler.prefer_holders(topic, Class::Message, holders);
                }
            }
            // Its first round confirms the gaps that earlier sessions have found at their holders.
            for (topic, class) in self.sessions.iter().flat_map(|it| it.reconciler.iter_surpluses())
            {
                edge.reconciler.schedule_rounds(topic, &[class], UploadPolicy::IfHome, now);
            }
            edge
        });
        // Audits follow the edge's rounds. Running ones would download the same events beside them.
        for auditor in &mut self.sessions.auditors {
            auditor.restart_rounds(&self.subscriptions, StdRng::from_rng(&mut self.rng), now);
        }
        self.publisher.handle_new_edge(&self.links);
        self.recheck.handle_new_edge(now);
    }

    fn start_session(
        &mut self,
        connection: ConnectionId,
        mode: SubscriptionMode,
        now: Time,
    ) -> Session {
        let mut session = Session::new(connection, mode, StdRng::from_rng(&mut self.rng));
        let changes = self.subscriptions.list_as_changes();
        session.update_topics(&changes, now);
        if let Some(link) = self.links.get_mut(connection) {
            self.subscriptions
                .build_frames(&changes, mode)
                .iter()
                .for_each(|frame| link.send(frame));
        }
        session
    }
}
