# The event format

The format is the hardest part to change, so it was settled before any other code. The budget was 220 bytes on the link
per message beyond its text and parent.

## Where dependencies go

| Option | Result |
|---|---|
| Header names key, group and grant; the ciphertext may name more | The grant identifies the author to relays. Three IDs cost 96 B unless the connection abbreviates each. The gate needs a second stage after decryption. |
| Everything inside the ciphertext | Relays cannot keep storage closed under dependencies: a message can be on relays A and B and its key on B and C, and A then survives with nothing readable. |
| **Header names the key and the parent, and nothing else exists** | Chosen. A key event depends on the group and on every grant in its view, so those are implied. The feed still lists them, from the key's view. |

A group's ID is the ID of its create event. The create event has its own seal and no content key, so a message has
exactly one dependency of kind `key`. User logs travel inside grants and key events, so no event depends on another
topic, and a relay can check closure with one topic's data.

The header also has the key's depth (`epoch`). Relays could compute it, so it reveals nothing new. It lets a device
file a held event under the right digest before it has the key (see `digests-or-cursors.md`).

## IDs

Measurements made before the project started, with SQLite in WAL mode at 1M rows: 20–21k inserts/s with a unique index
on a random ID, 83–91k with an (author, sequence) index, and 122–228k when the ID starts with four bytes of its key's
ID. The prefix was kept, and turned out to give three more things: paging without a display index, listing an epoch for
reconciliation without a topic index, and one range scan in place of hundreds of lookups (`store-tuning.md`).

The prefix replaces four bytes of the hash instead of extending it, so that an ID has the size of a topic. That leaves
224 bits, or 112 against collisions, which only a member could use, to split a group's view of its own event. Prefixes
can be made to collide with 2^32 work, so every reader of a prefix range checks the topic and epoch of what it finds.

## Cipher

Opening 200 B took 2.4–2.8 µs with XChaCha20-Poly1305 and 0.2 µs with AES-256-GCM. The catch-up target allows 40 µs of
CPU per event, and messages are decrypted again on every read, so the difference matters. A 96-bit GCM nonce is too
short to draw at random on hundreds of devices that can be restored from backups. So the header has a 192-bit nonce, a
keyed BLAKE3 hash of it gives a key for this one event, and AES-256-GCM uses that. Devices without AES instructions were
not measured.

## Wraps

Fetching whole key events first would take 34 minutes on 2G after four hours away from a hot group, so relays send each
device only its own wrap. Two things followed that the starting design did not cover:

- A joiner cannot compute its index in the list, because the view is inside events that it cannot open yet. Each wrap
  therefore has a four-byte hint, derived from the device and the group so that it links nothing across groups.
- A device that has only its own wrap could not export a key event that is useful to anyone else, nor upload it again
  to relays that lost it. Deriving the ephemeral key from the secret solves both: any holder recomputes all wraps, and
  the hash in the header tells whether it got them right.

## Abbreviation

A dictionary of IDs per connection would need per-recipient state and encoding at the edge. Front coding needs neither:
the fields that consecutive messages share come first in the header, and a frame says how many leading bytes to copy
from the previous envelope of that subscription. The edge encodes once for all subscribers. The first fleet runs
measured 189–194 B per message at the reference load, TLS and heartbeats included.

## Choices made before the project started

| Decision | Alternatives | Why |
|---|---|---|
| Shared epoch keys with flat wraps | MLS; a key tree; sender keys | MLS needs one order of commits and loses a concurrent removal. Trees degrade to linear after conflicts. Sender keys cost about 38 MB per removal at 690 devices; flat wraps cost 22 KB. |
| TCP and TLS | QUIC | 990k against 400k frames/s per core at 16 frames per write, and 10.6 against 37 KiB per connection. Not measured under packet loss. |
| SQLite on devices | redb; fjall | 7 MiB resident with 1M rows, against over 200 MiB with their default caches. |
| Rejection propagates through parents | A rejected parent satisfies its replies | Dependencies must be valid. The cost: a malicious member can get a joiner's reply rejected by older members. |
