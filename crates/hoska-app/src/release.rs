//! The files of one version of the app.
//!
//! All code is under a directory whose name is a hash of the files, so a cache cannot mix versions.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hoska_wire::crypto_backend::digest::{self, SHA256};
use serde_json::json;

use crate::bundle::bundle_code;
use crate::files::{Files, add_prefix, write_file};

const SERVICE_WORKER: &str = "service-worker.js";
const PAGE: &str = "index.html";
/// The files whose URLs stay the same, with their directories in the repository.
const ROOT_FILES: [(&str, &str); 6] = [
    ("public", "icon.svg"),
    ("app", "icon-192.png"),
    ("app", "icon-512.png"),
    ("app", "manifest.json"),
    ("app", PAGE),
    ("app", SERVICE_WORKER),
];
pub const RELEASE_NUMBER: &str = env!("CARGO_PKG_VERSION");
const VERSION_LENGTH: usize = 8;

pub struct Release {
    pub version: String,
    files: Files,
}

impl Release {
    /// Combines the web client, the app's own scripts and `module`.
    pub fn assemble(module: Files) -> anyhow::Result<Self> {
        let web_directory = crate::get_repository_directory().join("crates/hoska/web");
        let (code, mut files) = (bundle_code(&web_directory, module)?, Files::new());
        for (directory, name) in ROOT_FILES {
            files.insert(name.to_owned(), fs::read(web_directory.join(directory).join(name))?);
        }
        let hashes = serde_json::to_vec(&[&code, &files].map(compute_hashes))?;
        let version = hex::encode(&digest::digest(&SHA256, &hashes).as_ref()[..VERSION_LENGTH]);
        let page = String::from_utf8_lossy(&files[PAGE]).replace("VERSION", &version);
        files.insert(PAGE.to_owned(), page.replace("RELEASE_NUMBER", RELEASE_NUMBER).into());
        files.extend(add_prefix(&version, code));

        let script = files.remove(SERVICE_WORKER).unwrap_or_default();
        let manifest = json!({ "version": version, "files": compute_hashes(&files) });
        let script = [format!("const RELEASE = {manifest:#};\n").into(), script].concat();
        files.insert(SERVICE_WORKER.to_owned(), script);
        Ok(Self { version, files })
    }

    /// Writes each file atomically, and after those that it names. Earlier versions stay, for
    /// browsers that are downloading them.
    pub fn write_files(&self, directory: &Path, is_compressed: bool) -> anyhow::Result<()> {
        let mut files = Vec::from_iter(&self.files);
        files.sort_by_key(|(name, _)| (*name == SERVICE_WORKER, *name == PAGE));
        for (name, contents) in files {
            let gzip_path = directory.join(format!("{name}.gz"));
            // A version's files never change. A compressed copy of another file could become stale.
            if is_compressed && name.starts_with(&self.version) && !gzip_path.exists() {
                write_file(&directory.join(format!("{name}.br")), &compress_brotli(contents)?)?;
                write_file(&gzip_path, &compress_gzip(contents)?)?;
            }
            write_file(&directory.join(name), contents)?;
        }
        Ok(())
    }
}

/// Returns hashes in the format of Subresource Integrity.
fn compute_hashes(files: &Files) -> BTreeMap<&str, String> {
    let hash = |bytes| format!("sha256-{}", BASE64_STANDARD.encode(digest::digest(&SHA256, bytes)));
    files.iter().map(|(name, contents)| (&**name, hash(contents))).collect()
}

fn compress_brotli(mut contents: &[u8]) -> io::Result<Vec<u8>> {
    let parameters = brotli::enc::BrotliEncoderParams { lgwin: 24, ..Default::default() };
    let mut output = Vec::new();
    brotli::BrotliCompress(&mut contents, &mut output, &parameters).map(|_| output)
}

fn compress_gzip(contents: &[u8]) -> io::Result<Vec<u8>> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
    encoder.write_all(contents).and_then(|()| encoder.finish())
}
