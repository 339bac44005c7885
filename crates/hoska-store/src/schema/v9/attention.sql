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

-- What is known of messages that have not been applied.
CREATE TABLE early_marks (
    short_id BLOB NOT NULL,
    mark     INTEGER NOT NULL,  -- EarlyMark
    PRIMARY KEY (short_id, mark)
) STRICT, WITHOUT ROWID;
