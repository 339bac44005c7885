-- Version 4: saving.

-- The operation ID in the message, if it is not operations.id; see outbound/drafts.rs.
ALTER TABLE operations ADD COLUMN message_id BLOB;
CREATE INDEX drafts_by_message_id ON operations (message_id) WHERE message_id IS NOT NULL;

-- The messages that share their operation ID with another; see inbound/duplicates.rs. The first row
-- of each draft is shown, and shown_drafts now has the first applied message of each operation ID.
CREATE TABLE draft_copies (
    draft     BLOB NOT NULL,     -- a hash of group, author, operation ID and content
    is_marked INTEGER NOT NULL,  -- after_removal
    epoch     INTEGER NOT NULL,
    counter   INTEGER NOT NULL,
    id        BLOB NOT NULL UNIQUE,
    PRIMARY KEY (draft, is_marked, epoch, counter, id)
) STRICT, WITHOUT ROWID;

-- An upload of an operation keeps its row, with its receipts, until the operation is saved.
ALTER TABLE uploads ADD COLUMN has_receipts INTEGER NOT NULL DEFAULT 0;  -- so it is not published
-- The wall clock at its first receipt, unless that has preceded the last start.
ALTER TABLE uploads ADD COLUMN receipt_seconds INTEGER;
DROP INDEX uploads_by_operation;
CREATE INDEX uploads_by_operation ON uploads (operation, has_receipts) WHERE operation IS NOT NULL;

-- The group whose messages need this control event or invitation. Earlier versions did not record
-- it, so their uploads of the class Control have the empty value, which matches every group.
ALTER TABLE uploads ADD COLUMN required_by BLOB;
UPDATE uploads SET required_by = x'' WHERE is_own AND position >> 56 = 0;
CREATE INDEX uploads_by_group ON uploads (required_by) WHERE required_by IS NOT NULL;

-- The groups with an operation that has its receipts and waits for such an upload.
CREATE TABLE groups_awaiting_uploads (topic BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- A draft of a restored store has the state -1 until it is adopted or failed, and its group
-- has a row in restored_outboxes meanwhile; see outbound/restored_drafts.rs.
ALTER TABLE restored_outboxes DROP COLUMN change_count;
UPDATE operations SET state = -1
WHERE state < 3 AND state = 0 AND topic IN (SELECT topic FROM restored_outboxes);

-- The file in which this store was last opened, and how often it was opened; see backup/copies.rs.
CREATE TABLE store_file (inode INTEGER, created_ns INTEGER, open_count INTEGER NOT NULL) STRICT;
INSERT INTO store_file VALUES (NULL, NULL, 0);

-- For each restore, the skipped sequences that only another restored store can have assigned. New
-- feed entries start at the highest range_end.
CREATE TABLE foreign_sequences (range_start INTEGER NOT NULL, range_end INTEGER NOT NULL) STRICT;

-- The wall clock at the call, in nanoseconds. It tells a cancelled addition from a later one.
ALTER TABLE queued_changes ADD COLUMN call_time INTEGER NOT NULL DEFAULT 0;

-- The users whose rows in queued_removals are from a backup or a copy. Those rows remove nobody.
CREATE TABLE restored_removals (user BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The sealed operations of an earlier version, which has deleted each upload at its second receipt.
-- Opening the store queues those uploads again.
CREATE TABLE migrated_operations (position INTEGER PRIMARY KEY) STRICT;
INSERT INTO migrated_operations SELECT position FROM operations WHERE state < 3 AND state = 1;
