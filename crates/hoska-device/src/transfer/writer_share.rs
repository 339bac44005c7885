//! Keeps an import from occupying the writer. See `journal/background-shares.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hoska_base::model::{ImportCounts, Sequence};
use hoska_base::{Error, ErrorCategory};
use hoska_wire::{Envelope, Topic};

use crate::Device;
use crate::executor::Instant;

/// A commit of this many events takes a few milliseconds, and does not change the store's journal mode.
const LIVE_SLICE_COUNT: usize = 256;
/// How long after a live event the commits stay that short.
const LIVE_PERIOD: Duration = Duration::from_secs(10);

/// Commits the batches of one import. Each step of a send or a delivery waits for one commit, so while
/// the device has live events, a batch is committed in slices.
pub struct BatchImporter {
    device: Device,
    /// The end of the feed after the last commit, unless that has left a cascade.
    feed_sequence: Option<Sequence>,
    /// When the feed has last grown between two commits.
    live_time: Option<Instant>,
}

impl BatchImporter {
    /// Starts an import.
    pub fn new(device: Device) -> Self {
        Self { device, feed_sequence: None, live_time: None }
    }

    /// Like [`Engine::import_with_foreign_topics`](crate::Engine::import_with_foreign_topics), except that
    /// the slices before an error stay imported.
    pub async fn import_batch(
        &mut self,
        mut batch: Vec<Envelope>,
        foreign_topics: BTreeSet<Topic>,
    ) -> Result<ImportCounts, Error> {
        let (foreign_topics, mut total) = (Arc::new(foreign_topics), Ok(ImportCounts::default()));
        while !batch.is_empty() {
            let is_live = self.live_time.is_some_and(|time| time.elapsed() < LIVE_PERIOD);
            let count = if is_live { batch.len().min(LIVE_SLICE_COUNT) } else { batch.len() };
            match (
                self.commit_slice(batch.drain(..count).collect(), &foreign_topics).await,
                &mut total,
            ) {
                (Ok(counts), Ok(total)) => {
                    total.accepted += counts.accepted;
                    total.duplicate += counts.duplicate;
                }
                (Ok(_), Err(_)) => {}
                // A full store still takes the control and urgent events of later slices.
                (Err(error), _) if error.category() == ErrorCategory::StorageFull => {
                    total = Err(error)
                }
                (Err(error), _) => return Err(error),
            }
        }
        total
    }

    async fn commit_slice(
        &mut self,
        slice: Vec<Envelope>,
        foreign_topics: &Arc<BTreeSet<Topic>>,
    ) -> Result<ImportCounts, Error> {
        let (foreign_topics, previous_end) = (foreign_topics.clone(), self.feed_sequence.take());
        let commit = self.device.call(move |engine| {
            let start = engine.get_feed_sequence();
            let counts = engine.import_with_foreign_topics(slice, &foreign_topics)?;
            Ok((start, counts, (!engine.has_pending_work()).then(|| engine.get_feed_sequence())))
        });
        let (start, counts, end) = commit.await?;
        if previous_end.is_some_and(|sequence| sequence < start) {
            self.live_time = Some(Instant::now());
        }
        self.feed_sequence = end;
        Ok(counts)
    }
}

#[cfg(test)]
mod tests {
    use hoska_base::model::{NewGroup, NewMessage};
    use hoska_relay::provision::{Operator, RelaySpec};
    use hoska_wire::{Class, EventId, Header, Seal};

    use super::*;
    use crate::{DeviceOptions, Engine, Environment};

    fn build_orphans(epoch: u8) -> Vec<Envelope> {
        let seal = Seal::Member { key_id: EventId([epoch; 32]) };
        let (topic, class, dependencies) = (Topic([1; 32]), Class::Message, Vec::new());
        let header =
            Header { topic, class, epoch: epoch.into(), seal, dependencies, nonce: [0; 24] };
        let build = |index: u64| Envelope::assemble(&header, &index.to_be_bytes().repeat(16));
        (0..4 * LIVE_SLICE_COUNT as u64).map(|index| build(index).unwrap()).collect()
    }

    #[tokio::test]
    async fn calls_run_between_the_slices_of_a_batch_only_after_a_live_event() {
        let [root, store] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let relays = [RelaySpec::new("a.invalid:1")];
        let network = Operator::create(root.path(), &relays).unwrap().issue_credential();
        let (mut engine, _) =
            Engine::create_user(store.path(), network, "ana", Environment::default()).unwrap();
        let group = engine.create_group(&NewGroup::default()).unwrap();
        let options = DeviceOptions { offline: true, ..DeviceOptions::default() };
        let device = Device::start(engine, options).unwrap();
        let mut importer = BatchImporter::new(device.clone());
        for (epoch, is_sliced) in [(1, false), (2, false), (3, true)] {
            if epoch == 2 {
                let send = move |engine: &mut Engine| {
                    engine.send_messages(group, vec![NewMessage::default()])?;
                    engine.start_export(0).map(drop)
                };
                device.call(send).await.unwrap();
            }
            let count_held = || device.call(|engine| Ok(engine.get_status()?.held));
            let previous_count = count_held().await.unwrap();
            let (counts, held_count) = tokio::join!(biased; importer.import_batch(build_orphans(epoch), BTreeSet::new()), count_held());
            assert_eq!(counts.unwrap().accepted, 4 * LIVE_SLICE_COUNT as u64);
            let slice_count = (held_count.unwrap() - previous_count) / LIVE_SLICE_COUNT as u64;
            assert_eq!(slice_count, if is_sliced { 1 } else { 4 });
        }
    }
}
