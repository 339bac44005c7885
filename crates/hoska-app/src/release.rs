//! The files of one version of the app.
//!
//! All code is under a directory whose name is a hash of the files, so a cache cannot mix versions.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::Context;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hoska_wire::crypto_backend::digest::{self, SHA256};
use serde_json::json;

const SERVICE_WORKER: &str = "service-worker.js";
const PAGE: &str = "index.html";
const LINKS_MARKER: &str = "<!-- hoska-app inserts the links to style sheets and modules here. -->";
/// The files whose URLs stay the same.
const ROOT_FILES: [&str; 6] = [
    "public/icon.svg",
    "app/icon-192.png",
    "app/icon-512.png",
    "app/manifest.json",
    "app/index.html",
    "app/service-worker.js",
];
const EXTENSIONS: [&str; 7] = ["css", "html", "js", "json", "png", "svg", "wasm"];
const VERSION_LENGTH: usize = 8;

/// Contents by relative URL.
pub type Files = BTreeMap<String, Vec<u8>>;

pub struct Release {
    pub version: String,
    files: Files,
}

impl Release {
    /// Combines the web client, the app's own scripts and `module`.
    pub fn assemble(module: Files) -> anyhow::Result<Self> {
        let web_directory = crate::get_repository_directory().join("crates/hoska/web");
        let mut sources = Files::from_iter(add_prefix("app/module", module));
        for name in ["app", "public"] {
            sources.extend(add_prefix(name, read_files(&web_directory.join(name))?));
        }
        let hash = digest::digest(&SHA256, &serde_json::to_vec(&compute_hashes(&sources))?);
        let version = hex::encode(&hash.as_ref()[..VERSION_LENGTH]);

        let mut files = Files::new();
        for path in ROOT_FILES {
            let name = path.rsplit('/').next().unwrap_or(path);
            files.insert(name.to_owned(), remove_file(&mut sources, path)?);
        }
        let client_page = String::from_utf8(remove_file(&mut sources, "public/index.html")?)?;
        let page = String::from_utf8(remove_file(&mut files, PAGE)?)?
            .replace(LINKS_MARKER, &build_links(&client_page, &sources))
            .replace("VERSION", &version);
        files.insert(PAGE.to_owned(), page.into());
        files.extend(add_prefix(&version, sources));

        let script = remove_file(&mut files, SERVICE_WORKER)?;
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

/// Links the style sheets of `client_page`, and every module of the page, which a browser would
/// otherwise discover one import at a time.
fn build_links(client_page: &str, sources: &Files) -> String {
    let style_sheets = client_page.lines().filter(|line| line.contains("\"stylesheet\""));
    let style_sheets = style_sheets.map(|line| line.replace("href=\"", "href=\"VERSION/public/"));
    let modules = sources.keys().filter(|name| name.starts_with("public/js/"));
    let modules =
        modules.map(|name| format!("<link rel=\"modulepreload\" href=\"VERSION/{name}\" />"));
    Vec::from_iter(style_sheets.chain(modules)).join("\n")
}

/// Reads the files under `directory`, except those that no browser loads, such as an editor's backup.
pub fn read_files(directory: &Path) -> anyhow::Result<Files> {
    let mut files = Files::new();
    for entry in directory.read_dir().with_context(|| directory.display().to_string())? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
        if path.is_dir() {
            files.extend(add_prefix(&name, read_files(&path)?));
        } else if EXTENSIONS.iter().any(|extension| path.extension() == Some(extension.as_ref())) {
            files.insert(name, fs::read(path)?);
        }
    }
    Ok(files)
}

fn add_prefix(directory: &str, files: Files) -> impl Iterator<Item = (String, Vec<u8>)> {
    files.into_iter().map(move |(name, contents)| (format!("{directory}/{name}"), contents))
}

fn remove_file(files: &mut Files, name: &str) -> anyhow::Result<Vec<u8>> {
    files.remove(name).with_context(|| format!("{name} is missing"))
}

/// Returns hashes in the format of Subresource Integrity.
fn compute_hashes(files: &Files) -> BTreeMap<&str, String> {
    let hash = |bytes| format!("sha256-{}", BASE64_STANDARD.encode(digest::digest(&SHA256, bytes)));
    files.iter().map(|(name, contents)| (&**name, hash(contents))).collect()
}

fn write_file(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    let temporary_path = path.with_added_extension("partial");
    (path.parent().map_or(Ok(()), fs::create_dir_all))
        .and_then(|()| fs::write(&temporary_path, contents))
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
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
