//! Follows the paced bytes that one socket has in flight until the peer acknowledges them.

use std::time::Duration;

use super::tcp_state::TcpState;
use super::uplink::Sample;
use crate::endpoint::Time;

/// A receiver may wait for a second full segment before it acknowledges (RFC 1122, 4.2.3.2).
const DELAYED_ACKNOWLEDGMENT_TIME: Duration = Duration::from_millis(50);
/// A transfer ends this long after its last write, so that stalled peers cannot occupy the window.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct Transfer {
    /// The bytes that are reserved in the window.
    pub reserved_length: usize,
    pub started_at: Time,
    last_write: Time,
    next_update: Time,
    /// The state before the first write.
    initial: TcpState,
    /// The values of [`TcpState::acknowledged_length`] that cover the first and the last segment.
    first_offset: u64,
    end_offset: u64,
    /// When the first segment is late, until its sample is taken.
    deadline: Option<Time>,
    can_report_loss: bool,
}

impl Transfer {
    /// Starts with a write of `length` bytes to a socket in the state `initial`.
    pub fn start(initial: TcpState, length: usize, target_delay: Duration, now: Time) -> Self {
        let round_trip = initial.min_round_trip;
        let mut deadline = now + round_trip + target_delay.max(round_trip / 2);
        if length < 2 * initial.segment_length {
            deadline += DELAYED_ACKNOWLEDGMENT_TIME;
        }
        let end_offset = initial.acknowledged_length + length as u64;
        Self {
            reserved_length: length,
            started_at: now,
            last_write: now,
            next_update: now + round_trip.min(TRANSFER_TIMEOUT),
            initial,
            first_offset: end_offset
                .min(initial.acknowledged_length + initial.outstanding_length + 1),
            end_offset,
            deadline: Some(deadline),
            can_report_loss: true,
        }
    }

    pub fn extend(&mut self, length: usize, now: Time) {
        self.reserved_length += length;
        self.end_offset += length as u64;
        self.last_write = now;
    }

    /// Appends `next`, and samples its first segment unless a sample is pending.
    pub fn append(&mut self, mut next: Self) {
        if self.deadline.is_some() {
            return self.extend(next.reserved_length, next.last_write);
        }
        next.first_offset = self.end_offset + 1;
        next.end_offset = self.end_offset + next.reserved_length as u64;
        next.reserved_length += self.reserved_length;
        *self = next;
    }

    /// Returns true if an update is due. They become rarer with the age of the last write, so that
    /// a write costs a bounded number of system calls.
    pub fn try_start_update(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_update;
        if is_due {
            self.next_update = now + now.saturating_sub(self.last_write) / 4;
        }
        is_due
    }

    /// Returns the bytes that have left the window, and the new samples.
    pub fn update(&mut self, state: TcpState, now: Time) -> (usize, [Option<Sample>; 2]) {
        let has_arrived = state.acknowledged_length >= self.first_offset;
        let is_lost =
            self.can_report_loss && state.retransmission_count > self.initial.retransmission_count;
        self.can_report_loss &= !is_lost && !has_arrived;
        // A busy thread looks late, so only a segment that is seen outstanding counts as late.
        let delay = (self.deadline.take_if(|deadline| has_arrived || now > *deadline))
            .map(|_| if has_arrived { Sample::Timely } else { Sample::Late });
        let remaining_length = match now < self.last_write + TRANSFER_TIMEOUT {
            true => self.end_offset.saturating_sub(state.acknowledged_length) as usize,
            false => 0,
        };
        let previous_length = std::mem::replace(&mut self.reserved_length, remaining_length);
        (previous_length - remaining_length, [delay, is_lost.then_some(Sample::Lost)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_state(acknowledged_length: u64, retransmission_count: u32) -> TcpState {
        TcpState {
            acknowledged_length,
            outstanding_length: 1000,
            retransmission_count,
            segment_length: 1000,
            is_stalled: false,
            min_round_trip: Duration::from_millis(40),
            round_trip: Duration::from_millis(40),
        }
    }

    #[test]
    fn acknowledgments_release_bytes_and_only_the_first_segment_is_sampled() {
        let mut transfer =
            Transfer::start(build_state(0, 0), 9000, Duration::from_millis(25), Time::ZERO);
        let mut update = |state, time| transfer.update(state, Time::from_millis(time));
        assert_eq!(update(build_state(1000, 0), 30), (1000, [None, None]), "earlier live bytes");
        assert_eq!(update(build_state(3000, 0), 90), (2000, [Some(Sample::Timely), None]));
        assert_eq!(update(build_state(9500, 1), 500), (6000, [None, None]));
    }

    #[test]
    fn silent_peer_is_reported_once_and_leaves_the_window() {
        let mut transfer =
            Transfer::start(build_state(0, 0), 9000, Duration::from_millis(25), Time::ZERO);
        let mut update = |state, time| transfer.update(state, Time::from_millis(time));
        assert_eq!(update(build_state(0, 0), 65), (0, [None, None]));
        assert_eq!(update(build_state(0, 0), 66), (0, [Some(Sample::Late), None]));
        assert_eq!(update(build_state(0, 1), 250), (0, [None, Some(Sample::Lost)]));
        assert_eq!(update(build_state(0, 2), 3000), (9000, [None, None]));
    }
}
