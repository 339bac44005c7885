-- Format version 3: membership.

-- Control events that were imported after an exclusion by this device, and that no relay has supplied.
CREATE TABLE unverified_imports (
    id          BLOB PRIMARY KEY,
    topic       BLOB NOT NULL,
    epoch       INTEGER NOT NULL,
    is_withheld INTEGER NOT NULL  -- from relays, until the group's control events are synced
) STRICT, WITHOUT ROWID;
CREATE INDEX unverified_imports_by_topic ON unverified_imports (topic);

-- The devices that this one has revoked since it last synced its inbox.
CREATE TABLE unsynced_revocations (device BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- A reset that may have to be repeated. It has a row until a lookup of the user's logs is complete.
CREATE TABLE unchecked_reset (recovery_key TEXT NOT NULL, kept BLOB NOT NULL) STRICT;

-- It has a row if this store was restored from a backup, so that another device may have its keys.
CREATE TABLE restorations (is_restored INTEGER PRIMARY KEY) STRICT;
