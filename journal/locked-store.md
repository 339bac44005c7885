# A store that is locked with a passphrase

## The problem

`strings device.db` showed a lost laptop's names and drafts, and the same file had the device's keys and its relay credential.

## Where to encrypt

| Option | For | Against |
|---|---|---|
| Selected columns | No unsafe code | Over 100 tables, and each new one could leak. Indexes and the search filters stay readable. |
| SQLCipher, through rusqlite's feature | The best known; authenticates pages | It replaces SQLite for every user, also those without a lock. It needs OpenSSL, which the browser build lacks, and does not see the redo log, which is a plain file. |
| SQLite3 Multiple Ciphers | A VFS, and available in the browser | No native Rust binding in the registries that we can reach |
| **A VFS over the platform's own, with RustCrypto's `aes` and `xts-mode`, and `age` for the key** | It covers whatever is written, on every platform. An unlocked store never meets it. | 200 lines of unsafe code, and no authentication |

The aim is that the files alone reveal nothing, which is what disk encryption promises, and XTS is its standard mode. None of the others was built or timed.

## Crash safety

XTS keeps lengths, and encrypts each 16 bytes by themselves. A WAL frame or redo record ends inside such a block, so the next write reads that block,
and writes it whole. A block never spans two sectors, so a torn write leaves its old or its new contents, and the earlier bytes are the same in both. Syncs,
locks and their errors pass through unchanged. A wide-block mode such as Adiantum would hide more between two copies, but would rewrite up to 4 KiB of committed frames.

A block of zeros decrypts to zeros, because that is what a hole or a lost write reads as, and SQLite relies on it.

A store is locked exactly if `store-key.age` exists. A conversion writes and syncs a whole copy first, so creating or removing that file is its commit, and the next
opening repeats the rest. The copy has a new inode, which would have made the store count as restored, fail its drafts and revoke its links. So the conversion clears the recorded inode first.

## Cost

Three alternating runs of a release build without LTO, on 32 cores at a load of 116 to 205. A store without a lock does not use the VFS.

| | Without a lock | Locked |
|---|---|---|
| Catch-up of 100,000 messages | 2.9 to 3.6 s; 3.4 to 3.7 s of CPU | 3.9 to 4.3 s; 4.5 to 4.7 s of CPU |
| CPU for one live delivery | 1,014 to 1,081 µs | 1,080 to 1,120 µs |
| Opening | 0.05 to 0.11 s | 0.56 to 0.71 s, for scrypt with 128 MiB |
| Locking a store of 55 MiB | | 2.0 to 2.3 s |

`xts-mode` encrypts one block per call, which probably explains the catch-up. That was not profiled.
