//! The calls that search messages.

use hoska_base::Error;
use hoska_base::model::{SearchPage, SearchQuery};

use crate::arguments::check_limit;
use crate::engine::Engine;
use crate::search::query::MessageSearch;

impl Engine {
    /// Returns up to `limit` messages that match `query`. `Device::search_messages` does the same in
    /// steps, between which deliveries continue.
    pub fn search_messages(
        &mut self,
        query: &SearchQuery,
        limit: usize,
    ) -> Result<SearchPage, Error> {
        let mut search = self.start_search(query, limit)?;
        loop {
            if let Some(page) = self.run_search_step(&mut search)? {
                return Ok(page);
            }
        }
    }

    /// Checks `query`, and returns the argument of [`Self::run_search_step`].
    pub fn start_search(
        &mut self,
        query: &SearchQuery,
        limit: usize,
    ) -> Result<MessageSearch, Error> {
        check_limit(limit)?;
        query.group_id.map(|id| self.get_group_summary(id)).transpose()?;
        let status = self.get_status()?;
        let now = self.memory.environment.platform.read_monotonic_clock();
        MessageSearch::new(query, limit, &status, now)
    }

    /// Searches a bounded number of messages, and returns the page once that is finished.
    pub fn run_search_step(
        &mut self,
        search: &mut MessageSearch,
    ) -> Result<Option<SearchPage>, Error> {
        self.transact(|transaction| search.run_step(transaction))?;
        Ok(search.take_page(self.memory.environment.platform.read_monotonic_clock()))
    }
}
