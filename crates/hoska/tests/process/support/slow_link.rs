//! A link of 30 kbit/s in each direction between one device and all relays.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use hoska_relay::files::{read_key, write_json};
use hoska_wire::Network;

use super::Fixture;

const BYTE_DURATION: Duration = Duration::from_nanos(8_000_000_000 / 30_000);

/// Starts a proxy for each relay, and returns a network file that has their addresses.
pub fn start_slow_link(fixture: &Fixture) -> PathBuf {
    let operator = &fixture.cluster.operator;
    let (mut directory, transmitters) = (operator.directory().clone(), Arc::default());
    for relay in &mut directory.relays {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let proxy_address = listener.local_addr().unwrap().to_string();
        relay.websocket_url = None;
        let relay_address = std::mem::replace(&mut relay.address, proxy_address);
        let transmitters = Arc::clone(&transmitters);
        thread::spawn(move || {
            for device in listener.incoming().flatten() {
                let Ok(relay) = TcpStream::connect(&relay_address) else { continue };
                let transmitters = Arc::clone(&transmitters);
                thread::spawn(move || forward_connection(&device, &relay, &transmitters));
            }
        });
    }
    let key = read_key(&operator.get_network_file().with_file_name("operator.key")).unwrap();
    let path = fixture.get_path("slow-network.json");
    write_json(&path, &Network { directory: directory.sign(&key), ..operator.get_network() })
        .unwrap();
    path
}

fn forward_connection(device: &TcpStream, relay: &TcpStream, transmitters: &[Mutex<()>; 2]) {
    thread::scope(|scope| {
        for ((source, destination), transmitter) in
            [(device, relay), (relay, device)].into_iter().zip(transmitters)
        {
            scope.spawn(move || {
                _ = copy_bytes(source, destination, transmitter);
                _ = destination.shutdown(Shutdown::Both);
            });
        }
    });
}

/// All connections share `transmitter`, which each holds for the duration of a packet.
fn copy_bytes(
    mut source: &TcpStream,
    mut destination: &TcpStream,
    transmitter: &Mutex<()>,
) -> io::Result<()> {
    let mut packet = [0; 512];
    while let length @ 1.. = source.read(&mut packet)? {
        let guard = transmitter.lock();
        thread::sleep(BYTE_DURATION * length as u32);
        drop(guard);
        destination.write_all(&packet[..length])?;
    }
    Ok(())
}
