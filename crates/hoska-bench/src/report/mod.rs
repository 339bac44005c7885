//! Turns measurements into a report: text, JSON and an HTML page.

mod histogram;
mod html;
mod links;
mod measurements;
mod plot;
mod summary;
mod text;

use std::path::Path;

use anyhow::{Context, Result};

pub use histogram::Histogram;
pub use links::{ClassMeasurements, ReferenceMeasurements, Transfer};
pub use measurements::{Measurements, MissingCause, NodeUsage, Promise, RelayUsage};
pub use summary::Report;

impl Report {
    /// Writes `report.json` and `report.html` into `directory`.
    pub fn write_files(&self, directory: &Path) -> Result<()> {
        let write = || {
            std::fs::create_dir_all(directory)?;
            std::fs::write(directory.join("report.json"), serde_json::to_string_pretty(self)?)?;
            anyhow::Ok(std::fs::write(directory.join("report.html"), html::render_page(self))?)
        };
        write().with_context(|| format!("cannot write the report into {}", directory.display()))
    }
}
