-- Format version 2: membership.

ALTER TABLE groups ADD COLUMN is_closed INTEGER NOT NULL DEFAULT 0;
-- The user is a member, and the group does not have this device yet.
ALTER TABLE groups ADD COLUMN is_pending INTEGER NOT NULL DEFAULT 0;
-- Set until the group is in the user's recovery inbox, which format version 1 did not have.
ALTER TABLE groups ADD COLUMN needs_recovery_entry INTEGER NOT NULL DEFAULT 0;
UPDATE groups SET needs_recovery_entry = last_epoch IS NULL;
ALTER TABLE groups ADD COLUMN dropped_count INTEGER NOT NULL DEFAULT 0;  -- 0 unless the user is an admin

-- The extension level at which held and ignored events were last evaluated.
CREATE TABLE extension_level (level INTEGER NOT NULL) STRICT;
INSERT INTO extension_level VALUES (0);

-- Groups in which this device should decide about an exclusion, or tell a user that it is dropped.
CREATE TABLE reviews (
    topic         BLOB PRIMARY KEY,
    is_local      INTEGER NOT NULL,  -- this device has made the exclusion
    is_due        INTEGER NOT NULL,  -- otherwise another device still has time to decide
    attempt_count INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;

-- Membership events that arrived when this device had already excluded their authors.
CREATE TABLE distrusted_changes (
    topic       BLOB NOT NULL,
    id          BLOB NOT NULL,
    is_imported INTEGER NOT NULL,  -- otherwise from a relay, so it may have been saved in time
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;

-- The dropped users that this device has told.
CREATE TABLE notified_users (
    topic BLOB NOT NULL,
    user  BLOB NOT NULL,
    cause BLOB NOT NULL,
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

-- The user's excluded devices that this device has told.
CREATE TABLE notified_siblings (device BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- A live device has vouched for an event that this one cannot apply and must not seal without.

-- A device has vouched for an event that this one cannot apply and must not seal without. A row
-- counts while that device is live.
CREATE TABLE send_blockers (
    topic    BLOB NOT NULL,
    device   BLOB NOT NULL,
    kind     INTEGER NOT NULL,  -- Blocker
    id       BLOB NOT NULL,
    was_live INTEGER NOT NULL,  -- on arrival; the other rows can be anyone's, so they are bounded
    UNIQUE (topic, device, kind)
) STRICT;

-- Grants and leaves that wait for the drafts before them, or for a sync.
CREATE TABLE queued_changes (
    position        INTEGER PRIMARY KEY,
    topic           BLOB NOT NULL,
    after_operation INTEGER NOT NULL,  -- a position in operations
    change          BLOB NOT NULL,
    heads           BLOB NOT NULL,     -- the group's control heads at the time of the call
    error           TEXT               -- set if it can never be sealed
) STRICT;
CREATE INDEX queued_changes_by_topic ON queued_changes (topic);

-- Opens the recovery inbox. It has a row only from a recovery until the first sync.
CREATE TABLE recovery_secret (secret BLOB NOT NULL) STRICT;

-- The groups that had drafts when this store was restored from a backup, until those are sealed.
CREATE TABLE restored_outboxes (
    topic        BLOB PRIMARY KEY,
    change_count INTEGER NOT NULL  -- Group::count_changes at that time
) STRICT, WITHOUT ROWID;

-- SQLite reuses the highest position, and the next draft would then precede the change.
CREATE TRIGGER lower_queued_changes AFTER DELETE ON operations BEGIN
    UPDATE queued_changes SET after_operation =
        min(after_operation, (SELECT ifnull(max(position), 0) FROM operations));
END;
