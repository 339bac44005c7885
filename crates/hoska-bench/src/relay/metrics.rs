//! Reads a relay's own metrics.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use super::Relay;

/// A paused relay never answers.
const TIMEOUT: Duration = Duration::from_millis(300);
/// The endings of the names of metrics that only grow.
const COUNTER_SUFFIXES: [&str; 4] = ["_total", "_sum", "_count", "_bucket"];

/// Values by name and labels.
pub type Metrics = BTreeMap<String, f64>;

impl Relay {
    pub fn set_metrics_address(&mut self, address: SocketAddr) {
        self.plan.config.metrics_address = Some(address);
    }

    /// Makes [`Self::read_metrics`] count from now.
    pub fn reset_metrics(&mut self) {
        self.initial_metrics = self.read_metrics();
        self.initial_metrics.retain(|key, _| {
            let name = key.split_once('{').map_or(key.as_str(), |(name, _)| name);
            COUNTER_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
        });
    }

    /// Returns the metrics that are not zero, or none if the relay does not answer.
    pub fn read_metrics(&self) -> Metrics {
        let page = self.plan.config.metrics_address.and_then(|address| fetch_page(address).ok());
        let parse_line = |line: &str| {
            let (key, value) = line.strip_prefix("hoska_relay_")?.rsplit_once(' ')?;
            let value = value.parse::<f64>().ok()? - self.initial_metrics.get(key).unwrap_or(&0.0);
            (value != 0.0).then(|| (key.to_owned(), value))
        };
        page.unwrap_or_default().lines().filter_map(parse_line).collect()
    }
}

fn fetch_page(address: SocketAddr) -> io::Result<String> {
    let mut stream = TcpStream::connect_timeout(&address, TIMEOUT)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    io::read_to_string(stream)
}
