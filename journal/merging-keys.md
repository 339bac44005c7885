# A key after concurrent admissions

## Problem

A stale admin adds Carol while a saved branch adds Dave and then removes Mallory. The removal is under a key that has no wrap for
Carol, so she holds it, and seals for Mallory until some member sends a message or answers her key request. The stale admin had
synced and applied the removal long before, but a device rotated only for a message of its own. A phone that links a laptop does the same.

## Options

| Option | Result |
|---|---|
| A device that holds an unreadable control event seals nothing | Anyone with the group ID can publish such an event, and would block the group |
| Every synced device rotates when no key has the current state | One key per device after a heal, and after every leave |
| **The author of a branch's last key rotates, if that branch has a live device that another lacks, and the other has a change** | Chosen |

The next sender needed that key anyway, so the cost is at most one key per branch beyond the first. The new key follows all branches
and has every live device, so the condition ends with it.

## A stale device that leaves

A leave under a key that the leaver has just made has the same fault, and its author can no longer rotate. Sending that control key to the
missed devices fails too: a device that has left stops reading the group, so it may never see their grants. Such a leave therefore waits for
a sync or an export, like an admin's, and is then under a key that reaches every saved member. Nobody else could have seen it earlier. A leave
under another user's key stays immediate, because that key's author merges.

## What remains

The joiner is unaware between the upload of its admission and that key, which takes the admin one sync. If the admin disconnects in between,
or another device has made the branch's last key and is offline, the joiner depends on its key request as before. The same holds for a
leave that is exported or has the recovery key, which cannot wait.
