//! A timer for the delays that a latency includes: the time of a send, and that of a link.
//!
//! Tokio rounds both a deadline and its own wait up to a millisecond, so it is 1.1 ms late on average.

use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Sleep};

use crate::clock::{Micros, SECOND, get_time};

/// Whether a timer may use a file descriptor.
#[derive(Clone, Copy)]
pub enum Precision {
    /// For a process with thousands of links.
    Millisecond,
    Microsecond,
}

/// It belongs to the runtime on which it was created.
pub enum Timer {
    Runtime(Pin<Box<Sleep>>),
    Kernel(AsyncFd<OwnedFd>),
}

impl Timer {
    pub fn new(precision: Precision) -> io::Result<Self> {
        Ok(match precision {
            Precision::Millisecond => Self::Runtime(Box::pin(tokio::time::sleep(Duration::ZERO))),
            Precision::Microsecond => {
                let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
                let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
                // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged.
                #[allow(unsafe_code)]
                let registered =
                    unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) };
                Self::Kernel(registered?)
            }
        })
    }

    /// Completes once [`get_time`] has reached `time`, and never earlier.
    pub async fn sleep_until(&mut self, time: Micros) -> io::Result<()> {
        poll_fn(|context| self.poll_until(context, time)).await
    }

    /// Polls [`Self::sleep_until`].
    pub fn poll_until(&mut self, context: &mut Context<'_>, time: Micros) -> Poll<io::Result<()>> {
        while let Ok(remaining @ 1..) = u64::try_from(time.saturating_sub(get_time())) {
            match self {
                Self::Runtime(sleep) => {
                    sleep.as_mut().reset(Instant::now() + Duration::from_micros(remaining));
                    ready!(sleep.as_mut().poll(context));
                }
                Self::Kernel(descriptor) => {
                    let setting = Itimerspec {
                        it_interval: Timespec::default(),
                        it_value: Timespec { tv_sec: time / SECOND, tv_nsec: time % SECOND * 1000 },
                    };
                    // This also discards an earlier expiry, so the descriptor is never read.
                    timerfd_settime(&*descriptor, TimerfdTimerFlags::ABSTIME, &setting)?;
                    ready!(descriptor.poll_read_ready(context))?.clear_ready();
                }
            }
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn timer_is_never_early_after_an_expiry_or_an_abandoned_wait() {
        for precision in [Precision::Millisecond, Precision::Microsecond] {
            let mut timer = Timer::new(precision).unwrap();
            for delay in [300, 0, 5000, 50, 2500] {
                let abandoned = timer.sleep_until(get_time() + 100);
                _ = tokio::time::timeout(Duration::ZERO, abandoned).await;
                let time = get_time() + delay;
                timer.sleep_until(time).await.unwrap();
                assert!(get_time() >= time);
            }
        }
    }
}
