-- Version 6: standing.

-- The control keys that devices have requested by notice, and that this one has not answered.
CREATE TABLE key_requests (
    topic      BLOB NOT NULL,
    user       BLOB NOT NULL,
    notice     BLOB NOT NULL,
    key_id     BLOB NOT NULL,
    needs_sync INTEGER NOT NULL,  -- set from the notice until the group's next sync
    UNIQUE (topic, notice, key_id)
) STRICT;

-- A migrated store sends its log to the user's revocation inbox once. A new one has no profile yet.
CREATE TABLE unpublished_log (id INTEGER PRIMARY KEY) STRICT;
INSERT INTO unpublished_log SELECT 1 FROM profile;
