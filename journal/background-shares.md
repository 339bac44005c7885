# Shares of the link and the writer for orphans

## Problem

In `orphan-import-with-omissions`, a device on 3G that had imported 1.5M orphans never applied 12 messages, and 10 were late. Its frames showed 17 KB/s of a 30 KB/s uplink
spent without end: 7.5 on refused imports, 6.3 on broadcasts that no member answers, and 3.3 on fetches, which were as urgent as its own groups'. It also kept every orphan's ID in memory, 109 MiB in all.

The pace of refused imports was per topic, so 150 topics multiplied it.

## Options

| Option | Result |
|---|---|
| Only lower the priority of those fetches | It ends the starvation, but the link's queue stays filled, which adds up to 150 ms to each send. |
| One bucket for the device | A new import would wait behind old orphans. Not built. |
| **A bucket per kind of work, with a common rate** | Chosen. An epoch that relays accept costs nothing. |

My first version offered each topic free of charge until its first refusal. The window sent seven events per topic by then, and the uplink stayed at 15 KB/s for the first minute. Each topic now
has one free trial while others are being refused. Epochs of imports are read from the store in pages, so neither memory nor one step grows with their size.

## The writer

The sends of an importing device took 8 to 30 s. The benchmark had once made them wait for the import, but that was not all. Every iteration of the writer committed one batch of thousands of events, and a send
needs about four iterations. Under load single batches took up to 11 s. An import now commits 256 events at a time while the feed shows other activity.

## Results

`orphans-held`: two devices import 2M orphans each and send 10 messages/s. One run each.

| | p99 before the import | During it | After it | Import time |
|---|---|---|---|---|
| Whole batches, load average 250 | 180 ms | 3.6 to 20 s | 126 ms | About 50 s |
| Slices, load average 140 | 172 ms | 532 ms in the first 30 s, then 205 to 246 ms | 133 and 141 ms | About 150 s |

The loads differ, so the first row overstates the gain. A device that holds the orphans meets 1.2 times its usual latency. One that is importing them does not, and its import takes three times as long.
Its PSS is 31 to 37 MiB. `orphan-import-with-omissions` was clean with seeds 31 and 9571 to 9575, with at most 4.1 s; a seed may select no importing device.

Repeated requests for keys now become due together and share one introduction. A new source ends the backoff of 16,384 missing events instead of 512. I have not measured the members' traffic after the first change.

## GPRS after a reconnection

`mixed-links-reconnect` had 77 late deliveries, and a catch-up of up to 28.7 s on GPRS. No orphans were involved. The slowest device used 65% of its downlink: it was an admin, its own changes restarted its rounds, and
it closed a lagging edge for its drafts. After leases and these changes the same seed was clean, with 13.2 s. That is one run, and I have not separated the causes.

## What remains

- Rounds of forwarded groups are limited only by their backoff: 20 queries/s for 200 groups after a minute. History offers and repairs have a low priority and no bucket.
- A comparison with a replica that has events of the same epoch still lists all its IDs at once.
- A device broadcasts one history request per 60 ms, which is the relays' quota, so hundreds of groups without a primary replica take over ten seconds.
- 100 topics cost 23 KB of subscriptions and comparisons, so thousands take a 2G uplink over 30 s. That needs one digest for many topics.
