//! Follows each round of the edge with an independent one through every auditor.

use hoska_wire::frame::Holder;
use hoska_wire::placement::{HOME_COUNT, SAVED_RECEIPT_COUNT};
use hoska_wire::{Class, RelayId, Topic};

use super::Client;
use crate::sync::links::Links;
use crate::sync::reconciler::{HolderPreference, UploadPolicy};
use crate::sync::session::Session;
use crate::sync::{ConnectionId, Time};

impl Client {
    /// Skips the classes that the edge is still downloading, which are audited when it finishes.
    pub(super) fn schedule_audits(&mut self, auditor: ConnectionId, topic: Topic, now: Time) {
        for class in Class::ALL {
            let Some(edge) = &self.sessions.edge else { return };
            if !edge.reconciler.is_comparing(topic, class, now) {
                self.start_audit(auditor, topic, class, now);
            }
        }
    }

    /// Audits the round that the edge has finished. Where both connections only repeat their rounds
    /// for lack of complete holders, a new audit would merely undo the auditor's backoff.
    pub(super) fn audit_round(&mut self, topic: Topic, class: Class, now: Time) {
        let is_repeating = |it: &Session| it.reconciler.is_inconclusive_repetition(topic, class);
        let is_edge_repeating = self.sessions.edge.as_ref().is_some_and(is_repeating);
        let auditors =
            self.sessions.auditors.iter().filter(|it| !is_edge_repeating || !is_repeating(it));
        for auditor in Vec::from_iter(auditors.map(|session| session.connection)) {
            self.start_audit(auditor, topic, class, now);
        }
    }

    /// Compares through `auditor` so that no relay takes part in both comparisons, as forwarder
    /// or as holder. An edge that lies about which holder answered only changes the order.
    pub(super) fn start_audit(
        &mut self,
        auditor: ConnectionId,
        topic: Topic,
        class: Class,
        now: Time,
    ) {
        let auditor =
            self.sessions.auditors.iter_mut().find(|session| session.connection == auditor);
        let (Some(edge), Some(auditor)) = (&mut self.sessions.edge, auditor) else { return };
        let get_relay = |connection| self.links.get(connection).map(|link| link.relay);
        let relays = get_relay(edge.connection).zip(get_relay(auditor.connection));
        let Some((edge_relay, auditor_relay)) = relays else { return };
        let policy = if self.subscriptions.has_imports(topic) {
            UploadPolicy::Always
        } else if class != Class::Bulk && self.subscriptions.is_subscribed(topic) {
            UploadPolicy::Confirm
        } else {
            return;
        };
        let first_holder = edge.reconciler.get_last_holder(topic, class);
        if self.links.standby() == Some(auditor.connection)
            && let Some(holder) = first_holder
            && let Some(holders) = redirect_edge(&self.links, topic, holder, auditor_relay)
            && edge.reconciler.prefer_holders(topic, class, holders)
        {
            edge.reconciler.schedule_rounds(topic, &[class], policy, now);
        }
        let mut homes = self.links.list_reachable_homes(auditor.connection, topic);
        auditor.reconciler.set_polled(topic, homes.is_empty());
        let stand_ins = list_unused_stand_ins(&self.links, auditor.connection, topic, homes.len());
        homes.retain(|home| *home != edge_relay);
        let is_disputed = |home: &RelayId| self.links.is_disputed(home);
        homes.sort_by_key(|it| (!is_disputed(it), Some(*it) == first_holder, *it != auditor_relay));
        // One of two disputed homes may be dishonest, so both are asked.
        let insufficient_home = homes.get(1).is_some_and(is_disputed).then(|| homes[0]);
        let preferred = homes.into_iter().map(Holder::Exactly).collect();
        let avoided =
            [first_holder, Some(edge_relay), insufficient_home].into_iter().flatten().collect();
        let holders = HolderPreference { preferred, avoided, stand_ins };
        auditor.reconciler.prefer_holders(topic, class, holders);
        auditor.reconciler.schedule_rounds(topic, &[class], policy, now);
    }
}

/// Returns where the edge must compare instead, if its round at `holder` is not sufficient.
fn redirect_edge(
    links: &Links,
    topic: Topic,
    holder: RelayId,
    standby: RelayId,
) -> Option<HolderPreference> {
    let mut homes = links.list_reachable_homes(links.edge()?, topic);
    homes.retain(|home| *home != standby);
    let disputed_homes =
        Vec::from_iter(homes.iter().copied().filter(|home| links.is_disputed(home)));
    let preferred = match disputed_homes.first() {
        Some(home) if !disputed_homes.contains(&holder) => Holder::Exactly(*home),
        None if holder == standby && !homes.is_empty() => Holder::Except(standby),
        _ => return None,
    };
    Some(HolderPreference {
        preferred: vec![preferred],
        avoided: vec![standby],
        stand_ins: Vec::new(),
    })
}

/// Lists the stand-ins that the relay of `connection` would use without its `home_count` homes, and
/// does not use with them.
fn list_unused_stand_ins(
    links: &Links,
    connection: ConnectionId,
    topic: Topic,
    home_count: usize,
) -> Vec<RelayId> {
    let is_reachable = |id: &RelayId| links.get(connection).is_some_and(|it| it.reaches_relay(id));
    let stand_ins = links.rank_holders(topic).into_iter().skip(HOME_COUNT).filter(is_reachable);
    let used_count = SAVED_RECEIPT_COUNT.saturating_sub(home_count);
    stand_ins.take(SAVED_RECEIPT_COUNT).skip(used_count).collect()
}
