//! Applies one direction of a link to a byte stream: bandwidth, delay and jitter.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use rand::RngExt;
use tokio::io::{AsyncRead, ReadBuf};

use super::timer::{Precision, Timer};
use crate::clock::{Micros, get_time, to_micros};

/// A segment is released up to this early, which saves a fast downlink a timer for each delivery.
pub const TIMER_SLACK: Micros = 500;
/// Data is released in segments that take at most this long to transmit, or one packet.
const SEGMENT_TIME: Micros = 2000;
const PACKET_LENGTH: usize = 1400;
const MAX_SEGMENT_LENGTH: usize = 16 << 10;
/// The depth of the queue ahead of the bottleneck. Beyond it the sender sees backpressure.
const MAX_QUEUE_TIME: Micros = 100_000;
const MAX_SEGMENTS_IN_FLIGHT: usize = 1024;

/// One direction of a link, which all connections of a device share.
pub struct Direction {
    delay: Micros,
    jitter: Micros,
    bytes_per_second: f64,
    /// The time at which the bottleneck has transmitted everything that is queued.
    idle_time: AtomicI64,
    is_throttled: AtomicBool,
    byte_count: AtomicU64,
}

/// Yields the bytes of `source` in order, each at its time of arrival.
pub struct ShapedReader<R> {
    source: R,
    direction: Arc<Direction>,
    /// Segments with their times of arrival. An empty one is the end of the stream.
    in_flight: VecDeque<(Micros, Bytes)>,
    /// The time at which this stream's last segment leaves the bottleneck.
    sent_time: Micros,
    timer: Timer,
}

impl Direction {
    pub fn new(delay: Micros, jitter: Micros, bytes_per_second: f64) -> Arc<Self> {
        let (idle_time, is_throttled, byte_count) = (0.into(), true.into(), 0.into());
        Arc::new(Self { delay, jitter, bytes_per_second, idle_time, is_throttled, byte_count })
    }

    /// Lifts or restores the bandwidth limit. The delay stays.
    pub fn set_throttled(&self, is_throttled: bool) {
        self.is_throttled.store(is_throttled, Ordering::Relaxed);
    }

    pub fn count_bytes(&self, length: usize) {
        self.byte_count.fetch_add(length as u64, Ordering::Relaxed);
    }

    /// Returns the bytes carried since the last call.
    pub fn take_byte_count(&self) -> u64 {
        self.byte_count.swap(0, Ordering::Relaxed)
    }

    /// Queues `length` bytes, and returns the time at which their transmission ends.
    fn reserve_bottleneck(&self, length: usize) -> Micros {
        self.count_bytes(length);
        let is_throttled = self.is_throttled.load(Ordering::Relaxed);
        let duration =
            if is_throttled { to_micros(length as f64 / self.bytes_per_second) } else { 0 };
        self.idle_time.fetch_max(get_time(), Ordering::Relaxed);
        self.idle_time.fetch_add(duration, Ordering::Relaxed) + duration
    }

    fn get_segment_length(&self) -> usize {
        let length = self.bytes_per_second * crate::clock::to_seconds(SEGMENT_TIME);
        (length as usize).clamp(PACKET_LENGTH, MAX_SEGMENT_LENGTH)
    }
}

impl<R: AsyncRead + Unpin> ShapedReader<R> {
    /// Its timer belongs to the runtime on which this is called.
    pub fn new(source: R, direction: Arc<Direction>, precision: Precision) -> io::Result<Self> {
        let timer = Timer::new(precision)?;
        Ok(Self { source, direction, in_flight: VecDeque::new(), sent_time: 0, timer })
    }

    /// Moves what `source` has into the link, as far as the queue has room.
    fn transmit(&mut self, context: &mut Context<'_>, now: Micros) -> io::Result<()> {
        while self.in_flight.back().is_none_or(|(_, segment)| !segment.is_empty())
            && self.in_flight.len() < MAX_SEGMENTS_IN_FLIGHT
            && (self.in_flight.is_empty() || self.sent_time - MAX_QUEUE_TIME <= now)
        {
            let mut storage = [std::mem::MaybeUninit::uninit(); MAX_SEGMENT_LENGTH];
            let mut buffer = ReadBuf::uninit(&mut storage[..self.direction.get_segment_length()]);
            if Pin::new(&mut self.source).poll_read(context, &mut buffer)?.is_pending() {
                break;
            }
            let Direction { delay, jitter, .. } = *self.direction;
            self.sent_time = self.direction.reserve_bottleneck(buffer.filled().len());
            let arrival = self.sent_time + delay + rand::rng().random_range(0..=jitter);
            self.in_flight.push_back((arrival, Bytes::copy_from_slice(buffer.filled())));
        }
        Ok(())
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ShapedReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            self.transmit(context, get_time())?;
            let now = get_time();
            let Some((arrival, segment)) = self.in_flight.front_mut() else { return Poll::Pending };
            let arrival = *arrival;
            if arrival <= now + TIMER_SLACK {
                let is_end = segment.is_empty();
                output.put_slice(&segment.split_to(segment.len().min(output.remaining())));
                self.in_flight.pop_front_if(|(_, segment)| segment.is_empty() && !is_end);
                return Poll::Ready(Ok(()));
            }
            // The queue may have room again before the first segment arrives.
            let room_time = Some(self.sent_time - MAX_QUEUE_TIME).filter(|&time| time > now);
            let wake_time = room_time.map_or(arrival, |time| time.min(arrival));
            ready!(self.timer.poll_until(context, wake_time))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn bytes_stay_in_order_and_arrive_no_sooner_than_the_link_allows() {
        let direction = Direction::new(20_000, 4000, 1e5);
        let sent: Vec<u8> = (0..20_000_u32).map(|index| (index % 251) as u8).collect();
        let (start, mut received) = (get_time(), Vec::new());
        let reader = ShapedReader::new(&sent[..], direction.clone(), Precision::Microsecond);
        reader.unwrap().read_to_end(&mut received).await.unwrap();
        assert!(get_time() - start >= 219_000);
        assert_eq!((received, direction.take_byte_count()), (sent, 20_000));
    }

    #[test]
    fn connections_share_the_bandwidth() {
        let direction = Direction::new(0, 0, 1.0);
        let first_end = direction.reserve_bottleneck(1000);
        assert_eq!(direction.reserve_bottleneck(500) - first_end, to_micros(500.0));
    }
}
