//! Searches in steps, between which deliveries and other calls continue.

use hoska_base::Error;
use hoska_base::model::{SearchPage, SearchQuery};
use hoska_core::Engine;

use super::Device;

impl Device {
    /// Like [`Engine::search_messages`]. The result also counts the backlog of a catch-up as
    /// unavailable. Dropping the future ends the search.
    pub async fn search_messages(
        &self,
        query: SearchQuery,
        limit: usize,
    ) -> Result<SearchPage, Error> {
        let backlog_count = self.get_connectivity().backlog_remaining;
        let mut search = self.call(move |engine| engine.start_search(&query, limit)).await?;
        loop {
            let step =
                move |engine: &mut Engine| Ok((engine.run_search_step(&mut search)?, search));
            match self.call(step).await? {
                (None, next) => search = next,
                (Some(mut page), _) => {
                    page.unavailable_count += backlog_count;
                    page.is_complete &= backlog_count == 0;
                    return Ok(page);
                }
            }
        }
    }
}
