//! What users type, paste and attach: text, rosters, coordinates, photos and videos.

mod file;
mod photo;
pub mod text;

pub use file::NewFile;
