-- The user tags among the revocations of the directory.
CREATE TABLE offboarded_tags (tag BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The groups that may have such a user, because they or the tags have changed.
CREATE TABLE offboarding_checks (topic BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The groups that have had one.
CREATE TABLE offboarding_cases (
    topic       BLOB NOT NULL,
    user        BLOB NOT NULL,
    name        TEXT NOT NULL,
    state       BLOB NOT NULL,
    is_reported INTEGER NOT NULL,  -- whether the operator is told of each state
    PRIMARY KEY (topic, user)
) STRICT, WITHOUT ROWID;
