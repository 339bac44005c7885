# A damaged store passed through `backup` and `restore`

Row N36, rank 1, with N48, K14 and K15. Status: fixed.

Found by independent testers (models) of the operator's tools and of the libraries; K14 and K15 were known.

`backup` copied the file's bytes, and `restore` trusted age's authentication, which says nothing about what was encrypted. Both now
run SQLite's `integrity_check` and compare every settled and held event with its ID.

The check must not run on the writer thread, where it would stop deliveries for as long as it reads the store. A second connection
with `immutable=1` reads the snapshot instead. Closing a descriptor of the database releases the process's POSIX locks, but SQLite's
own VFS defers that close while another connection holds a lock; opening the file directly would not have been safe.

| Also | Fix |
|---|---|
| N48: age parses a header in quadratic time | A header must end within 16 KiB |
| K15: anyone with a contact can encrypt a store to the recovery key | The store's verified log must be of the key's user. A forger's device is not in that log, so it is not live. |
| K14: a passphrase backup after a reset or recovery has the recovery key | It is refused until the sync that erases the key. A backup to the recovery key is allowed, because only that key opens it, and a user without relays must be able to make one. |

Two regressions followed. One damaged event failed every backup, because nothing requested it
(`operator/backup_never_fetches_a_damaged_event`); the check now requests up to 1,024 of them, so a later backup succeeds. An event that
nobody else has still fails every backup. And `restore` gave the wrong error if opening the store found the damage before the check did.

Cost: a backup and a restore each read the store twice more.

Tests: `backups::*` in the runtime tests.
