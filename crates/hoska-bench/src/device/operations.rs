//! Performs the operations of a plan through the device's public interface.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use hoska_device::model::{
    EventId, EventKind, FeedEntry, GroupId, MAX_PAGE_LENGTH, MembershipAction, NewMessage, Role,
    UserId,
};
use hoska_device::transfer::BatchImporter;
use hoska_device::{Admission, Engine, Error};
use hoska_wire::{Class, Envelope};

use super::plan::{ChangeRequest, Operation, parse_name};
use super::queued_changes::PendingChange;
use super::{Application, UnsavedSend};
use crate::clock::{Micros, get_time};
use crate::record::Entry;
use crate::schedule::{ChangeIndex, GroupIndex, Reply, Send, SendIndex, derive_rng};
use crate::synthetic;
use crate::text::{build_text, get_event_key};

const MAX_BATCH_LENGTH: usize = 100;

impl Application {
    /// Performs operations that are due. Sends go in batches by group, and concurrently, so that a
    /// device whose commits are slow does not fall further and further behind the schedule.
    pub(super) async fn perform_operations(
        &self,
        operations: &[(Micros, Operation)],
    ) -> Result<()> {
        let mut sends = BTreeMap::<GroupIndex, Vec<_>>::new();
        for (_, operation) in operations {
            let result = match *operation {
                Operation::Send(index, send) => {
                    sends.entry(send.group).or_default().push((index, send));
                    continue;
                }
                Operation::Change(change, ref request) => self.make_change(change, request).await,
                Operation::InjectOrphans { timeline_index, count } => {
                    self.inject_orphans(timeline_index, count).await
                }
                Operation::InjectInvalidEvents { count } => self.inject_invalid_events(count).await,
                Operation::ReplayEvents => self.replay_events().await,
            };
            if let Err(error) = result {
                let change = match *operation {
                    Operation::Change(change, _) => Some(change),
                    _ => None,
                };
                self.append(&Entry::OperationFailed { change, error: format!("{error:#}") })?;
            }
        }
        let batches = sends.iter().flat_map(|(&group, sends)| {
            sends.chunks(MAX_BATCH_LENGTH).map(move |batch| self.send_messages(group, batch))
        });
        try_join_all(batches).await.map(drop)
    }

    async fn send_messages(&self, group: GroupIndex, sends: &[(SendIndex, Send)]) -> Result<()> {
        let mut messages = Vec::new();
        for &(index, send) in sends {
            self.append(&Entry::Sending { send: index, time: get_time() })?;
            let parent = send.reply.and_then(|reply| self.select_parent(group, reply, index));
            messages.push(NewMessage {
                text: build_text(index, parent, send.text_length as usize),
                parent,
                idempotency_key: self.plan.will_crash.then(|| index.to_string()),
                ..NewMessage::default()
            });
        }
        let call = async {
            let id = self.get_group_id(group).await?;
            anyhow::Ok(self.device.call(move |engine| engine.send_messages(id, messages)).await?)
        };
        let indexes = sends.iter().map(|(index, _)| *index);
        match call.await {
            Ok(ids) => {
                let call_time = get_time();
                let operations = ids.into_iter().map(|operation| UnsavedSend {
                    operation,
                    call_time,
                    is_refusal_recorded: false,
                });
                self.unsaved.borrow_mut().extend(indexes.zip(operations));
                self.has_sent.notify_one();
            }
            Err(error) => {
                for send in indexes {
                    self.append(&Entry::Failed {
                        send,
                        time: get_time(),
                        error: format!("{error:#}"),
                    })?;
                }
            }
        }
        Ok(())
    }

    fn select_parent(&self, group: GroupIndex, reply: Reply, send: SendIndex) -> Option<EventId> {
        let groups = self.groups.borrow();
        let known = groups.get(&group)?;
        let index = (send as usize).checked_rem(known.oldest_messages.len())?;
        match reply {
            Reply::Recent => known.newest_messages.get(index).copied(),
            Reply::Old => known.oldest_messages.get(index).copied(),
        }
    }

    async fn get_group_id(&self, group: GroupIndex) -> Result<GroupId> {
        let id = self.find_group_id(group).await?;
        id.with_context(|| format!("the device does not list group {group}"))
    }

    async fn make_change(&self, change: ChangeIndex, request: &ChangeRequest) -> Result<()> {
        match request.clone() {
            ChangeRequest::Grant { group, contact } => {
                let id = self.get_group_id(group).await?;
                let add = move |engine: &mut Engine| {
                    engine.admit_members(id, &Admission::parse(&[contact])?, Role::Member)?;
                    let queued = engine.get_group(id)?.queued_changes.pop();
                    Ok(queued.filter(|it| it.error.is_none()).map(|it| it.user_id))
                };
                self.request_change(change, (group, id), MembershipAction::Grant, add).await
            }
            ChangeRequest::Remove { group, user } => {
                let id = self.get_group_id(group).await?;
                let members = self.device.call(move |engine| engine.get_group(id)).await?.members;
                let member = members.iter().find(|member| parse_name(&member.name) == Some(user));
                let user_id = member.with_context(|| format!("user {user} is not listed"))?.user_id;
                let remove = move |engine: &mut Engine| {
                    Ok(engine.remove_in_batch(id, user_id)?.then_some(user_id))
                };
                self.request_change(change, (group, id), MembershipAction::Remove, remove).await
            }
            ChangeRequest::Link { link_request } => {
                self.device.call(move |engine| engine.link_device(&link_request)).await?;
                Ok(())
            }
            ChangeRequest::Revoke { device_id } => self.revoke_device(change, device_id).await,
        }
    }

    /// Makes the engine's `call`, which returns the user if it has queued the change. Records the event,
    /// or leaves that to [`Self::follow_queued_changes`]. Unlike the calls of a `Device`, this waits
    /// for no relay, so the schedule stays an open loop.
    async fn request_change(
        &self,
        change: ChangeIndex,
        (group, group_id): (GroupIndex, GroupId),
        action: MembershipAction,
        call: impl FnOnce(&mut Engine) -> Result<Option<UserId>, Error> + std::marker::Send + 'static,
    ) -> Result<()> {
        let call = self.device.call(move |engine| {
            let sequence = engine.get_feed_sequence();
            let queued_user = call(engine)?;
            Ok((
                queued_user,
                engine.read_feed(sequence, MAX_PAGE_LENGTH)?,
                engine.get_feed_sequence(),
            ))
        });
        let (queued_user, entries, sequence) = call.await?;
        let Some(user_id) = queued_user else {
            return self.record_change(change, entries).await;
        };
        let pending = PendingChange { change, group, group_id, action, user_id, sequence };
        self.queued_changes.borrow_mut().push(pending);
        self.has_queued_change.notify_one();
        Ok(())
    }

    /// Records the membership events among `entries` as those of `change`.
    async fn record_change(&self, change: ChangeIndex, entries: Vec<FeedEntry>) -> Result<()> {
        for entry in entries.into_iter().filter(|entry| entry.kind == EventKind::Membership) {
            if let Some(group_id) = entry.group_id
                && let Some(group) = self.find_group_index(group_id).await?
            {
                let event = get_event_key(entry.event_id);
                self.append(&Entry::Changed { change, group, event })?;
            }
        }
        Ok(())
    }

    async fn inject_orphans(&self, timeline_index: usize, count: u32) -> Result<()> {
        let rng = derive_rng(self.plan.seed, "orphans", timeline_index as u64);
        let mut importer = BatchImporter::new(self.device.clone());
        for batch in synthetic::generate_orphans(rng, count as usize) {
            importer.import_batch(batch, BTreeSet::new()).await?;
        }
        self.append(&Entry::OrphansImported { timeline_index, count: count.into() })
    }

    async fn inject_invalid_events(&self, count: u32) -> Result<()> {
        let stored = self.export_events().await?;
        let Some(model) = stored.iter().rfind(|it| it.header().class == Class::Message) else {
            return Ok(());
        };
        let mut rng = derive_rng(self.plan.seed, "invalid events", get_event_key(model.id()));
        let events: Vec<_> = (0..count).map(|_| synthetic::forge_event(model, &mut rng)).collect();
        for envelope in &events {
            self.append(&Entry::InvalidEventImported { event: get_event_key(envelope.id()) })?;
        }
        self.device.call(|engine| engine.import(events)).await?;
        Ok(())
    }

    async fn replay_events(&self) -> Result<()> {
        let mut events = self.export_events().await?;
        events.reverse();
        self.device.call(|engine| engine.import(events)).await?;
        Ok(())
    }

    async fn export_events(&self) -> Result<Vec<Envelope>> {
        Ok(self.device.call(|engine| crate::provision::export_events(engine, 0)).await?)
    }
}
