# A recovered device raises every old alarm

Row K45, rank 3. Status: open and not attempted, because no safe fix exists.

It was known from [the client trial](../client-trial.md). A dismissal is local state that only a link copies, from a device that the user holds at that time.

Dismissals could be written to the recovery inbox. But a recovery follows the loss of a device, which is still live then, and two histories give the new device the same events: the user dismissed the alarm before the loss, or
whoever has the device dismissed it afterwards. Honoring the dismissal would hide an urgent message that the user has never seen. Raising the alarm loses nothing, and `hoska urgent --dismiss` clears it.

Neither a surviving sibling nor the user's own reply closes that gap: the new device cannot tell which sibling is the lost one, and its holder can reply too. No prototype was built.

The expected failure is `operator/recovered_device_raises_a_dismissed_alarm`.
