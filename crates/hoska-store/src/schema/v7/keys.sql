-- The verified author proofs of held and expired control events.
CREATE TABLE unopened_events (
    id               BLOB NOT NULL UNIQUE,
    topic            BLOB NOT NULL,
    key_id           BLOB NOT NULL,     -- the event itself, or the key that it is under
    is_exclusion     INTEGER NOT NULL,
    guarantor_user   BLOB,              -- this and the next two columns are an UnopenedVerdict
    guarantor_device BLOB,
    is_blocking      INTEGER NOT NULL DEFAULT 0,
    is_late          INTEGER,           -- see BlockingEvent; NULL before the first verdict
    event            BLOB NOT NULL      -- UnopenedEvent
) STRICT;
CREATE INDEX unopened_events_by_topic ON unopened_events (topic, is_blocking);

-- The control events that expired before their author proofs could be read, until they arrive again.
CREATE TABLE discarded_events (
    topic       BLOB NOT NULL,
    id          BLOB NOT NULL,
    deadline_ms INTEGER NOT NULL,  -- connected time
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;
CREATE INDEX discarded_events_by_deadline ON discarded_events (deadline_ms);

DROP TABLE merged_groups;
