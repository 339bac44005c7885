-- Version 4: clients.

-- The users whose queued additions an edited draft precedes. NULL if there are none.
ALTER TABLE compositions ADD COLUMN excluded_users BLOB;

CREATE INDEX operations_by_event ON operations (event_id) WHERE event_id IS NOT NULL;
