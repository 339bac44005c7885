//! The `after_removal` marks. They are a function of the applied events, whatever their order.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_gate::Batch;
use hoska_group::{Author, Cutoff, DeviceId, Group, Message};
use hoska_wire::{Epoch, EventId, Topic};

use crate::events::chains::{Link, get_previous_link};
use crate::history::correction_table::Corrections;
use crate::history::marks::list_marked_authors;
use crate::history::{acknowledgments, chains, duplicates, marks, unread_counts};
use crate::transaction::Transaction;

/// How the walk along a chain has reached a message, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    /// Only from a tip.
    Uncovered,
    /// A covered message links to it, at or below a gap of the cutoff's author.
    BelowGap,
    /// The cutoff lists it, or such a message links to it, so the cutoff's author had it.
    Covered,
    /// Both, which is how a cutoff lists a message that its author lacked.
    RemoverGap,
}

/// Lists the devices with a marked message and a provisional cutoff, by ID.
pub fn list_provisionally_marked_devices(
    batch: &Batch<'_>,
    group: &Group,
) -> Result<Vec<DeviceId>, Error> {
    let mut authors = list_marked_authors(batch, group.id())?;
    authors.retain(|&author| group.find_cutoffs(author).iter().any(|cutoff| cutoff.is_provisional));
    Ok(BTreeSet::from_iter(authors.iter().map(|author| author.device)).into_iter().collect())
}

/// Returns true if a new message extends a marked one under the same key, and no cutoff lists
/// it. It is then marked too, without a walk along the chain of an author who keeps sending.
pub fn extends_marked_message(
    transaction: &mut Transaction,
    group: &Group,
    author: Author,
    id: EventId,
    message: &Message,
) -> Result<bool, Error> {
    let Some(previous) = get_previous_link(message) else { return Ok(false) };
    let ends = transaction.chains.get_ends(group.id(), author)?;
    let is_listed = |cutoff: &Cutoff| {
        cutoff.last_seen.iter().any(|seen| seen.id == id)
            || message.sent_at_seconds < cutoff.exempt_before_seconds
    };
    Ok(ends.tips.contains(&previous)
        && !ends.gaps.contains(&(message.sequence, id))
        && previous.1.key_prefix() == id.key_prefix()
        && !transaction.late_authors.contains(&(group.id(), author))
        && marks::is_marked_late(transaction, previous.1)?
        && !group.find_cutoffs(author).iter().any(is_listed))
}

/// Tracks every author whose marks a change of `group` can affect.
pub fn track_late_authors(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    let marked = list_marked_authors(&transaction.gate, group.id())?;
    for author in transaction.chains.list_authors(group.id())? {
        if !group.is_live(author) || marked.contains(&author) {
            transaction.late_authors.insert((group.id(), author));
        }
    }
    Ok(())
}

/// Brings the marks of the tracked authors up to date, with a feed entry for each change.
pub fn update_late_marks(transaction: &mut Transaction) -> Result<(), Error> {
    while let Some((topic, author)) = transaction.late_authors.pop_first() {
        let Some(group) = transaction.groups.find_group(topic)? else { continue };
        let mut uncovered = BTreeSet::new();
        for cutoff in group.find_cutoffs(author) {
            uncovered.extend(list_uncovered(transaction, &group, author, &cutoff)?);
        }
        let key = (topic.0, author.user.0, author.device.0);
        let query = "SELECT id FROM late_messages WHERE topic = ? AND user = ? AND device = ?";
        let marked = BTreeSet::from_iter(
            transaction.gate.query_all(query, key, |row| row.get(0).map(EventId))?,
        );
        for &id in uncovered.symmetric_difference(&marked) {
            set_late_mark(transaction, topic, author, id, !marked.contains(&id))?;
        }
    }
    Ok(())
}

pub fn set_late_mark(
    transaction: &mut Transaction,
    topic: Topic,
    author: Author,
    id: EventId,
    is_marked: bool,
) -> Result<(), Error> {
    if is_marked {
        marks::insert_late_mark(transaction, topic, author, id)?;
    } else {
        marks::delete_late_mark(transaction, id)?;
        acknowledgments::acknowledge_unmarked_message(transaction, topic, id)?;
    }
    if !marks::is_hidden_duplicate(transaction, id)? {
        unread_counts::adjust_unread_count(transaction, topic, id, if is_marked { -1 } else { 1 })?;
    }
    duplicates::update_marked_copy(transaction, topic, id, is_marked)?;
    let corrections = Corrections::new(*transaction.gate);
    corrections
        .find_target(id)?
        .map_or(Ok(()), |target| corrections.queue_erasure(topic, target))?;
    Ok(transaction.gate.record_flag(id)?)
}

/// Walks back from the tips and from the cutoff together, by descending sequence, until every
/// branch is covered. A cutoff that names the tip, as most do, reads no message.
fn list_uncovered(
    transaction: &mut Transaction,
    group: &Group,
    author: Author,
    cutoff: &Cutoff,
) -> Result<Vec<EventId>, Error> {
    let topic = group.id();
    let tips = &transaction.chains.get_ends(topic, author)?.tips;
    let mut frontier: BTreeMap<Link, Reach> =
        tips.iter().map(|&tip| (tip, Reach::Uncovered)).collect();
    let listed: BTreeSet<Link> =
        cutoff.last_seen.iter().map(|seen| (seen.sequence, seen.id)).collect();
    frontier.extend(listed.iter().map(|&link| (link, Reach::Covered)));

    // Where a covered message is still in transit, its predecessors cannot be told from a
    // fork. Marking them would collapse an honest history during every catch-up.
    let mut in_transit: Vec<(u64, Epoch)> = Vec::new();
    // An entry that names a key covers by position. Nothing validates a link, so the walk goes on
    // below such a message, which could otherwise hide a late one.
    let mut bounds: Vec<(u64, Epoch)> = Vec::new();
    let mut uncovered = Vec::new();
    while frontier.values().any(|&reach| reach == Reach::Uncovered)
        && let Some((link, reach)) = frontier.pop_last()
    {
        let Some(message) = chains::find_link(transaction, topic, author, link)? else {
            if let Some(epoch) = group.get_epoch(link.1).filter(|_| reach != Reach::Uncovered) {
                bounds.push((link.0, epoch));
            } else if matches!(reach, Reach::Covered | Reach::BelowGap) {
                // Its key can be in transit too.
                in_transit.push((link.0, group.find_message_epoch(link.1).unwrap_or(Epoch::MAX)));
            }
            continue;
        };
        let epoch = message.envelope.header().epoch;
        let may_precede = |later: &(u64, Epoch)| link.0 < later.0 && epoch <= later.1;
        if reach == Reach::Uncovered && in_transit.iter().any(may_precede) {
            continue;
        }
        let is_exempt = epoch < cutoff.exempt_below_epoch
            || message.body.sent_at_seconds < cutoff.exempt_before_seconds
            || bounds.iter().any(may_precede)
            || cutoff.exempt_keys.contains(&message.key.view.id);
        if reach == Reach::Uncovered && !is_exempt {
            uncovered.push(link.1);
        }
        if let Some(previous) = get_previous_link(&message.body) {
            let inherited = match reach {
                Reach::Uncovered => Reach::Uncovered,
                // Below a gap, the next entry is the last message of an earlier fragment.
                Reach::RemoverGap | Reach::BelowGap => Reach::BelowGap,
                Reach::Covered if listed.contains(&previous) => Reach::RemoverGap,
                Reach::Covered => Reach::Covered,
            };
            let entry = frontier.entry(previous).or_insert(inherited);
            *entry = inherited.max(*entry);
        }
    }
    Ok(uncovered)
}
