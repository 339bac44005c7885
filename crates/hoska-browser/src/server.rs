//! The interface of the module to `worker.js`: requests in, responses out.

use std::cell::RefCell;
use std::io;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::{Request, StatusCode, header};
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use js_sys::Uint8Array;
use send_wrapper::SendWrapper;
use tokio::sync::Notify;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;
use web_sys::{Blob, FileSystemSyncAccessHandle};

use crate::host::Host;
use crate::{convert_exception, logging, storage};

/// Bounds the memory of an import or a restore, and of one message to a tab.
const CHUNK_LENGTH: usize = 1 << 20;

/// Serves the routes of the origin's device.
#[wasm_bindgen]
pub struct Server(Host);

/// A response whose body is read in chunks.
#[wasm_bindgen]
pub struct ServerResponse {
    status: StatusCode,
    content_type: String,
    body: RefCell<Option<BodyDataStream>>,
    cancellation: Notify,
}

#[wasm_bindgen]
impl Server {
    /// Mounts the storage, and starts its device if it has one. Call it once.
    #[wasm_bindgen(constructor)]
    pub fn new(
        handles: Vec<FileSystemSyncAccessHandle>,
        available_size: f64,
    ) -> Result<Self, JsError> {
        logging::install_handlers();
        storage::mount(handles)?;
        storage::set_available_size(available_size as u64);
        Ok(Self(Host::start()?))
    }

    /// Records how much of its quota the origin has left.
    #[wasm_bindgen(js_name = setAvailableSize)]
    pub fn set_available_size(&self, size: f64) {
        storage::set_available_size(size as u64);
    }

    /// Handles one request. `body` is a string, a `Blob` or undefined.
    #[wasm_bindgen(js_name = handleRequest)]
    pub async fn handle_request(
        &self,
        method: &str,
        path: &str,
        accept: &str,
        body: JsValue,
    ) -> Result<ServerResponse, JsError> {
        let body = match body.dyn_into::<Blob>() {
            Ok(blob) => stream_blob(blob),
            Err(text) => text.as_string().unwrap_or_default().into(),
        };
        let request = Request::builder().method(method).uri(path).header(header::ACCEPT, accept);
        let (parts, body) = self.0.handle_request(request.body(body)?).await.into_parts();
        let content_type = parts.headers.get(header::CONTENT_TYPE).map(|value| value.to_str());
        Ok(ServerResponse {
            status: parts.status,
            content_type: content_type.transpose()?.unwrap_or_default().to_owned(),
            body: RefCell::new((!body.is_end_stream()).then(|| body.into_data_stream())),
            cancellation: Notify::new(),
        })
    }
}

#[wasm_bindgen]
impl ServerResponse {
    /// The HTTP status.
    #[wasm_bindgen(getter)]
    pub fn status(&self) -> u16 {
        self.status.as_u16()
    }

    /// The media type of the body, or an empty string.
    #[wasm_bindgen(getter, js_name = contentType)]
    pub fn content_type(&self) -> String {
        self.content_type.clone()
    }

    /// Whether the whole body has been read. It is also true during a read.
    #[wasm_bindgen(getter, js_name = isComplete)]
    pub fn is_complete(&self) -> bool {
        self.body.borrow().is_none()
    }

    /// Waits for the next bytes of the body, and adds those that are ready.
    #[wasm_bindgen(js_name = readChunk)]
    pub async fn read_chunk(&self) -> Result<Vec<u8>, JsError> {
        let (Some(mut body), mut chunk) = (self.body.take(), Vec::new()) else {
            return Ok(Vec::new());
        };
        let mut cancellation = std::pin::pin!(self.cancellation.notified());
        let mut item = (&mut body).take_until(&mut cancellation).next().await;
        while let Some(bytes) = item {
            chunk.extend_from_slice(&bytes?);
            match (chunk.len() < CHUNK_LENGTH).then(|| body.next().now_or_never()).flatten() {
                Some(next_item) => item = next_item,
                None => {
                    self.body.replace(Some(body));
                    break;
                }
            }
        }
        Ok(chunk)
    }

    /// Ends a pending read, which would keep the body alive.
    pub fn cancel(&self) {
        self.cancellation.notify_one();
    }
}

fn stream_blob(blob: Blob) -> Body {
    let chunks = stream::try_unfold((blob, 0.0), async |(blob, offset)| {
        if offset >= blob.size() {
            return Ok(None);
        }
        let end = offset + CHUNK_LENGTH as f64;
        let slice = blob.slice_with_f64_and_f64(offset, end).map_err(convert_exception)?;
        let buffer = JsFuture::from(slice.array_buffer()).await.map_err(convert_exception)?;
        io::Result::Ok(Some((Bytes::from(Uint8Array::new(&buffer).to_vec()), (blob, end))))
    });
    Body::from_stream(SendWrapper::new(chunks))
}
