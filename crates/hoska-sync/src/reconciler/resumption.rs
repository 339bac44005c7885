//! Keeps the first IDs that rounds have listed across an outage. A link that is up too briefly for a
//! comparison, a list and a fetch would otherwise repeat the first two forever.

use super::Reconciler;
use super::task::Work;
use crate::path::Route;

/// Further IDs are left to the next round, which divides a backlog among the paths.
const MAX_RESUMED_ID_COUNT: usize = 256;

impl Reconciler {
    /// Call it before `routes` replace the current ones.
    pub(super) fn resume_fetches(&mut self, routes: &[Route]) {
        let [was_responsive, is_responsive] = [self.topology.routes(), routes]
            .map(|routes| routes.iter().any(|route| route.is_responsive));
        if was_responsive && !is_responsive {
            let mut id_count = 0;
            let tasks = self.iter_open_tasks().filter(|task| match &task.work {
                Work::Fetch(fetch) if task.round.is_some() => {
                    id_count += fetch.ids.len();
                    id_count <= MAX_RESUMED_ID_COUNT
                }
                _ => false,
            });
            self.interrupted_fetches = tasks.cloned().collect();
        } else if is_responsive {
            for task in std::mem::take(&mut self.interrupted_fetches) {
                if let Work::Fetch(fetch) = &task.work
                    && !self.is_open(&task)
                {
                    let ids = fetch.select_ids(fetch.ids.clone()).ids;
                    self.fetch_missing(task.topic, task.wrap_hint, ids, 0);
                }
            }
        }
    }
}
