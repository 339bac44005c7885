//! Counts and times the frames that connections receive.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hoska_wire::frame::RelayFrame;

/// What all connections have received.
pub struct Totals {
    pub started_at: Instant,
    /// Deliveries by latency in units of 0.1 ms.
    pub latency_counts: Vec<AtomicU64>,
    pub receipt_count: AtomicU64,
    pub refusal_count: AtomicU64,
    pub skip_count: AtomicU64,
    pub checkpoint_count: AtomicU64,
}

impl Totals {
    pub fn new() -> Self {
        Self {
            started_at: Instant::now(),
            latency_counts: (0..100_000).map(|_| 0.into()).collect(),
            receipt_count: 0.into(),
            refusal_count: 0.into(),
            skip_count: 0.into(),
            checkpoint_count: 0.into(),
        }
    }

    pub fn record_frame(&self, frame: &RelayFrame) {
        let counter = match frame {
            RelayFrame::Deliver { envelope, .. } => {
                let due = u64::from_be_bytes(*envelope.suffix.last_chunk().unwrap());
                let latency = (self.started_at.elapsed().as_micros() as u64).saturating_sub(due);
                &self.latency_counts[(latency as usize / 100).min(self.latency_counts.len() - 1)]
            }
            RelayFrame::Receipt { .. } => &self.receipt_count,
            RelayFrame::Refused { .. } => &self.refusal_count,
            RelayFrame::Skipped(_) => &self.skip_count,
            RelayFrame::DigestChanged { .. } => &self.checkpoint_count,
            _ => return,
        };
        counter.fetch_add(1, Relaxed);
    }

    pub fn take_latency_counts(&self) -> Vec<u64> {
        self.latency_counts.iter().map(|count| count.swap(0, Relaxed)).collect()
    }
}

pub fn find_quantile_ms(counts: &[u64], quantile: f64) -> f64 {
    let mut remaining = counts.iter().sum::<u64>() as f64 * quantile;
    let is_reached = |count: &u64| {
        remaining -= *count as f64;
        remaining <= 0.0
    };
    (counts.iter().position(is_reached).unwrap() + 1) as f64 / 10.0
}
