-- Format version 2: imports.

-- The imported events that two relays may not have. Version 1 did not count them, so every event of
-- the topic counts.
ALTER TABLE carried_topics ADD COLUMN event_count INTEGER NOT NULL DEFAULT 0;
UPDATE carried_topics SET event_count =
    (SELECT ifnull(sum(event_count), 0) FROM buckets WHERE topic = carried_topics.topic);

-- The imported events that have reached two relays. An import into an empty carried_topics resets it.
CREATE TABLE saved_imports (event_count INTEGER NOT NULL) STRICT;
INSERT INTO saved_imports VALUES (0);
