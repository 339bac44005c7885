# A device's own removal or demotion is sealed for a removed member

Row K13, rank 1. Status: open. A fix was undone.

**Found by** a review (by a model) of the calls that seal without a round.

**How it shows.** An admin that has just started removes or demotes a member. Another member, whose removal has long been saved, can read whom. It reads no message.

**Cause.** Both are sealed at once, because a removal must bind the drafts that the next round releases.

**Failed fix** (`359f6f59`). Without a current round, a removal was stored in `queued_removals`, which precedes every draft. The call then waited for the round,
for relays to count as unreachable, or for 12 s. A demotion only waited. That closed the leak while relays were reachable, but not for an offline device.
An independent tester (a model) found four regressions:

| Script in `repro` | Effect |
|---|---|
| `clients/addition_discards_an_interrupted_removal` | After a kill during the wait, adding the user again cancelled the removal, and the user read the drafts in between. |
| `sync/disconnected_caller_leaves_a_removal_unsealed` | The 12 s ended with the caller's connection. On a link too slow for a round, the target kept reading. |
| `clients/disconnected_caller_loses_a_demotion` | A client's timeout discarded the demotion. |
| `clients/removals_starve_a_lan_message` | Each removal restarted the wait of earlier drafts: 26 s. |

Each needed its own repair. And during any such wait, the target reads the other members' messages, which is worse than the leak that the wait prevents.
The fix was undone, and the four scripts pass again.

**Tests.** `interrupted_removal_binds_an_earlier_draft_after_a_restart`. Expected to fail: `removal_is_hidden_from_a_concurrently_removed_member`.
