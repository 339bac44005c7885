-- Earlier migrations recorded a group of release 0.1.0 only in the device's own recovery inbox.
UPDATE groups SET needs_recovery_entry = last_epoch IS NULL;

-- The chunks that relays have deleted, and such messages that the device lacked when it learned of that.
CREATE TABLE tombstones (
    topic    BLOB NOT NULL,
    is_chunk INTEGER NOT NULL,
    epoch    INTEGER NOT NULL,
    short_id BLOB NOT NULL,
    PRIMARY KEY (topic, is_chunk, epoch, short_id)
) STRICT, WITHOUT ROWID;

CREATE INDEX chunk_tombstones ON tombstones (topic, is_chunk, short_id) WHERE is_chunk = 1;

-- The fingerprint that each epoch's tombstones had when the device last listed them.
CREATE TABLE listed_epochs (
    topic BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    hash  BLOB NOT NULL,
    PRIMARY KEY (topic, epoch)
) STRICT, WITHOUT ROWID;

-- Like first_epoch, including the duplicates of settled events.
ALTER TABLE carried_topics ADD COLUMN first_duplicate_epoch INTEGER;
