//! Connections to relays. A WebSocket carries the same TLS as a TCP connection does.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, Read};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use hoska_device::{ConnectFuture, Connector, Stream, executor};
use hoska_wire::RelayEntry;
use js_sys::Uint8Array;
use send_wrapper::SendWrapper;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use wasm_bindgen::prelude::*;
use web_sys::{BinaryType, MessageEvent, WebSocket};

use crate::convert_exception;

/// A WebSocket has no backpressure in either direction. The protocol's windows keep both queues far
/// below this, unless the relay ignores them.
const MAX_QUEUED_LENGTH: usize = 64 << 20;

pub struct WebSocketConnector;

#[derive(Default)]
struct State {
    input: VecDeque<u8>,
    is_open: bool,
    error: Option<&'static str>,
    waker: Option<Waker>,
}

struct Socket {
    socket: WebSocket,
    state: Rc<RefCell<State>>,
    _handlers: [Closure<dyn FnMut(JsValue)>; 3],
}

struct WebSocketStream(SendWrapper<Socket>);

impl Connector for WebSocketConnector {
    fn connect(&self, address: &str) -> ConnectFuture {
        let message = format!("the directory has no WebSocket URL for the relay at {address}");
        Box::pin(async { Err(io::Error::new(io::ErrorKind::Unsupported, message)) })
    }

    fn connect_to_relay(&self, relay: &RelayEntry) -> ConnectFuture {
        let Some(url) = &relay.websocket_url else { return self.connect(&relay.address) };
        let stream = Socket::open(url).map(|socket| WebSocketStream(SendWrapper::new(socket)));
        Box::pin(async {
            let stream = stream?;
            poll_fn(|context| stream.0.poll_state(context, |state| state.is_open)).await?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }
}

impl Socket {
    fn open(url: &str) -> io::Result<Self> {
        let socket = WebSocket::new(url).map_err(convert_exception)?;
        socket.set_binary_type(BinaryType::Arraybuffer);
        let state = Rc::new(RefCell::new(State::default()));
        let create_handler = |update: fn(&mut State, JsValue)| {
            let state = Rc::clone(&state);
            Closure::<dyn FnMut(JsValue)>::new(move |event| {
                let mut state = state.borrow_mut();
                update(&mut state, event);
                state.wake_reader();
            })
        };
        let handlers = [
            create_handler(|state, _| state.is_open = true),
            create_handler(State::handle_message),
            create_handler(|state, _| state.error = Some("the WebSocket has closed")),
        ];
        socket.set_onopen(Some(handlers[0].as_ref().unchecked_ref()));
        socket.set_onmessage(Some(handlers[1].as_ref().unchecked_ref()));
        socket.set_onclose(Some(handlers[2].as_ref().unchecked_ref()));
        Ok(Self { socket, state, _handlers: handlers })
    }

    fn poll_state(
        &self,
        context: &Context<'_>,
        is_ready: impl FnOnce(&State) -> bool,
    ) -> Poll<io::Result<()>> {
        let mut state = self.state.borrow_mut();
        if is_ready(&state) {
            return Poll::Ready(Ok(()));
        }
        if let Some(error) = state.error {
            // A browser does not tell a refusal from a reset or from a lack of any route.
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::ConnectionAborted, error)));
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.socket.set_onopen(None);
        self.socket.set_onmessage(None);
        self.socket.set_onclose(None);
        _ = self.socket.close();
    }
}

impl State {
    fn handle_message(&mut self, event: JsValue) {
        let data = event.unchecked_into::<MessageEvent>().data();
        if !data.is_instance_of::<js_sys::ArrayBuffer>() {
            self.error = Some("the relay has sent a text message");
            return;
        }
        let bytes = Uint8Array::new(&data);
        if bytes.length() as usize > MAX_QUEUED_LENGTH - self.input.len() {
            self.error = Some("the relay has sent more than the device requested");
        }
        if self.error.is_none() {
            self.input.extend(bytes.to_vec());
        }
    }

    /// Waits for the messages that the browser has queued. Each would otherwise get its own commit.
    fn wake_reader(&mut self) {
        if let Some(waker) = self.waker.take() {
            wasm_bindgen_futures::spawn_local(async {
                executor::yield_now().await;
                waker.wake();
            });
        }
    }
}

impl AsyncRead for WebSocketStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        std::task::ready!(self.0.poll_state(context, |state| !state.input.is_empty()))?;
        let length = self.0.state.borrow_mut().input.read(buffer.initialize_unfilled())?;
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for WebSocketStream {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let socket = &self.0.socket;
        if socket.buffered_amount() as usize > MAX_QUEUED_LENGTH {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        // The reader reports a closure after the last input.
        if socket.ready_state() == WebSocket::OPEN {
            socket.send_with_u8_array(bytes).map_err(convert_exception)?;
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.socket.close().map_err(convert_exception))
    }
}
