//! Joins the scripts and style sheets with esbuild. Loading them one by one would dominate each start.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

use crate::files::{Files, read_files, write_file};

const MODULE_NAME: &str = "device_bg.wasm";

/// Returns `main.js`, `worker.js`, `style.css` and the WebAssembly module of `bindings`.
pub fn bundle_code(web_directory: &Path, mut bindings: Files) -> anyhow::Result<Files> {
    let module = bindings.remove(MODULE_NAME).context("wasm-bindgen has written no module")?;
    let directory = tempfile::tempdir()?;
    let mut sources = vec![("app/module", bindings)];
    for name in ["app", "public"] {
        sources.push((name, read_files(&web_directory.join(name))?));
    }
    for (prefix, files) in sources {
        for (name, contents) in files {
            write_file(&directory.path().join(prefix).join(name), &contents)?;
        }
    }
    let client_page = fs::read_to_string(web_directory.join("public/index.html"))?;
    write_file(
        &directory.path().join("app/style.css"),
        list_style_sheets(&client_page).as_bytes(),
    )?;
    let status = Command::new("esbuild")
        .current_dir(directory.path())
        .args(["app/main.js", "app/worker.js", "app/style.css", "--outdir=output", "--bundle"])
        .args(["--format=esm", "--charset=utf8", "--minify-whitespace", "--log-level=warning"])
        .status();
    ensure!(status.context("cannot run esbuild; install it")?.success(), "esbuild has failed");
    let mut files = read_files(&directory.path().join("output"))?;
    files.insert(MODULE_NAME.to_owned(), module);
    Ok(files)
}

/// Imports the style sheets that `client_page` links, and then the app's own.
fn list_style_sheets(client_page: &str) -> String {
    let paths = client_page.split('"').filter(|value| value.ends_with(".css"));
    let paths = paths.map(|path| format!("../public/{path}")).chain(["./app.css".to_owned()]);
    paths.map(|path| format!("@import \"{path}\";\n")).collect()
}
