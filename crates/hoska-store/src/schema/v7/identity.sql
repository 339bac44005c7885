-- The only user that may link this device. It has at most one row.
CREATE TABLE expected_user (user_id BLOB NOT NULL) STRICT;
