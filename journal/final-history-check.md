# Final history check

An independent tester (a model) ran every profile of `tests/reproductions/history/load` on 599d5aab, with three exemptions tightened. It found no loss or leak beyond the known issues. `--corrupt` made all 31 rules fail.

19 histories had 33,310 saved sends, 310,705 deliveries and 905 faults. Seven replaced relays. The checker attributed all absent messages but 135, marked † below.

**No violation:** default (seed 9101), LAN (9102), survivors (9105, 627 further checks), membership (9109), quiet groups (9107), two relay faults (9110), low power (9111), restores (9117).

| Profile | Violations | Attribution |
|---|---|---|
| Restores, 9103 | 5 `no_loss` | Harness: the witness never knew the surviving relay. |
| Retention, 9104 | 17 `idle_traffic`, 2 `pages` | Harness: expired messages were still arriving. |
| Full devices, 9106, twice | 2 `quiescence` | **Unexplained:** `unsaved_imports` stayed 2. cee197a has this symptom too. |
| | 1 `idle_traffic` | A late notice |
| Resets, 9112 | 1 `idle_traffic` | **Unexplained:** 15 kB |
| Latency, 9113, twice | 8, in four rules | Harness: all 123† messages arrived within 3 s after the witness's snapshot. |
| | 2 `downloads` | Harness timeout: chunks were still arriving. |
| Cascades, 9118, twice | 4 `deadline`, up to 13.1 s | Probably saturated cores; two overlap a reset. The repeat, without probes, was clean. |
| Offline admins, 9114 | 1 `deadline`, 7 `idle_traffic` | The only admitting member was offline; late notices. |
| Offline admins, 813, twice | 25 `idle_traffic` | Pending, dropped or excluded devices repeat key requests (C7), even after 150 s. Members transfer about 10 kB/s, also on cee197a. |
| | 2 `sealing`, 1 `revocation`, 1 `requests` | Harness: a reset had excluded the revoker. |
| | 3 `quiescence`, 1 `convergence` | Harness: the lone witness needed keys concurrent with its grant. |
| | 4 `quiescence`, 6 `attribution` (12†) | Known, K10 and K27: the group's admitted devices were all revoked. |
| | 1 `former_members` | Harness: a reset had excluded the device then. |
| | 2 `requests` | **Probable bug:** a removed user's device, revived by a reset, shows `dropped`. Three directed scenarios pass. Eight runs on cee197a had only the reverse mismatch, once, so this may be a regression. |

An earlier record of seed 813 had the same key requests (10 `idle_traffic`). Its 3 `deadline` violations waited for an offline linker, as on cee197a.

Cascades ran for 35 s. The full-length seed 9108 left no record: a device closed a connection, possibly because the 7 GB recorder exceeded the authentication timeout.

**Not checked:** the README's unchecked promises, including scale, cryptography, malicious parties, upgrades and the web interface; power loss.
