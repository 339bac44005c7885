# A LAN peer that repeats `Hello` blocks a device

Row N121, rank 2. Status: fixed.

**Found by** an independent tester (a model) of the guards against overload.

**How it showed.** 63 connections that each sent 6 MiB of valid `Hello` frames delayed a message from the relays by up to 18.5 s.

**Cause.** Each frame cost two signature checks on the writer's thread, and was accepted at any time.

**Fix.** A second `Hello` closes the connection, as it does at a relay. A further one then costs its sender a handshake.

**Cost.** None.

**Tests.** `second_hello_closes_the_connection`, `tests/reproductions/guards/repeated_lan_hello_blocks_a_device`.
