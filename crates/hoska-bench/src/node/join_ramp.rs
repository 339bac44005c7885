//! Spreads the starts of a node's clients over `population.join_ramp_s`.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::scenario::Scenario;

pub struct JoinRamp {
    start: Instant,
    interval: Duration,
}

impl JoinRamp {
    pub fn start(scenario: &Scenario, client_count: usize) -> Self {
        let duration = Duration::from_secs_f64(scenario.population.join_ramp_s);
        let interval = duration.div_f64(client_count.max(1) as f64);
        // A random phase keeps the nodes from starting their clients at the same instants.
        Self { start: Instant::now() + interval.mul_f64(rand::random()), interval }
    }

    /// Waits until the client with the index `slot` is due to start.
    pub async fn wait_for_slot(&self, slot: usize) {
        sleep_until(self.start + self.interval * slot as u32).await;
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.start.elapsed()
    }
}
