# A full device could not send urgent messages, because its reserve was absent or too small

Rows N39 and K40, rank 2. Status: N39 fixed, K40 partly fixed.

N39 was found by an independent tester (a model) of the device; K40 was known.

| Trigger | Cause | Fix | Script |
|---|---|---|---|
| Many small queued files | A batch of 4 MiB did not fit into the reserve, and blocked the outbox | On a short disk a batch has 64 KiB, and frees the pages for the next | `device/small_queued_files_block_a_full_device` |
| Thousands of queued texts | Each grows when it is sealed, and together they exceeded the reserve | Triggers keep the totals of the drafts, and the reserve has 1 KiB for each | `device/queued_texts_block_a_full_device` |
| A quota | `statvfs` ignores it, so nothing was released | At the start and after a refused write, the device tries to allocate what is reported as free. If that fails, it measures by allocating from then on. | `operator/quota_hides_the_reserve`, which falsifies `fstatfs`; no real quota was tried |
| No `fallocate` | The reserve stayed empty | It is written with zeros | `operator/no_reserve_without_fallocate` |

`device/exhausted_reserve_refuses_leave_and_deletion`, the other script of N39, passes too.

**Cost.** More commits when less than about 60 MiB is free, and one more row update per queued draft.

**Open.** An urgent text or location, or a composition, is sent again if it reveals a quota. Any other such write fails once, because probing before every commit would keep gigabytes of freed blocks waiting for the journal of ext4. A compressing file system allocates nothing for zeros. Another program can take what a commit has
just released: no system call hands blocks from one file to another. That is the expected failure `operator/another_program_takes_the_reserve`.
