# Licenses and advisories of dependencies

## Licenses

cargo-deny 0.19 accepts both lock files with a list of permissive licenses and two exceptions: MPL 2.0 for UniFFI and
NCSA for libFuzzer. `self_cell` and `r-efi` name the GPL or LGPL only as alternatives. The 105 npm packages are all
development dependencies, under MIT, Apache 2.0, BSD, ISC or Blue Oak according to their lock file; CI does not check those.

## Advisories, for 0.1.0

`cargo deny check advisories` could not fetch the RustSec database and `npm audit` was refused, so **no tool has checked
advisories**. Instead, on 8 January 2027 a model compared the 318 crate versions in `Cargo.lock` and `fuzz/Cargo.lock`
with a stored copy of `rustsec/advisory-db`. Its newest advisory is RUSTSEC-2026-0603, issued on **27 November 2026**.

47 of the crates are in its package index, and the version ranges of all their 92 advisories were read. **No locked
version has a listed vulnerability or unsoundness**, so none was updated. One informational advisory applies, and
`deny.toml` ignores it: `basic-toml` is unmaintained (RUSTSEC-2026-0374). Only a macro of the binding generator uses it.

The table has the other 46 crates, with the advisory count where it exceeds one, and the release with the last patch.

| Crate | Patched in | Locked | Crate | Patched in | Locked |
|---|---|---|---|---|---|
| anstream | 0.6.8 | 1.0.1 | once_cell | 1.0.1 | 1.21.4 |
| anyhow | 1.0.103 | 1.0.107 | rand | 0.10.1 | 0.10.5 |
| aws-lc-sys (5) | 0.39.0 | 0.48.0 | rand_core (2) | 0.6.2 | 0.10.1 |
| axum-core | 0.3.0 | 0.5.6 | regex | 1.5.5 | 1.13.2 |
| base64 | 0.5.2 | 0.23.1 | ring (3) | 0.17.12 | 0.17.14 |
| borsh | 1.0.0 | 1.9.0 | rusqlite (2) | 0.26.2 | 0.44.0 |
| bumpalo (2) | 3.11.1 | 3.20.4 | rustix | 1.1.6 | 1.1.7 |
| bytes | 1.11.1 | 1.12.2 | rustls (7) | 0.23.46 | 0.23.49 |
| chacha20 | 0.2.3 | 0.10.2 | rustls-webpki (6) | 0.103.16 | 0.103.17 |
| crossbeam-deque | 0.8.1 | 0.8.8 | self_cell | 1.0.2 | 1.3.0 |
| crossbeam-epoch | 0.9.20 | 0.9.21 | sha2 | 0.9.8 | 0.11.3 |
| crossbeam-utils | 0.8.7 | 0.8.23 | shlex | 1.3.0 | 2.0.1 |
| curve25519-dalek | 4.1.3 | 5.1.1 | slab | 0.4.11 | 0.4.12 |
| dashmap | 5.1.0 | 6.2.1 | smallvec (5) | 1.6.1 | 1.16.8 |
| futures-task (2) | 0.3.6 | 0.3.34 | socket2 | 0.3.16 | 0.6.7 |
| futures-util (2) | 0.3.7 | 0.3.34 | spin (3) | 0.9.8 | 0.9.9 |
| hashbrown | 0.15.1 | 0.14.5, 0.16.1, 0.17.2 | thread_local | 1.1.4 | 1.1.10 |
| http (2) | 0.1.20 | 1.6.1 | tokio (7) | 1.54.1 | 1.55.1 |
| hyper (7) | 0.14.12 | 1.13.1 | tokio-rustls | 0.13.1 | 0.26.6 |
| libsqlite3-sys (2) | 0.39.0 | 0.41.0 | tracing | 0.1.40 | 0.1.45 |
| lock_api | 0.4.2 | 0.4.14, 0.5.0 | tracing-subscriber | 0.3.20 | 0.3.24 |
| lru (3) | 0.18.2 | 0.18.5, 0.19.4 | untrusted | 0.6.2 | 0.7.1, 0.9.0 |
| mio (2) | 0.8.11 | 1.2.6 | zeroize_derive | 1.2.0 | 1.5.0 |

hashbrown's advisory affects only 0.15.0. RUSTSEC-2025-0007 (ring) and RUSTSEC-2019-0031 (spin) are withdrawn.

No third-party JavaScript ships. The binary embeds `crates/hoska/web/public`, which has no vendored or bundled code and
imports only its own modules.

### Not checked

- Advisories issued in the six weeks after 27 November 2026, and drafts without an ID.
- Whether each advisory was read at its latest revision. Some were not: dashmap's listed no patched version and one of
  hyper's had a mistyped version, so those two were read again at a later revision.
- `flate2` and its dependencies, which were added after the check.
- Advisories that are only in GitHub's database.
- Yanked versions, the Rust toolchain and standard library, and bundled C code (SQLite, AWS-LC) beyond the advisories of
  its `-sys` crate.
- Development tools, which do not ship: the 105 npm packages, mypy and ruff.
