# One flipped bit rejected a saved message, stopped sending or blocked reading

Row N111, rank 1. Status: fixed.

Found by an independent tester (a model) who followed up a lead. The store's payloads were parsed without comparing them with their
IDs, so damage looked like a forgery, or failed every cascade or page. An intact copy was a duplicate and repaired nothing.

| Where the damage is found | Now |
|---|---|
| A held event, at its release | It is hashed first. A damaged one becomes `expired` and is requested at once. |
| A message that does not open | It is hashed then. Pages and the urgent list omit it, other reads fail with its ID, and it is requested. |
| A control event, when its group is loaded | The operation fails, and the event is requested. |
| Any event whose intact copy arrives | The stored one is replaced. |

A failed operation is rolled back together with any request, so the error `DamagedEvent` carries the ID, and the engine stores the
request in a second transaction. The topic comes from the bucket with the ID's prefix, because the header may be what is damaged.

A second tester (a model) found three gaps in the first fix. The feed failed at a damaged message so that no reader would skip it,
which blocked bots for good if nobody had an intact copy. Its entry now has no `message`, and a `flagged` entry follows a repair.
A damaged unsaved event was published for ever, and its operation now shows an error. `backup` refused the store without requesting
the events that it had found.

Cost: one BLAKE3 hash per released event and per replayed control event, and one payload read per duplicate. Damage to SQLite's own
pages is not repaired; it needs a restore.

Tests: `store_faults::event_with_a_flipped_bit_is_fetched_again` and `store_faults::control_event_with_a_flipped_bit_is_fetched_again`.
