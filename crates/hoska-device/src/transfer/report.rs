//! What an import reports about its input.

use serde::{Deserialize, Serialize};

use super::completeness::Verdict;
use hoska_base::model::ImportCounts;

/// The outcome of an import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ImportReport {
    /// Counts each event and each invalid line once.
    #[serde(flatten)]
    pub counts: ImportCounts,
    /// The first invalid lines.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub invalid_lines: Vec<InvalidLine>,
    /// Whether checksums show that the input consists of whole, undamaged exports.
    pub is_verified: bool,
    /// What is wrong with the input as a file. Its valid lines are imported regardless.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub defect: Option<Defect>,
}

/// A line that an import skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct InvalidLine {
    /// The line number, from 1.
    pub line: u64,
    /// The cause.
    pub reason: String,
}

/// Why the input of an import is not an intact export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Defect {
    /// The cause, for programs.
    pub kind: DefectKind,
    /// The cause, for people.
    pub message: String,
}

/// The kind of a [`Defect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum DefectKind {
    /// The input has no line.
    Empty,
    /// No line is valid.
    NotAnExport,
    /// Lines of an export are missing.
    Incomplete,
    /// Some lines are invalid.
    Damaged,
    /// A device of another operator's network wrote the export.
    OtherNetwork,
}

impl Defect {
    pub(super) fn from_other_network() -> Self {
        let message = "The file is from another network, so this device's relays cannot deliver \
                       its events. Keep it, and import it on a device of that network.";
        Self { kind: DefectKind::OtherNetwork, message: message.to_owned() }
    }

    pub(super) fn detect(valid_count: u64, invalid_count: u64, verdict: &Verdict) -> Option<Self> {
        use DefectKind::*;
        let (kind, cause) = match (valid_count, invalid_count, verdict) {
            (0, 0, _) => (Empty, "is empty".to_owned()),
            (0, _, _) => {
                (NotAnExport, "is not a Hoska export, or is damaged throughout".to_owned())
            }
            (_, _, Verdict::Truncated) => (Incomplete, "is truncated".to_owned()),
            (_, 1.., _) => (Damaged, format!("is damaged (invalid lines: {invalid_count})")),
            (_, _, Verdict::Missing(count)) => {
                (Incomplete, format!("is incomplete (missing lines: {count})"))
            }
            (_, _, Verdict::Complete | Verdict::Unknown) => return None,
        };
        let outcome = match valid_count {
            0 => "Nothing was imported.",
            _ => "Its intact events were imported. Get a new copy for the others.",
        };
        Some(Self { kind, message: format!("The file {cause}. {outcome}") })
    }
}
