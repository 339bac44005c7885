//! Decodes the frames of device connections, and adds them to the trace.

use std::fmt::Debug;

use bytes::BytesMut;
use hoska_wire::codec;
use hoska_wire::frame::{DeviceFrame, RelayFrame, RelayPrefix};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::World;
use super::network::{Segment, Socket};
use crate::Verbosity;
use crate::scenario::Node;

impl World {
    pub(super) fn trace_segment(&mut self, socket: Socket, segment: &Segment) {
        let now = self.network.now;
        if let Segment::Data(bytes) = segment {
            self.trace.add_bytes(now, bytes);
        }
        if self.trace.verbosity < Verbosity::Frames {
            return;
        }
        let (sender, receiver) =
            (self.network.get_node(socket.get_peer()), self.network.get_node(socket));
        let buffer = self.traced_input.entry(socket).or_default();
        let lines: Vec<String> = match (segment, sender, receiver) {
            (Segment::Connect, ..) => vec!["Connect".into()],
            (Segment::Close, ..) => vec!["Close".into()],
            (Segment::Data(bytes), Node::Device(_), _) => {
                let frames = split_frames::<DeviceFrame>(buffer, bytes);
                frames.iter().map(describe_frame).collect()
            }
            (Segment::Data(bytes), _, Node::Device(_)) => {
                let frames = split_frames::<RelayFrame>(buffer, bytes);
                frames.iter().map(describe_frame).collect()
            }
            _ => Vec::new(),
        };
        for mut line in lines.into_iter().filter(|line| !line.contains(" B Heartbeat")) {
            for (index, relay) in self.relays.iter().enumerate() {
                let prefix = &relay.id.0[..size_of::<RelayPrefix>()];
                for id in [format!("{:?}", relay.id), format!("{prefix:?}")] {
                    line = line.replace(&id, &format!("Relay({index})"));
                }
            }
            self.trace.print(now, || format!("    {sender:?} -> {receiver:?}: {line:.1000}"));
        }
    }
}

fn describe_frame(frame: &(impl Serialize + Debug)) -> String {
    format!("{} B {frame:?}", codec::encode(frame).len())
}

/// Appends `bytes` to `buffer`, and removes the frames that are complete.
pub fn split_frames<T: DeserializeOwned>(buffer: &mut BytesMut, bytes: &[u8]) -> Vec<T> {
    buffer.extend_from_slice(bytes);
    let payloads = std::iter::from_fn(|| codec::split_frame(buffer).expect("frames are in bounds"));
    payloads
        .map(|payload| codec::decode(&payload).expect("honest nodes send valid frames"))
        .collect()
}
