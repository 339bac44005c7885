# Deliveries that the sync client makes late

Rows K60, K62, K63, K64, K65, K66, K71, K72 and K73, rank 2. Status: not reached.

**Found by** the simulator, the benchmarks and a review of changed tests. No fix was attempted.

| Row | How it shows, and the cause | Scenario |
|---|---|---|
| K60 | About 1 seed in 1,400 is late. The causes are not traced. | `hoska-sim run` |
| K62 | The only copy is on a home that both connections report as unreachable, and the device does not dial it. | `known-failures/member-carries-an-event-from-a-cut-home` |
| K63 | Low-power mode notices the loss of both connections within 61 s. | None |
| K64 | An idle device notices the loss of only its own packets after up to 13 s. | `known-failures/only-relay-damages-an-unsaved-event` |
| K65 | On a slow link, new messages wait behind other members' drafts, which a relay cannot tell apart. | `scenarios/slow-link-drafts.toml` |
| K66 | A gap that several relays hide waits for the backstop of 3 to 6 hours. | None |
| K71 | Uploads through a narrow or dropping relay, and expired ancestors, are up to 1.7 s late. | `known-failures/`: `upload-through-a-slow-edge-1282015`, `seed-1002003447`, `seed-2000040970` |
| K72 | An edge omits events while the other relays are down, and only the repetition every 6 to 30 s finds the gap. | None |
| K73 | The timeouts of three faults add up to over ten seconds. | `hoska-sim run` |
