//! Keeps other local users and other web pages out of the API.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;

use crate::{Error, ErrorCode};

const LOOPBACK_HOSTS: [&str; 3] = ["127.0.0.1", "localhost", "[::1]"];

/// Refuses a request without the bearer token.
pub(super) async fn require_token(
    State(expected_token): State<Arc<str>>,
    request: Request,
    next: Next,
) -> Response {
    if has_token(request.headers(), &expected_token) {
        return next.run(request).await;
    }
    let message = "Authorization must be \"Bearer TOKEN\", with the token from api.json";
    ([(header::WWW_AUTHENTICATE, "Bearer")], Error::new(ErrorCode::Unauthorized, message))
        .into_response()
}

/// Refuses a request from another web page, and keeps browsers from caching any response or
/// guessing its type.
pub(super) async fn require_local_origin(request: Request, next: Next) -> Response {
    let mut response = match check_origin(request.headers()) {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    let headers = response.headers_mut();
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

pub(crate) fn has_token(headers: &HeaderMap, expected_token: &str) -> bool {
    let token = get_bearer_token(headers).unwrap_or_default();
    token.as_bytes().ct_eq(expected_token.as_bytes()).into()
}

pub(super) fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then_some(token.trim_start())
}

/// The `Host` check stops DNS rebinding, where a foreign page is same-origin with this socket.
/// It allows any port, so that the API works through a forwarded one.
fn check_origin(headers: &HeaderMap) -> Result<(), Error> {
    let reject = |message| Error::new(ErrorCode::ForbiddenOrigin, message);
    let authority = (headers.get(header::HOST))
        .and_then(|host| Authority::try_from(host.as_bytes()).ok())
        .filter(|it| LOOPBACK_HOSTS.iter().any(|host| it.host().eq_ignore_ascii_case(host)))
        .ok_or_else(|| reject("Host must be 127.0.0.1, localhost or [::1]"))?;
    match headers.get(header::ORIGIN) {
        Some(origin) if *origin != format!("http://{authority}") => {
            Err(reject("Origin must be absent or the origin of the API"))
        }
        _ => Ok(()),
    }
}
