# A LAN peer is asked for a wrap only once

Row: new, rank 2. Status: fixed.

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** A saved urgent message stayed held for as long as the connection lasted, although the device's only peer showed it.

**Cause.** The peer had the key event without wraps when the device asked. It opened the key seconds later and could have rebuilt them, but a key is requested once per path.

**Fix.** After a peer has reported new events, the device requests its unopened keys again, at most every 3 s. With relays, members answer a key request instead.

**Cost.** A key that nobody can supply is downloaded that often from a busy peer.

**Test.** `tests/reproductions/history/lan_hub_is_asked_for_a_wrap_only_once`.
