-- Version 4: storage.

-- A deleted conversation returns with a message that is applied later, which would otherwise be
-- hidden. The deletion has marked all earlier ones as read. Classes 1 and 2 are the messages.
CREATE TRIGGER show_group_with_new_message AFTER INSERT ON buckets
WHEN new.class IN (1, 2) AND new.topic IN deleted_groups
BEGIN
    DELETE FROM deleted_groups WHERE topic = new.topic
    AND new.last_sequence > (SELECT read_sequence FROM groups WHERE topic = new.topic);
END;
DELETE FROM deleted_groups WHERE topic IN (
    SELECT topic FROM deleted_groups JOIN groups USING (topic) JOIN buckets USING (topic)
    WHERE class IN (1, 2) AND last_sequence > read_sequence
);

-- Deleted events that a file has supplied again. They are only uploaded, and never shown.
CREATE TABLE carried_payloads (
    id      BLOB PRIMARY KEY,
    topic   BLOB NOT NULL,
    payload BLOB NOT NULL
) STRICT;
CREATE INDEX carried_payloads_by_topic ON carried_payloads (topic);

-- The events whose content has returned or grown after their feed entry, with the end of the feed at
-- that time. An incremental export has them again.
CREATE TABLE completed_events (id BLOB PRIMARY KEY, sequence INTEGER NOT NULL) STRICT, WITHOUT ROWID;

-- The totals of the drafts, for whose sealing the reserve holds space; see store/reserve.rs.
CREATE TABLE draft_totals (draft_count INTEGER NOT NULL, byte_count INTEGER NOT NULL) STRICT;
INSERT INTO draft_totals SELECT count(draft), ifnull(sum(length(draft)), 0) FROM operations;
CREATE TRIGGER count_new_draft AFTER INSERT ON operations WHEN new.draft IS NOT NULL BEGIN
    UPDATE draft_totals
    SET draft_count = draft_count + 1, byte_count = byte_count + length(new.draft);
END;
CREATE TRIGGER count_sealed_draft AFTER UPDATE OF draft ON operations
WHEN old.draft IS NOT NULL AND new.draft IS NULL BEGIN
    UPDATE draft_totals
    SET draft_count = draft_count - 1, byte_count = byte_count - length(old.draft);
END;
CREATE TRIGGER count_deleted_draft AFTER DELETE ON operations WHEN old.draft IS NOT NULL BEGIN
    UPDATE draft_totals
    SET draft_count = draft_count - 1, byte_count = byte_count - length(old.draft);
END;
