-- Version 9: pins, mutes, announcements and shared read marks.

CREATE TABLE group_preferences (
    topic     BLOB PRIMARY KEY,
    is_pinned INTEGER NOT NULL,
    is_muted  INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE sent_announcements (
    id              BLOB NOT NULL UNIQUE,
    sent_at_seconds INTEGER NOT NULL,
    operations      BLOB NOT NULL  -- the ID of its send in each group
) STRICT;

-- The short IDs of messages that a sibling has read, and that this device has not applied.
CREATE TABLE sibling_reads (id BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
