//! Records what the device shows: its feed, the progress of its sends and its final state.

use std::collections::VecDeque;

use anyhow::Result;
use hoska_device::model::{
    Change, EventId, EventKind, FeedEntry, GroupId, MAX_PAGE_LENGTH, MissingReason, OperationState,
    Order, Sequence,
};
use hoska_device::{Engine, Error};

use super::plan::{Progress, parse_name};
use super::{Application, UnsavedSend};
use crate::clock::get_time;
use crate::record::{Entry, FeedRecord, FinalState, GroupState, ShownMessage};
use crate::schedule::GroupIndex;
use crate::text::{EventKey, get_event_key, verify_text};

/// Reading a page delays the device's other work, so pages are short.
const PAGE_LENGTH: usize = 64;
const PARENT_CANDIDATE_COUNT: usize = 8;

/// What the application remembers of a group.
pub struct KnownGroup {
    pub id: GroupId,
    pub oldest_messages: Vec<EventId>,
    pub newest_messages: VecDeque<EventId>,
}

impl Application {
    /// Records the feed up to `last_sequence`. A restarted process begins at the first entry, so
    /// that the checker can compare the feed with what the device showed before.
    pub(super) async fn record_feed(&self, last_sequence: Sequence) -> Result<()> {
        while self.sequence.get() < last_sequence {
            self.record_feed_page().await?;
        }
        Ok(())
    }

    async fn record_feed_page(&self) -> Result<()> {
        let after = self.sequence.get();
        let page = self.device.call(move |engine| read_feed_page(engine, after)).await?;
        for (entry, message) in page {
            let group = match entry.group_id {
                Some(group_id) => self.find_group_index(group_id).await?,
                None => None,
            };
            if let Some(group) = group.filter(|_| message.is_some()) {
                self.track_message(group, entry.event_id);
            }
            group.map(|group| self.record_carrier(&entry, group)).transpose()?;
            self.sequence.set(entry.sequence);
            let time = self.commit_times.take_time(entry.sequence);
            self.append(&Entry::Feed(FeedRecord {
                sequence: entry.sequence,
                time,
                change: entry.change,
                kind: entry.kind,
                event: get_event_key(entry.event_id),
                group,
                dependencies: entry.dependencies.into_iter().map(get_event_key).collect(),
                message,
                arrival: message.and_then(|_| self.link.activity.find_arrival(time)),
            }))?;
        }
        Ok(())
    }

    pub(super) fn record_connections(&self) -> Result<()> {
        self.link.activity.take_connection_entries().iter().try_for_each(|it| self.append(it))
    }

    /// Returns the index of a group, unless the device does not list it.
    pub(super) async fn find_group_index(&self, id: GroupId) -> Result<Option<GroupIndex>> {
        if !self.group_indexes.borrow().contains_key(&id) {
            self.refresh_groups().await?;
        }
        Ok(self.group_indexes.borrow().get(&id).copied())
    }

    /// Returns the ID of a group, unless the device does not list it.
    pub(super) async fn find_group_id(&self, group: GroupIndex) -> Result<Option<GroupId>> {
        if !self.groups.borrow().contains_key(&group) {
            self.refresh_groups().await?;
        }
        Ok(self.groups.borrow().get(&group).map(|known| known.id))
    }

    async fn refresh_groups(&self) -> Result<()> {
        for summary in self.device.call(Engine::list_groups).await? {
            let Some(group) = parse_name(&summary.name) else { continue };
            self.group_indexes.borrow_mut().insert(summary.group_id, group);
            self.groups.borrow_mut().entry(group).or_insert_with(|| KnownGroup {
                id: summary.group_id,
                oldest_messages: Vec::new(),
                newest_messages: VecDeque::new(),
            });
        }
        Ok(())
    }

    fn track_message(&self, group: GroupIndex, id: EventId) {
        self.progress.update(|it| Progress { message_count: it.message_count + 1, ..it });
        if let Some(known) = self.groups.borrow_mut().get_mut(&group) {
            if known.oldest_messages.len() < PARENT_CANDIDATE_COUNT {
                known.oldest_messages.push(id);
            }
            known.newest_messages.truncate(PARENT_CANDIDATE_COUNT - 1);
            known.newest_messages.push_front(id);
        }
    }

    pub(super) async fn has_joined(&self) -> Result<bool> {
        let status = self.device.call(Engine::get_status).await?;
        let is_caught_up = self.device.get_connectivity().is_caught_up;
        if !is_caught_up || status.unsaved + status.held + status.pending > 0 {
            return Ok(false);
        }
        for &(group, member_count) in &self.plan.initial_groups {
            let Some(id) = self.find_group_id(group).await? else { return Ok(false) };
            let details = self.device.call(move |engine| engine.get_group(id)).await?;
            if details.members.len() < member_count {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Records what has become of the unsaved sends.
    pub(super) async fn poll_operations(&self) -> Result<()> {
        let unsaved: Vec<_> = self.unsaved.borrow().clone().into_iter().collect();
        for page in unsaved.chunks(PAGE_LENGTH) {
            let ids: Vec<_> = page.iter().map(|(_, send)| send.operation).collect();
            let operations: Vec<_> = (self.device)
                .call(|engine| ids.into_iter().map(|id| engine.get_operation(id)).collect())
                .await?;
            let (time, mut unsaved) = (get_time(), self.unsaved.borrow_mut());
            for (&(send, state), mut operation) in page.iter().zip(operations) {
                match (operation.state, operation.error) {
                    (OperationState::Saved, _) => {
                        operation.relays.sort_unstable();
                        operation.relays.dedup();
                        let relay_count = operation.relays.len();
                        self.append(&Entry::Saved { send, time, relay_count })?;
                        if operation.sealed_unsynced {
                            self.append(&Entry::SealedUnsynced { send })?;
                        }
                        unsaved.remove(&send);
                    }
                    (OperationState::Failed, error) => {
                        let error = error.unwrap_or_default();
                        self.append(&Entry::Failed { send, time, error })?;
                        unsaved.remove(&send);
                    }
                    (_, Some(error)) if !state.is_refusal_recorded => {
                        self.append(&Entry::Refused { send, time, error })?;
                        unsaved.insert(send, UnsavedSend { is_refusal_recorded: true, ..state });
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    pub(super) async fn record_final_state(&self) -> Result<()> {
        let received_bytes = self.link.take_received_bytes();
        self.poll_operations().await?;
        // One call gives a consistent snapshot.
        let (status, groups, missing_keys) = (self.device)
            .call(|engine| {
                Ok((engine.get_status()?, read_groups(engine)?, list_missing_keys(engine)?))
            })
            .await?;
        self.record_feed(status.sequence).await?;
        self.record_connections()?;
        self.append(&Entry::Final(FinalState { status, groups, missing_keys, received_bytes }))?;
        self.record.borrow_mut().flush()
    }
}

type FeedPage = Vec<(FeedEntry, Option<ShownMessage>)>;

/// Reads feed entries with their messages.
fn read_feed_page(engine: &mut Engine, after: Sequence) -> Result<FeedPage, Error> {
    let entries = engine.read_feed(after, PAGE_LENGTH)?;
    let mut page = Vec::with_capacity(entries.len());
    for entry in entries {
        let message = match (entry.change, entry.kind, entry.group_id) {
            (Change::Applied, EventKind::Message, Some(group_id)) => {
                let message = engine.get_message(group_id, entry.event_id)?;
                let text = message.text.unwrap_or_default();
                verify_text(&text, message.parent).map(|send| ShownMessage {
                    send,
                    text_length: text.len() as u32,
                    parent: message.parent.map(get_event_key),
                })
            }
            _ => None,
        };
        page.push((entry, message));
    }
    Ok(page)
}

/// Reads the state of each group that the device is a member of.
fn read_groups(engine: &mut Engine) -> Result<Vec<GroupState>, Error> {
    let mut states = Vec::new();
    for summary in engine.list_groups()?.into_iter().filter(|summary| summary.is_member) {
        let Some(group) = parse_name(&summary.name) else { continue };
        let members = engine.get_group(summary.group_id)?.members;
        let mut members: Vec<_> = members.iter().filter_map(|it| parse_name(&it.name)).collect();
        members.sort_unstable();
        let mut state = GroupState { group, members, set_hash: 0, order_hash: 0 };
        let mut cursor = None;
        loop {
            let (group_id, order) = (summary.group_id, Order::Ascending);
            let page = engine.list_messages(group_id, cursor.as_deref(), order, PAGE_LENGTH)?;
            for message in page.messages.iter().filter(|message| message.text.is_some()) {
                // Event keys are hashes, so sums of them are good fingerprints.
                let key = get_event_key(message.event_id);
                state.set_hash = state.set_hash.wrapping_add(key);
                state.order_hash = state.order_hash.wrapping_add(state.set_hash);
            }
            cursor = page.next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        states.push(state);
    }
    Ok(states)
}

fn list_missing_keys(engine: &mut Engine) -> Result<Vec<EventKey>, Error> {
    let roots = engine.list_missing(MAX_PAGE_LENGTH)?.into_iter();
    let keys = roots.filter(|root| root.reason == MissingReason::Key);
    Ok(keys.map(|root| get_event_key(root.event_id)).collect())
}
