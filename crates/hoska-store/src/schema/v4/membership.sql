-- Version 4: membership.

-- The excluded users whose ratification waits for a key, and their grants that have arrived since.
CREATE TABLE deferred_ratifications (
    topic BLOB NOT NULL,
    user  BLOB NOT NULL,
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

CREATE TABLE late_grants (
    topic BLOB NOT NULL,
    id    BLOB NOT NULL,
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;

-- For each generation of the user's log, the entries that may have excluded this device. A reset
-- discards them from the log itself.
CREATE TABLE excluding_logs (
    generation BLOB PRIMARY KEY,  -- big-endian
    log        BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- The grants, queued ones included, that need a lookup which starts after they are saved.
CREATE TABLE unsaved_grants (
    topic    BLOB NOT NULL,
    user     BLOB NOT NULL,
    inbox    BLOB NOT NULL,
    is_saved INTEGER NOT NULL,  -- that lookup has been requested
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

-- The groups in which a removal from all groups is repeated after a sync. The row of the device's
-- inbox stands for the groups that it does not know yet.
CREATE TABLE queued_removals (
    topic       BLOB NOT NULL,
    user        BLOB NOT NULL,
    is_done     INTEGER NOT NULL,
    has_removed INTEGER NOT NULL,  -- the repetition has removed the user
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

-- Logs whose union with the one in revoking_users, or with the own one, exceeds the limits.
CREATE TABLE displaced_logs (
    user BLOB NOT NULL,
    log  BLOB NOT NULL
) STRICT;
CREATE INDEX displaced_logs_by_user ON displaced_logs (user);

-- One row once a relay has sent an event or answered an upload. An earlier store has no record of that,
-- and counts as one that uses relays. A new store has no profile yet.
CREATE TABLE relay_contacts (id INTEGER PRIMARY KEY) STRICT;
INSERT INTO relay_contacts SELECT 1 FROM profile;

-- The devices that this device's last reset did not keep, and a reset or recovery of a later time has.
CREATE TABLE unexcluded_devices (device BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
