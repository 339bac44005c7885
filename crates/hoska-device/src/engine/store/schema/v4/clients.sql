-- Version 4: clients.

-- The users whose queued additions an edited draft precedes. NULL if there are none.
ALTER TABLE compositions ADD COLUMN excluded_users BLOB;

CREATE INDEX operations_by_event ON operations (event_id) WHERE event_id IS NOT NULL;

-- SQLite reuses the highest position, which would put a later draft before a queued change.
CREATE TRIGGER clamp_queued_changes AFTER DELETE ON operations BEGIN
    UPDATE queued_changes SET after_operation = (SELECT ifnull(max(position), 0) FROM operations)
    WHERE after_operation > (SELECT ifnull(max(position), 0) FROM operations);
END;
