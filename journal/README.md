# Journal

Each file records one decision or investigation: the problem, the options with their measurements, and what failed. A file describes the code of its time.
[bugs/](bugs/) has one file for each bug.

| To learn | Start with |
|---|---|
| What limits the system | [where-the-time-goes.md](where-the-time-goes.md), [scale-out.md](scale-out.md), [quorum-reads-in-storms.md](quorum-reads-in-storms.md) |
| How a failure is hidden | [replica-sets.md](replica-sets.md), [leases.md](leases.md), [takeovers.md](takeovers.md) |
| Why membership works as it does | [membership-rules.md](membership-rules.md), [sealing-check.md](sealing-check.md), [accepted-limits.md](accepted-limits.md) |
| How the device is structured | [device-core.md](device-core.md), [core-layers.md](core-layers.md), [live-commits.md](live-commits.md) |
| How it is tested | [simulator.md](simulator.md), [seed-batches.md](seed-batches.md) |

## All entries

- [accepted-limits.md](accepted-limits.md): Five limits that stay in the threat model
- [addition-during-a-total-outage.md](addition-during-a-total-outage.md): Does a user who is added during a total outage miss keys?
- [address-families.md](address-families.md): IPv4 and IPv6
- [admission-under-overload.md](admission-under-overload.md): Admission under overload
- [author-proofs.md](author-proofs.md): Author proofs on key and membership events
- [background-shares.md](background-shares.md): Shares of the link and the writer for orphans
- [backups.md](backups.md): Encrypted backups
- [bad-wraps.md](bad-wraps.md): Bad wraps
- [baseline.md](baseline.md): The baseline, and the first figure for every target
- [batched-sends.md](batched-sends.md): The limit of fan-out, and io_uring
- [binding-exclusions.md](binding-exclusions.md): When a removal, revocation or reset is binding
- [blocking-output.md](blocking-output.md): A blocked log, and readiness without evidence
- [browser-app.md](browser-app.md): The device in a browser
- [bursts-of-changes-and-drafts.md](bursts-of-changes-and-drafts.md): Additions in a partition, and other devices' drafts on a slow link
- [capacity-model.md](capacity-model.md): Scale-out, and a model beyond it
- [catch-up-under-traffic.md](catch-up-under-traffic.md): Catch-up under live traffic
- [checkpoints.md](checkpoints.md): Checkpoints in place of `Resync`
- [client-trial.md](client-trial.md): An independent trial of the clients
- [coalescing-under-pressure.md](coalescing-under-pressure.md): Coalescing only under pressure
- [command-line-and-api.md](command-line-and-api.md): How commands reach a device
- [concurrent-keys.md](concurrent-keys.md): Concurrent keys take turns
- [concurrent-rounds.md](concurrent-rounds.md): Concurrent rounds, wraps in the confirmation, and stand-ins for full homes
- [connection-trials.md](connection-trials.md): A third relay, and faster reconnection
- [core-layers.md](core-layers.md): The rules of a device as functions in layers
- [corrections.md](corrections.md): Edits and retractions
- [cost-of-correctness-fixes.md](cost-of-correctness-fixes.md): What the fixes of 0.2.0 cost together
- [crate-structure.md](crate-structure.md): Splitting the device into crates
- [deadline-review.md](deadline-review.md): Review of the delivery deadlines
- [delivery-deadlines.md](delivery-deadlines.md): A deadline for every delivery
- [dependencies.md](dependencies.md): Licenses and advisories of dependencies
- [details-of-sync-and-relays.md](details-of-sync-and-relays.md): Details of sync and relays
- [details-of-the-interfaces.md](details-of-the-interfaces.md): Details of the interfaces
- [device-core.md](device-core.md): One device state machine, and layers that own their tables
- [device-instructions.md](device-instructions.md): Counting a device's work
- [device-labels.md](device-labels.md): Device names, and other status that was false
- [device-memory.md](device-memory.md): The memory of a device in many groups
- [device-runtime.md](device-runtime.md): One thread for the store and the sockets
- [digests-or-cursors.md](digests-or-cursors.md): Catch-up by digests instead of per-home cursors
- [duplicate-relays.md](duplicate-relays.md): Two processes with one relay's key
- [earlier-figures.md](earlier-figures.md): Figures before the benchmarks of release 0.3.0
- [end-of-a-hold.md](end-of-a-hold.md): The end of a hold, and restorations by excluded admins
- [enrollment.md](enrollment.md): Enrollment by one link
- [event-format.md](event-format.md): The event format
- [failover-after-leases.md](failover-after-leases.md): Failover after leases and takeovers
- [failover-after-overload-control.md](failover-after-overload-control.md): Failover after overload control
- [failover-after-replica-sets.md](failover-after-replica-sets.md): Failover with replica sets, before leases
- [failover-timing.md](failover-timing.md): Detecting a failed edge
- [final-history-check.md](final-history-check.md): Final history check
- [fleet-and-120-relays.md](fleet-and-120-relays.md): The fleet, and 120 relays
- [fleet-benchmark.md](fleet-benchmark.md): Measuring and checking a fleet
- [fleet-runs.md](fleet-runs.md): Runs on many machines
- [fragments.md](fragments.md): Long events in fragments
- [full-devices.md](full-devices.md): Full devices
- [gate.md](gate.md): The dependency gate
- [idle-connections.md](idle-connections.md): Idle connections
- [idle-machine-timings.md](idle-machine-timings.md): Timings on idle machines
- [independent-check.md](independent-check.md): An independent check of the promises
- [independent-review.md](independent-review.md): Independent review
- [independent-trial-of-deployment-and-phones.md](independent-trial-of-deployment-and-phones.md): An independent trial of deployment and phones
- [independent-trial-of-leases-and-takeovers.md](independent-trial-of-leases-and-takeovers.md): An independent trial of leases and takeovers
- [independent-trial-of-permits-and-quorums.md](independent-trial-of-permits-and-quorums.md): An independent trial of permits and quorums
- [index-space.md](index-space.md): The space that the relay's index needs
- [invitations-in-key-events.md](invitations-in-key-events.md): Invitations inside key events
- [join-storms.md](join-storms.md): Why joins are slower than at `9a82dee`
- [lagging-edges.md](lagging-edges.md): Downloads behind a lagging edge
- [late-messages.md](late-messages.md): Marking late messages
- [leases.md](leases.md): Leases instead of a round before each send
- [link-bytes.md](link-bytes.md): Bytes per message under churn and in a partition
- [live-commits.md](live-commits.md): Committing live messages
- [locked-store.md](locked-store.md): A store that is locked with a passphrase
- [membership-batches.md](membership-batches.md): Batches of membership changes
- [membership-evaluation.md](membership-evaluation.md): Evaluating membership over a DAG
- [membership-goals.md](membership-goals.md): Testing the goals of the membership rules
- [membership-in-clients.md](membership-in-clients.md): Membership states in the clients
- [membership-mishaps.md](membership-mishaps.md): An independent check of mishaps with devices
- [membership-review.md](membership-review.md): An independent review of the membership rules
- [membership-rules.md](membership-rules.md): Membership and key rules: counterexamples
- [merger-threads.md](merger-threads.md): Taking the path of an event off the router
- [merging-keys.md](merging-keys.md): A key after concurrent admissions
- [message-verification.md](message-verification.md): Verifying messages
- [missing-uploads.md](missing-uploads.md): Events that members have and relays lack
- [no-implicit-readmission.md](no-implicit-readmission.md): No implicit readmission
- [offboarding.md](offboarding.md): Off-boarding by the operator
- [open-exclusions.md](open-exclusions.md): Excluding at once, and deciding later
- [operator-files.md](operator-files.md): The operator's files
- [outbox.md](outbox.md): The outbox and late sealing
- [outdated-contacts.md](outdated-contacts.md): Grants with an outdated contact
- [overload-feedback.md](overload-feedback.md): Overload that feeds itself
- [packaging.md](packaging.md): An installed build that behaves like the checkout's
- [packet-links.md](packet-links.md): Links at the packet level
- [path-scheduling.md](path-scheduling.md): Scheduling by a path estimator and a work table
- [photo-metadata.md](photo-metadata.md): Photo metadata
- [process-tests.md](process-tests.md): Process tests without timing assertions
- [promises-of-0.3.0.md](promises-of-0.3.0.md): The promises of 0.3.0, and a history in three zones
- [quic.md](quic.md): QUIC or TCP
- [quorum-model.md](quorum-model.md): An exhaustive model of the quorum protocol
- [quorum-reads-in-storms.md](quorum-reads-in-storms.md): Quorum reads and probes behind a saturated uplink
- [quorums-on-devices.md](quorums-on-devices.md): Read quorums on devices
- [read-state.md](read-state.md): Read state and urgent marks
- [rebalancing.md](rebalancing.md): Devices return to new and restarted relays
- [recovery-inbox.md](recovery-inbox.md): How a new device reaches groups that do not know it
- [relay-fan-out.md](relay-fan-out.md): Fan-out
- [relay-leads.md](relay-leads.md): The leads in tests/reproductions/relay and tests/reproductions/operator that concern relays
- [relay-replication.md](relay-replication.md): Anti-entropy, completeness and gaps in the live stream
- [relay-storage.md](relay-storage.md): The relay's storage engine
- [release-benchmarks.md](release-benchmarks.md): The benchmarks of release 0.3.0
- [removable-media.md](removable-media.md): Files on removable media
- [replica-sets.md](replica-sets.md): A replica set per partition
- [request-limits.md](request-limits.md): Limits on requests
- [retention.md](retention.md): Retention
- [return-of-a-zone.md](return-of-a-zone.md): The return of a zone
- [review-of-deployment-and-overload.md](review-of-deployment-and-overload.md): Review of enrollment, the locked store, corrections and overload handling
- [review-of-returning-relays-and-the-write-path.md](review-of-returning-relays-and-the-write-path.md): Review of returning relays, bursts and the write path
- [rotation-staggering.md](rotation-staggering.md): Staggering rotations in hot groups
- [rules-without-every-relay.md](rules-without-every-relay.md): What cannot hold without a rule over every relay
- [saturated-networks.md](saturated-networks.md): Degrading in proportion on a saturated network
- [scale-out.md](scale-out.md): Scale-out: one pusher, and what still grows with the network
- [sealing-check.md](sealing-check.md): One sealing check
- [search.md](search.md): Searching messages
- [second-membership-check.md](second-membership-check.md): An independent check of the mechanisms added after `6391715`
- [seed-batches.md](seed-batches.md): New seeds on every commit
- [send-path.md](send-path.md): What a send waits for
- [separate-compositions.md](separate-compositions.md): Each unsent message is its own composition
- [sibling-inbox.md](sibling-inbox.md): A revocation for a group that only the lost device was told of
- [simulated-overload.md](simulated-overload.md): Overload in the simulator
- [simulator-exemptions.md](simulator-exemptions.md): Which exemptions of the simulator follow from a promise?
- [simulator.md](simulator.md): The simulator
- [slow-edges.md](slow-edges.md): Edges with a narrow link
- [stand-ins.md](stand-ins.md): A partition side without homes
- [store-tuning.md](store-tuning.md): Making the device store fast
- [storm-comparison.md](storm-comparison.md): Storms against `9a82dee`
- [stranger-revocations.md](stranger-revocations.md): Keys for the revocations of strangers
- [subscription-limit.md](subscription-limit.md): A device with more groups than `max_subscriptions`
- [succession.md](succession.md): A group without an admin
- [takeovers.md](takeovers.md): Takeovers: no timeout on the path of a message
- [telling-the-person-affected.md](telling-the-person-affected.md): Who is told in the cases that a partition makes unavoidable
- [ten-second-promise.md](ten-second-promise.md): Late deliveries under combined faults
- [test-change-review-of-leases-and-takeovers.md](test-change-review-of-leases-and-takeovers.md): Review of the test changes with leases and takeovers
- [test-change-review-of-permits-and-quorums.md](test-change-review-of-permits-and-quorums.md): Review of the test changes for permits, author proofs, listed invitations and quorums
- [test-change-review.md](test-change-review.md): Review of changed tests and checkers
- [testing-the-group-rules.md](testing-the-group-rules.md): Testing the group rules
- [the-full-fleet.md](the-full-fleet.md): The full fleet
- [time-budget.md](time-budget.md): Slack in the ten-second promise
- [transfers.md](transfers.md): Uploads under loss, two-way traffic and fragments
- [typed-text-and-rosters.md](typed-text-and-rosters.md): Typed text and rosters
- [unreachable-reports.md](unreachable-reports.md): Reports of unreachable relays
- [unsent-input.md](unsent-input.md): Compositions and queued sends
- [unverifiable-claims.md](unverifiable-claims.md): Imports, notices and resets that a device cannot verify
- [uplink-congestion.md](uplink-congestion.md): Sharing a relay's uplink
- [user-expectations.md](user-expectations.md): Checks of what users expect
- [web-and-bindings.md](web-and-bindings.md): Shipping a web client and bindings from one Cargo build
- [web-push.md](web-push.md): Web Push
- [web-state-in-the-device.md](web-state-in-the-device.md): The web client keeps no state of its own
- [web-timeline.md](web-timeline.md): The web client's timeline: long histories and late arrivals
- [websockets.md](websockets.md): WebSockets
- [where-the-time-goes.md](where-the-time-goes.md): Where the time goes
- [windows.md](windows.md): The device on Windows
- [writer-time.md](writer-time.md): The writer's time in catch-up, unblocking, live deliveries and reads
