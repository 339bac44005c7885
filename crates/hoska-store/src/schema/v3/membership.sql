-- Format version 3: membership.

-- Control events that were imported after an exclusion by this device, and that no relay has supplied.
CREATE TABLE unverified_imports (
    id          BLOB PRIMARY KEY,
    topic       BLOB NOT NULL,
    epoch       INTEGER NOT NULL,
    is_withheld INTEGER NOT NULL  -- from relays, until the group's control events are synced
) STRICT, WITHOUT ROWID;
CREATE INDEX unverified_imports_by_topic ON unverified_imports (topic);

-- The devices that this one has revoked. A reset discards those revocations from the log.
CREATE TABLE own_revocations (
    device       BLOB PRIMARY KEY,
    unix_seconds INTEGER NOT NULL,
    is_checked   INTEGER NOT NULL  -- a later lookup of the user's logs is complete
) STRICT, WITHOUT ROWID;

-- These have a row from a reset until a lookup of the user's logs is complete.
CREATE TABLE unchecked_reset (log BLOB NOT NULL) STRICT;
CREATE TABLE reset_secret (recovery_key TEXT NOT NULL) STRICT;

-- It has a row if this store was restored from a backup, so that another device may have its keys.
CREATE TABLE restorations (is_restored INTEGER PRIMARY KEY) STRICT;

-- The siblings that this device has admitted, and that get the group's keys at a sync or an export.
CREATE TABLE queued_keyrings (
    topic  BLOB NOT NULL,
    device BLOB NOT NULL,
    PRIMARY KEY (topic, device)
) STRICT, WITHOUT ROWID;

-- The device reads the control events, because one can readmit the user without an invitation.
ALTER TABLE groups ADD COLUMN is_dropped INTEGER NOT NULL DEFAULT 0;

-- The groups that this device has left on a stale view. It reads their control events until a sync.
CREATE TABLE unsynced_leaves (topic BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The invitations that are stored, and are uploaded once their group is synced.
CREATE TABLE queued_invitations (id BLOB PRIMARY KEY, topic BLOB NOT NULL) STRICT, WITHOUT ROWID;

-- The keys under which a restoration has reopened opaque messages.
CREATE TABLE reopened_keys (key_id BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The devices of former members that this one has told of an event that they cannot open.
CREATE TABLE notified_devices (
    device BLOB NOT NULL,
    cause  BLOB NOT NULL,
    PRIMARY KEY (device, cause)
) STRICT, WITHOUT ROWID;
