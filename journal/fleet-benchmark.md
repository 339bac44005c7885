# Measuring and checking a fleet

The reference load is 430M deliveries on 110,000 processes and hundreds of machines. The records
cannot be collected in one place, and the harness competes with the devices for the same cores. All
figures here are from a shared 32-core machine under other load.

## Who must get a message

With membership changes, the schedule alone does not say who is entitled to a message: that depends on
what its sender had applied when it sealed.

| Option | Problem |
|---|---|
| Ignore messages within some seconds of a change | Those are the messages that test the removal promise |
| Put the sender's view into the text | A queued draft is sealed after its text is fixed |
| Send every shard the event ID and view of every send | By estimate 29 MB to each of 228 shards |
| **Predict the view from the schedule, and exchange the exceptions** | Chosen |

A device applies its own message when it seals it, so its feed shows which changes came first. Shards
exchange the event of each change, the unsaved sends, and the pairs whose order differed from the
schedule. The text carries the send's index, so recipients need no table of event IDs. The price is
that a user joins and leaves a group at most once, so that a set of changes determines the members.

## The harness's own cost

Microseconds of device CPU per delivery at 13 messages/s over the reference link, three runs each. The
two rows used different groups and are not comparable with each other.

| Change | Before | After |
|---|---|---|
| Note the time of each commit, and read the feed in pages instead of once per delivery | 1,225, 1,233, 1,155 | 1,137, 1,042, 1,062 |
| Poll the downlink and note commits on the device's own thread, move the common delay to the uplink, read the feed every 2 s, and drop idempotency keys unless the device crashes (not measured separately) | 940, 958, 1,028 | 708, 710, 764 |

Moving the delay is exact: it equals shifting every relay's clock by 20 ms. Polling the downlink on the
device's thread was wrong for slow links, which then stood still during a commit. Those went back to
the second thread.

## What the harness got wrong

- **A closed loop inside each device.** Sends ran one after another, so a device whose commits were
  slow fell behind without limit. In the first run on several machines, users in 120 groups sent 25 to
  46 s late. Due sends are now batched by group and issued together.
- **No time for drafts.** The checker reported 578 late deliveries in `t4-reconnect.toml`. Its examples
  were all drafts of a device that had just returned. The promise allows the time that a link needs for a
  backlog, so a sender's outage now ends after 1.25 times the upload time of its drafts.
- **A partition that completed handshakes.** The proxy learns a peer's region from its TLS key, which
  TLS 1.3 reveals only after the client has finished. Devices took such relays as their edge and waited
  6 to 7.5 s for each, up to 15.7 s in all. A real partition does not behave so, and attempts are now
  blocked at the device. A hung relay does, so the old behavior is kept as `hang_relay`, with
  `reconnect-with-hung-relays.toml`. See below for what it found.
- **Everyone joining at once.** The first two runs with 110,428 devices never started: the first
  download of all groups saturated the relay machines' network. `join_ramp_s` spreads the starts. That
  avoids the overload and does not show that the product survives it.

One run of `faults.toml` failed with 7,026 late deliveries, the listed ones by 14 s, at a load average of 160
with send calls themselves 5 s late. It used the faulty partition too, and its records were not kept,
so the cause is unknown. With the corrected partition, seeds 1, 2 and 3 were clean.

## Three of five relays hang

`reconnect-with-hung-relays.toml` violated the ten-second promise on seeds 1, 2 and 3 at `b2e1810`: the
slowest returning devices took 12.4, 12.6 and 26.7 s. `5abcedb` fixed one cause (`failover-timing.md`),
and its three runs were clean. Of nine more runs at `64961fd`, five were clean, at about 8.7 s, and
**four still failed**, with 18 to 64 deliveries up to 27 s late and none lost. A seed does not fix keys,
and so not the edges or the homes.

In the two failures that were read, the listed messages all belonged to one group. They were drafts of
several senders, and arrived together near the end of the hang. The guess, not verified, is a group
whose three homes all hang, so that a device that catches up does not find what the stand-ins hold.
With six groups, about 47% of runs have such a group. That guess was wrong; see
[stand-ins.md](stand-ins.md).
