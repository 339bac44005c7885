-- Format version 4: invitations.

-- The creates and grants for which no device has confirmed that their invitations are saved.
CREATE TABLE unconfirmed_grants (
    topic    BLOB NOT NULL,
    id       BLOB NOT NULL,
    stage    INTEGER NOT NULL,  -- it awaits 0 its author, 1 this device's turn, 2 this device's receipts
    delay_ms INTEGER,           -- the connected time that remains of the stage; NULL without a timer
    PRIMARY KEY (topic, id)
) STRICT, WITHOUT ROWID;

-- One row while a revocation or reset of this device may concern a group that it has not found yet.
CREATE TABLE undelivered_exclusions (id INTEGER PRIMARY KEY) STRICT;
