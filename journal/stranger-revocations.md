# Keys for the revocations of strangers

## Problem

A device that knows of a revocation by a user outside a group made a new key before every membership event there
([the fault](user-expectations.md#what-the-checks-found-in-the-new-rules)): two keys per grant, three per removal with its cutoff,
and two per revocation. In a fleet every device knows such a revocation for ever. `t8-churn.toml` with 0.3 device changes per second
had 189 key events for 103 required.

The rule protects membership events, not messages. An admin that cannot reach the revocation grants an outdated contact, and the
revoked device then opens every control event up to that admin's key. The new key keeps the sealer's event out of that set.

## Options

| Option | Result |
|---|---|
| Omit the key if the transaction has just made one | Exactly as safe, but it saves only the second key of a revocation. Grants keep two keys and removals three. |
| Omit it while synced | A synced device knows every saved grant, but not one that an offline admin has made. The first event after the revocation would leak where nothing did. |
| Omit it if the user is the only admin | The counterexample is a fork of the only admin. |
| Encrypt a membership event under a key derived from the content key, which joiners never get, and pass that key on in the next key event | Exactly as safe with no further key. It needs a new field in key events, which released devices reject. Not built. |
| **Omit it while synced, if the current keys follow one that this device made after it learned of the revocation** | Chosen |

Whoever has such a key can open this device's earlier key event, so the removal check has already failed, under the old rule too.
The two rules therefore leak in the same histories. They differ in extent: in such a history the device reads the control events
up to the admin's key under both, and now also the membership events directly under that key. Requiring a sync limits that to grants
that are not saved yet. The order of keys and revocations is in memory, so a restart costs one more key per group.

## Results

`t8-churn.toml --set churn.device_changes_per_second=0.3`, one run per figure, with every check clean. "After" includes the
[wait for a delayed key](concurrent-keys.md#comparing-before-rotating), but no key is delayed here.

| Seed | Required | Before | After | Bytes per message, before and after |
|---|---|---|---|---|
| 1 | 103 | 189 (1.83 x) | 121 (1.17 x) | 601, 532 |
| 2 | 152 | 281 (1.85 x) | 188 (1.24 x) | 768, 680 |
| 3 | 126.9 | 203 (1.60 x) | 148 (1.17 x) | 673, 620 |

Seed 1 had 122 and 127 keys in two later runs, with [merging keys](merging-keys.md).

The first membership event of an admin device in a group after each new revocation still costs a key. Where strangers' revocations
are more frequent than an admin's changes, a grant or removal costs two keys, and T8 is missed. Only the fourth option removes that.
