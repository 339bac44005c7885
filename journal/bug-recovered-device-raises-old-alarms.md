# A recovered device raises every old alarm

Row K45, rank 3. Status: not reached.

It was known from [the client trial](client-trial.md). A dismissal is local state that only a link copies, so a recovered device has the same events whether or not its user
dismissed an urgent message. Raising the alarm is the safe answer. A fix needs dismissals and device names as events in the recovery inbox.

The expected failure is `operator/recovered_device_raises_a_dismissed_alarm`.
