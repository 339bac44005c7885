# A void ratification leaves an accomplice's messages unmarked

Part of K34, rank 2. Status: partly fixed. It needs a modified client.

**Found by** the goals test, once it checked the marks of users who were never removed: 9 of 40,000 histories.

**Cause.** For marks, void ratifications count if all that name an exclusion agree. No honest ratification names a removal that is not open, so a forged one always won there. The accomplice was no member, and had no cutoff.

**Fix.** A void ratification does not count against such a removal. No release authors one, so honest stores keep their marks.

**Left.** 2 of 40,000 histories. The coalition ratifies an open exclusion before the first honest sync, which closes it. An honest ratifier who is excluded concurrently leaves the same events, and its joiners'
saved messages must stand. The accomplice reads nothing.

**Tests.** `void_ratification_by_a_stolen_device_unmarks_no_accomplice`, and the expected failure `void_ratification_before_the_first_sync_unmarks_no_accomplice`.
