-- Version 9: the keys under which this device has sealed, and whose wraps it has yet to recompute.
CREATE TABLE unaudited_keys (
    topic  BLOB NOT NULL,
    key_id BLOB NOT NULL,
    PRIMARY KEY (topic, key_id)
) STRICT, WITHOUT ROWID;
