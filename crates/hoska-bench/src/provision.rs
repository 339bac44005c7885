//! Operations on device stores that need no network.

use hoska_device::model::Sequence;
use hoska_device::{Engine, Error};
use hoska_wire::Envelope;

/// Seals the queued drafts, and returns the held events and those in the feed after `after`.
pub fn export_events(engine: &mut Engine, after: Sequence) -> Result<Vec<Envelope>, Error> {
    let mut cursor = engine.start_export(after)?;
    let mut events = Vec::new();
    loop {
        let page = engine.read_export(&mut cursor)?;
        if page.is_empty() {
            return Ok(events);
        }
        events.extend(page);
    }
}

/// Imports `events` and applies everything that they release.
pub fn import_events(engine: &mut Engine, events: Vec<Envelope>) -> Result<(), Error> {
    engine.import(events)?;
    while engine.has_pending_work() {
        engine.run_pending_work()?;
    }
    Ok(())
}
