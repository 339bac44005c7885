//! Turns measurements into a report: text, JSON and an HTML page.

mod breakdown;
mod histogram;
mod html;
mod links;
mod measurements;
mod plot;
mod stages;
mod summary;
mod text;
mod usage;

use std::fs::File;
use std::io::BufWriter;
use std::path::Path;

use anyhow::{Context, Result};

pub use histogram::Histogram;
pub use links::{ClassMeasurements, ReferenceMeasurements, Transfer};
pub use measurements::{Measurements, MissingCause, Promise};
pub use stages::{DeliverySample, SendSample};
pub use summary::Report;
pub use usage::{MachineUsage, NodeUsage, RelayUsage, ThreadTimes, add_thread_times};

impl Report {
    /// Writes `report.json`, `report.html` and `deliveries.csv` into `directory`.
    pub fn write_files(&self, directory: &Path) -> Result<()> {
        let write = || {
            std::fs::create_dir_all(directory)?;
            std::fs::write(directory.join("report.json"), serde_json::to_string_pretty(self)?)?;
            let table = BufWriter::new(File::create(directory.join("deliveries.csv"))?);
            stages::write_deliveries(&self.deliveries, table)?;
            anyhow::Ok(std::fs::write(directory.join("report.html"), html::render_page(self))?)
        };
        write().with_context(|| format!("cannot write the report into {}", directory.display()))
    }
}
