-- Tables of receipts.

-- The store that each of uploads.relays has named. Earlier versions' receipts have none.
ALTER TABLE uploads ADD COLUMN store_ids BLOB;

-- This device's removals, revocations and resets that are not binding; see membership/binding.rs.
CREATE TABLE pending_exclusions (
    position INTEGER PRIMARY KEY,
    topic    BLOB,              -- of a removal
    device   BLOB,              -- of a revocation; a reset has neither
    user     BLOB NOT NULL,
    name     TEXT NOT NULL,
    is_listed INTEGER NOT NULL  -- whether unbound_events has had all its events
) STRICT;

-- The control events that a pending exclusion waits for.
CREATE TABLE unbound_events (
    id        BLOB NOT NULL,
    exclusion INTEGER NOT NULL,
    topic     BLOB NOT NULL,
    epoch     INTEGER NOT NULL,
    PRIMARY KEY (id, exclusion)
) STRICT, WITHOUT ROWID;
