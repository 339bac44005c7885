# An independent trial of deployment and phones

A tester (a model) that had not written the code used corrections, search, enrollment, off-boarding, the locked store, the redo log, WebSockets
and the app on real processes, on loopback. It found no disclosure. Most trials ran once, on release builds between 71aa0809 and 4c7d97e7 and on their authors'
unmerged builds. The machine had 32 cores and a load of 75 to 250, so the times are not benchmarks. Only the scripts of the finds were kept.

## Finds

The scripts are in `tests/reproductions/clients/`.

| Script | Result |
|---|---|
| `queued_edit_replaces_a_later_edit` | An edit from a dead zone replaced a later one from the same user, also in the red bar. |
| `erased_message_vanishes_when_its_retraction_is_void` | An erased message had no row after its retraction stopped counting. |
| `approval_of_an_earlier_link_is_lost` | A person who opened two links was a member, but never got a credential. |
| `offline_join_keeps_a_revoked_credential` | The documented return after a coordinator's revocation failed on a stopped or offline device. |

The second is open, and the [threat model](../docs/threat-model.md#known-limits) lists it. The other scripts pass with the fixes ed636f73 and 03afe0f1.

| Smaller find, without a script | Outcome |
|---|---|
| An enrolled volunteer could not use the recovery key without the operator's network file. | `init --enroll LINK --recover` was added. A device that had been revoked before that recovery read nothing new. |
| If all relays lose a request or an answer, the applicant stays `pending`. | Reported |
| An applicant is shown as `approved` although its addition has failed or was skipped. | The guide for coordinators says so. |
| `network offboard` refused the short ID that `group show` prints, and accepted a device's ID. | Reported |
| A query with an Arabic semicolon, a hyphen or `#` missed text without it. | Changed in ed636f73, and not retried. "مسئول" also missed "مسؤول", and a phone number missed one with separators. |
| A readmitted member keeps the text from before an edit during its absence, and its log does not say that messages are missing. | Not changed |
| An `HTTPS_PROXY` with a backslash in the user name, or with surrounding spaces, is ignored without a warning. | Not changed |

## What held

| Subject | Trials |
|---|---|
| Corrections | A joiner and a removed member searched, listed and exported after edits and retractions. A void retraction restored the text, the file and the urgent mark. Queued and concurrent replies to an erased parent were applied after all relays were wiped. Edits converged after a restore from a backup. |
| Search, read marks, the log | 40,000 messages on three devices, with edits and retractions in the indexed part; 21 of 26 pairs of spellings, with Arabic, Persian and Bengali; marks for 30,000 messages on a stopped and a new sibling; markup and formulas in HTML and CSV |
| Announcements | Receipts with a failed, a cancelled and an edited message |
| Enrollment | 15 mangled links; a limit of 12 with 16 applicants, 40 kills and relay outages; expiry with a slow clock; links of a copied, restored or revoked device; a request from a device that was then revoked; a chain of eight further devices |
| Off-boarding | An offline admin's queued message, addition and new group. The leaver imported that admin's export and read none of them. It could not return through an automatic link. |
| Locked store | No name, draft, file name or group ID in its files after kills, during a backup, or after locking a killed store of version 8. 30 kills around a conversion kept 3,000 drafts. `variants` rejected only passphrase files with other characters. |
| Redo log | 25 rounds of kills, with copies and appended garbage; killed stores of da765739. 30 rounds of simulated power cuts each on plain and locked stores lost none of 3,210 accepted messages. A preloaded library copied each file at its fsync, and a cut restored that copy or mixed it by sectors. It did not model directories, and only 15 files had unsynced bytes. |
| Wrap checks | 20 removals from a group of 40, with a kill of the sender up to 20 ms after each send |
| Relays | 36 kills, pauses and wipes of 3, 5 and 6 relays under 79,899 messages: all 12 devices had the same list. After two restarts, 16 devices returned to their relays within a minute, and the slowest send reached all in 0.15 s. |
| WebSockets | A relay's own HTTPS behind a CONNECT proxy that answers 407, answers as a portal, hangs, or cuts every connection after 2 s |
| The app | In Chromium, by the guide for volunteers: a truncated link, joining offline, two kills, a second link, an offline edit, and the red bar and search results during a retraction |

## Not tried

Firefox, Windows, Web Push, nginx, voice notes, the bindings, the app's passphrase, updates and quota, and the coordinator's pages in a browser. No relay was overloaded,
no large group's key had a bad wrap, no disk was full, and no client was modified.
