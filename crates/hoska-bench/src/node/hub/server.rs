//! The server on node 0, which routes the payloads of each round once every node has sent its own.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::{AddressedPayload, Delivery, NodeIndex, Request};
use crate::channel::{read_message, write_message};
use crate::clock::get_time;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// The most that Linux allows.
const MAX_KEEPALIVE_COUNT: u32 = 127;

/// What a connection's task tells the router.
enum NodeEvent {
    Arrived(Vec<AddressedPayload>, Duration, oneshot::Sender<Delivery>),
    Lost,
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
    // A node that has lost power answers a probe with a reset. A partitioned one is kept.
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(&stream, MAX_KEEPALIVE_COUNT)?;
    let index: NodeIndex = read_message(&mut stream).await?;
    ensure!(index < node_count, "node index {index} is not below {node_count}");
    let result: Result<()> = async {
        loop {
            match read_message(&mut stream).await? {
                Request::GetTime => write_message(&mut stream, &get_time()).await?,
                Request::Exchange(payloads, timeout) => {
                    let (reply, delivery) = oneshot::channel();
                    events.send((index, NodeEvent::Arrived(payloads, timeout, reply))).await?;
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
                Some((index, NodeEvent::Arrived(payloads, timeout, reply))) if !is_lost[index] => {
                    arrivals[index] = Some((payloads, reply));
                    deadline.get_or_insert(Instant::now() + timeout);
                }
                Some((index, _)) => is_lost[index] = true,
                None => is_lost = arrivals.iter().map(Option::is_none).collect(),
            }
        }
        let mut inboxes = vec![Vec::new(); node_count];
        for (destination, bytes) in arrivals.iter().flatten().flat_map(|(payloads, _)| payloads) {
            let range = destination.map_or(0..node_count, |index| index..index + 1);
            inboxes.get_mut(range).into_iter().flatten().for_each(|it| it.push(bytes.clone()));
        }
        let lost_nodes: Vec<_> = (0..node_count).filter(|&index| is_lost[index]).collect();
        for (arrival, payloads) in arrivals.into_iter().zip(inboxes) {
            if let Some((_, reply)) = arrival {
                // A node that has gone meanwhile is reported by its own task.
                let _ = reply.send(Delivery { payloads, lost_nodes: lost_nodes.clone() });
            }
        }
    }
}
