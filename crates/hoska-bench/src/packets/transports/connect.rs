//! Both transports with the product's TLS configuration.

use std::sync::Arc;

use anyhow::Result;
use hoska_wire::signature::SigningKey;
use hoska_wire::tls;
use quinn::congestion::{BbrConfig, CubicConfig};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

#[derive(Clone)]
pub struct Configs {
    pub acceptor: TlsAcceptor,
    pub connector: TlsConnector,
    pub quic_server: quinn::ServerConfig,
    pub quic_client: quinn::ClientConfig,
}

impl Configs {
    pub fn new(congestion_control: &str) -> Result<Self> {
        let [server_key, client_key] = [1, 2].map(|seed| {
            SigningKey::generate(&mut crate::schedule::derive_rng(seed, "transports", 0))
        });
        let server = tls::build_server_config(&server_key, &[tls::DEVICE_PROTOCOL]);
        let client = tls::build_client_config(&client_key, server_key.public_key());
        let mut transport = quinn::TransportConfig::default();
        transport.max_idle_timeout(None);
        match congestion_control {
            "bbr" => transport.congestion_controller_factory(Arc::new(BbrConfig::default())),
            _ => transport.congestion_controller_factory(Arc::new(CubicConfig::default())),
        };
        let transport = Arc::new(transport);
        let mut quic_server =
            quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server.clone())?));
        let mut quic_client =
            quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(client.clone())?));
        quic_server.transport_config(transport.clone());
        quic_client.transport_config(transport);
        Ok(Self { acceptor: server.into(), connector: client.into(), quic_server, quic_client })
    }
}
