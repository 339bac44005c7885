//! Extractors whose rejections have the API's error format, unlike axum's own.

use std::fmt;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use hoska_device::executor;
use hoska_device::model::MAX_PAGE_LENGTH;
use serde::de::{self, DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use utoipa::IntoParams;

use crate::{Error, ErrorCode};

/// The largest JSON request body, in bytes, of every route but a batch of messages.
pub const MAX_BODY_SIZE: usize = 4 << 20;
/// The largest request body of a batch of messages, in bytes.
pub const MAX_BATCH_BODY_SIZE: usize = 64 << 20;

const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// A stalled upload must release its part of the memory that all bodies share.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);

/// The parameters in the path.
pub(super) struct Path<T>(pub T);

/// The parameters in the query string.
pub(super) struct Query<T>(pub T);

/// A JSON request body of at most `MAX_SIZE` bytes. An empty body reads as `{}`, and `Content-Type`
/// is ignored: the token, not the media type, is what stops cross-site requests.
pub struct JsonBody<T, const MAX_SIZE: usize = MAX_BODY_SIZE>(pub T);

/// The query parameter that bounds a list.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Limit {
    /// The most items to return. A page of messages or of the feed defaults to 1,000, and any
    /// other list to the maximum.
    #[param(minimum = 1, maximum = 10_000)]
    limit: Option<usize>,
}

impl Limit {
    const DEFAULT_PAGE_LENGTH: usize = 1000;

    /// Returns the length of a list that a cursor continues.
    pub fn get_page_length(&self) -> usize {
        self.limit.unwrap_or(Self::DEFAULT_PAGE_LENGTH)
    }

    /// Returns the length of a list whose route states its own default.
    pub fn get_length_or(&self, default: usize) -> usize {
        self.limit.unwrap_or(default)
    }

    /// Returns the length of a list without a cursor.
    pub fn get_list_length(&self) -> usize {
        self.limit.unwrap_or(MAX_PAGE_LENGTH)
    }
}

impl<S: Sync> FromRequestParts<S> for Limit {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Error> {
        match Query::<Self>::from_request_parts(parts, state).await?.0 {
            Self { limit: Some(limit) } if !(1..=MAX_PAGE_LENGTH).contains(&limit) => {
                Err(Error::invalid_argument(format!(
                    "limit is {limit}; expected 1 to {MAX_PAGE_LENGTH}"
                )))
            }
            limit => Ok(limit),
        }
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Error> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|rejection| Error::invalid_argument(rejection.body_text()))?.0))
    }
}

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        Ok(Self(query.map_err(|rejection| Error::invalid_argument(rejection.body_text()))?.0))
    }
}

impl<T: DeserializeOwned, S: Sync, const MAX_SIZE: usize> FromRequest<S> for JsonBody<T, MAX_SIZE> {
    type Rejection = Error;

    async fn from_request(request: Request, _: &S) -> Result<Self, Error> {
        let bytes = BodyReader::new(request.into_body()).read_to_end(MAX_SIZE).await?;
        // RFC 8259 lets a parser ignore a byte order mark, which PowerShell writes.
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        let json = axum::Json::from_bytes(if bytes.is_empty() { b"{}" } else { bytes });
        Ok(Self(json.map_err(|rejection| Error::invalid_argument(rejection.body_text()))?.0))
    }
}

/// Reads a request body in chunks.
pub(super) struct BodyReader(BodyDataStream);

impl BodyReader {
    pub fn new(body: Body) -> Self {
        Self(body.into_data_stream())
    }

    /// Returns the next bytes, or `None` at the end.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, Error> {
        self.0.try_next().await.map_err(|error| {
            Error::invalid_argument(format_args!("cannot read the request body: {error}"))
        })
    }

    async fn read_chunk_in_time(&mut self) -> Result<Option<Bytes>, Error> {
        executor::timeout(CHUNK_TIMEOUT, self.read_chunk()).await.ok_or_else(|| {
            Error::invalid_argument(format!("request body has stalled for {CHUNK_TIMEOUT:?}"))
        })?
    }

    /// Returns the same body, with an exact size if it has at most `max_size` bytes.
    pub async fn measure_start(mut self, max_size: usize) -> Result<Body, Error> {
        let mut start = Vec::new();
        while start.len() <= max_size {
            match self.read_chunk_in_time().await? {
                Some(chunk) => start.extend_from_slice(&chunk),
                None => return Ok(start.into()),
            }
        }
        Ok(Body::from_stream(futures_util::stream::iter([Ok(start.into())]).chain(self.0)))
    }

    /// Returns the whole body, or an error as soon as it or its `Content-Length` exceeds `max_size`.
    pub async fn read_to_end(mut self, max_size: usize) -> Result<Vec<u8>, Error> {
        let mut size = usize::try_from(HttpBody::size_hint(&self.0).lower()).unwrap_or(usize::MAX);
        let mut bytes = Vec::with_capacity(if size <= max_size { size } else { 0 });
        while size <= max_size {
            let Some(chunk) = self.read_chunk_in_time().await? else { return Ok(bytes) };
            size = bytes.len() + chunk.len();
            if size <= max_size {
                bytes.extend_from_slice(&chunk);
            }
        }
        drop(executor::spawn(self.discard_remainder()));
        let message = format!("request body exceeds the limit of {max_size} bytes");
        Err(Error::new(ErrorCode::BodyTooLarge, message))
    }

    /// Call this with an early error response. Most clients write the whole request before they
    /// read, so closing the connection would show them a broken pipe instead of the error.
    pub async fn discard_remainder(mut self) {
        let discard = async { while let Some(Ok(_)) = self.0.next().await {} };
        executor::timeout(DISCARD_TIMEOUT, discard).await;
    }
}

/// Deserializes up to [`MAX_PAGE_LENGTH`] items. An item can take many times the memory of its
/// JSON, so the limit on the body is not enough.
pub(super) fn deserialize_list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct ListVisitor<T>(Vec<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Vec<T>, A::Error> {
            while let Some(item) = sequence.next_element()? {
                if self.0.len() == MAX_PAGE_LENGTH {
                    let message = format!("length exceeds the limit of {MAX_PAGE_LENGTH}");
                    return Err(de::Error::custom(message));
                }
                self.0.push(item);
            }
            Ok(self.0)
        }
    }

    deserializer.deserialize_seq(ListVisitor(Vec::new()))
}
