-- Format version 1. The gate's tables hold the events; these hold what is derived from them and
-- what has not become an event yet. Every BLOB that is not an ID or a key is postcard.

CREATE TABLE profile (
    secrets BLOB NOT NULL,
    contact BLOB NOT NULL,  -- the user's name and log, or None until the device is linked
    network BLOB NOT NULL
) STRICT;

-- An unverified key is only a candidate, so one event can have several.
CREATE TABLE keyring (
    key_id BLOB NOT NULL,
    kind   INTEGER NOT NULL,  -- 0 candidate control key, 1 candidate secret, 2 verified secret
    key    BLOB NOT NULL,
    PRIMARY KEY (key_id, kind, key)
) STRICT, WITHOUT ROWID;

-- One row per key and class. It is the sync cursor and, with the ID index, the display index.
CREATE TABLE buckets (
    topic          BLOB NOT NULL,
    class          INTEGER NOT NULL,
    epoch          INTEGER NOT NULL,
    prefix         BLOB NOT NULL,
    event_count    INTEGER NOT NULL,  -- with id_sum, the digest of the events in every state
    id_sum         BLOB NOT NULL,
    next_counter   INTEGER NOT NULL,
    incoming_count INTEGER NOT NULL,  -- other users' messages; see inbound/unread.rs
    last_sequence  INTEGER NOT NULL,
    PRIMARY KEY (topic, class, epoch, prefix)
) STRICT, WITHOUT ROWID;

-- The applied control events, which are replayed in this order to load a group.
CREATE TABLE control_events (
    topic    BLOB NOT NULL,
    sequence INTEGER NOT NULL,
    PRIMARY KEY (topic, sequence)
) STRICT, WITHOUT ROWID;

-- The groups in which the user has ever had a grant.
CREATE TABLE groups (
    topic          BLOB PRIMARY KEY,
    name           TEXT NOT NULL,
    is_direct      INTEGER NOT NULL,
    first_epoch    INTEGER NOT NULL,
    last_epoch     INTEGER,  -- NULL while this device is live in the group
    needs_rotation INTEGER NOT NULL DEFAULT 0,
    read_count     INTEGER NOT NULL DEFAULT 0,
    read_sequence  INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;

-- A topic stays subscribed until the key event that an invitation names has an outcome.
CREATE TABLE invitations (
    key_id BLOB NOT NULL,
    topic  BLOB NOT NULL,
    UNIQUE (key_id, topic)
) STRICT;

-- Topics with imported events that relays may lack.
CREATE TABLE carried_topics (
    topic       BLOB PRIMARY KEY,
    first_epoch INTEGER NOT NULL  -- messages from here on are uploaded even if their epoch has expired
) STRICT, WITHOUT ROWID;

-- The epochs whose messages relays have deleted, and how many those were.
CREATE TABLE expired_epochs (
    topic         BLOB NOT NULL,
    epoch         INTEGER NOT NULL,
    message_count INTEGER NOT NULL,
    PRIMARY KEY (topic, epoch)
) STRICT, WITHOUT ROWID;

-- The logs of users who have revoked a device, merged across groups and lookups.
CREATE TABLE revoking_users (
    user BLOB PRIMARY KEY,
    log  BLOB NOT NULL
) STRICT;

-- Unlike a log, this has no size limit that a stolen device could exhaust.
CREATE TABLE revoked_devices (
    user              BLOB NOT NULL,
    device            BLOB NOT NULL,
    has_recovery_link INTEGER NOT NULL,  -- in the log that has the revocation
    is_displaced      INTEGER NOT NULL,  -- that log did not fit into revoking_users
    PRIMARY KEY (user, device, has_recovery_link, is_displaced)
) STRICT, WITHOUT ROWID;

-- This device's grants that no complete lookup of the user's revocations has preceded or followed.
CREATE TABLE unchecked_grants (
    user        BLOB NOT NULL,
    topic       BLOB NOT NULL,
    inbox       BLOB NOT NULL,
    is_blocking INTEGER NOT NULL,  -- not even a partial lookup has ended
    PRIMARY KEY (user, topic)
) STRICT, WITHOUT ROWID;

-- The invitations of blocking grants.
CREATE TABLE withheld_invitations (
    user   BLOB NOT NULL,
    topic  BLOB NOT NULL,
    id     BLOB NOT NULL,
    device BLOB NOT NULL,
    PRIMARY KEY (user, topic, id)
) STRICT, WITHOUT ROWID;

CREATE TABLE chains (
    topic  BLOB NOT NULL,
    user   BLOB NOT NULL,
    device BLOB NOT NULL,
    ends   BLOB NOT NULL,
    PRIMARY KEY (topic, user, device)
) STRICT, WITHOUT ROWID;

-- The messages that are marked after_removal.
CREATE TABLE late_messages (
    id     BLOB PRIMARY KEY,
    topic  BLOB NOT NULL,
    user   BLOB NOT NULL,
    device BLOB NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX late_messages_by_author ON late_messages (topic, user, device);

-- Of the messages that one draft was sealed into, the one that is shown. A row has the operation
-- IDs that differ only in their lowest four bits.
CREATE TABLE shown_drafts (
    block  BLOB PRIMARY KEY,  -- a hash of group and author, then the lowest operation ID
    copies BLOB NOT NULL
) STRICT, WITHOUT ROWID;
CREATE TABLE hidden_duplicates (id BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
-- The feed entries of all copies except the one that was applied first.
CREATE TABLE duplicate_entries (sequence INTEGER PRIMARY KEY) STRICT;

CREATE TABLE acknowledgments (
    id   BLOB NOT NULL,
    user BLOB NOT NULL,
    PRIMARY KEY (id, user)
) STRICT, WITHOUT ROWID;

CREATE TABLE operations (
    position INTEGER PRIMARY KEY,
    id       BLOB NOT NULL UNIQUE,
    topic    BLOB NOT NULL,
    state    INTEGER NOT NULL,  -- 0 queued, 1 sealed, 2 failed, 3 saved
    event_id BLOB,
    relays   BLOB,
    error    TEXT,
    draft    BLOB  -- NULL once sealed
) STRICT;
CREATE INDEX unsaved_operations ON operations (topic, state) WHERE state < 3;

CREATE TABLE uploads (
    position  INTEGER PRIMARY KEY,  -- the class in the highest byte, then a counter
    id        BLOB NOT NULL,
    is_own    INTEGER NOT NULL,
    operation INTEGER,
    relays    BLOB
) STRICT;
CREATE INDEX uploads_by_operation ON uploads (operation) WHERE operation IS NOT NULL;
