# Searching messages

## Problem

The store holds ciphertext. A search must answer within a second at 1,000,000 messages, also in a browser, which has one thread and decrypts 47 MB/s.
It must never find deleted, retracted or replaced text, block the writer, or slow a catch-up.

## Options

| Option | Verdict |
|---|---|
| Decrypt everything, in parallel | No new state, but it reads the whole store for each query. A browser would need over 5 s for the decryption alone. It stays for the newest messages. |
| SQLite's FTS5 | It stores the words in the clear, and keeps deleted ones until a merge. Its word tokenizer misses Arabic words behind a prefix such as "و" or "ب". Not measured. |
| One Bloom filter for a block of messages | A thousand messages have nearly every common trigram, so most blocks pass. Not measured. |
| One Bloom filter for each message | Chosen. A query tests them all, and decrypts those that pass. One message's filter can be deleted. |

A filter has the pairs and triples of adjacent characters in the folded text, at 3 bits each. So any part of a word is found, in any script, without a tokenizer.
Digits and ideographs also count by themselves, twice. Without that, the house number "48" took 1.5 s. It now takes 0.16 to 0.26 s (dev profile, load 190). A term of one letter passes every filter, and one of two letters over a quarter.

The index only selects. Each result is checked against the text that its message shows now, so no edit, retraction or mark has to update the index in order to be correct.
An idle device extends the index by one block at a time. The newest 8,192 or more feed entries have none, so a small store has no index and a catch-up writes none.

A search runs on the writer in steps of bounded size, between which deliveries continue. A page ends after 900 ms with a cursor, and `is_complete` is then false.
It is also false while events are held or damaged.

## Measurements

1,000,000 generated messages of 4 to 20 words (60% Latin, 20% each Arabic and Bengali) in 20 groups. A release build without LTO, through HTTP, on 32 shared cores at a load average of 120 to 140.
This was before digits counted by themselves. Each query ran 5 times.

| | Result |
|---|---|
| The parallel scan, for a word with one hit | 5.4 s, in 6 pages |
| The index, for a word with one hit or none, in each script | 89 to 117 ms |
| A term of one letter that no message has | 4.7 to 5.4 s |
| Building the index | 5.1 s of CPU, and 40 MB in a store of 550 MiB |
| A send during continuous searches: median, maximum of 200 | 8.8 ms, 22 ms (idle: 5.9 ms, 81 ms) |
| `hoska import` of the messages, user CPU seconds, alternately at a load of about 100 | Before: 33.6, 32.9, 33.8. After: 32.1, 33.2, 35.1. |

## What the files reveal

The filters are in `device.db`, and are not keyed, because the same file has the group keys. Whoever reads that file can decrypt the messages anyway.
They matter only once the ciphertext is gone, since a filter confirms a guessed word. So deleting or erasing a message also deletes its filter.
