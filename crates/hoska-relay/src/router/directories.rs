//! Adopts newer directories, and exchanges them with other relays.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use hoska_wire::directory_transfer::{Assembly, DirectoryAssembler, DirectoryPage};

use super::Router;
use crate::endpoint::{ConnectionKey, Time};
use crate::message::{HolderInput, Message, Peer, ShardInput};
use crate::protocol::PeerFrame;
use crate::topology::Topology;

impl Router {
    /// Adopts and distributes `successor`, if the current topology has accepted it.
    pub(super) fn update_directory(&mut self, successor: Option<Topology>, now: Time) {
        let Some(topology) = successor.map(Arc::new) else { return };
        tracing::info!(version = topology.directory().version, "adopting a directory");
        self.topology = topology.clone();
        self.send_to_links(self.build_announcement());
        self.informed_relays = self.peers.keys().copied().collect();
        if !self.is_listed(&self.context.id) {
            tracing::error!("this relay has been removed from the directory; stop it");
        }
        for (id, connection) in self.peers.clone() {
            if !self.is_listed(&id) || !self.is_listed(&self.context.id) {
                self.begin_close(connection, "the relay has left the directory");
            }
        }
        for shard in 0..self.context.shard_count {
            self.send_to_shard(shard, ShardInput::Topology(topology.clone()));
        }
        self.send_to_holder(HolderInput::Topology(topology.clone()));
        self.messages.push(Message::Topology(topology));
        self.update_home_partitions(now);
        self.are_routes_stale = true;
        self.confirm_directory();
    }

    /// Adds `page` to what the peer has sent of its directory, and adopts that once it is complete.
    pub(super) fn assemble_directory(
        &mut self,
        peer: Peer,
        connection: ConnectionKey,
        page: DirectoryPage,
        is_confirmed: bool,
        now: Time,
    ) -> Assembly {
        // Changes of releases before format 2 cannot be checked, so a relay of the network must vouch
        // for them. One that was installed from an outdated copy of the operator's files cannot.
        let is_vouched =
            is_confirmed && (self.is_listed(&peer.id) || !self.is_directory_confirmed());
        let Some(link) = self.links.get_mut(connection) else { return Assembly::Invalid };
        link.announcement = Some((page.clone(), is_confirmed));
        let topology = &self.topology;
        let assembly = link.assembler.add_page(page, topology.signed(), topology.operator_key());
        match &assembly {
            Assembly::Complete(signed) if is_vouched => {
                self.update_directory(topology.try_update_from_peer(signed.clone()), now)
            }
            Assembly::Complete(signed) => {
                self.update_directory(topology.try_update(signed.clone()), now)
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
        is_confirmed: bool,
        now: Time,
    ) {
        let Some(connection) = peer.link else { return };
        if page.get_version() > self.topology.directory().version {
            self.assemble_directory(peer, connection, page, is_confirmed, now);
        } else if let Some(link) = self.links.get_mut(connection) {
            // Another source may have overtaken a transfer on this link.
            link.assembler = DirectoryAssembler::default();
            link.announcement = Some((page, is_confirmed));
            self.confirm_directory();
        }
    }

    pub(super) fn receive_device_directory(&mut self, page: DirectoryPage, now: Time) {
        let (own, operator_key) = (self.topology.signed(), self.topology.operator_key());
        if page.get_version() > own.get_version()
            && let Assembly::Complete(signed) =
                DirectoryAssembler::default().add_page(page, own, operator_key)
        {
            self.update_directory(self.topology.try_update(signed), now);
        }
    }

    pub(super) fn is_directory_confirmed(&self) -> bool {
        self.context.is_directory_confirmed.load(Ordering::Relaxed)
    }

    /// Admits devices from now on, if a confirmed relay has the same directory. In a new network none
    /// is confirmed, so a majority suffices too. Each shard learns of this after the newest directory.
    pub(super) fn confirm_directory(&mut self) {
        if self.is_directory_confirmed() {
            return;
        }
        let links = self.peers.values().filter_map(|connection| self.links.get(*connection));
        let announcements = links.filter_map(|link| link.announcement.as_ref());
        let agreeing = announcements.filter(|(page, _)| page.is_page_of(self.topology.signed()));
        let has_majority =
            2 * (agreeing.clone().count() + 1) > self.topology.directory().relays.len();
        if has_majority || agreeing.clone().any(|(_, is_confirmed)| *is_confirmed) {
            self.context.is_directory_confirmed.store(true, Ordering::Relaxed);
            for shard in 0..self.context.shard_count {
                self.send_to_shard(shard, ShardInput::DirectoryConfirmed);
            }
            self.messages.push(Message::Topology(self.topology.clone()));
            self.send_to_links(self.build_announcement());
        }
    }

    pub(super) fn build_announcement(&self) -> PeerFrame {
        let page = self.topology.signed().build_announcement();
        PeerFrame::Directory { page, is_confirmed: self.is_directory_confirmed() }
    }

    pub(super) fn serve_directory(&mut self, peer: Peer, first_index: u32) {
        let (page, is_confirmed) =
            (self.topology.signed().build_page(first_index), self.is_directory_confirmed());
        self.send_frame(peer, PeerFrame::Directory { page, is_confirmed });
    }
}
