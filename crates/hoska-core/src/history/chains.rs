//! Follows each author's previous-message links, and requests the messages that they show to be missing.

use std::time::Duration;

use hoska_base::Error;
use hoska_group::{Author, LastSeen, Message};
use hoska_wire::{EventId, Topic};

use crate::events::chains::{ChainEnds, Link};
use crate::history::stored;
use crate::history::stored::StoredMessage;
use crate::transaction::Transaction;

/// Catch-up fills almost every gap, and an earlier request would download the message twice.
const GAP_REQUEST_DELAY: Duration = Duration::from_secs(20);

/// Adds the applied message `id` to its author's chain.
pub fn extend_chain(
    transaction: &mut Transaction,
    topic: Topic,
    author: Author,
    id: EventId,
    message: &Message,
) -> Result<(), Error> {
    let Some(previous) = transaction.chains.add_message(topic, author, id, message)? else {
        return Ok(());
    };
    // A predecessor that is later in this batch needs neither a lookup nor a request.
    let is_in_batch = transaction.gate.is_unresolved(previous.1);
    if !is_in_batch && find_link(transaction, topic, author, previous)?.is_some() {
        return Ok(());
    }
    transaction.chains.add_gap(topic, author, previous)?;
    // A joiner's first message of each author links to one that it may not read.
    if !is_in_batch && transaction.keyring.has_secret_for(previous.1)? {
        transaction.gate.request(previous.1, topic, GAP_REQUEST_DELAY)?;
    }
    Ok(())
}

/// Returns the target of a link if it is an applied message at that position of that chain.
pub fn find_link(
    transaction: &mut Transaction,
    topic: Topic,
    author: Author,
    (sequence, id): Link,
) -> Result<Option<StoredMessage>, Error> {
    let message = stored::find_message(transaction, topic, id)?;
    Ok(message.filter(|found| found.author.author == author && found.body.sequence == sequence))
}

/// Lists what a removal of the authors that `is_target` selects vouches for: the tips
/// of their chains, and the gaps, which tell recipients where this device's knowledge ended.
pub fn list_last_seen(
    transaction: &mut Transaction,
    topic: Topic,
    is_target: impl Fn(&Author) -> bool,
) -> Result<Vec<LastSeen>, Error> {
    let mut last_seen = Vec::new();
    for author in transaction.chains.list_authors(topic)?.into_iter().filter(is_target) {
        let ChainEnds { mut tips, gaps } = transaction.chains.get_ends(topic, author)?.clone();
        for gap in gaps {
            if transaction.keyring.has_secret_for(gap.1)? {
                tips.insert(gap);
            }
        }
        last_seen.extend(tips.into_iter().map(|(sequence, id)| LastSeen {
            device: author.device,
            sequence,
            id,
        }));
    }
    Ok(last_seen)
}
