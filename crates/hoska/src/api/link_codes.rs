//! The single-use codes that the web client exchanges for the token.
//!
//! A code is a nonce and its MAC under the token, so whoever can read `api.json` can create one.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use axum::Router;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::routing::post;

use super::access::get_bearer_token;
use crate::{Error, ErrorCode};

const MAC_CONTEXT: &str = "hoska web link code";
/// Bounds the memory for used nonces. Only a holder of the token can reach it.
const MAX_USED_COUNT: usize = 1 << 16;

type Nonce = [u8; 16];

struct LinkCodes {
    token: String,
    used_nonces: Mutex<BTreeSet<Nonce>>,
}

pub(crate) fn create_link_code(token: &str) -> String {
    let nonce: Nonce = rand::random();
    format!("{}{}", hex::encode(nonce), compute_mac(token, &nonce))
}

pub(super) fn build_routes<Outer: Clone + Send + Sync + 'static>(token: &str) -> Router<Outer> {
    let codes = LinkCodes { token: token.to_owned(), used_nonces: Mutex::default() };
    Router::new().route("/token", post(redeem_code)).with_state(Arc::new(codes))
}

fn compute_mac(token: &str, nonce: &Nonce) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key(MAC_CONTEXT, token.as_bytes()), nonce)
}

/// Returns the nonce of `code` if its MAC is valid. `blake3::Hash` compares in constant time.
fn verify_code(token: &str, code: &str) -> Option<Nonce> {
    let bytes = hex::decode(code).ok()?;
    let (nonce, mac) = bytes.split_first_chunk()?;
    (compute_mac(token, nonce) == *mac).then_some(*nonce)
}

async fn redeem_code(
    State(codes): State<Arc<LinkCodes>>,
    headers: HeaderMap,
) -> Result<String, Error> {
    let nonce = get_bearer_token(&headers).and_then(|code| verify_code(&codes.token, code));
    let mut used_nonces = codes.used_nonces.lock().unwrap_or_else(PoisonError::into_inner);
    if nonce.is_some_and(|nonce| used_nonces.len() < MAX_USED_COUNT && used_nonces.insert(nonce)) {
        return Ok(codes.token.clone());
    }
    let message = "the link's code is invalid or has been used; `hoska web` prints a new link";
    Err(Error::new(ErrorCode::Unauthorized, message))
}
