-- Version 4: clients.

-- The users whose queued additions an edited draft precedes. NULL if there are none.
ALTER TABLE compositions ADD COLUMN excluded_users BLOB;

CREATE INDEX operations_by_event ON operations (event_id) WHERE event_id IS NOT NULL;

-- The compositions that have an edited draft. `known_users` were the members and queued additions when
-- the composition was last stored. Any other user was added during the edit.
CREATE TABLE edited_drafts (
    topic       BLOB PRIMARY KEY,
    known_users BLOB NOT NULL
) STRICT;

-- The users who were removed while only a queued addition had them. No event shows those removals.
CREATE TABLE removed_invitees (
    topic BLOB NOT NULL,
    user  BLOB NOT NULL,
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

-- The demotions that only changed a queued grant. They are repeated after a sync.
CREATE TABLE queued_demotions (
    topic BLOB NOT NULL,
    user  BLOB NOT NULL,
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

-- Set on the promotion that a queued leave has made for its successor.
ALTER TABLE queued_changes ADD COLUMN is_succession INTEGER NOT NULL DEFAULT 0;
