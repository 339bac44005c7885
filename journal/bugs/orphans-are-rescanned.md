# Millions of imported orphans blocked the writer at every round

Row N77, rank 2. Status: partly fixed. For the rest, only a query was tried.

Found by an independent tester (a model) of the device. With 3,500,000 orphans, urgent messages of another group took up to 30 s.

**Cause.** Each round listed every surplus epoch twice within one step: to find out whether anything can be uploaded, and to queue it. Queued orphans
fill no window, so nothing ended the second loop.

**Fix.** The first listing ends at the round's first uploadable event. The second yields after 8,192 events, lets other topics go first, and skips an epoch whose
events are still queued.

**Open.** One epoch is still listed in one call, so millions of events in a single epoch block the writer for seconds. Honest members rotate after
512 messages, so that takes a forged file. Each start, and each import into the topic, lists its orphans once more, in steps. Their IDs stay in memory.

With 1,000,000 held events, the listing query took 14 to 25 s, and a page of 8,192 took 0.1 to 0.5 s (three runs each, in Python's SQLite on an overloaded machine). So pages would bound the upload.
They were not built: a comparison with a relay or LAN peer that has events of that epoch needs all its IDs at once, and would still block.

**Later.** Uploads now read an epoch in pages, and keep no IDs; see [background shares](../background-shares.md). The comparison remains.

**Tests.** `orphans_are_listed_in_bounded_steps_and_once_per_pass`, `orphans_of_one_epoch_are_listed_in_bounded_steps`, and the script `device/imported_orphans_delay_live_messages`.
