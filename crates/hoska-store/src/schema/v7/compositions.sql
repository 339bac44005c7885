-- Version 7: a group has several compositions.

-- A row exists while the composition has any field or file. `number` orders them by age.
-- `known_users` is set if it has an edited draft: the members and queued additions when it was last
-- stored. Any other user was added during the edit.
CREATE TABLE group_compositions (
    number          INTEGER PRIMARY KEY,
    topic           BLOB NOT NULL,
    id              TEXT NOT NULL,
    text            TEXT NOT NULL,
    parent          BLOB,
    is_urgent       INTEGER NOT NULL,
    latitude        REAL,
    longitude       REAL,
    accuracy_meters INTEGER,
    excluded_users  BLOB,
    known_users     BLOB,
    UNIQUE (topic, id)
) STRICT;

INSERT INTO group_compositions
SELECT NULL, topic, '', coalesce(text, ''), parent, coalesce(is_urgent, 0), latitude, longitude,
       accuracy_meters, excluded_users, known_users
FROM (SELECT topic FROM compositions UNION SELECT topic FROM composition_files)
LEFT JOIN compositions USING (topic) LEFT JOIN edited_drafts USING (topic);

DROP TABLE compositions;
DROP TABLE edited_drafts;
ALTER TABLE group_compositions RENAME TO compositions;

ALTER TABLE composition_files ADD COLUMN composition_id TEXT NOT NULL DEFAULT '';
