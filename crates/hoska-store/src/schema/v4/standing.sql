-- Format version 4: notices and merging keys.

-- The acknowledgments whose message or device this device does not have yet.
CREATE TABLE unresolved_acknowledgments (
    id     BLOB NOT NULL,
    device BLOB NOT NULL,
    topic  BLOB NOT NULL,
    key_id BLOB,  -- NULL while the message is missing
    UNIQUE (id, device)
) STRICT;
CREATE INDEX unresolved_acknowledgments_by_key ON unresolved_acknowledgments (topic, key_id, device);

-- Each device's latest report about a removal of this user.
CREATE TABLE removal_reports (
    topic        BLOB NOT NULL,
    device       BLOB NOT NULL,
    change_count BLOB NOT NULL,     -- big-endian
    report       BLOB NOT NULL,
    was_live     INTEGER NOT NULL,  -- on arrival; the other rows can be anyone's, so they are bounded
    UNIQUE (topic, device)
) STRICT;

-- The dropped users to whom this device reports further removals.
CREATE TABLE tracked_dropped_users (
    topic         BLOB NOT NULL,
    user          BLOB NOT NULL,
    removal_count INTEGER NOT NULL,
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;

-- The groups in which this device compares with relays before it makes another merging key.
CREATE TABLE merged_groups (topic BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The drafts that have failed because of a removal which may yet turn out to be void.
CREATE TABLE revivable_drafts (
    topic       BLOB NOT NULL,
    id          BLOB NOT NULL,
    grant_count INTEGER NOT NULL,  -- the user's grants without a restoration, when the draft failed
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;

-- The drop notices that their senders have withdrawn. A withdrawal can precede its notice.
CREATE TABLE withdrawn_drops (
    topic  BLOB NOT NULL,
    device BLOB NOT NULL,
    cause  BLOB NOT NULL,
    UNIQUE (topic, device, cause)
) STRICT;

-- When this device has excluded the users, or their devices, about which a review will decide.
CREATE TABLE exclusion_times (
    topic        BLOB NOT NULL,
    user         BLOB NOT NULL,
    unix_seconds BLOB NOT NULL,  -- big-endian
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;
