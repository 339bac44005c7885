-- Version 4: membership.

-- The excluded users whose ratification waits for a key, and their grants that have arrived since.
CREATE TABLE deferred_ratifications (
    topic BLOB NOT NULL,
    user  BLOB NOT NULL,
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

CREATE TABLE late_grants (
    topic BLOB NOT NULL,
    id    BLOB NOT NULL,
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;

-- For each generation of the user's log, the entries that may have excluded this device. A reset
-- discards them from the log itself.
CREATE TABLE excluding_logs (
    generation BLOB PRIMARY KEY,  -- big-endian
    log        BLOB NOT NULL
) STRICT, WITHOUT ROWID;
