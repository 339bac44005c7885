-- Format version 2: storage management.
--
-- A message or chunk whose content the user has deleted has only its header as its payload in
-- gate_log; see storage/deletion.rs.

-- The conversations that the user has left and deleted. They are neither listed nor downloaded.
CREATE TABLE deleted_groups (topic BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
CREATE TRIGGER show_readmitted_group AFTER UPDATE OF last_epoch ON groups WHEN new.last_epoch IS NULL
BEGIN
    DELETE FROM deleted_groups WHERE topic = new.topic;
END;

-- Queued drafts with files, for whose sealing the reserve holds space; see store/reserve.rs.
CREATE INDEX large_drafts ON operations (length(draft)) WHERE state = 0 AND length(draft) > 65536;
