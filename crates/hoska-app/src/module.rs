//! Compiles `hoska-browser`, and generates its JavaScript bindings.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use wasm_bindgen_cli_support::Bindgen;

use crate::files::{Files, read_files};

const TARGET: &str = "wasm32-unknown-unknown";

fn create_cargo_command() -> Command {
    // Not `$CARGO`: the toolchain that has the target need not be the one that built this program.
    let mut command = Command::new("cargo");
    command.current_dir(crate::get_repository_directory()).stderr(Stdio::inherit());
    command
}

pub fn find_target_directory() -> anyhow::Result<PathBuf> {
    let output =
        create_cargo_command().args(["metadata", "--no-deps", "--format-version=1"]).output();
    let metadata: serde_json::Value =
        serde_json::from_slice(&output.context("cannot run cargo")?.stdout)?;
    Ok(metadata["target_directory"].as_str().context("cargo reports no target_directory")?.into())
}

/// Returns `device.js` and the module that it loads.
pub fn build_module(is_debug: bool) -> anyhow::Result<Files> {
    let (profile, directory_name) = if is_debug { ("dev", "debug") } else { ("app", "app") };
    let mut command = create_cargo_command();
    command.args(["build", "--locked", "--package=hoska-browser"]);
    command.args(["--target", TARGET, "--profile", profile]);
    ensure!(
        command.status().context("cannot run cargo")?.success(),
        "the build has failed; it needs clang, llvm-ar and `rustup target add {TARGET}`"
    );
    let path =
        find_target_directory()?.join(TARGET).join(directory_name).join("hoska_browser.wasm");
    let output_directory = tempfile::tempdir()?;
    Bindgen::new()
        .input_path(path)
        .out_name("device")
        .web(true)?
        .omit_default_module_path(false)
        .remove_name_section(!is_debug)
        .remove_producers_section(true)
        .generate(output_directory.path())?;
    read_files(output_directory.path())
}
