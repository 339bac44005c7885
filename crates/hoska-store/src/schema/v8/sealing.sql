-- Version 8: evidence that the sealing check must not forget.

-- The number of applied control events for which the row's verdict holds, or 0 if it is to be judged again.
ALTER TABLE unopened_events ADD COLUMN judged_event_count INTEGER NOT NULL DEFAULT 0;
CREATE INDEX unopened_events_by_count ON unopened_events (topic, judged_event_count);
CREATE INDEX unopened_events_by_key ON unopened_events (key_id);

-- The settings `hold` that this device has honored. `state` has the values in outbox/holds.rs.
CREATE TABLE holds (
    topic BLOB NOT NULL,
    id    BLOB NOT NULL,
    state INTEGER NOT NULL,
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;

-- The lookups that two replicas of three have completed, until the third has answered too.
CREATE TABLE repeated_lookups (
    user  BLOB PRIMARY KEY,
    inbox BLOB NOT NULL  -- RevocationInbox
) STRICT, WITHOUT ROWID;

-- When this store first received a message that another copy of it had sealed, unless it was restored.
ALTER TABLE restorations ADD COLUMN detection_seconds INTEGER;
