# Where the time goes

## The question for many machines

The fleet last ran before replica sets, quorums and the round before a seal. One machine cannot show how those behave with
110,000 devices and dozens of relays: which stage of a message takes the time, what grows with the number of relays, and what a
silent relay and a lost zone cost at that size. A pilot with a tenth of the devices checks the sizing first.

The pilot saturated its device machines at the density of the last full run. The full run therefore has as many cores as are
available, and half of the message rate except for 20 s. It asks what the stages cost below saturation, and what saturates first at the full rate.
