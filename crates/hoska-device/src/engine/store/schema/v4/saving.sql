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
