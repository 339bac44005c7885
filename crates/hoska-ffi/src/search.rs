//! Searches of messages.

use hoska_device::model::*;

use crate::device::Device;
use crate::error::HoskaError;

#[uniffi::remote(Record)]
struct SearchQuery {
    text: String,
    #[uniffi(default)]
    group_id: Option<GroupId>,
    #[uniffi(default)]
    cursor: Option<String>,
}

#[uniffi::remote(Record)]
struct Excerpt {
    before: String,
    matched: String,
    after: String,
}

#[uniffi::remote(Record)]
struct SearchHit {
    group_id: GroupId,
    message: Message,
    excerpt: Excerpt,
}

#[uniffi::remote(Record)]
struct SearchPage {
    messages: Vec<SearchHit>,
    next_cursor: Option<String>,
    is_complete: bool,
    unavailable_count: u64,
}

#[uniffi::export]
impl Device {
    /// Finds messages by their words, latest arrival first. Repeat it with the page's `next_cursor`
    /// until that is absent, also if the page has no messages.
    #[uniffi::method(default(limit = 50))]
    async fn search_messages(
        &self,
        query: SearchQuery,
        limit: u32,
    ) -> Result<SearchPage, HoskaError> {
        Ok(self.0.search_messages(query, limit as usize).await?)
    }
}
