//! The Web Push subscription of an app.

use axum::extract::State;
use axum::http::StatusCode;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hoska_device::Device;
use hoska_wire::push::{MAX_ENDPOINT_LENGTH, PushSubscription};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::JsonBody;
use crate::Error;

/// A browser's push subscription. The keys are in base64url without padding.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct NewPushSubscription {
    /// The URL at the push service.
    pub endpoint: String,
    /// The subscription's public key.
    pub p256dh: String,
    /// The subscription's secret.
    pub auth: String,
    /// The P-256 private key of the subscription's `applicationServerKey`. Relays sign with it.
    pub signing_key: String,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(register_push))
}

/// Asks the connected relays for a Web Push when this device's groups get further messages.
///
/// Repeat it within three seconds of each change of the feed, or the relays assume that the app is
/// closed. `push_relay_count` and `push_error` of the connectivity have the result. To end the
/// pushes, unsubscribe at the push service.
#[utoipa::path(
    put,
    path = "/v1/push-subscription",
    request_body = NewPushSubscription,
    responses((status = ACCEPTED))
)]
async fn register_push(
    State(device): State<Device>,
    JsonBody(body): JsonBody<NewPushSubscription>,
) -> Result<StatusCode, Error> {
    if body.endpoint.len() > MAX_ENDPOINT_LENGTH {
        let message = format!("endpoint is longer than {MAX_ENDPOINT_LENGTH} bytes");
        return Err(Error::invalid_argument(message));
    }
    let subscription = PushSubscription {
        endpoint: body.endpoint,
        public_key: decode_key::<65>("p256dh", &body.p256dh)?.into(),
        auth_secret: decode_key("auth", &body.auth)?,
        signing_key: decode_key("signing_key", &body.signing_key)?,
    };
    device.register_push(subscription).await?;
    Ok(StatusCode::ACCEPTED)
}

fn decode_key<const LENGTH: usize>(name: &str, text: &str) -> Result<[u8; LENGTH], Error> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim_end_matches('=')).ok();
    bytes.and_then(|bytes| bytes.try_into().ok()).ok_or_else(|| {
        Error::invalid_argument(format_args!("{name} is not {LENGTH} bytes in base64url"))
    })
}
