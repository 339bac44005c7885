# Testing the group rules

## Problem

The scenario tests and the reference model passed on their first run, which says little until they are shown to be able to
fail. The parsers behind the cipher are also out of reach of ordinary fuzzing, because mutated ciphertext never decrypts.

## Mutation testing

`cargo mutants` made 403 changes to `src/group`, `src/membership` and the user log of `hoska-group`, with the test vectors
excluded so that they could not catch a change by accident. Of the 333 that compiled, 305 failed a test, 4 timed out, and 24
survived.

No survivor changed who is a member, what is void or who gets a key.

| Survivors | Change | Action |
|---|---|---|
| 7 | The limits on members and log entries | New tests |
| 6 | A live author's key behind a removed author's event; the parent's key among more than 1,024 heads; a request from an outsider; the rotation threshold; `get_epoch` | New assertions |
| 6 | The size of the view cache, a shortcut that only saves work, and the order or cycle length of responders | None: any value is correct |
| 5 | Boundaries of the audit size, the name length and the head count; auditing every key | None |

The run was not repeated after those additions.

## Fuzzing

The targets for bodies sign and encrypt their input with a second implementation of sealing, and apply it to the group of the
test vectors. Five minutes of libFuzzer on each of the eight targets, 153 million executions in all, found nothing. The slowest
target, `message`, ran 2.5 million.

Eight more targets followed. Frames are decoded by derived code, so decoding alone tests little. The four targets for
connections therefore replay a recorded session into a new relay or device, with one frame replaced. That reaches the handlers,
at only 70 to 330 inputs a second. Four minutes on one core each found nothing.

| Target | Executions |
|---|---|
| `device_to_relay`, `relay_to_relay` | 80,258 and 49,151 |
| `relay_to_device`, `lan` | 33,568 and 34,948 |
| `relay_log` | 65,149 |
| `tls_key`, `roster`, `export` | 424,209, 249,271 and 11.1 million |

The last four targets ran for five minutes each: `argument` 8.7 million executions, `cursor` 3.8 million, `relay_file` 1.8 million
and `relay_index` 19,364. I had left out the index because only its own process writes it, and that target failed within its first
100 inputs. A malformed row stopped the relay with a message that announced a rebuild, but only an error of the database caused
one, so the relay would have stopped after every start. The counts are from after that fix, which also bounds the numbers in a
row, and found nothing more.

Not fuzzed: the rows of a device's store and HTTP headers, which libraries decode, and the splitting of an import into lines. A
history request is reached only if a mutation of a session produces one.

## The specification

A throwaway Python script that used only the formulas of `docs/protocol.md`, with the `cryptography` and `blake3` packages,
reproduced the IDs, commitments and a wrap of the events in `vectors.json`, decrypted them and verified their signatures.
