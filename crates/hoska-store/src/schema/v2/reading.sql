-- Format version 2: read state, urgent marks, compositions and device labels.

-- A bucket counts only its unread messages; see store/read_state.rs.
ALTER TABLE buckets RENAME COLUMN incoming_count TO unread_count;
ALTER TABLE groups DROP COLUMN read_count;
UPDATE buckets SET unread_count = 0
WHERE last_sequence <= (SELECT read_sequence FROM groups WHERE topic = buckets.topic);

-- Version 1 epochs whose unread urgent messages need marks. That needs the keys, so the engine adds
-- them when it opens the store. It also recounts the unread messages then, as after any upgrade.
CREATE TABLE unmarked_epochs (
    topic BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    PRIMARY KEY (topic, epoch)
) STRICT, WITHOUT ROWID;
INSERT INTO unmarked_epochs
SELECT DISTINCT topic, epoch FROM buckets JOIN groups USING (topic)
WHERE last_sequence > read_sequence AND class = 1;  -- Class::Urgent

-- Disjoint ranges of feed sequences in which an epoch's messages are read, beside those up to
-- groups.read_sequence.
CREATE TABLE read_ranges (
    topic          BLOB NOT NULL,
    epoch          INTEGER NOT NULL,
    last_sequence  INTEGER NOT NULL,
    first_sequence INTEGER NOT NULL,
    PRIMARY KEY (topic, epoch, last_sequence)
) STRICT, WITHOUT ROWID;

-- Other users' urgent messages that the user has not dismissed.
CREATE TABLE urgent_marks (
    id       BLOB PRIMARY KEY,
    topic    BLOB NOT NULL,
    sequence INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX urgent_marks_by_topic ON urgent_marks (topic);

-- Urgent messages that the user had dismissed on the device that linked this one.
CREATE TABLE sibling_dismissals (id BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- Input that the user has not sent yet.
CREATE TABLE compositions (
    topic           BLOB PRIMARY KEY,
    text            TEXT NOT NULL,
    parent          BLOB,
    is_urgent       INTEGER NOT NULL,
    latitude        REAL,
    longitude       REAL,
    accuracy_meters INTEGER
) STRICT;
CREATE TABLE composition_files (
    number     INTEGER PRIMARY KEY AUTOINCREMENT,  -- never reused, because clients keep it as an ID
    topic      BLOB NOT NULL,
    name       TEXT NOT NULL,
    media_type TEXT NOT NULL,
    bytes      BLOB NOT NULL
) STRICT;
CREATE INDEX composition_files_by_topic ON composition_files (topic);

-- A draft ends with the accuracy of its location. The zero byte encodes None.
UPDATE operations SET draft = CAST(draft || x'00' AS BLOB) WHERE draft IS NOT NULL;

-- The names and link dates of the user's devices.
CREATE TABLE device_labels (
    device            BLOB PRIMARY KEY,
    name              TEXT NOT NULL,
    name_revision     INTEGER NOT NULL,
    linked_at_seconds INTEGER
) STRICT, WITHOUT ROWID;
