# A device discards every refusal if relays are far from each other

Row: new, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the operator's tools. With 200 ms between relays, a reply to an expired message was repeated forever, without an error.

**Cause.** The edge's own receipts made the timeout shorter than a refusal takes. Each attempt was hedged before its refusal arrived, and the refusal of a
superseded attempt was dropped, which freed its connection for the next hedge.

**Fix.** The first such refusal is reported, and leaves the hedge its chance. Any further one is handled like that of the latest attempt.
`Overloaded` needs neither, because it pauses its connection.

**Cost.** A batch that has been refused before can lose a hedge that would have succeeded, and is sent again.

**Tests.** `refusal_that_takes_longer_than_a_hedge_is_acted_on`, `tests/reproductions/operator/slow_links_discard_every_refusal`.
