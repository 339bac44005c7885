# The device on Windows

Of the two native platforms, Windows differs only in its system calls. The clocks, the thread pool, the VFS that keeps a failed sync, and
`VerifiedFile` would have been copies in a second crate, so `hoska-unix` became `hoska-native`, with `unix.rs` and `windows/`.

| Need | Unix | Windows | Why not the obvious call |
|---|---|---|---|
| Lock `api.json` and temporary files | `flock` | `LockFileEx` on the byte at 2^62 | The standard library locks the whole file, and Windows then refuses reads by other processes. |
| Lock a directory | `flock` | An unshared `directory.lock` that is deleted on close | A directory cannot be locked. |
| Sync a directory | `fsync` | `FlushFileBuffers` on a handle with `FILE_ADD_SUBDIRECTORY` | It needs a right to write, and users lack `GENERIC_WRITE` in the root of a drive. |
| Private files | Mode 0600 | A protected access control list with the user's SID and the system | The default owner of an elevated process is the group of administrators. SQLite's WAL would inherit from the directory, so the VFS creates it first. |
| Detect a copy | Time of birth, or inode | File index | Copying tools preserve the creation time. |
| Back up an open store | Read the file | The same, with zeros for SQLite's 512 lock bytes at 1 GiB | Locks are mandatory. |
| Detect a suspension | Both clocks | Unchanged | It takes the greater change of the two, so it does not matter whether the monotonic one counts sleep. |

## What Wine shows, and what it does not

`.ci/check-platforms` runs `hoska.exe` under Wine 8.0 against Linux relays: messages, files, export, backup and restore, a second process on one store,
five kills during sends, a copied store, and a removal while the process is stopped.

Wine maps an access control list to a mode, and gives the group the user's rights, so the test asserts only that others have none.
The backup of a store above 1 GiB has never run. Nothing has run on NTFS, or through a power loss or a real sleep.
The timers of Windows have steps of 16 ms by default, and their effect on latency is unmeasured.

macOS is type-checked with Zig as its C compiler. Zig 0.15 crashes while linking, so no binary exists.
