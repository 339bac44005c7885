# A linked device never gets a saved message, although a listed relay survives

No row, rank 2. Status: open, not attempted. Found by an independent tester (a model) of the operator's tools.

**How it showed.** On six relays, a user linked ten offline devices and sent a message. The sender and five relay disks were lost. Five devices stayed unlinked.

**Cause.** The notice of a link is stored only on the homes of the new device's inbox. Invitations are also saved on the holders of their group, but a link belongs to no
group, and this group was created after it.

**Test.** `operator/surviving_listed_relay_lacks_the_device_links` may pass or fail, because the placement is random.
