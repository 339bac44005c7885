//! Builds the installable web app from this repository. `docs/app.md` describes it.

mod bundle;
mod files;
mod module;
mod release;
mod server;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use clap::{Parser, Subcommand};

use self::release::{RELEASE_NUMBER, Release};

/// Builds Hoska's installable web app. It needs clang, esbuild and Rust's wasm32-unknown-unknown target.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Build quickly, without optimization or compression
    #[arg(long, global = true)]
    debug: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Build the app, and write its files for any HTTPS server. It can update a directory in use
    Write {
        /// The directory that the server serves
        output_directory: PathBuf,
    },
    /// Serve the app over plain HTTP, for this machine or for a proxy that adds HTTPS
    Serve {
        /// The result of `write` [default: build the app now]
        directory: Option<PathBuf>,
        /// The address to listen on
        #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
        listen: SocketAddr,
    },
}

fn main() -> anyhow::Result<()> {
    let Arguments { command, debug } = Arguments::parse();
    match command {
        Command::Write { output_directory } => write_app(&output_directory, debug),
        Command::Serve { directory: Some(directory), listen } => server::serve(&directory, listen),
        Command::Serve { directory: None, listen } => {
            let directory = module::find_target_directory()?.join("app-files");
            write_app(&directory, debug)?;
            server::serve(&directory, listen)
        }
    }
}

fn write_app(output_directory: &Path, is_debug: bool) -> anyhow::Result<()> {
    let release = Release::assemble(module::build_module(is_debug)?)?;
    release.write_files(output_directory, !is_debug)?;
    let (version, directory) = (release.version, output_directory.display());
    println!("Wrote Hoska {RELEASE_NUMBER} ({version}) to {directory}");
    Ok(())
}

fn get_repository_directory() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}
