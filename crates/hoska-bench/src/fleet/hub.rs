//! Lets the nodes of a run exchange data in rounds, through a server on node 0. Each round is also
//! a barrier. Nodes only ever receive data; what they do follows from their own scenario file.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use hoska_wire::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

use crate::channel::{read_message, write_message};
use crate::clock::{Micros, get_time};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(600);
pub const DEFAULT_ROUND_TIMEOUT: Duration = Duration::from_secs(1800);
const CLOCK_SAMPLE_COUNT: usize = 32;

pub type NodeIndex = usize;

/// Data for one node, or for all.
type Parcel = (Option<NodeIndex>, Bytes);

#[derive(Serialize, Deserialize)]
enum Request {
    GetTime,
    Exchange(Vec<Parcel>, Duration),
}

#[derive(Serialize, Deserialize)]
struct Delivery {
    parcels: Vec<Bytes>,
    lost_nodes: Vec<NodeIndex>,
}

/// What a connection's task tells the router.
enum NodeEvent {
    Arrived(Vec<Parcel>, Duration, oneshot::Sender<Delivery>),
    Lost,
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

/// Starts the server. Its task ends when every node has disconnected.
pub async fn start_server(
    address: SocketAddr,
    node_count: usize,
) -> Result<(SocketAddr, JoinHandle<()>)> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let address = listener.local_addr()?;
    let (sender, events) = mpsc::channel(node_count);
    let accept = async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve_node(stream, node_count, sender.clone()));
        }
    };
    let server = async move {
        tokio::select! {
            () = accept => {}
            () = route_rounds(events, node_count) => {}
        }
    };
    Ok((address, tokio::spawn(server)))
}

async fn serve_node(
    mut stream: TcpStream,
    node_count: usize,
    events: mpsc::Sender<(NodeIndex, NodeEvent)>,
) -> Result<()> {
    stream.set_nodelay(true)?;
    let index: NodeIndex = read_message(&mut stream).await?;
    ensure!(index < node_count, "node index {index} is not below {node_count}");
    let result: Result<()> = async {
        loop {
            match read_message(&mut stream).await? {
                Request::GetTime => write_message(&mut stream, &get_time()).await?,
                Request::Exchange(parcels, timeout) => {
                    let (reply, delivery) = oneshot::channel();
                    events.send((index, NodeEvent::Arrived(parcels, timeout, reply))).await?;
                    write_message(&mut stream, &delivery.await?).await?;
                }
            }
        }
    }
    .await;
    events.send((index, NodeEvent::Lost)).await?;
    result
}

async fn route_rounds(mut events: mpsc::Receiver<(NodeIndex, NodeEvent)>, node_count: usize) {
    let mut is_lost = vec![false; node_count];
    while is_lost.contains(&false) {
        let mut arrivals: Vec<_> = (0..node_count).map(|_| None).collect();
        let mut deadline = None;
        while (0..node_count).any(|index| arrivals[index].is_none() && !is_lost[index]) {
            let event = match deadline {
                Some(deadline) => timeout_at(deadline, events.recv()).await.ok().flatten(),
                None => events.recv().await,
            };
            match event {
                Some((index, NodeEvent::Arrived(parcels, timeout, reply))) if !is_lost[index] => {
                    arrivals[index] = Some((parcels, reply));
                    deadline.get_or_insert(Instant::now() + timeout);
                }
                Some((index, _)) => is_lost[index] = true,
                None => is_lost = arrivals.iter().map(Option::is_none).collect(),
            }
        }
        let mut inboxes = vec![Vec::new(); node_count];
        for (destination, bytes) in arrivals.iter().flatten().flat_map(|(parcels, _)| parcels) {
            let range = destination.map_or(0..node_count, |index| index..index + 1);
            inboxes.get_mut(range).into_iter().flatten().for_each(|it| it.push(bytes.clone()));
        }
        let lost_nodes: Vec<_> = (0..node_count).filter(|&index| is_lost[index]).collect();
        for (arrival, parcels) in arrivals.into_iter().zip(inboxes) {
            if let Some((_, reply)) = arrival {
                // A node that has gone meanwhile is reported by its own task.
                let _ = reply.send(Delivery { parcels, lost_nodes: lost_nodes.clone() });
            }
        }
    }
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
        let Delivery { parcels, lost_nodes } = delivery;
        ensure!(self.tolerates_lost_nodes || lost_nodes.is_empty(), "nodes {lost_nodes:?} failed");
        Ok(parcels.iter().map(|bytes| codec::decode(bytes)).collect::<Result<_, _>>()?)
    }

    /// Returns the `value` of every node.
    pub async fn gather<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        self.exchange([(None, value)]).await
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
    async fn lost_node_is_an_error_unless_it_is_tolerated() {
        let [mut first, second] = connect_nodes().await;
        drop(second);
        assert_eq!(first.gather(1).await.unwrap_err().to_string(), "nodes [1] failed");
        first.tolerates_lost_nodes = true;
        assert_eq!(first.gather(1).await.unwrap(), [1]);
    }
}
