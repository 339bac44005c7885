//! The algorithms of *ring* for TLS, in a browser.

use std::sync::{Arc, LazyLock};

use rustls::crypto::CryptoProvider;
pub(super) use rustls::crypto::ring as backend;

#[expect(deprecated, reason = "the native provider has no post-quantum exchange either")]
pub(super) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let kx_groups = vec![backend::kx_group::X25519];
    Arc::new(CryptoProvider { kx_groups, ..backend::default_provider() })
});
