# An independent trial of the clients

## Problem

Fifteen kinds of client faults had been fixed, and only their authors had tried the fixes. A tester who wrote none of
them ran each reported example and further inputs against real processes and three local relays. The browser was
Chromium at 1280×800 and 390×800. The reported browser examples ran as the existing browser tests; the further inputs
were scripted separately, and their screenshots were inspected.

## What was tried

| Kind | Further inputs | Result |
|---|---|---|
| Urgent marks | Kill and restart; an urgent file, location and long Arabic text; removal afterwards; a new device; closed and full standard output | Four faults, below |
| Read state | 97 of 180 and a kill; a reply; a jump to an urgent message; full and closed standard output | `read --mark-read >&-` marked what it had not printed. Fixed. |
| Input | Reload while typing; two tabs; 35 dropped files, one empty and two with one name; Back with a form open; 90,000 bytes of text | Passed. A form's text now also survives a reload. |
| Queued sends | Cancel twice; Edit over typed text; removal while queued, then saving the file | Passed |
| Rosters | 14 more files: UTF-16, Windows-1252, Bengali and Spanish headers, `sep=;`, a quoted line break, two contacts in a cell or a row, a workbook | Nobody was left out silently. Windows-1252 labels show U+FFFD. |
| Removable media | 15 variants of an export, three damaged backups, an export of 0.1.0, exFAT through FUSE, also full | Passed |
| Carrying | A carrier outside the group, a second carrier, a member | Passed. The upload was reported within 8 s. |
| Photos | 21 files from ImageMagick and FFmpeg, checked with ExifTool | Nine leaked, below |
| `init` | Full, closed, read-only and broken-pipe output, also with `--json` | Passed |
| Typed text | 20 contacts, 31 coordinates, 11 messages, quoted names, ports | Quoted names and non-ASCII digits in ports were refused. Fixed. A contact with a word attached to it is refused. |
| Networks | A name with only an IPv6 address, a name whose IPv6 or IPv4 address drops packets, a literal | Saved in 0.07 to 0.67 s |
| Full device | A backlog, restarts, deletion, backup; a queued file | One fault, below |
| Status | A revoked device, stopped relays, two users who start a conversation at once | `cluster status` had "os error 111". Fixed. |
| Limits | 32 requests under 256 MiB and 256 descriptors; 600 idle connections | The device survived all. The slowest took 2.0 s. |
| Libraries | A failure at each fsync of `init`, `send`, `export` and `backup`; a relay without descriptors | A failed sync of the WAL's directory was ignored. Fixed. |

## Photos and videos

A GIF, JPEG 2000, AVI, Matroska, WebM, M4A, two MP4 files with camera brands and a drone's subtitle track kept their
metadata, because an unknown format was sent unchanged. Now every file of MP4 boxes is stripped, and known photo and
video formats without a stripper are refused.

Erasing the samples of data tracks would miss dashboard cameras, which write positions between the samples. The stripper
therefore copies only what the video and sound tables reference. QuickTime's uncompressed sound has a nominal sample size
of 1, so its chunks end at the next chunk. No file from a real drone or a real DNG was available: the fixtures come from
FFmpeg and a script. A position inside the compressed stream, and MPEG transport streams, are still not handled.

## A queued file on a full disk

With 8 MiB queued on a disk that then filled, an urgent message stayed queued for ever, `group leave` had no effect, and
the status showed no error.

| Option | Result |
|---|---|
| Fail the draft | SQLite rewrites the row with its blob, which needs as much space as is lacking. |
| Let urgent messages and changes overtake it | An addition that overtakes would show the file to the new member. Leaving fails the draft, as above. |
| **Chosen:** the reserve grows by 2.25 times the queued files, up to one batch | A file that could not be sealed is refused when it is sent, and the order stays. |

The cost is that queuing a file needs about four times its size, and one indexed query per measured transaction, which
was not timed.

## Urgent marks

- A new device marked all urgent history. Marking only messages after its link would hide what arrived while the user
  had no working device. The linking device now sends the IDs that it has dismissed. Later dismissals stay on one
  device, and a device made from the recovery key still marks everything. A stolen sibling can clear marks until it is revoked.
- On a phone, the bar showed the end of a long Arabic message, because the left-to-right parent cut the overflow.
- A modal dialog made the bar inert. Each dialog now has a transparent button over it.
- `urgent --dismiss >&-` dismissed messages that nobody saw.

## Two direct groups of one pair

A group's ID is the hash of its first event, so two offline creators cannot agree on one. The web client merges them. The
command line showed half of the conversation, and could not find it by the other user's name. It now finds the group that
the device would choose, and `read` names the other one with its unread count. The API still lists two groups.

## A wrong guess

The first carrier seemed never to upload. The script had waited 4 s, and the upload is reported between 4 and 8 s.
