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
Digits and ideographs also count by themselves, twice. Without that, the house number "48" took 1.5 s. A term of one letter passes every filter, and one of two letters over a quarter.

The index only selects. Each result is checked against the text that its message shows now, so no edit, retraction or mark has to update the index in order to be correct.
An idle device extends the index by one block at a time. The newest 8,192 or more feed entries have none, so a small store has no index and a catch-up writes none.

A search runs on the writer in steps of bounded size, between which deliveries continue. A page ends after 900 ms with a cursor, and `is_complete` is then false.
It is also false while events are held or damaged.

## What the files reveal

The filters are in `device.db`, and are not keyed, because the same file has the group keys. Whoever reads that file can decrypt the messages anyway.
They matter only once the ciphertext is gone, since a filter confirms a guessed word. So deleting or erasing a message also deletes its filter.
