-- Version 9: edits, retractions and the search index.

-- The applied corrections, whether or not they count. That is decided when their target is read.
CREATE TABLE corrections (
    sequence      INTEGER PRIMARY KEY,
    id            BLOB NOT NULL UNIQUE,
    topic         BLOB NOT NULL,
    target        BLOB NOT NULL,
    user          BLOB NOT NULL,
    is_admin      INTEGER NOT NULL,  -- in the view of its key
    is_retraction INTEGER NOT NULL,
    revision      INTEGER NOT NULL,  -- 0 for a retraction
    epoch         INTEGER NOT NULL,
    counter       INTEGER NOT NULL
) STRICT;
CREATE INDEX corrections_by_target ON corrections (target);

-- The targets of retractions whose stored content may have to be erased or fetched again.
CREATE TABLE pending_erasures (
    target BLOB NOT NULL,
    topic  BLOB NOT NULL,
    PRIMARY KEY (target, topic)
) STRICT, WITHOUT ROWID;

-- The retracted messages, and their edits, of which only the header is stored.
CREATE TABLE erased_messages (
    id        BLOB PRIMARY KEY,
    topic     BLOB NOT NULL,
    target    BLOB NOT NULL,     -- the retracted message
    has_reply INTEGER NOT NULL,  -- it is being fetched again for that reply
    remainder BLOB NOT NULL      -- its body without the content
) STRICT, WITHOUT ROWID;
CREATE INDEX erased_messages_by_target ON erased_messages (target);

-- A row has the filters of the feed entries above the previous row's last_sequence.
CREATE TABLE search_blocks (
    last_sequence INTEGER PRIMARY KEY,
    filters       BLOB NOT NULL
) STRICT;

-- A draft ends with its correction. The zero byte encodes None.
UPDATE operations SET draft = CAST(draft || x'00' AS BLOB) WHERE draft IS NOT NULL;
UPDATE draft_totals SET byte_count = byte_count + draft_count;
