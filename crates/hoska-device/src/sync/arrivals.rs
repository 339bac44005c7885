//! Commits downloaded events on a device whose store may be full.

use hoska_wire::{Class, Envelope};

use crate::replica::Replica;
use crate::{Error, ErrorCategory};

/// Passes `arrivals` to `receive`. A full store still takes control and urgent events; if it has
/// refused only the others, that error is the value, and the caller downloads those again later.
pub(super) fn commit_essential<R: Replica>(
    replica: &mut R,
    arrivals: Vec<Envelope>,
    receive: fn(&mut R, Vec<Envelope>) -> Result<(), Error>,
) -> Result<Option<Error>, Error> {
    let essential = arrivals.iter().filter(|envelope| envelope.header().class < Class::Message);
    let essential_ids = Vec::from_iter(essential.map(|envelope| envelope.id().to_short()));
    let Err(error) = receive(replica, arrivals) else { return Ok(None) };
    if error.category() != ErrorCategory::StorageFull
        || !replica.filter_unknown(essential_ids)?.is_empty()
    {
        return Err(error);
    }
    Ok(Some(error))
}
