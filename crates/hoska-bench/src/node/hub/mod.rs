//! Lets the nodes of a run exchange data in rounds, through a server on node 0. Each round is also
//! a barrier. Nodes only ever receive data; what they do follows from their own scenario file.

mod server;

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use hoska_wire::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

pub use server::start_server;

use crate::channel::{read_message, write_message};
use crate::clock::{Micros, get_time};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(600);
pub const DEFAULT_ROUND_TIMEOUT: Duration = Duration::from_secs(1800);
const CLOCK_SAMPLE_COUNT: usize = 32;

pub type NodeIndex = usize;

/// Data for one node, or for all.
type AddressedPayload = (Option<NodeIndex>, Bytes);

#[derive(Serialize, Deserialize)]
enum Request {
    GetTime,
    Exchange(Vec<AddressedPayload>, Duration),
}

#[derive(Serialize, Deserialize)]
struct Delivery {
    payloads: Vec<Bytes>,
    lost_nodes: Vec<NodeIndex>,
}

/// A node's connection to the hub.
pub struct Hub {
    stream: TcpStream,
    /// If false, the loss of any node is an error.
    pub tolerates_lost_nodes: bool,
    /// A node that is this far behind the first one in a round counts as lost.
    pub round_timeout: Duration,
}

/// The hub's clock minus this machine's.
#[derive(Clone, Copy, Debug)]
pub struct ClockOffset {
    pub offset: Micros,
    /// Half of the round trip in which `offset` was measured.
    pub uncertainty: Micros,
}

impl Hub {
    /// Connects as the node `index`, retrying until node 0 has started.
    pub async fn connect(address: &str, index: NodeIndex) -> Result<Self> {
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        let mut stream = loop {
            match timeout(Duration::from_secs(10), TcpStream::connect(address)).await {
                Ok(Ok(stream)) => break stream,
                failure if Instant::now() > deadline => {
                    bail!("cannot reach the coordinator at {address}: {failure:?}")
                }
                _ => tokio::time::sleep(Duration::from_millis(500)).await,
            }
        };
        stream.set_nodelay(true)?;
        write_message(&mut stream, &index).await?;
        Ok(Self { stream, tolerates_lost_nodes: false, round_timeout: DEFAULT_ROUND_TIMEOUT })
    }

    /// Sends each value to its node, or to all nodes for `None`. Once every node has done so,
    /// returns the values for this node in the order of their senders.
    pub async fn exchange<T: Serialize + DeserializeOwned>(
        &mut self,
        outgoing: impl IntoIterator<Item = (Option<NodeIndex>, T)>,
    ) -> Result<Vec<T>> {
        let encode = |(destination, value)| (destination, codec::encode(&value).into());
        let request =
            Request::Exchange(outgoing.into_iter().map(encode).collect(), self.round_timeout);
        write_message(&mut self.stream, &request).await.context("node 0 has failed")?;
        let delivery: Delivery =
            read_message(&mut self.stream).await.context("node 0 has failed")?;
        let Delivery { payloads, lost_nodes } = delivery;
        ensure!(self.tolerates_lost_nodes || lost_nodes.is_empty(), "nodes {lost_nodes:?} failed");
        Ok(payloads.iter().map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>()?)
    }

    /// Returns the `value` of every node.
    pub async fn gather<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        self.exchange([(None, value)]).await
    }

    /// Returns the result of `merge` over the `value` of every node. Only node 0 receives them all.
    pub async fn reduce<T: Default + Serialize + DeserializeOwned>(
        &mut self,
        value: T,
        merge: fn(T, T) -> T,
    ) -> Result<T> {
        let merged = self.exchange([(Some(0), value)]).await?.into_iter().reduce(merge);
        Ok(self.exchange(merged.map(|merged| (None, merged))).await?.pop().unwrap_or_default())
    }

    /// Waits until every node has called it.
    pub async fn synchronize(&mut self) -> Result<()> {
        self.exchange::<()>([]).await.map(drop)
    }

    /// Estimates the offset from the exchange with the shortest round trip.
    pub async fn measure_clock_offset(&mut self) -> Result<ClockOffset> {
        let mut best = ClockOffset { offset: 0, uncertainty: Micros::MAX };
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let start = get_time();
            write_message(&mut self.stream, &Request::GetTime).await?;
            let hub_time: Micros = read_message(&mut self.stream).await?;
            let uncertainty = (get_time() - start) / 2;
            if uncertainty < best.uncertainty {
                best = ClockOffset { offset: hub_time - (start + uncertainty), uncertainty };
            }
        }
        Ok(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn connect_nodes() -> [Hub; 2] {
        let (address, _) = start_server("127.0.0.1:0".parse().unwrap(), 2).await.unwrap();
        let address = address.to_string();
        [Hub::connect(&address, 0).await.unwrap(), Hub::connect(&address, 1).await.unwrap()]
    }

    #[tokio::test]
    async fn values_reach_their_destinations_in_the_order_of_senders() {
        let [mut first, mut second] = connect_nodes().await;
        let received = tokio::try_join!(
            second.exchange([(Some(0), 20), (None, 21)]),
            first.exchange([(Some(1), 10)])
        );
        assert_eq!(received.unwrap(), (vec![10, 21], vec![20, 21]));
    }

    #[tokio::test]
    async fn every_node_gets_the_reduced_value() {
        let [mut first, mut second] = connect_nodes().await;
        let sums = tokio::try_join!(
            first.reduce(1, u32::saturating_add),
            second.reduce(2, u32::saturating_add)
        );
        assert_eq!(sums.unwrap(), (3, 3));
    }

    #[tokio::test]
    async fn lost_node_is_an_error_unless_it_is_tolerated() {
        let [mut first, second] = connect_nodes().await;
        drop(second);
        assert_eq!(first.gather(1).await.unwrap_err().to_string(), "nodes [1] failed");
        first.tolerates_lost_nodes = true;
        assert_eq!(first.gather(1).await.unwrap(), [1]);
    }
}
