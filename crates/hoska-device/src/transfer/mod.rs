//! Events as NDJSON, for files and the HTTP API: one `{"id", "envelope"}` object per line.
//!
//! Both directions stream in bounded chunks. Encoding, parsing and hashing run in the caller's
//! task, so the writer thread only reads and commits.

mod completeness;
mod export;
mod import;
mod line;
mod report;
mod writer_share;

pub use export::Exporter;
#[cfg(not(target_family = "wasm"))]
pub use hoska_native::VerifiedFile;
pub use import::{Importer, MAX_REPORTED_LINES};
pub use line::{LineError, MAX_LINE_LENGTH, decode_line, encode_line};
pub use report::{Defect, DefectKind, ImportReport, InvalidLine};
pub use writer_share::BatchImporter;
