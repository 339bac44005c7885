//! Estimates the queue at the uplink from the round trips of the links to other relays.
//!
//! The windows' samples come mostly from devices, whose own links vary too much to show a short queue.

use std::time::Duration;

use super::event_loop::Socket;
use super::tcp_state::TcpState;

/// Each costs a system call.
const SAMPLES_PER_PERIOD: usize = 4;
/// Linux delays an acknowledgment by this much, and the smoothed round trip includes that.
const DELAYED_ACKNOWLEDGMENT_TIME: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct LinkQueues {
    /// Indexed like the sockets.
    delays: Vec<Option<Duration>>,
    next_index: usize,
}

impl LinkQueues {
    /// Samples the next links in turn, and returns the queueing delay that most links have.
    pub fn update(&mut self, sockets: &[Option<Socket>]) -> Duration {
        self.delays.resize(sockets.len(), None);
        for _ in 0..SAMPLES_PER_PERIOD.min(sockets.len()) {
            self.next_index = (self.next_index + 1) % sockets.len();
            let socket = sockets[self.next_index].as_ref();
            let state = socket.and_then(|socket| TcpState::read(&socket.stream.socket));
            self.delays[self.next_index] = state.map(|state| {
                state.round_trip.saturating_sub(state.min_round_trip + DELAYED_ACKNOWLEDGMENT_TIME)
            });
        }
        find_majority_delay(self.delays.iter().flatten().copied().collect())
    }
}

/// A peer with a narrow link delays only its own, so half of the links do not suffice.
fn find_majority_delay(mut delays: Vec<Duration>) -> Duration {
    delays.sort_unstable();
    delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_on_most_links_counts() {
        let find_delay = |delays_ms: &[u64]| {
            find_majority_delay(delays_ms.iter().copied().map(Duration::from_millis).collect())
        };
        let delays = [&[][..], &[900, 0], &[900, 0, 800, 0], &[900, 0, 80]].map(find_delay);
        assert_eq!(delays.map(|delay| delay.as_millis()), [0, 0, 0, 80]);
    }
}
