//! Loopback ports for relays that run on this machine: in a local cluster, the demo or a test.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use tokio::net::TcpSocket;

/// Below the ephemeral range, so that no outgoing connection gets the port of a relay that is down.
const RELAY_PORTS: Range<u16> = 12_000..32_000;

/// Returns a free TCP address that no other call returns, in any process, until this process exits.
///
/// The reservation is a UDP socket with the same port number. It therefore also holds before the
/// relay listens and while it is down.
pub fn reserve_loopback_address() -> io::Result<SocketAddr> {
    let first_port = rand::random_range(RELAY_PORTS);
    for port in (first_port..RELAY_PORTS.end).chain(RELAY_PORTS.start..first_port) {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        if reserve_address(address).is_ok() {
            return Ok(address);
        }
    }
    let message = format!("cannot reserve any loopback port in {RELAY_PORTS:?}");
    Err(io::Error::new(io::ErrorKind::AddrInUse, message))
}

fn reserve_address(address: SocketAddr) -> io::Result<()> {
    let reservation = UdpSocket::bind(address)?;
    // The probe does not listen. A child that another thread is spawning shares the socket until
    // its `exec`, and a listening one would keep the relay from binding.
    let probe = TcpSocket::new_v4()?;
    probe.set_reuseaddr(true)?;
    probe.bind(address)?;
    std::mem::forget(reservation);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserved_address_accepts_a_listener_but_no_second_reservation() {
        let address = reserve_loopback_address().unwrap();
        assert_eq!(reserve_address(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        std::net::TcpListener::bind(address).unwrap();
    }
}
