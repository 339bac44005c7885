-- Version 4: clients.

-- The users whose queued additions an edited draft precedes. NULL if there are none.
ALTER TABLE compositions ADD COLUMN excluded_users BLOB;

CREATE INDEX operations_by_event ON operations (event_id) WHERE event_id IS NOT NULL;

-- The compositions that have an edited draft. `known_users` were the members and queued additions when
-- the composition was last stored. Any other user was added during the edit.
CREATE TABLE edited_drafts (
    topic       BLOB PRIMARY KEY,
    known_users BLOB NOT NULL
) STRICT;
