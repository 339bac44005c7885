//! Adopts newer directories, and exchanges them with other relays.

use std::sync::Arc;

use hoska_wire::directory_transfer::{Assembly, DirectoryAssembler, DirectoryPage};
use hoska_wire::{RelayId, SignedDirectory};

use super::{PeerEvent, Peers};
use crate::context::Confirmation;
use crate::endpoint::ConnectionKey;
use crate::message::Peer;
use crate::protocol::PeerFrame;
use crate::topology::Topology;

impl Peers {
    /// Adopts a directory from the operator, if it descends from the current one.
    pub fn publish_directory(&mut self, signed: SignedDirectory) {
        self.update_directory(self.topology.try_update(signed));
    }

    /// Records that a client with the operator key has published the current directory.
    pub fn confirm_by_operator(&mut self) {
        self.is_confirmed_by_operator = true;
        self.confirm_directory();
    }

    /// Returns true if the last announcement of the relay `id` was of this relay's directory.
    pub fn has_same_directory(&self, id: &RelayId) -> bool {
        let link = self.admitted.get(id).and_then(|connection| self.links.get(*connection));
        let announcement = link.and_then(|link| link.announcement.as_ref());
        announcement.is_some_and(|(page, _)| page.is_page_of(self.topology.signed()))
    }

    /// Adopts and distributes `successor`, if the current topology has accepted it.
    fn update_directory(&mut self, successor: Option<Topology>) {
        let Some(topology) = successor.map(Arc::new) else { return };
        tracing::info!(version = topology.directory().version, "adopting a directory");
        self.topology = topology.clone();
        self.detector.set_directory(topology.directory(), self.context.id);
        self.send_to_links(self.build_announcement());
        self.informed_relays = self.admitted.keys().copied().collect();
        if !self.is_listed(&self.context.id) {
            tracing::error!("this relay has been removed from the directory; stop it");
        }
        for (id, connection) in self.admitted.clone() {
            if !self.is_listed(&id) || !self.is_listed(&self.context.id) {
                self.begin_close(connection, "the relay has left the directory");
            }
        }
        self.events.push_back(PeerEvent::Topology(topology));
        self.has_changed = true;
        self.confirm_directory();
    }

    /// Adds `page` to what the peer has sent of its directory, and adopts that once it is complete.
    pub(super) fn assemble_directory(
        &mut self,
        peer: Peer,
        connection: ConnectionKey,
        page: DirectoryPage,
        confirmation: Confirmation,
    ) -> Assembly {
        // Changes of releases before format 2 cannot be checked, so a relay of the network must vouch
        // for them. One that was installed from an outdated copy of the operator's files cannot.
        let is_vouched = confirmation > self.context.get_confirmation()
            || (confirmation > Confirmation::Missing && self.is_listed(&peer.id));
        let Some(link) = self.links.get_mut(connection) else { return Assembly::Invalid };
        link.announcement = Some((page.clone(), confirmation));
        let topology = &self.topology;
        let assembly = link.assembler.add_page(page, topology.signed(), topology.operator_key());
        match &assembly {
            Assembly::Complete(signed) if is_vouched => {
                self.update_directory(topology.try_update_from_peer(signed.clone()))
            }
            Assembly::Complete(signed) => {
                self.update_directory(topology.try_update(signed.clone()))
            }
            Assembly::Request(index) => self.send_frame(peer, PeerFrame::DirectoryRequest(*index)),
            Assembly::Pending | Assembly::Invalid => {}
        }
        assembly
    }

    /// Handles a page from a relay of the directory.
    pub(super) fn receive_directory(
        &mut self,
        peer: Peer,
        page: DirectoryPage,
        confirmation: Confirmation,
    ) {
        let Some(connection) = peer.link else { return };
        if page.get_version() > self.topology.directory().version {
            self.assemble_directory(peer, connection, page, confirmation);
        } else if let Some(link) = self.links.get_mut(connection) {
            // Another source may have overtaken a transfer on this link.
            link.assembler = DirectoryAssembler::default();
            link.announcement = Some((page, confirmation));
            self.confirm_directory();
        }
    }

    pub fn receive_device_directory(&mut self, page: DirectoryPage) {
        let (own, operator_key) = (self.topology.signed(), self.topology.operator_key());
        if page.get_version() > own.get_version()
            && let Assembly::Complete(signed) =
                DirectoryAssembler::default().add_page(page, own, operator_key)
        {
            self.update_directory(self.topology.try_update(signed));
        }
    }

    /// Takes the strongest confirmation of the relays with the same directory. In a new network none
    /// has one, so a majority suffices too. Each shard learns of this after the newest directory.
    pub(super) fn confirm_directory(&mut self) {
        let links = self.admitted.values().filter_map(|connection| self.links.get(*connection));
        let announcements = links.filter_map(|link| link.announcement.as_ref());
        let agreeing = announcements.filter(|(page, _)| page.is_page_of(self.topology.signed()));
        let agreeing_count = agreeing.clone().count();
        // The files of a relay that is alone may date from before its network has grown.
        let has_majority = 2 * (agreeing_count + 1) > self.topology.directory().relays.len()
            && (agreeing_count > 0 || self.is_confirmed_by_operator);
        let confirmations = agreeing.map(|(_, confirmation)| *confirmation);
        let strongest = confirmations.chain(has_majority.then_some(Confirmation::Presumed)).max();
        if let Some(confirmation) = strongest.filter(|it| *it > self.context.get_confirmation()) {
            *self.context.directory_confirmation.lock() = confirmation;
            self.events.push_back(PeerEvent::DirectoryConfirmed);
            self.send_to_links(self.build_announcement());
        }
    }

    pub(super) fn build_announcement(&self) -> PeerFrame {
        let page = self.topology.signed().build_announcement();
        PeerFrame::Directory { page, confirmation: self.context.get_confirmation() }
    }

    pub(super) fn serve_directory(&mut self, peer: Peer, first_index: u32) {
        let (page, confirmation) =
            (self.topology.signed().build_page(first_index), self.context.get_confirmation());
        self.send_frame(peer, PeerFrame::Directory { page, confirmation });
    }
}
