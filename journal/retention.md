# Retention

## Problem

Relays could delete nothing, because every party restores what another lacks: a device uploads it and a home copies it.
Deleting needs a rule on which they agree, although relays have no common clock and one may lie. A message that was sealed
long ago and arrives only now must still be saved.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Unit | Delete bodies and keep IDs | Digests never change, but a quarter of the space stays forever, and new relays and devices must copy every ID. |
| | Whole epochs below a horizon | Chosen. A parent that remains makes comparisons diverge, which costs a few hundred bytes and round trips per connection. |
| Age | The wall clock | A clock that is wrong by years deletes everything. |
| | Copy the peer's age with each event | One liar makes an honest home delete early. |
| | The relay's own running time | Chosen. Every error is toward keeping. |
| Between homes | Copy nothing below the horizon | A home that was down never gets a late message. |
| | Copy only what the peer has had for less than a quarter of the period | Chosen. Keeping an event alive in turns would take four homes. |
| Space | Punch holes into one log file | Its length still grows, to ext4's limit of 16 TiB in under a year at the reference load. |
| | Files of 64 MiB; append what remains of the oldest and delete it | Chosen. |
| Notice | Tell the device only the horizon | It cannot tell whether it had everything below. |
| | Keep a count for each expired epoch | Chosen. The difference is exact, and falls when an import supplies messages. |

My first rule for stand-ins was that of the homes: wait for the next key. A stand-in never gets that key, so it would
have offered its last epoch to the homes at every scan, forever.

## Measurements

The `fan_out` example was patched to rotate every 500 messages and to sign a period of 15 s, and run with
`--devices 20 --groups 10 --rate 4000 --seconds 120`. Three alternating runs each, on a shared machine at a load average of
26 to 90. Sizes are those of one relay after 118 s.

| | Log | Index | Holder threads of three relays, cores | Delivery p99, ms |
|---|---|---|---|---|
| No retention | 185 MiB | 75-76 MiB | 0.72, 0.87, 0.73 | 476, 87, 86 |
| 15 s | 58 MiB | 51 MiB | 0.93, 1.41, 0.87 | 103, 29, 265 |

The first two log files had been deleted, so the sweep keeps up with 4,000 events/s. It costs the holder 20 to 60% more
time in these runs. The latencies are noise. No store larger than this was swept.

`random_faults_delete_nothing_early_and_keep_nothing_forever` passed 60 seeds, of which three stay in the test. Disabling
the filter between homes, the count of replies and the device's horizon made their tests fail.
