# An urgent message waited for another member's drafts

Row K65, rank 2. Status: fixed at the relay. Open behind a deep buffer.

**Found by** the benchmarks. On 40 kbit/s, an urgent message took 16.9 s after another member had uploaded 55 drafts.

**Cause.** A connection had one queue of live frames, and the first write of a burst took 48 KiB of it. The kernel also accepts writes beyond `TCP_NOTSENT_LOWAT` while it can append them to its last buffer.

**Fix** (`shard/outbox.rs`). An urgent message overtakes a queue of over 4 KiB, and a write takes at most 16 KiB of live frames. The next delivery of that subscription was coded against an earlier one,
so a queued frame keeps its elided bytes, and is expanded when it has been overtaken. The protocol is unchanged. That gave 13.4 s. After a write of 4 KiB or more, the relay now also asks whether the socket is still writable.

Limiting the writes inside the outbox gave backlog the rest of each chunk in the simulator, and a reader on 2G caught up 4 s later. The limit is therefore in the runtime.

**Cost.** Up to 127 bytes per queued event, shared by its recipients, and up to three times as many writes for a connection with a long queue, each with one more system call.

**Open.** Nothing overtakes what a router has buffered. The simulator's sockets take 128 KiB, so `urgent_message_overtakes_the_drafts_of_another_member_on_a_slow_link` remains an expected failure.
Ordinary messages still wait for the drafts, which a relay cannot tell from them.

**Tests.** `urgent_messages_overtake_the_queue_of_a_slow_reader` and `sync/urgent_message_waits_for_another_members_drafts`.
