//! The event loop of a worker. There is one thread, so a [`SendWrapper`] never changes threads.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use send_wrapper::SendWrapper;
use tokio::sync::oneshot;
use wasm_bindgen::prelude::*;
use web_sys::MessageChannel;
use web_time::Instant;

/// `setTimeout` runs at once after a longer delay.
const MAX_DELAY_MS: u128 = i32::MAX as u128;

thread_local! {
    /// Each of its messages resumes one of `YIELDED_TASKS`. A timer would take up to 4 ms.
    static YIELD_CHANNEL: MessageChannel = create_yield_channel();
    static YIELDED_TASKS: RefCell<VecDeque<oneshot::Sender<()>>> = RefCell::default();
}

/// The result of [`spawn`].
pub type Task<T> = oneshot::Receiver<T>;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_name = setTimeout)]
    fn set_timeout(handler: &Closure<dyn FnMut()>, delay_ms: u32) -> i32;

    #[wasm_bindgen(js_name = clearTimeout)]
    fn clear_timeout(id: i32);
}

/// The result of [`sleep_until`].
pub struct Sleep {
    deadline: Instant,
    timer: Option<Timer>,
}

/// Unlike the future of `gloo-timers`, it does not wake its task when it is dropped. The writer
/// replaces its timer in every iteration, and would never rest.
struct Timer {
    id: i32,
    _handler: SendWrapper<Closure<dyn FnMut()>>,
}

impl Timer {
    fn start(delay: Duration, waker: Waker) -> Self {
        let handler = Closure::new(move || waker.wake_by_ref());
        let delay_ms = delay.as_nanos().div_ceil(1_000_000).min(MAX_DELAY_MS) as u32;
        Self { id: set_timeout(&handler, delay_ms), _handler: SendWrapper::new(handler) }
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        clear_timeout(self.id);
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let delay = self.deadline.saturating_duration_since(Instant::now());
        if delay.is_zero() {
            return Poll::Ready(());
        }
        self.timer = Some(Timer::start(delay, context.waker().clone()));
        Poll::Pending
    }
}

/// Completes at `deadline`, rounded up to a millisecond.
pub fn sleep_until(deadline: Instant) -> Sleep {
    Sleep { deadline, timer: None }
}

/// Starts a task, which continues if the result is dropped.
pub fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> Task<T> {
    let (sender, receiver) = oneshot::channel();
    wasm_bindgen_futures::spawn_local(async { drop(sender.send(future.await)) });
    receiver
}

/// Runs `function` after the events that are queued. It delays every other task.
pub async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    yield_now().await;
    Ok(function())
}

/// Lets the event loop run its queued events, which a ready future alone would starve.
pub async fn yield_now() {
    let (sender, receiver) = oneshot::channel();
    YIELDED_TASKS.with_borrow_mut(|tasks| tasks.push_back(sender));
    let result = YIELD_CHANNEL.with(|channel| channel.port2().post_message(&JsValue::NULL).is_ok());
    assert!(result, "a message port accepts null");
    _ = receiver.await;
}

fn create_yield_channel() -> MessageChannel {
    let channel = MessageChannel::new().expect("every worker has MessageChannel");
    let resume_task = Closure::<dyn FnMut()>::new(|| {
        if let Some(task) = YIELDED_TASKS.with_borrow_mut(VecDeque::pop_front) {
            _ = task.send(());
        }
    });
    channel.port1().set_onmessage(Some(resume_task.into_js_value().unchecked_ref()));
    channel
}
