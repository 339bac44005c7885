-- Version 5: membership.

-- The announcements in groups' inboxes. Those of a key are deleted when that key has an outcome.
CREATE TABLE announcements (
    topic      BLOB NOT NULL,
    id         BLOB NOT NULL,     -- the key or grant
    kind       INTEGER NOT NULL,  -- AnnouncementKind
    user       BLOB NOT NULL,     -- that of the announced log
    device     BLOB NOT NULL,     -- the sender
    notice     BLOB NOT NULL,
    was_live   INTEGER NOT NULL,  -- on arrival; the other rows can be any former member's
    is_handled INTEGER NOT NULL DEFAULT 0,  -- whether the lookups for a grant have been requested
    UNIQUE (topic, id, kind, user, device)
) STRICT;

-- This device's last addition of each user, until that user is removed.
CREATE TABLE own_additions (
    topic BLOB NOT NULL,
    user  BLOB NOT NULL,
    id    BLOB NOT NULL,
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

-- The ratified removals that this device has reported to their targets.
CREATE TABLE reported_removals (
    topic BLOB NOT NULL,
    user  BLOB NOT NULL,
    id    BLOB NOT NULL,
    PRIMARY KEY (topic, user, id)
) STRICT, WITHOUT ROWID;

-- When this device has made each revocation or reset that may still need a provisional cutoff.
CREATE TABLE revocation_times (
    topic        BLOB NOT NULL,
    id           BLOB NOT NULL,
    unix_seconds BLOB NOT NULL,  -- big-endian
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;
