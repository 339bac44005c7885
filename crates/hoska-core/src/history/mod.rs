//! The applied messages, and what is derived from them: marks, copies, read state and acknowledgments.

pub(crate) mod acknowledgments;
pub(crate) mod attachments;
pub(crate) mod chains;
pub(crate) mod completion;
pub(crate) mod correction_table;
pub(crate) mod corrections;
pub(crate) mod deletions;
pub(crate) mod draft_identity;
pub(crate) mod duplicates;
pub(crate) mod early_marks;
pub(crate) mod erased;
pub(crate) mod erasure;
pub(crate) mod late;
pub(crate) mod marks;
pub(crate) mod positions;
pub(crate) mod read_sharing;
pub(crate) mod read_state;
pub(crate) mod retention;
pub(crate) mod scan;
pub(crate) mod sibling_reads;
pub(crate) mod stored;
pub(crate) mod unread_counts;
pub(crate) mod urgent_marks;
