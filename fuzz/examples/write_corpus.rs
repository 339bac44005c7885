//! Writes each target's valid inputs to `fuzz/corpus`, as a starting point for libFuzzer.

use std::fs;
use std::path::Path;

fn main() -> std::io::Result<()> {
    for target in hoska_fuzz::iter_targets() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.list_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
