# A device's own removal or demotion is sealed for a removed member

Row K13, rank 1. Status: fixed while relays are reachable.

**Found by** a review (by a model) of the calls that seal without a round.

**How it showed.** An admin that had just started removed or demoted a member. Another member, whose removal had long been saved, could read whom.

**Cause.** Both were sealed at once, because a removal must bind the drafts that the next round releases.

**Fix.** Without a current round, a removal is stored in `queued_removals`, which precedes every draft and survives a crash. The call waits as a closure does,
and then reports the outcome. It fails if the round shows that the caller is no admin any more, and succeeds if another admin has already removed the user.
A demotion only waits, because its target reads the drafts in any case.

**What remains.** The exclusion is still sealed in offline mode, once relays are unreachable, or after 12 s. Keeping it queued would let its target read the
other members' messages, on a LAN or behind a link that is too slow for a round. That is the greater leak. `Engine::remove_member` seals at once, and the simulator calls that.

**Cost.** A round trip per call. In a dead zone the call takes 6 s, or 2.5 s if attempts are refused, unless the device is in offline mode.

**Tests.** `removal_follows_a_removal_that_reachable_relays_have` and its two variants, `interrupted_removal_binds_an_earlier_draft_after_a_restart`,
`removal_fails_if_its_round_shows_a_demotion_and_succeeds_if_it_shows_the_same_removal`. Expected to fail: `removal_is_hidden_from_a_concurrently_removed_member`.
