# On a LAN, files and the parents of replies never arrive

Row N70, rank 1. Status: fixed.

**Found by** an independent tester (a model) of the sync client.

**How it showed.** Between two offline peers, an attachment stayed at status 202, and a joiner held a reply for as long as the test ran.

**Cause.** Rounds download neither chunks nor epochs before the grant. Those come only through the gate's requests, which were polled only
with an edge and sent only to relays.

**Options.** Polling the gate while a peer is connected would advance its clock, so a week on a LAN would expire orphans that relays have, and would use
up the quick requests before a relay is reached. A second clock needs a second due time in every row.

**Fix.** `sync/lan/requests.rs` ignores the schedule. Each peer pages through the missing events once a second, or 0.1 s after an
arrival, and fetches those of shared topics. It writes nothing.

**Cost.** While something is missing, one query per shared topic, peer and second. A pass covers 10,000 missing events per second, so beside a million
of them a new one can wait for 100 s; requested chunks sort first. A peer that never opens a file does not have its chunks, and uploads
only the message.

**Tests.** `file_and_the_parent_from_before_the_grant_travel_without_relays`, `missing_events_are_listed_once_each_whatever_their_backoff`. The two scripts now take 0.2 and 0.4 s.
