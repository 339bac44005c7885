//! The raw public key that one side of a TLS handshake presents.

use std::sync::{Arc, LazyLock};

use hoska_net::tls;
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConnection, SignatureScheme};

use super::wire::{NETWORK, get_relay_key};

static CLIENT_CONFIG: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    tls::build_client_config(&NETWORK.credential.key, get_relay_key(0).public_key())
});

fn get_client_key() -> Arc<CertifiedKey> {
    CLIENT_CONFIG.client_auth_cert_resolver.resolve(&[], &[SignatureScheme::ED25519]).unwrap()
}

pub(super) fn list_keys() -> Vec<Vec<u8>> {
    vec![get_client_key().cert[0].to_vec()]
}

/// Connects with the credential's secret key, and presents `input` as its public key.
pub(super) fn present_key(input: &[u8]) -> Option<()> {
    let key = CertifiedKey::new(vec![input.to_vec().into()], get_client_key().key.clone());
    let mut config = ClientConfig::clone(&CLIENT_CONFIG);
    config.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.into()));
    let mut client = ClientConnection::new(config.into(), tls::get_server_name()).unwrap().into();
    let server_config = tls::build_server_config(&get_relay_key(0), &[tls::DEVICE_PROTOCOL]);
    let mut server = ServerConnection::new(server_config).unwrap().into();
    for _ in 0..2 {
        transfer_records(&mut client, &mut server)?;
        transfer_records(&mut server, &mut client)?;
    }
    assert_eq!(tls::get_peer_key(&server), Some(NETWORK.credential.key.public_key()));
    assert_eq!(list_keys(), [input], "one encoding");
    Some(())
}

fn transfer_records(sender: &mut Connection, receiver: &mut Connection) -> Option<()> {
    let mut bytes = Vec::new();
    while sender.wants_write() {
        sender.write_tls(&mut bytes).unwrap();
    }
    let mut input = &bytes[..];
    while !input.is_empty() {
        receiver.read_tls(&mut input).ok()?;
        receiver.process_new_packets().ok()?;
    }
    Some(())
}
