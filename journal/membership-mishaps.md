# An independent check of mishaps with devices

A model that had written none of the membership rules had 50 minutes to break them as users do by accident, starting at `6391715`. The
authors of the rules fixed its findings meanwhile, and it checked their fixes with further variants.

## Method

| Step | Size |
|---|---|
| Histories written from the protocol and the engine, on the relay in memory | 49 |
| Random histories of 40 steps, which also link, lose, recover and restore devices (`mishaps/random_devices.rs`) | Up to 5,000, on five commits; a timeout ended some batches |
| Real processes | The existing cases, and two of the findings |

The older random test checks only that members get the last message. The new one asks an observer, who is in every roster and uploads
nothing, who was a member when each message was saved. It then checks every message on every device, and gives each excluded device all
ciphertext. Its first 600 seeds had 15 failures, and led to the faults of recovered devices. `HOSKA_SEED_COUNT` runs more than the default 8,
and about 1 seed in 300 failed before the last fixes. Two of its first reports were wrong: a device whose link never left its linker
is not cut off, and neither is an old device when the contact of a recovered one is added.

## Fixed

| Harm | History |
|---|---|
| A removed user reads on, and saved messages are marked | A recovered device that no member has admitted adds or removes someone. That admitted it to the view of its user's grant. |
| A removed user reads on, or a member misses a message | A stale admin adds someone who cannot open the key of a saved removal or grant. It also published the invitation before the key that opens the removal, which leaked in 6 of 8 runs; see [merging keys](merging-keys.md). |
| A removed user reads on | A stale laptop revokes the phone that removed the user, and promotes or adds that user. |
| A user who has left reads on | Its stale device leaves under a new key that a concurrent joiner cannot open. That leave waits for a sync now. A leaver also shares the keys of all heads after its next sync, which covers an exported leave. |
| A cancelled joiner reads | A restored backup sealed an addition that was cancelled after the backup. |
| A user reads its absence | It is added again while its leave or removal is void only for lack of a decision (two histories). |
| The lost phone reads on | Its backup is restored, and reset: both have the same keys. That reset is refused now. |
| The same | A tablet that has missed a reset revokes it. |
| The same | Two devices revoke each other, or the revoking user is dropped at the time. |
| The same | A group adds a contact from before the revoking laptop's link. |
| The same | It links a laptop by file without having seen a grant, and the laptop revokes it. See [sibling-inbox.md](sibling-inbox.md). |
| A stranger reads the history | A mistaken link is revoked before any connection. |
| A new phone never gets a group | The group adds the contact of the old phone, which was erased and not revoked. |
| Saved messages are marked | A device that was linked after relays deleted a member's messages removes that member. |
| A removed user's device shows as a member | It cannot open the key of the removal. |
| The same, and it seals for devices that are revoked later | It is linked or recovered concurrently with its user's removal or leave. See [merging-keys.md](merging-keys.md). |
| A found phone is revoked again after each reset | The fix for missed resets repeats a revocation that the reset was meant to undo. |
| A device is cut off and not told | A stale revocation voids its link, and it is in no group. |

## Not fixed

| Harm | History | Avoidable |
|---|---|---|
| A removed user reads a joiner's messages | A courier uploads the stale grant, and no member connects before the joiner sends. | Only by withholding messages between joiners; see [merging-keys.md](merging-keys.md). A test asserts what holds. |
| A new phone is cut off, and told | A stale tablet revokes the phone that linked it. Its messages and grants stand. | Not without admitting a thief's link. No test. |
| A group has no admin | Its admins leave concurrently, and its most senior member never connects. | Not without a trusted timeout. No test. |
| A joiner reads a message from before its addition | An admin steps down and sends, and its stale sibling then adds someone. The ratification restores the interval (seed 3946). | Not without withholding that interval from honest suspended joiners. No test. |
| A recovered device stays pending or lacks old keys | No other member connects again (seeds 393 and 1323, where only the observer remains). | No: nobody has the keys. No test. |

After the [sibling inbox](sibling-inbox.md), about 4,000 random histories had six failures. Seed 407 is [fixed](merging-keys.md), seed 1924 is the row of the missing admin, and three are
in the last two rows. In seed 1112 the relay in memory had stored an event without the imports that it depends on. Real devices upload those, and now it takes them too.

## Not broken

Successions with removed users and suspended joiners, closed groups, stale revocations on both sides of a direct conversation, deleted
conversations, files that pass through a sibling, and resets that are concurrent with an offline grant. Relay restarts were not explored beyond
the existing process test, and neither were LAN peers, full disks or wrong clocks.

## Cases that had no process test

A revocation on a 30 kbit/s link now has one, through a proxy; the laptop knew 19 of 44 members when the command returned. So have a forked
admin, a counter-revocation that arrives after a reset, and the upgrade of a store with rejected events. For the last, the binary of
`9a82dee` imported a rename, a removal and 20 messages by `6391715` into `fixtures/v1-rejected.db`.

## Changes to checks that it reviewed

| Change | Verdict |
|---|---|
| `64c3bed`: a forged opaque message may be rejected later | It follows from promise 4, which limits applications. It is stricter for a forgery that is applied. It does not verify that a restoration preceded the rejection. |
| `90060b1`: the model knows successions | No checker changed. The refactored rule for resignations is equivalent. |
| `a4b40fe`: the test of a joiner that a file drops uses a grant that no relay has | Needed, because a saved grant now stands. The ignored test of that case runs again. |
