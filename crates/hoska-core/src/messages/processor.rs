//! The processor of messages and attachment chunks.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_gate::{Candidate, Condition, Ready};
use hoska_group::{Author, Group, Message, Rejection};
use hoska_wire::{Class, Envelope, EventId, codec};

use crate::events::ConditionKind;
use crate::events::records::Annotation;
use crate::events::records::parse_intact;
use crate::groups::keyring::{KeyAccess, ReadKey};
use crate::messages::verifier::Unverified;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Holds or settles the message, or queues it for verification.
    pub(crate) fn process_message(
        &mut self,
        candidate: Candidate,
        envelope: Envelope,
        key_id: EventId,
    ) -> Result<(), Error> {
        let Some(ready) = self.gate.check(candidate, [key_id])? else { return Ok(()) };
        let header = envelope.header();
        let rejection = match self.get_key_access(envelope.topic(), key_id)? {
            KeyAccess::Invalid => Rejection::InvalidDependency(key_id),
            KeyAccess::Unentitled(expected) if expected != header.epoch => {
                Rejection::WrongEpoch { actual: header.epoch, expected }
            }
            // It does not wait for its parent, or a reply would wait for a whole unreadable thread.
            KeyAccess::Unentitled(_) => {
                self.request_opaque_parent(&envelope)?;
                return Ok(self.gate.settle_opaque(ready)?);
            }
            KeyAccess::Missing => {
                return Ok(self.gate.hold(
                    ready,
                    Condition { id: key_id, condition_kind: ConditionKind::SECRET },
                )?);
            }
            KeyAccess::Readable(key) => {
                // A parent that is in this batch is checked when this message's turn comes.
                let parent =
                    header.dependencies.first().filter(|&&id| !self.gate.is_unresolved(id));
                if let Some(ready) = self.gate.check(ready.into(), parent.copied())? {
                    self.verifier.push(Unverified { candidate: ready.into(), envelope, key });
                }
                return Ok(());
            }
        };
        Ok(self.gate.reject(ready, &rejection.to_string())?)
    }

    /// The author of a further reply must upload the whole thread to a fallback replica, or after
    /// it has expired.
    fn request_opaque_parent(&mut self, envelope: &Envelope) -> Result<(), Error> {
        let Some(&parent) = envelope.header().dependencies.first() else { return Ok(()) };
        Ok(self.gate.request(parent, envelope.topic(), Duration::ZERO)?)
    }

    /// Requests the threads above the opaque messages that an earlier version has stored.
    pub fn request_migrated_threads(&mut self) -> Result<(), Error> {
        let mut prefixes = Vec::new();
        for topic in self.groups.list_live_groups()? {
            prefixes.extend(self.buckets.list_unapplied_prefixes(topic)?);
        }
        for prefix in prefixes {
            for id in self.gate.list_opaque(&prefix.0)? {
                // A damaged event must not keep the store from opening.
                if let Some(payload) = self.gate.find_payload(id)?
                    && let Some(envelope) = parse_intact(id, payload)
                    && envelope.header().class != Class::Control
                {
                    self.request_opaque_parent(&envelope)?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn apply_verified_messages(&mut self) -> Result<(), Error> {
        let own_device = self.memory.secrets.id();
        let mut own_chunk_topics = BTreeSet::new();
        while let Some((messages, verdicts)) = self.verifier.take_verdicts() {
            for (Unverified { candidate, envelope, key }, verdict) in
                messages.into_iter().zip(verdicts)
            {
                match verdict {
                    Ok(message) => {
                        self.apply_message(candidate, &envelope, &key, &message)?;
                        let author = key.view.get_author(message.author_index);
                        if author.is_some_and(|it| it.author.device == own_device) {
                            match envelope.header().class {
                                Class::Bulk => _ = own_chunk_topics.insert(envelope.topic()),
                                _ => self.receive_own_message(envelope.topic(), &message)?,
                            }
                        }
                    }
                    Err(rejection) => self.gate.reject(candidate, &rejection.to_string())?,
                }
            }
        }
        own_chunk_topics.into_iter().try_for_each(|topic| self.adopt_downloaded_files(topic))
    }

    /// Checks the dependencies and the parent of an authentic message, and applies it.
    pub fn apply_message(
        &mut self,
        candidate: Candidate,
        envelope: &Envelope,
        key: &ReadKey,
        message: &Message,
    ) -> Result<(), Error> {
        let Some(ready) = self.gate.check(candidate, envelope.header().iter_dependencies())? else {
            return Ok(());
        };
        let (Some(group), Some(author)) =
            (self.groups.find_group(envelope.topic())?, key.view.get_author(message.author_index))
        else {
            return Ok(self.gate.reject(ready, &Rejection::NotLive.to_string())?);
        };
        for &parent_id in &envelope.header().dependencies {
            let parent =
                self.records.find_envelope(parent_id)?.ok_or(Rejection::InvalidParent(parent_id));
            if let Err(rejection) =
                parent.and_then(|parent| group.check_parent(key.view.id, &parent))
            {
                return Ok(self.gate.reject(ready, &rejection.to_string())?);
            }
        }
        if envelope.header().class == Class::Bulk {
            let annotation = Annotation::Chunk { grant: author.grant };
            return Ok(self.gate.settle(ready, &codec::encode(&annotation))?);
        }
        let is_live = group.is_live(author.author);
        let is_marked = !is_live
            && self.extends_marked_message(&group, author.author, envelope.id(), message)?;
        let is_incoming = self.get_author().is_some_and(|own| own.user != author.author.user);
        self.record_message(
            ready,
            &group,
            envelope,
            (author.author, author.grant),
            message,
            is_incoming,
        )?;
        if is_marked {
            self.set_late_mark(group.id(), author.author, envelope.id(), true)?;
        } else if !is_live {
            self.late_authors.insert((group.id(), author.author));
        }
        self.update_acknowledgments(&group, author, envelope)
    }

    fn record_message(
        &mut self,
        ready: Ready,
        group: &Group,
        envelope: &Envelope,
        (author, grant): (Author, EventId),
        message: &Message,
        is_incoming: bool,
    ) -> Result<(), Error> {
        let counter = message.counter;
        self.gate.settle(ready, &codec::encode(&Annotation::Message { counter, grant }))?;
        self.extend_chain(group.id(), author, envelope.id(), message)?;
        let sequence = self.gate.get_counts().last_sequence;
        let bucket = self.buckets.edit_bucket(envelope)?;
        bucket.next_counter = bucket.next_counter.max(counter.saturating_add(1));
        bucket.last_sequence = sequence;
        if is_incoming {
            self.record_incoming_message(envelope, &message.content, sequence)?;
        }
        self.active_groups.insert(group.id());
        if let Some(operation_id) = message.operation_id {
            self.deduplicate_draft(group.id(), author, operation_id, sequence)?;
        }
        Ok(())
    }
}
