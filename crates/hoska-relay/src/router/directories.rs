//! Adopts newer directories, and exchanges them with other relays.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use hoska_wire::SignedDirectory;
use hoska_wire::directory_transfer::{Assembly, DirectoryAssembler, DirectoryPage};

use super::Router;
use crate::endpoint::{ConnectionKey, Time};
use crate::message::{HolderInput, Message, Peer, ShardInput};
use crate::protocol::PeerFrame;

impl Router {
    /// Adopts and distributes a directory if it descends from the current one.
    pub(super) fn update_directory(&mut self, signed: SignedDirectory, now: Time) {
        let Some(topology) = self.topology.try_update_from_peer(signed).map(Arc::new) else {
            return;
        };
        tracing::info!(version = topology.directory().version, "adopting a directory");
        self.topology = topology.clone();
        self.send_to_links(PeerFrame::Directory(topology.signed().build_announcement()));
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
    }

    /// Adds `page` to what the peer has sent of its directory, and adopts that once it is complete.
    pub(super) fn assemble_directory(
        &mut self,
        peer: Peer,
        connection: ConnectionKey,
        page: DirectoryPage,
        now: Time,
    ) -> Assembly {
        let Some(link) = self.links.get_mut(connection) else { return Assembly::Invalid };
        let topology = &self.topology;
        let assembly = link.assembler.add_page(page, topology.signed(), topology.operator_key());
        match &assembly {
            Assembly::Complete(signed) => self.update_directory(signed.clone(), now),
            Assembly::Request(index) => self.send_frame(peer, PeerFrame::DirectoryRequest(*index)),
            Assembly::Pending | Assembly::Invalid => {}
        }
        assembly
    }

    /// Handles a page from a relay of the directory.
    pub(super) fn receive_directory(&mut self, peer: Peer, page: DirectoryPage, now: Time) {
        let (version, Some(connection)) = (page.get_version(), peer.link) else { return };
        if version > self.topology.directory().version {
            self.assemble_directory(peer, connection, page, now);
        }
        if version <= self.topology.directory().version {
            // Another source may have overtaken a transfer on this link.
            if let Some(link) = self.links.get_mut(connection) {
                link.assembler = DirectoryAssembler::default();
            }
            self.confirm_directory();
        }
    }

    pub(super) fn receive_device_directory(&mut self, page: DirectoryPage, now: Time) {
        let (own, operator_key) = (self.topology.signed(), self.topology.operator_key());
        if page.get_version() > own.get_version()
            && let Assembly::Complete(signed) =
                DirectoryAssembler::default().add_page(page, own, operator_key)
            && self.topology.try_update(signed.clone()).is_some()
        {
            self.update_directory(signed, now);
        }
    }

    /// Admits devices from now on. Each shard learns of this after the newest directory.
    pub(super) fn confirm_directory(&mut self) {
        if !self.context.is_directory_confirmed.swap(true, Ordering::Relaxed) {
            for shard in 0..self.context.shard_count {
                self.send_to_shard(shard, ShardInput::DirectoryConfirmed);
            }
            self.messages.push(Message::Topology(self.topology.clone()));
        }
    }

    pub(super) fn serve_directory(&mut self, peer: Peer, first_index: u32) {
        self.send_frame(peer, PeerFrame::Directory(self.topology.signed().build_page(first_index)));
    }
}
