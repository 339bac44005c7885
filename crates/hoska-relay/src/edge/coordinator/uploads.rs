//! Copies a partial upload from the relay at which a device has begun it.

use bytes::Bytes;
use hoska_wire::RelayId;
use hoska_wire::fragment::Fragment;
use hoska_wire::frame::RelayFrame;

use super::Coordinator;
use crate::endpoint::Time;
use crate::fragments::UploadKey;
use crate::message::{Client, Peer, ShardInput};
use crate::protocol::{PeerFrame, PeerRequestId};
use crate::workers::Io;

/// Further uploads resume from what this relay has.
const MAX_PENDING_COPIES: usize = 1024;
/// After this long, so does an upload whose source has not answered.
const COPY_TIMEOUT: Time = Time::from_secs(1);

pub(super) struct PendingCopy {
    client: Client,
    key: UploadKey,
    source: Peer,
    deadline: Time,
}

impl Coordinator {
    pub fn start_upload_copy(
        &mut self,
        io: &mut Io,
        client: Client,
        key: UploadKey,
        source: RelayId,
        now: Time,
    ) {
        let source = io.peers.find_peer(&source).map(|(peer, _)| peer).filter(|peer| {
            !io.peers.is_suspected(&peer.id) && self.upload_copies.len() < MAX_PENDING_COPIES
        });
        let Some(source) = source else { return self.resume_upload(io, client, key, Bytes::new()) };
        let (request_id, deadline) = (self.allocate_request_id(), now + COPY_TIMEOUT);
        self.upload_copies.insert(request_id, PendingCopy { client, key, source, deadline });
        io.peers.send_frame(source, PeerFrame::RequestUpload { request_id, key });
    }

    pub fn serve_upload(
        &self,
        io: &mut Io,
        peer: Peer,
        request_id: PeerRequestId,
        key: UploadKey,
        now: Time,
    ) {
        let is_full = io.peers.is_link_full(peer, now);
        let prefix = if is_full { Bytes::new() } else { self.context.fragments.get_upload(key) };
        io.peers.send_frame(peer, PeerFrame::Upload { request_id, prefix });
    }

    pub fn finish_upload_copy(
        &mut self,
        io: &mut Io,
        peer: Peer,
        id: PeerRequestId,
        prefix: Bytes,
    ) {
        let copy = self.upload_copies.extract_if(id..=id, |_, copy| copy.source == peer).next();
        if let Some((_, PendingCopy { client, key, .. })) = copy {
            self.resume_upload(io, client, key, prefix);
        }
    }

    pub(super) fn expire_upload_copies(&mut self, io: &mut Io, now: Time) {
        let expired = self.upload_copies.extract_if(.., |_, copy| now >= copy.deadline);
        for (_, PendingCopy { client, key, .. }) in Vec::from_iter(expired) {
            self.resume_upload(io, client, key, Bytes::new());
        }
    }

    fn resume_upload(
        &mut self,
        io: &mut Io,
        client: Client,
        (credential, manifest): UploadKey,
        prefix: Bytes,
    ) {
        let fragment = Fragment { manifest, offset: 0, bytes: prefix };
        let length = self.context.fragments.add_upload(credential, &fragment);
        let input =
            ShardInput::Response(client.connection, RelayFrame::Uploaded { manifest, length });
        io.workers.send_to_shard(client.shard, input);
    }
}
