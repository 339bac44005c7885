# Files on removable media

## Problem

An export that was cut at a line end, or to 0 bytes, imported without an error. `export`, `backup` and `download` failed
with EPERM on exFAT through FUSE, because `persist_noclobber` needs `RENAME_NOREPLACE` or a hard link.

## Detecting truncation

The contract lets an import have any subset of an export's lines, in any order, and programs read `id` from each line.

| Option | Result |
|---|---|
| A header line and a trailer line | They break those programs and 0.1.0's import, and cannot attribute shuffled lines to concatenated exports |
| A second file with a hash | People copy one file |
| gzip or zip | Not NDJSON, and damage loses everything after it |
| **`export`, `index` and `checksum` on each line, `count` on the last** | Chosen. About 65 bytes a line. 0.1.0 imports it. |

The HTTP export adds these fields only on request, so that one event always has the same line there. An HTTP import of a
subset succeeds and reports a `defect`; the command line exits with 2.

We assumed that the event ID made a checksum unnecessary. It does not cover the wraps of a key event, so a changed bit
there was accepted and cost one member its key. A test now cuts an export at every offset and changes every byte.

An export of 0.1.0 has no such fields. A cut at a line end cannot be detected, and `import` says so.

## Naming the file

The name is claimed with `O_EXCL` and then replaced by `rename`, on every file system. A crash between the two leaves an
empty file, which an import or a restore reports. Before that, the file is synced, dropped from the page cache and read
back. That doubles the I/O on the drive, and finds a counterfeit one while the source is still at hand.

With exfat-fuse on a loop device, export, backup, download, restore and `issue-credential` work. On a full image, export and
backup exit with 7 and leave no file.

## Imports that relays lack

`unsaved_imports` is counted per topic and cleared when sync has compared that topic with two relays. A row per event
would be exact, but comparisons work on digests and never name the events that a relay already has. So the count is an
upper bound: it includes events that their author has uploaded in the meantime.

A carrier keeps its events after the upload, because it may walk on to a village without a connection. They stay `held`,
as the contract says, and `carried` tells clients not to show them as waiting.

## Ignored errors

rusqlite's `query_row` and `execute_batch` stop at a statement's first row, and `PRAGMA journal_mode` commits after it.
We failed each of the 14 `fdatasync` calls of a 4,214-event import in turn, with `strace`:

| | Ignored |
|---|---|
| 0.1.0 | 6: four in the switch of the journal mode, and the two below |
| Now | 2: a directory sync, whose result SQLite discards by design, and the last call, after the import is durable |

The same first-row stop affected the switch to WAL at open, and would have made `incremental_vacuum` free one page.

A relay rebuilt its index after any error at open. It now does so only for errors about the index's contents.
