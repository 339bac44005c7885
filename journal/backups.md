# Encrypted backups

## Problem

A backup of 0.1.0 was the plain `device.db`, with the device's keys. Whoever found the stick read all past messages, and
all future ones until a revocation. `hoska backup` must need no input, and a device has only the public half of the
recovery key, which is an Ed25519 key.

## Options

| Option | Result |
|---|---|
| A new encryption key in the user log | Existing users would have to type the recovery key once before their first backup |
| age with an `ssh-ed25519` recipient | The standard form of this conversion, but the crate's `ssh` feature also links RSA, bcrypt and three more ciphers |
| Our own chunked AES-GCM | No new dependency, but a format that we would have to design, review and keep |
| SQLCipher | Symmetric only, and a second build of SQLite |
| **age with an X25519 recipient from the Ed25519 key** | Chosen. The conversion is one call of `curve25519-dalek` and one SHA-512, as in libsodium. |

age authenticates each 64 KiB and marks the last chunk, so damage and truncation need no code of ours. Its cost is 74
more crates, mostly for translations and for recipient types that we do not use. The crate deprecates X25519 recipients
in favor of post-quantum ones. That needs a new key, and the messages in the backup are wrapped with X25519 anyway.

A passphrase uses scrypt with N = 2^17 (128 MiB). age's default takes one second on the encrypting machine, so a
laptop's backup could need more memory than a phone has.

## Restoring

0.1.0 opened the backup in place. That wrote to the drive, failed on a read-only one, and would now have migrated the
backup. A restore copies into `partial-store` in the new data directory, opens that, and renames it. An unencrypted
backup gets `PRAGMA integrity_check`, and each settled event is hashed again. A changed bit in its keys or in held
events is not detected, because nothing authenticates them.

`init` uses the same staging, and renames only after it has written the recovery key. Our first idea was to delete the
store after a failed write, which leaves it behind if the process is killed while it waits on a pipe. A closed standard
output needs a constructor: Rust's runtime reopens it as `/dev/null` before `main`, and `>/dev/null` must keep working.

## Limit

The recovery key's public half is in every contact, so anyone can make a file that decrypts. A backup proves that it is
undamaged, but not who wrote it.
