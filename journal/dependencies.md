# Licenses and advisories of dependencies

## Licenses

cargo-deny 0.19 accepts both lock files with a list of permissive licenses and two exceptions: MPL 2.0 for UniFFI and
NCSA for libFuzzer. `self_cell` and `r-efi` name the GPL or LGPL only as alternatives. The 105 npm packages are all
development dependencies, under MIT, Apache 2.0, BSD, ISC or Blue Oak according to their lock file; CI does not check those.

## Advisories, for 0.1.0

`cargo deny check advisories` could not fetch the RustSec database, and `npm audit` was refused, so **no tool has
checked advisories, and the npm packages are unchecked**. Instead a model compared the 318 crate versions of both lock
files with a stored copy of RustSec's index of affected packages. That copy includes RUSTSEC-2026-0560, issued on
18 November 2026, which was seven weeks earlier. 47 crates are in it.

For those with an advisory from 2026, at least the newest was read:

| Crate | RUSTSEC-2026- | Patched in | Locked |
|---|---|---|---|
| anyhow | 0190 | 1.0.103 | 1.0.107 |
| aws-lc-sys | 0048 | 0.39.0 | 0.48.0 |
| basic-toml | 0374 | Unmaintained | 0.1.10, only in a macro of the binding generator |
| bytes | 0007 | 1.11.1 | 1.12.2 |
| crossbeam-epoch | 0204 | 0.9.20 | 0.9.21 |
| libsqlite3-sys | 0459 | 0.39.0 | 0.41.0 |
| lru | 0253 | 0.18.2 | 0.18.5 and 0.19.4 |
| rand | 0097 | 0.10.1 | 0.10.5 |
| rustix | 0486 | 1.1.6 | 1.1.7 |
| rustls | 0349 | 0.23.46 | 0.23.49 |
| rustls-webpki | 0382 | 0.103.16 | 0.103.17 |
| tokio | 0384, 0386 | 1.54.1 | 1.55.1 |

The other 35 have only advisories from 2025 or earlier. Their version ranges were not read, because the lock files were
resolved more than a year after those.
