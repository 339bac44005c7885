-- Version 5: storage.

-- Version 4 showed the first unmarked copy of a draft without is_duplicate. Entries keep that value.
DELETE FROM duplicate_entries WHERE EXISTS (
    SELECT 1 FROM gate_log JOIN draft_copies AS copy USING (id)
    WHERE sequence = duplicate_entries.sequence AND NOT is_marked AND NOT EXISTS (
        SELECT 1 FROM draft_copies JOIN gate_log USING (id)
        WHERE draft = copy.draft AND is_marked = 0 AND change < 3
            AND sequence < duplicate_entries.sequence));

-- See backup/copies.rs.
ALTER TABLE store_file ADD COLUMN marker_created_ns INTEGER;
-- Whether only releases that record no file have opened the store.
ALTER TABLE store_file ADD COLUMN is_migrated INTEGER NOT NULL DEFAULT 0;
UPDATE store_file SET is_migrated = inode IS NULL AND EXISTS (SELECT 1 FROM profile);
