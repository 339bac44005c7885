# A relay was complete and ready before it had copied

Row N1, rank 1. Status: fixed.

Found by two independent testers (models), of the relays and of the operator's tools.

## How it showed

Behind a 20 Mbit/s link, an empty disk was `ready` after 25 s with a third of its events. Replacing three disks in turn lost 4,244 of
9,800 saved events. Added relays and relays that regained space made the same claim in `is_complete`, so senders missed saved removals.

## Cause

The receiver of a scan decided its own completeness, and filled the gaps of its knowledge with timers. It forgot an interrupted topic after
10 s, ignored a silent scan after 10 s, and kept the scans from before it was full. The timers hid a second fault: the sender refused
pulls while its link was congested, and the receiver discarded pages that took over 10 s, so most pulls on a slow link never finished.

## Fix

Only the sender knows what it has not offered yet, so the evidence now comes from there. Each relay sends a `CopyReport`: how far the
peer has confirmed the scan, and which partitions have unconfirmed changes from before the peer's last request. The peer requests a new
report after every gap in which it may have missed publishes. `router/completeness.rs` derives completeness from these reports alone; docs/relays.md
has the rule. The status lists the relays whose reports are missing (`awaited_relays`).

Pulls have no timeout any more, and the sender queues them instead of refusing (`router/pull_queue.rs`). At most 512 pulls per peer bound
what a peer that never answers can occupy.

## Options that were rejected

- Staying incomplete for 2.5 s after being full (the prototype) is another timer, and says nothing about the offers that a slow link still carries.
- A new scan after each gap is evidence too, but costs a fingerprint per topic, and congested links have gaps often. A report is under 200 bytes.
- Requiring the reports of all relays would make every home incomplete whenever one relay restarts.
- Clearing the queued changes at a directory change, as before, would have withdrawn every active partition until the new scan reached it.
- Retrying refused pulls would repeat requests of up to 64 KiB on the link that is congested.

## Cost

- The relay protocol is `hoska-relay/4` and the operator's `hoska-admin/2`.
- With two relays down, no home is complete, and a restarted relay is not ready until one returns or is removed.
- A relay that disappears during its first scan blocks the receiver until it returns or is removed.
- A relay is not ready while it processes the scan of a peer that has restarted, which takes milliseconds if nothing differs.
- The first version let an event that a peer offers and cannot read count as copied. That was [a bug](unread-log-counts-as-replicated.md).

## Tests

`crates/hoska-relay/tests/core/completeness.rs`, whose nine tests all fail on the old sources. The harness gained links of limited capacity.
