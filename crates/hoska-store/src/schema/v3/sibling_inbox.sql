-- Format version 3: the sibling inbox.

-- The private keys of the user's sibling inbox, oldest first.
CREATE TABLE sibling_secrets (secret BLOB PRIMARY KEY, sender BLOB NOT NULL) STRICT;

-- It has a row from the device's link until two paths have confirmed the sibling inbox.
CREATE TABLE unread_sibling_inbox (is_unread INTEGER PRIMARY KEY) STRICT;

-- The groups that have granted the user without this device.
CREATE TABLE unjoined_groups (
    topic         BLOB NOT NULL,
    agreement_key BLOB NOT NULL,
    has_log       INTEGER NOT NULL,  -- its inbox has every exclusion of the user's log
    PRIMARY KEY (topic, agreement_key)
) STRICT;

-- The granted contacts whose entry waits for a lookup.
CREATE TABLE withheld_sibling_entries (
    user  BLOB NOT NULL,
    topic BLOB NOT NULL,
    log   BLOB NOT NULL,
    PRIMARY KEY (user, topic)
) STRICT;
