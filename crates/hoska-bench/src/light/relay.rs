//! A light client's connection to a Hoska relay.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use hoska_wire::frame::{DeviceFrame, RelayFrame, Subscription, SubscriptionMode};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{Envelope, Network, ShortId, WrapHint};
use tokio::task::JoinSet;

use super::workload::Workload;
use super::{Connection, Notification};
use crate::node::Node;
use crate::relay::connection::{FrameStream, Publisher, connect};
use crate::schedule::{DeviceIndex, GroupIndex, SendIndex};

const KEY_PUBLISHER_COUNT: usize = 16;
const KEY_BATCH_LENGTH: usize = 1000;

pub struct RelayConnection {
    frames: FrameStream,
    /// For the sends that have some of their receipts. A request's ID is its send's index.
    receipt_counts: HashMap<SendIndex, usize>,
    /// The relay announces a connection's own messages instead of delivering them.
    own_messages: HashMap<ShortId, Bytes>,
}

/// Publishes the control events of the groups that this node's users create, because a relay
/// acknowledges a message only if it has the message's key.
pub async fn publish_keys(
    node: &Node<'_>,
    network: &Network,
    workload: &Arc<Workload>,
) -> Result<()> {
    let groups = (0..).zip(&node.schedule.groups);
    let local = groups.filter(|(_, it)| node.layout.is_local_user(it.members[0]));
    let groups: Vec<GroupIndex> = local.map(|(index, _)| index).collect();
    let relays = network.verify_directory()?.relays.iter().cycle();
    let relays = relays.skip(node.layout.index * KEY_PUBLISHER_COUNT);
    let mut tasks = JoinSet::new();
    for (groups, relay) in groups.chunks(groups.len() / KEY_PUBLISHER_COUNT + 1).zip(relays) {
        let (groups, workload) = (groups.to_vec(), workload.clone());
        let mut publisher = Publisher::connect(network, relay).await?;
        tasks.spawn(async move {
            for group in groups {
                for batch in workload.list_control_events(group).chunks(KEY_BATCH_LENGTH) {
                    publisher.save_events(batch).await?;
                }
            }
            Ok(())
        });
    }
    tasks.join_all().await.into_iter().collect()
}

impl RelayConnection {
    pub async fn open(
        network: Network,
        workload: Arc<Workload>,
        device: DeviceIndex,
    ) -> Result<Self> {
        let relays = &network.verify_directory()?.relays;
        let mut frames = connect(&network, &relays[device as usize % relays.len()]).await?;
        let memberships = workload.schedule.list_memberships(device).iter();
        let subscriptions = (0..).zip(memberships).map(|(handle, membership)| Subscription {
            handle,
            topic: workload.get_topic(membership.group),
            wrap_hint: WrapHint([0; 4]),
        });
        let (mode, subscriptions) = (SubscriptionMode::Deliver, subscriptions.collect());
        frames.write_frame(&DeviceFrame::Subscribe { mode, subscriptions }).await?;
        match frames.read_frame().await? {
            RelayFrame::Welcome => {
                Ok(Self { frames, receipt_counts: HashMap::new(), own_messages: HashMap::new() })
            }
            frame => bail!("expected Welcome, received {frame:?}"),
        }
    }
}

impl Connection for RelayConnection {
    async fn publish(
        &mut self,
        send: SendIndex,
        _group: GroupIndex,
        envelope: Envelope,
    ) -> Result<()> {
        self.receipt_counts.insert(send, 0);
        self.own_messages.insert(envelope.id().to_short(), envelope.bytes().clone());
        let envelopes = [envelope.bytes().clone()].into_iter().collect();
        self.frames
            .write_frame(&DeviceFrame::Publish { request_id: send, envelopes, is_repair: false })
            .await
    }

    async fn receive(&mut self) -> Result<Notification> {
        loop {
            match self.frames.read_frame().await? {
                RelayFrame::Deliver { envelope, .. } => {
                    return Ok(Notification::Delivered(envelope.suffix));
                }
                RelayFrame::Announce(announcements) => {
                    let mut ids = announcements.iter().flat_map(|(_, ids)| ids);
                    if let Some(envelope) = ids.find_map(|id| self.own_messages.remove(id)) {
                        return Ok(Notification::Delivered(envelope));
                    }
                }
                RelayFrame::Receipt { request_id, .. } => {
                    let Some(count) = self.receipt_counts.get_mut(&request_id) else { continue };
                    *count += 1;
                    if *count == SAVED_RECEIPT_COUNT {
                        self.receipt_counts.remove(&request_id);
                        return Ok(Notification::Saved(request_id));
                    }
                }
                RelayFrame::Refused { request_id, .. } => {
                    return Ok(Notification::Refused(request_id));
                }
                RelayFrame::Skipped(_) => return Ok(Notification::Skipped),
                RelayFrame::Close(refusal) => bail!(refusal),
                _ => {}
            }
        }
    }
}
