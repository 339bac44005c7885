# Reproductions allocated one port twice

A defect of the tests. Status: fixed.

In one CI run, a new network of three relays was not ready within 30 s, and an independent tester (a model) had seen that once too. The first
suspect was the confirmation of the first directory. Of 800 further starts, one hung, and its log showed two relays with the same metrics port:
`allocate_port` drew at random, and nothing listened yet. The failed CI run kept no relay logs, so its cause is inferred from that one.

The function now draws without replacement, and exists once.
