# New members never find a saved message if all three homes of their inbox are lost

A new find, rank 1. Status: not reached.

Found by an independent tester (a model) of recorded histories: `history/surviving_listed_relay_lacks_the_invitations`. The sender and four of five relay disks
were lost before 16 new members had connected. A relay that the operation listed survived with the message, and 5 to 8 members never learned of the group.

**Cause.** An invitation is saved on two homes of its recipient's inbox, which need not be the relays of the message. With more than three relays, the promise
therefore holds for each event and its own two relays, and not for a message together with its invitations.

A fix is possible, but each candidate changes the placement or the membership protocol, and none was implemented:

| Candidate | What it needs |
|---|---|
| Intersect the invitations' receipts too | It cannot work: two sets of three homes among five relays can share only one relay. |
| Keep invitations on the group's homes too | Relays that keep events of foreign topics for good, and copy them to homes with new disks |
| Members repeat a lost invitation | A way to tell that a member never joined, and any one member that did |
