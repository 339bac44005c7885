//! The algorithms of *ring* for TLS, in a browser.

use std::sync::{Arc, LazyLock};

use rustls::crypto::CryptoProvider;
pub(super) use rustls::crypto::ring as backend;

#[expect(deprecated, reason = "the native provider has no post-quantum exchange either")]
pub(super) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let kx_groups = vec![backend::kx_group::X25519];
    // WebAssembly has no AES instructions.
    let cipher_suites = vec![backend::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..backend::default_provider() })
});
