//! TLS 1.3 with raw Ed25519 public keys (RFC 7250) in both directions.
//!
//! There are no certificates, names or expiry dates, so a wrong clock cannot fail a handshake. The
//! client pins the relay's key from the directory. The server accepts any client that proves
//! possession of a key, and decides afterwards what that key may do.

#[cfg_attr(target_family = "wasm", path = "browser_provider.rs")]
mod provider;

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use zeroize::Zeroizing;

use self::provider::{PROVIDER, backend};
use hoska_wire::directory::RelayId;
use hoska_wire::signature::{PublicKey, SigningKey};

/// The ALPN name of the protocol in [`hoska_wire::frame`].
pub const DEVICE_PROTOCOL: &[u8] = b"hoska-device";

/// The DER encodings of RFC 8410, sections 4 and 7, up to the 32 bytes of the key.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Builds the configuration with which a device connects to `relay` using its credential's key.
pub fn build_client_config(client_key: &SigningKey, relay: RelayId) -> Arc<ClientConfig> {
    build_client_config_for(DEVICE_PROTOCOL, client_key, relay)
}

/// Like [`build_client_config`], for the ALPN name `protocol`.
pub fn build_client_config_for(
    protocol: &[u8],
    client_key: &SigningKey,
    relay: RelayId,
) -> Arc<ClientConfig> {
    assemble_client_config(protocol, client_key, PinnedServerKey(Some(relay)))
}

/// Accepts any server that proves possession of a key. The caller must then check [`get_peer_key`].
pub fn build_unpinned_client_config(protocol: &[u8], client_key: &SigningKey) -> Arc<ClientConfig> {
    assemble_client_config(protocol, client_key, PinnedServerKey(None))
}

fn assemble_client_config(
    protocol: &[u8],
    client_key: &SigningKey,
    verifier: PinnedServerKey,
) -> Arc<ClientConfig> {
    let resolver = AlwaysResolvesClientRawPublicKeys::new(to_certified_key(client_key));
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_client_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = vec![protocol.to_vec()];
    config.enable_sni = false;
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// Builds the configuration of a relay or LAN peer that accepts the ALPN names in `protocols`.
pub fn build_server_config(server_key: &SigningKey, protocols: &[&[u8]]) -> Arc<ServerConfig> {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(to_certified_key(server_key));
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(Arc::new(AnyClientKey))
        .with_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// Returns the name to pass to rustls when connecting. It is neither sent nor checked.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from("relay.invalid").expect("the literal is a DNS name")
}

/// Returns the key that the peer authenticated with, once the handshake is complete.
pub fn get_peer_key(connection: &CommonState) -> Option<PublicKey> {
    parse_public_key(connection.peer_certificates()?.first()?).ok()
}

fn to_certified_key(key: &SigningKey) -> Arc<CertifiedKey> {
    let encoding = Zeroizing::new([SEED_PREFIX, key.seed()].concat());
    let signer = backend::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&encoding[..]))
        .expect("any 32 bytes are a seed");
    let public_key = [PUBLIC_KEY_PREFIX, &key.public_key().0].concat();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signer))
}

fn parse_public_key(encoding: &[u8]) -> Result<PublicKey, Error> {
    let key = encoding.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// The methods that rustls requires, with equal signatures, of both verifier traits.
macro_rules! verify_raw_key_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                &PROVIDER.signature_verification_algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedServerKey(Option<RelayId>);

impl ServerCertVerifier for PinnedServerKey {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let key = parse_public_key(key)?;
        if self.0.is_some_and(|expected| key != expected) {
            return Err(Error::General(format!(
                "another relay, with the ID {key}, has this address"
            )));
        }
        Ok(ServerCertVerified::assertion())
    }

    verify_raw_key_signatures!();
}

#[derive(Debug)]
struct AnyClientKey;

impl ClientCertVerifier for AnyClientKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    verify_raw_key_signatures!();
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;

    fn transfer(sender: &mut Connection, receiver: &mut Connection) -> Result<(), Error> {
        let mut bytes = Vec::new();
        while sender.wants_write() {
            sender.write_tls(&mut bytes).unwrap();
        }
        let mut input = &bytes[..];
        while !input.is_empty() {
            receiver.read_tls(&mut input).unwrap();
            receiver.process_new_packets()?;
        }
        Ok(())
    }

    fn perform_handshake(config: Arc<ClientConfig>) -> Result<[Option<PublicKey>; 2], Error> {
        let server_config = build_server_config(&get_key(1), &[DEVICE_PROTOCOL]);
        let mut client = ClientConnection::new(config, get_server_name())?.into();
        let mut server = ServerConnection::new(server_config)?.into();
        for _ in 0..2 {
            transfer(&mut client, &mut server)?;
            transfer(&mut server, &mut client)?;
        }
        Ok([get_peer_key(&client), get_peer_key(&server)])
    }

    fn get_key(seed: u8) -> SigningKey {
        SigningKey::from_seed(&[seed; 32])
    }

    #[test]
    fn each_side_learns_the_key_of_the_other() {
        let keys = perform_handshake(build_client_config(&get_key(2), get_key(1).public_key()));
        assert_eq!(keys, Ok([Some(get_key(1).public_key()), Some(get_key(2).public_key())]));
    }

    #[test]
    fn client_refuses_a_relay_with_another_key() {
        let result = perform_handshake(build_client_config(&get_key(2), get_key(3).public_key()));
        assert!(result.unwrap_err().to_string().contains("another relay"));
    }

    #[test]
    fn server_refuses_a_client_that_presents_a_key_without_its_secret() {
        let mut config = (*build_client_config(&get_key(2), get_key(1).public_key())).clone();
        let (presented, signing) = (to_certified_key(&get_key(3)), to_certified_key(&get_key(2)));
        let mismatched = CertifiedKey::new(presented.cert.clone(), signing.key.clone());
        config.client_auth_cert_resolver =
            Arc::new(AlwaysResolvesClientRawPublicKeys::new(Arc::new(mismatched)));
        assert_eq!(perform_handshake(Arc::new(config)), Err(CertificateError::BadSignature.into()));
    }
}
