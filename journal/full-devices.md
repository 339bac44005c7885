# Full devices

## Problem

On a full disk, a device missed urgent messages, `read --mark-read` and `group leave` failed, and nothing freed space.

## The reserve

| Option | Result |
|---|---|
| Refuse ordinary writes below a free size | Does nothing when the camera fills the disk |
| Free pages inside the database | A commit needs space in the WAL, and `api.json` needs a block |
| Delete a reserve file after ENOSPC, and retry | Operations cannot be run twice, and the backlog would then take the space |
| **An allocated file that gives up what each commit needs on a nearly full disk** | Chosen |

Each transaction has a priority, and is checked before its commit if it has added pages. The check counts the pages that
are only in the WAL. Otherwise a 16 MiB file could commit and never be checkpointed, and no deletion could follow. The file
grows by that amount too. An urgent reply needs its parent, so an event that a held event waits for may use the reserve.

Wrong guesses, all found on a 40 MiB ext4 image or a 16 MiB tmpfs:

- We refilled the file up to `f_bavail`. That is 0 while the superuser can still allocate, so the reserve was gone after
  two commands. The refill now asks for the whole size and keeps what it gets.
- The 64 KiB that a start leaves for `api.json` were lost at each command on a disk that kept filling. Closing takes them back.
- The first version emptied the whole file around each commit and each refusal. A kill or another program's write in that
  moment lost all of it, and 4 of 12 test runs failed. It now frees only the size of the dirty pages, and 16 of 16 pass.
- After a large import the store has a rollback journal, which is written before the commit. A full store leaves that mode.
- An import whose only new event was urgent reported a full disk, because of its duplicates.

## Cost

Three alternating runs on a machine with a load of 45 on 32 cores, so only large differences count:

| | Without the check and `auto_vacuum` | With both |
|---|---|---|
| Catch-up of 100,000 messages, events/s | 50,200; 53,700; 43,200 | 56,400; 70,600; 48,800 |
| CPU seconds of a live run, each commit measured | 10.1; 11.1; 10.7 | 14.0; 14.6; 11.3 |

Live messages that go to the redo log are therefore measured once per 64 KiB. After that, a delivery took 727, 721
and 602 µs of CPU, against 683, 772 and 725 µs without the check.

## Deleting

Removing rows would break the append-only feed, let a replay apply an event twice, and make every comparison download
the events again. A deleted event therefore keeps its ID, its header and its feed entry, about 200 bytes, and no table
lists it. Control events stay, because a readmission needs them. Held events that are only carried become `expired`.

`VACUUM` needs twice the store's size, which a full disk lacks. New stores use `auto_vacuum = INCREMENTAL`, and shrink in
steps whose WAL fits the reserve. A store of version 1 is rewritten once, when it is opened with room for two copies.
Until then it reuses freed pages but does not shrink. Rows are deleted and inserted again, because SQLite does not merge
pages after an update.

## Limits

- A program that writes during a commit can take what was freed for it, typically 100 to 200 KiB of the reserve.
- A full device [repeats a refused backlog](bugs/full-device-repeats-refused-downloads.md) while it has something to upload by a round of that group.
- The free size ignores per-user quotas. A file system without `fallocate`, such as exFAT through FUSE, has no reserve
  against other programs.
- The reserve has the space for sealing queued files (see `client-trial.md`), but not for megabytes of queued text.
