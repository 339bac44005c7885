-- Version 7: the sealing check. unchecked_grants.is_blocking now has the values in
-- membership/lookup_states.rs, of which 0 and 1 keep their meaning.

-- When relays last confirmed the group's control events, in milliseconds since 1970.
ALTER TABLE groups ADD COLUMN last_sync_ms INTEGER;
-- Whether a member may have missed keys, and whether the creator may be back after its removal.
-- A list loads only those groups.
ALTER TABLE groups ADD COLUMN may_have_gaps INTEGER NOT NULL DEFAULT 0;
ALTER TABLE groups ADD COLUMN may_be_reverted INTEGER NOT NULL DEFAULT 0;

-- The sends that were sealed without evidence from relays.
CREATE TABLE unsynced_operations (
    event_id     BLOB PRIMARY KEY,
    last_sync_ms INTEGER
) STRICT, WITHOUT ROWID;

-- The removals of a group's creator that have been in effect on this device.
CREATE TABLE creator_removals (
    topic BLOB NOT NULL,
    id    BLOB NOT NULL,
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;

-- The keys that a member has missed, and that this device's user has chosen not to restore.
CREATE TABLE dismissed_gaps (
    topic  BLOB NOT NULL,
    user   BLOB NOT NULL,
    key_id BLOB NOT NULL,
    PRIMARY KEY (topic, user, key_id)
) STRICT, WITHOUT ROWID;
