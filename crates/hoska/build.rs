//! `include_dir!` does not tell Cargo which files it has embedded.

fn main() {
    println!("cargo::rerun-if-changed=web/public");
}
