//! What each request counts as in a bounded queue, in bytes.

use bytes::Bytes;
use hoska_wire::query::{MAX_PAGE_BYTES, Query};

use crate::protocol::PullRequest;

const COST_PER_PUBLISH: usize = 8 << 10;
const COST_PER_EVENT: usize = 1 << 10;
pub(crate) const COST_PER_READ: usize = 16 << 10;

/// Returns the load of one publish. Receipts and indexing make a small one cost far more than its
/// length.
pub(crate) fn get_publish_cost(envelopes: &[Bytes]) -> usize {
    COST_PER_PUBLISH + envelopes.iter().map(|bytes| bytes.len() + COST_PER_EVENT).sum::<usize>()
}

/// Returns the memory to reserve for the answer to `query`.
pub(crate) fn get_query_cost(query: &Query) -> usize {
    match *query {
        Query::Read { max_bytes, .. } | Query::Fetch { max_bytes, .. } => {
            COST_PER_READ + max_bytes.min(MAX_PAGE_BYTES) as usize
        }
        Query::Compare(_)
        | Query::List { .. }
        | Query::ListExpired { .. }
        | Query::ListTombstones(_) => COST_PER_READ,
    }
}

/// Returns the memory to reserve for the response to `request`.
pub(crate) fn get_pull_cost(request: &PullRequest) -> usize {
    match request {
        PullRequest::Events(_) => MAX_PAGE_BYTES as usize,
        PullRequest::Buckets(_)
        | PullRequest::Ids(..)
        | PullRequest::ExpiredEpochs(_)
        | PullRequest::Tombstones(_) => COST_PER_READ,
    }
}
