-- The enrollment links that this device has created.
CREATE TABLE enrollment_links (
    id             BLOB PRIMARY KEY,
    topic          BLOB NOT NULL UNIQUE,
    link           BLOB NOT NULL,     -- with its secret key and its settings
    answers_until  INTEGER NOT NULL,  -- in seconds since 1970
    unread_quota   INTEGER NOT NULL,  -- how many more events of `topic` the device reads
    is_revoked     INTEGER NOT NULL,
    error          TEXT               -- why automatic approval has stopped
) STRICT;

CREATE TABLE enrollment_requests (
    link        BLOB NOT NULL,
    device      BLOB NOT NULL,
    state       INTEGER NOT NULL,  -- 0 pending, 1 approved, 2 declined, 3 link revoked, 4 link used up
    received_at INTEGER NOT NULL,  -- in seconds since 1970
    request     BLOB NOT NULL,
    UNIQUE (link, device)
) STRICT;
CREATE INDEX enrollment_requests_by_state ON enrollment_requests (link, state);

-- The requests that this device has sent. The latest has the highest rowid.
CREATE TABLE own_enrollment (
    id         BLOB PRIMARY KEY,  -- of the link
    link       BLOB NOT NULL,
    event_id   BLOB NOT NULL,
    answer     BLOB,
    is_adopted INTEGER NOT NULL   -- whether the device has tried the credential in `answer`
) STRICT;

-- A credential has two more optional fields.
UPDATE profile SET network = unhex(hex(network) || '0000');
