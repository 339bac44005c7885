-- The feed. A settled event lives in its feed entry, so applying one costs one append and one
-- index insert.
CREATE TABLE gate_log (
    sequence   INTEGER PRIMARY KEY,
    change     INTEGER NOT NULL,  -- Change
    id         BLOB NOT NULL,
    annotation BLOB NOT NULL,
    position   INTEGER,           -- in gate_payloads, if the event was held
    payload    BLOB               -- if it was not
) STRICT;
CREATE UNIQUE INDEX gate_log_by_id ON gate_log (id) WHERE change < 3;

-- The payloads of events that are or were held. A release does not write to this table.
CREATE TABLE gate_payloads (
    position INTEGER PRIMARY KEY,
    payload  BLOB NOT NULL  -- only its head once the event has expired
) STRICT;

CREATE VIEW gate_entries AS
SELECT sequence, change, id, annotation,
       ifnull(payload, (SELECT payload FROM gate_payloads WHERE position = gate_log.position)) AS payload
FROM gate_log;

-- Something that events wait for.
CREATE TABLE gate_conditions (
    number        INTEGER PRIMARY KEY,
    id            BLOB,              -- NULL once satisfied, so that later waiters get a new row
    facet         INTEGER NOT NULL,
    topic         BLOB NOT NULL,
    state         INTEGER NOT NULL,  -- 0 root, 1 its event is held, 2 satisfied, 3 given up
    request_count INTEGER NOT NULL,
    since_ms      INTEGER NOT NULL,  -- connected time
    due_ms        INTEGER NOT NULL
) STRICT;
CREATE UNIQUE INDEX gate_conditions_by_id ON gate_conditions (id, facet) WHERE id IS NOT NULL;
CREATE INDEX gate_conditions_by_due ON gate_conditions (state, due_ms);
CREATE INDEX gate_facets_by_topic ON gate_conditions (topic, state) WHERE facet > 0;

-- Held and expired events. Each waits for one condition at a time.
CREATE TABLE gate_held (
    condition  INTEGER NOT NULL,
    is_expired INTEGER NOT NULL,
    is_pinned  INTEGER NOT NULL,
    position   INTEGER NOT NULL,  -- in gate_payloads
    id         BLOB NOT NULL UNIQUE,
    topic      BLOB NOT NULL,
    PRIMARY KEY (condition, is_expired, is_pinned, position)
) STRICT, WITHOUT ROWID;

CREATE VIEW gate_waiters AS SELECT * FROM gate_held CROSS JOIN gate_payloads USING (position);

CREATE TABLE gate_topics (
    topic      BLOB PRIMARY KEY,
    held_count INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- The applied count is derived from these and the last sequence, so that an event that arrives
-- in order does not write this page.
CREATE TABLE gate_counters (
    opaque       INTEGER NOT NULL,
    rejected     INTEGER NOT NULL,
    held         INTEGER NOT NULL,
    expired      INTEGER NOT NULL,
    notes        INTEGER NOT NULL,
    conditions   INTEGER NOT NULL,
    satisfied    INTEGER NOT NULL,
    connected_ms INTEGER NOT NULL
) STRICT;
INSERT INTO gate_counters VALUES (0, 0, 0, 0, 0, 0, 0, 0);
