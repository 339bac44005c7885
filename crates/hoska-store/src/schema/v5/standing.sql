-- Version 5: standing.

-- The last grant of each user that this store has sealed. A sibling's removal ends it unless this
-- device had that removal's notice first.
CREATE TABLE own_grants (
    user       BLOB NOT NULL,
    topic      BLOB NOT NULL,
    head       BLOB NOT NULL,     -- the last event of the grant's transaction
    is_removed INTEGER NOT NULL,  -- set from the notice until the group's next sync
    PRIMARY KEY (user, topic)
) STRICT, WITHOUT ROWID;
CREATE INDEX removed_own_grants ON own_grants (topic) WHERE is_removed;
-- The group's create event stands for the unknown head.
INSERT INTO own_grants SELECT user, topic, topic, 0 FROM unsaved_grants
                 UNION SELECT user, topic, topic, 0 FROM withheld_invitations;

-- The siblings of whose exclusion this device has learned since its inbox was last synced.
CREATE TABLE unsynced_former_siblings (device BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
