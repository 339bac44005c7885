-- Earlier versions gave up on a key or secret when its waiters expired. State 4 requests it again.
UPDATE gate_conditions SET state = 4
WHERE facet > 0 AND state = 3 AND EXISTS (SELECT 1 FROM gate_held WHERE condition = number);

-- Repairs and answers to members skip the events that are queued.
CREATE INDEX uploads_by_id ON uploads (id);
