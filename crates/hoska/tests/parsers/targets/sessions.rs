//! The frames of every connection, together with the code that handles them.
//!
//! A session between two honest ends is recorded once. A target replays what one end received, with
//! one frame replaced, so that its input meets open requests and subscriptions.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hoska_relay::storage::MemoryStorage;
use hoska_wire::codec;

use super::endpoints::{ClientEndpoint, Endpoint, LanEndpoint, RelayEndpoint, Store};

/// One of the two relays is unreachable, so the sender invites only after its lookup has timed out.
const ROUND_COUNT: u32 = 60;
const ROUND_DURATION: Duration = Duration::from_millis(100);

/// What a relay receives from a device that publishes.
pub(super) static PUBLISHING: LazyLock<Session> = LazyLock::new(|| {
    let sender = ClientEndpoint::connect(Store::create_sender());
    Session::record(|| Box::new(RelayEndpoint::accept_device(Arc::default())), sender)
});

/// What a device receives from a relay while it joins a group.
pub(super) static JOINING: LazyLock<Session> = LazyLock::new(|| {
    let relay = RelayEndpoint::accept_device(fill_storage());
    Session::record(|| Box::new(ClientEndpoint::connect(Store::create_recipient())), relay)
});

/// What an empty relay receives from one that has events.
pub(super) static REPLICATION: LazyLock<Session> = LazyLock::new(|| {
    let peer = RelayEndpoint::open_link(0, fill_storage());
    Session::record(|| Box::new(RelayEndpoint::open_link(1, Arc::default())), peer)
});

/// What a device receives from another on a LAN while it joins a group.
pub(super) static LAN: LazyLock<Session> = LazyLock::new(|| {
    let sender = LanEndpoint::connect(Store::create_sender(), true);
    Session::record(|| Box::new(LanEndpoint::connect(Store::create_recipient(), false)), sender)
});

pub(super) struct Session {
    start_endpoint: fn() -> Box<dyn Endpoint>,
    /// The payloads that the endpoint received, each with its round.
    frames: Vec<(u32, Bytes)>,
}

impl Session {
    fn record(start_endpoint: fn() -> Box<dyn Endpoint>, mut peer: impl Endpoint) -> Self {
        let (mut endpoint, mut frames, mut output) = (start_endpoint(), Vec::new(), Vec::new());
        for round in 0..ROUND_COUNT {
            let mut input = BytesMut::from(&*peer.exchange_bytes(&output, ROUND_DURATION * round));
            output = endpoint.exchange_bytes(&input, ROUND_DURATION * round);
            while let Some(payload) = codec::split_frame(&mut input).unwrap() {
                frames.push((round, payload));
            }
        }
        Self { start_endpoint, frames }
    }

    pub(super) fn list_seeds(&self) -> Vec<Vec<u8>> {
        let frames = self.frames.iter().zip(0..=u8::MAX);
        frames.map(|((_, payload), index)| [&[index], &payload[..]].concat()).collect()
    }

    /// The first byte selects the frame whose payload the others replace. The input counts as
    /// accepted if the endpoint ends up with at least the group's five events.
    pub(super) fn replace_frame(&self, input: &[u8]) -> Option<()> {
        let (&selector, payload) = input.split_first()?;
        let (mut endpoint, mut frames) = ((self.start_endpoint)(), self.frames.clone());
        frames[usize::from(selector) % self.frames.len()].1 = Bytes::copy_from_slice(payload);
        replay_frames(&frames, &mut *endpoint);
        (endpoint.count_events() >= 5).then_some(())
    }
}

fn replay_frames(frames: &[(u32, Bytes)], endpoint: &mut dyn Endpoint) {
    for round in 0..ROUND_COUNT {
        let mut input = Vec::new();
        for (_, payload) in frames.iter().filter(|(frame_round, _)| *frame_round == round) {
            input.extend_from_slice(&(payload.len() as u32).to_be_bytes()[1..]);
            input.extend_from_slice(payload);
        }
        endpoint.exchange_bytes(&input, ROUND_DURATION * round);
    }
}

/// Returns a relay's storage with the sender's events.
pub(super) fn fill_storage() -> Arc<MemoryStorage> {
    let storage = Arc::<MemoryStorage>::default();
    replay_frames(&PUBLISHING.frames, &mut RelayEndpoint::accept_device(storage.clone()));
    storage
}
