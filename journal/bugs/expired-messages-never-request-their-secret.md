# Messages that expire while they wait for a secret never return

Row N119, rank 1. Status: fixed.

**Found by** an independent tester (a model) of long time spans, with an advanced clock.

**How it showed.** A laptop held 590 saved messages for 8 days, and they expired. When the secret's holder returned, nothing happened.

**Cause.** The gate abandoned every root whose waiters had expired. Sync still delivers an abandoned event, but a secret arrives only on request.

**Fix.** Such a facet becomes *dormant*, a new state that is still requested. Store version 4 moves abandoned facets with waiters there.

**Rejected.** Leaving it a root was the first idea. A new waiter would then expire at the next poll, because the root's age has
passed the lifetime, and an unopened key event would block decisions for good and not for a week.

**Cost.** A request every 5 s for as long as the secret is missing. Only an authentic key event can cause that. A key event that nobody has opened may be forged, so its key is requested hourly, and
its messages can return an hour after their only holder, unless that sends something.

**Tests.** `secret_is_requested_after_its_waiters_have_expired_and_8000_return_at_once`. In the script, all 1,002 messages are shown after 2.1 s.
