//! Builds and sends one push. It follows no redirect and uses no proxy.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, Request, StatusCode, Uri, header};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hoska_wire::push::PushSubscription;
use hyper_util::rt::TokioIo;
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use web_push_native::WebPushBuilder;

use super::Urgency;
use super::services::{get_address, get_origin};

/// How long a push service keeps a push for a phone that is offline.
const TIME_TO_LIVE: Duration = Duration::from_secs(7 * 24 * 3600);
/// Apple asks for at most one new token per hour, and RFC 8292 for an expiry within a day.
const TOKEN_INTERVAL_SECONDS: u64 = 6 * 3600;

/// A subscription whose fields are valid.
pub(crate) struct PushKeys {
    pub endpoint: Uri,
    builder: WebPushBuilder,
    signing_key: SigningKey,
}

impl PushKeys {
    pub fn parse(subscription: &PushSubscription) -> Option<Self> {
        let endpoint: Uri = subscription.endpoint.parse().ok()?;
        let public_key = p256::PublicKey::from_sec1_bytes(&subscription.public_key).ok()?;
        let builder = WebPushBuilder::new(endpoint.clone(), public_key, subscription.auth_secret);
        let signing_key = SigningKey::from_slice(&subscription.signing_key).ok()?;
        Some(Self { endpoint, builder: builder.with_valid_duration(TIME_TO_LIVE), signing_key })
    }

    /// The `Authorization` of RFC 8292. The library's would link RSA and a post-quantum scheme.
    fn build_authorization(&self, contact: &str, unix_seconds: u64) -> String {
        let claims = serde_json::json!({
            "aud": get_origin(&self.endpoint),
            "exp": (unix_seconds / TOKEN_INTERVAL_SECONDS + 3) * TOKEN_INTERVAL_SECONDS,
            "sub": contact,
        });
        let encode = |bytes: &[u8]| BASE64_URL_SAFE_NO_PAD.encode(bytes);
        let header = encode(br#"{"typ":"JWT","alg":"ES256"}"#);
        let message = format!("{header}.{}", encode(claims.to_string().as_bytes()));
        let signature: Signature = self.signing_key.sign(message.as_bytes());
        let public_key = self.signing_key.verifying_key().to_sec1_point(false);
        format!(
            "vapid t={message}.{}, k={}",
            encode(&signature.to_bytes()),
            encode(public_key.as_bytes())
        )
    }
}

pub(crate) struct PushSender {
    connector: TlsConnector,
    contact: String,
}

impl PushSender {
    /// Reads the system's root certificates, which blocks.
    pub fn new(contact: String) -> Self {
        let mut roots = RootCertStore::empty();
        if roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs).0 == 0 {
            tracing::warn!("found no root certificates for Web Push; install ca-certificates");
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = (ClientConfig::builder_with_provider(provider))
            .with_safe_default_protocol_versions()
            .expect("the provider supports TLS 1.3")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Self { connector: Arc::new(config).into(), contact }
    }

    pub async fn send_push(
        &self,
        keys: PushKeys,
        urgency: Urgency,
        unix_seconds: u64,
    ) -> io::Result<StatusCode> {
        let request = self.build_request(&keys, urgency, unix_seconds).map_err(io::Error::other)?;
        let address = get_address(&keys.endpoint).ok_or(io::ErrorKind::InvalidInput)?;
        let socket = hoska_net::tcp::connect(&address).await?;
        let status = if keys.endpoint.scheme_str() == Some("http") {
            send_request(socket, request).await
        } else {
            let host = keys.endpoint.host().unwrap_or_default().trim_matches(['[', ']']);
            let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
            send_request(self.connector.connect(name, socket).await?, request).await
        };
        hoska_net::tcp::record_handshake(&address);
        status.map_err(io::Error::other)
    }

    fn build_request(
        &self,
        keys: &PushKeys,
        urgency: Urgency,
        unix_seconds: u64,
    ) -> Result<Request<Body>, axum::BoxError> {
        // A push replaces an undelivered one with the same `Topic`, such as the other relay's.
        let (name, urgency) = match urgency {
            Urgency::Normal => ("normal", "normal"),
            Urgency::High => ("urgent", "high"),
        };
        let mut request = keys.builder.build(name)?.map(Body::from);
        let authorization = keys.build_authorization(&self.contact, unix_seconds);
        let host = keys.endpoint.authority().map_or("", |it| it.as_str());
        let headers = request.headers_mut();
        headers.insert(header::AUTHORIZATION, authorization.try_into()?);
        headers.insert(header::HOST, host.try_into()?);
        headers.insert("topic", BASE64_URL_SAFE_NO_PAD.encode(name).try_into()?);
        headers.insert("urgency", HeaderValue::from_static(urgency));
        *request.uri_mut() =
            keys.endpoint.path_and_query().map_or("/", |it| it.as_str()).parse()?;
        Ok(request)
    }
}

async fn send_request(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    request: Request<Body>,
) -> hyper::Result<StatusCode> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let mut response = std::pin::pin!(sender.send_request(request));
    let response = tokio::select! {
        response = &mut response => response,
        _ = connection => response.await,
    };
    Ok(response?.status())
}
