//! The CPU and memory of a one-thread server that writes 400-byte frames to many connections.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hoska_wire::tls;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::connect::Configs;
use crate::system::{read_cpu_seconds, read_pss};

const CONNECTION_COUNT: usize = 2000;
const ROUND_COUNT: usize = 60;
const FRAME_LENGTH: usize = 400;
const BATCH_LENGTHS: [usize; 3] = [1, 4, 16];

#[derive(clap::Args)]
pub struct Options {
    #[arg(long)]
    quic: bool,
    /// Be the clients of this server
    #[arg(long)]
    server: Option<SocketAddr>,
}

pub fn run(Options { quic, server }: Options) -> Result<()> {
    crate::system::raise_file_limit()?;
    match server {
        Some(address) => tokio::runtime::Builder::new_multi_thread()
            .worker_threads(4)
            .enable_all()
            .build()?
            .block_on(run_clients(quic, address)),
        None => tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(run_server(quic)),
    }
}

async fn run_server(quic: bool) -> Result<()> {
    let (configs, pid) = (Configs::new("cubic")?, std::process::id());
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let endpoint = quinn::Endpoint::server(configs.quic_server, (Ipv4Addr::LOCALHOST, 0).into())?;
    let address = if quic { endpoint.local_addr()? } else { listener.local_addr()? };
    let mut clients = tokio::process::Command::new("/proc/self/exe")
        .args(["transport-cost", "--server", &address.to_string()])
        .args(quic.then_some("--quic"))
        .kill_on_drop(true)
        .spawn()?;
    let (first_pss, first_cpu) = (read_pss(pid)?, read_cpu_seconds(pid)?);
    let mut writers: Vec<Box<dyn AsyncWrite + Unpin>> = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        writers.push(if quic {
            Box::new(endpoint.accept().await.context("no connection")?.await?.open_uni().await?)
        } else {
            let socket = listener.accept().await?.0;
            socket.set_nodelay(true)?;
            Box::new(configs.acceptor.accept(socket).await?)
        });
    }
    let handshake_micros = (read_cpu_seconds(pid)? - first_cpu) * 1e6 / CONNECTION_COUNT as f64;
    print!("quic={quic}: handshake {handshake_micros:.0} µs");
    for batch_length in BATCH_LENGTHS {
        let (bytes, start) = (vec![0; batch_length * FRAME_LENGTH], read_cpu_seconds(pid)?);
        // Each connection gets five writes a second, evenly spread.
        let mut ticks = tokio::time::interval(Duration::from_millis(2));
        for _ in 0..ROUND_COUNT {
            for writers in writers.chunks_mut(CONNECTION_COUNT / 100) {
                ticks.tick().await;
                for writer in writers {
                    writer.write_all(&bytes).await?;
                    writer.flush().await?;
                }
            }
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        let frame_count = CONNECTION_COUNT * ROUND_COUNT * batch_length;
        let micros = (read_cpu_seconds(pid)? - start) * 1e6 / frame_count as f64;
        let kibibytes =
            read_pss(pid)?.saturating_sub(first_pss) as f64 / 1024.0 / CONNECTION_COUNT as f64;
        print!("; {batch_length} per write: {micros:.2} µs per frame, {kibibytes:.1} KiB");
    }
    println!();
    ensure!(clients.wait().await?.success(), "the clients did not receive every frame");
    Ok(())
}

async fn run_clients(quic: bool, address: SocketAddr) -> Result<()> {
    let (configs, mut readers) = (Configs::new("cubic")?, tokio::task::JoinSet::new());
    for _ in 0..CONNECTION_COUNT {
        if quic {
            let endpoint = quinn::Endpoint::client((Ipv4Addr::LOCALHOST, 0).into())?;
            let connection =
                endpoint.connect_with(configs.quic_client.clone(), address, "relay")?.await?;
            readers.spawn(async move { read_frames(connection.accept_uni().await?).await });
        } else {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            readers.spawn(read_frames(
                configs.connector.connect(tls::get_server_name(), socket).await?,
            ));
        }
    }
    readers.join_all().await.into_iter().collect()
}

async fn read_frames(reader: impl AsyncRead + Unpin) -> Result<()> {
    let length = (BATCH_LENGTHS.iter().sum::<usize>() * ROUND_COUNT * FRAME_LENGTH) as u64;
    let mut reader = reader.take(length);
    ensure!(
        tokio::io::copy(&mut reader, &mut tokio::io::sink()).await? == length,
        "frames are missing"
    );
    // Closing would count as the server's work.
    tokio::time::sleep(Duration::from_secs(3)).await;
    Ok(())
}
