//! Names some of the messages of a backlog without downloading them.

use hoska_wire::{Class, ShortId, Topic};

use super::task::{Task, Work};
use super::{Reconciler, Report};
use crate::sync::Time;

/// Enough to fill a page that measures a connection. It also bounds what arrives twice.
const MAX_SAMPLE_LENGTH: usize = 32;

impl Reconciler {
    /// Returns the listed messages that would be requested last. It leaves out the next two
    /// windows, which would arrive twice.
    pub fn sample_queued_fetches(&self) -> Option<(Topic, Vec<ShortId>)> {
        let fetches = self.queue.values().rev().filter_map(|task| match &task.work {
            Work::Fetch(fetch) if task.classes == [Class::Message] => Some((task.topic, fetch)),
            _ => None,
        });
        let queued_count: usize = fetches.clone().map(|(_, fetch)| fetch.ids.len()).sum();
        let imminent_count = 2 * self.window.size() / self.event_length;
        let count = queued_count.saturating_sub(imminent_count).min(MAX_SAMPLE_LENGTH);
        let (topic, _) = fetches.clone().next().filter(|_| count > 0)?;
        let ids = fetches.filter(|(other, _)| *other == topic).flat_map(|(_, fetch)| &fetch.ids);
        Some((topic, ids.copied().take(count).collect()))
    }

    /// Returns a topic whose messages are being compared or downloaded here, and not by `other`.
    pub fn find_topic_to_sample(&self, other: &Self, now: Time) -> Option<Topic> {
        let mut topics = self.unsettled.iter().map(|(topic, _)| *topic);
        topics.find(|&topic| {
            let other_round = other.find_round(topic, Class::Message);
            self.is_comparing(topic, Class::Message, now)
                && !self.is_downloading(topic, Class::Control)
                && other_round.is_some_and(|it| it.task_count == 0 && it.next.is_none())
        })
    }

    /// Makes the scheduled round of the topic's messages end in [`Report::Sampled`].
    pub fn limit_to_sample(&mut self, topic: Topic) {
        self.sampled_topic = Some(topic);
    }

    /// Returns the task to send in place of `task`, which is the same unless it is part of a sample.
    pub(super) fn reduce_to_sample(&mut self, mut task: Task, now: Time) -> Option<Task> {
        if self.sampled_topic != Some(task.topic) || task.classes != [Class::Message] {
            return Some(task);
        }
        match &mut task.work {
            _ if task.rank > 0 => {}
            Work::Fetch(fetch) => {
                let ids = fetch.ids.iter().copied().take(MAX_SAMPLE_LENGTH).collect();
                self.reports.push(Report::Sampled { topic: task.topic, ids });
            }
            Work::Read { range, skip, .. } => {
                if range.first < range.last {
                    (range.first, *skip) = (range.last, 0);
                }
                task.convert_to_list();
                return Some(task);
            }
            Work::Compare(_) | Work::List(_) | Work::ListExpired(_) => return Some(task),
        }
        self.finish_task(task, false, now);
        None
    }
}
