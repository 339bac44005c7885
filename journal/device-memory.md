# The memory of a device in many groups

In a fleet run, devices in 120 groups reached 22 MiB against a target of 10. Their groups list about 8,000 devices.
`scenarios/t7-many-groups.toml` gives every device that many, and reached only 10.1–10.3 MiB in two runs, so group state is less
than half of the explanation.

| Holder | Size, from the types | Change |
|---|---|---|
| Views, up to four per group | 210 B per device in each | The roster is now indices into the members' logs: 43 B (`c7cd9ca`) |
| User logs and the ledger | About 500 B per device | None. Keeping entries encoded would save about 90 B, and evaluation would have to decode them. |
| SQLite's cache after 256 events in one commit | 12 MiB | 4 MiB from 512 events, and 8 MiB from 3,072 (`317236d`) |

With both changes the scenario's PSS was 8.0 MiB at the median and 8.6 at most (one run). We infer that the cache was the rest of
the 22 MiB: those devices were seconds behind after the relay failure, and the allocator does not return freed pages between live
ones. That was not reproduced. A device that has caught up on thousands of events can still exceed 10 MiB afterwards.
