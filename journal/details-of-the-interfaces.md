# Details of the interfaces

Mechanisms and corner cases of the clients, for contributors. The manual has what users need: [API](../docs/api.md), [command line](../docs/cli.md),
[web client](../docs/web.md), [input](../docs/input.md) and [embedding](../docs/embedding.md).

## Developing the web client

The files in `crates/hoska/web/public` are ES modules with JSDoc types. There is no build step: `cargo build` embeds them.

| Directory of `public/js` | Contents |
|---|---|
| `state/` | What the device has, kept current from the feed. No DOM. |
| `views/` | The list, the timeline and the composer |
| `dialogs/` | One module per dialog |

`.ci/check-web` runs TypeScript, ESLint and Prettier, then tests the client against real relays and devices: in headless
Chromium at laptop and phone sizes, and in Firefox at the laptop size. Chromium also scans through a fake camera and
discards a tab. It needs Node.js 20.19 or later; `cargo test` needs neither Node.js nor a browser.

```sh
cd crates/hoska/web                      # after `cargo build`, which embeds the client
HOSKA_BROWSER=firefox npm test           # or chromium (the default), or the path of either
HOSKA_TEST_TIMEOUT_MS=5000 node --test tests/composer.test.js
node tests/screenshots.js DIRECTORY      # both sizes, including the picture above
```

`playwright-core` is pinned to 1.64.1. Later versions send a WebDriver BiDi command that Firefox 153 lacks.

| Threat | Defense |
|---|---|
| Markup in a name or message | The client builds DOM nodes and never parses markup. ESLint forbids the sinks, and Trusted Types make them throw. |
| An outside request that leaks data | `Content-Security-Policy` allows only the device's origin. URLs in messages are not links, and a location is a `geo:` link. |
| An attachment that runs as a page of the device's origin | The API serves it as a sandboxed download. In the page, only JPEG, PNG, GIF, WebP and common sound formats keep their media type. |
| The token in logs, `Referer` or the browser's history | A link has a single-use code in its fragment. The page exchanges it for the token, which stays in the tab's session storage. A program may open `/#token=TOKEN` instead, which the history keeps. |
| Another page that calls or frames the client | The API's [access checks](../docs/api.md#access), and `frame-ancestors 'none'` |

Input that the device has not confirmed is in the browser's local storage, encrypted with a key that needs the token.
The browser stores no other messages. Its session storage has the token, the ID of the first message on the screen, and the
group name, contacts or coordinates in an open form.

- The client holds about 300 messages around the viewport. If a direct conversation has several groups, it holds all messages from there to the newest.
- The page reports that Hoska is not responding after 6 s without an answer.
- A message is read once it has been on the screen with no dialog open. A late arrival takes its position in the shared order, and sending does not scroll.
- Unsent messages are never joined. If two windows change one, both versions stay.
- A photo is reduced to a JPEG only if that is smaller, and it is no GIF or animation.
- A roster replaces the one with the same file name.
- Checkboxes, and buttons in lists and confirmations, ignore the pointer for 0.5 s after a row's action or a change of
  dialog, so a double click acts once.
- A dialog cannot be closed while its request runs, because the device cannot take the request back.

## HTTP server

- `api.json` has mode 0600. The token has 256 bits, and is compared in constant time. The check of `Host` stops DNS rebinding, and no CORS headers are sent.
- At most 256 connections without the token are open, or a quarter of the limit on file descriptors if that is less. A new one closes the oldest.
- Bodies above 256 KiB share 64 MiB of memory. A page of the feed with `messages=true` ends after 4 MiB of text.
- A file is always served as `application/octet-stream`, with `Content-Disposition: attachment` and a sandboxing `Content-Security-Policy`. Its download resumes after a restart.
- Commands refuse a running device whose `version` in `api.json` is not their own.

## Queued membership changes

Creating a group waits up to 5 s for a lookup of revoked devices. Linking a device waits as long for one that refuses a request that another user has used, and `init --recover` for earlier resets, so that a slow clock does not matter.
A second `successor` replaces that of a queued leave, and a refused leave neither promotes nor closes. Another rename replaces a queued one, and the current name cancels it.

An addition, promotion or readmission waits for a catch-up of the group, and except for a promotion for a [lookup](../crates/hoska-core/README.md#revocation-lookups).
The call waits up to 5 s for each; after that, or offline, the change is queued until a sync or an export. Only an offline device that has never
used a relay seals it at once. An addition fails if the catch-up shows a removal or leave of its user that was unknown at the call, or when its
roster was parsed; repeat it to readmit that user. While one of these or a rename is queued, its caller cannot
demote itself or close the group. An addition or a leave also waits for the
group's earlier drafts, so that a new member cannot read them. An admin's leave without
`recovery_key` also waits for a sync or an export, which shows whether an admin remains. So does any leave without it that
needs a key of the user's own, as after a link, because newer members could not open that key.

A connected device waits up to 5 s for the decision about an exclusion before it responds, and for a revocation also before it starts.
Demoting a user who is no admin on this device fails unless the device has caught up, because it may lack the promotion.

Removing a user whose addition is queued, or demoting one whose promotion is, changes the queue at once. The device repeats it after its next
sync, because another admin may have made the same grant. The caller cannot demote itself until then. Such a removal, and one from all groups,
also ends each addition of that user that another of the caller's devices has made without having received the removal, even a later one. A queued addition fails, and a sealed one or a creation gets a removal when that device syncs.

Adding a dropped user is refused
if that would not give it the missed messages: readmit it, or remove it first. After a void removal or leave that may be genuine,
it is added without them.

The blocker `unsynced` means no confirmation in the last 9 s. During `reverted_exclusion`, additions and renames are refused.
A conversation cannot be deleted while only a member in `blocked_by` has reported the removal and the user has not left.

In the status, `pending` is nonzero exactly while the gate has events to release, and `unsaved` counts drafts and own
events, including control events and invitations, that two relays have not acknowledged. A revocation or reset
also counts until the device has found all of its user's groups. An exclusion counts until its group is synced, because newer members may need a further key to open it.

## Messages and compositions

- Both copies of a duplicate are `after_removal` only if a removal marks both. Messages with different contents are never merged.
- A new device has no urgent marks for the messages that its linking device had dismissed. A message of an unknown content type is never unread.
- A composition's send puts the text and the urgency in its first message. If that was cancelled, its `idempotency_key` is refused while the other messages exist.
- A file that is attached during a send stays, and the stored `excluded_user_ids` with it.
- A user who is added during an edit joins `excluded_user_ids`. A `PUT` takes that user out only if it has `expected_version`, or if the body of an earlier one listed the user.

## Exports, copies and the reserve

An export first seals queued drafts, after a sync if relays are reachable. Held events are in every export. With `checksums`, each line also has `export`, `index` and `checksum`,
the last has the line `count`, and the first has `network`, which identifies the operator. Such an export without events is one line that has no `id`.

An import accepts CRLF, blank lines and byte order marks. It commits a few thousand events at a time, and the cascade may continue after it returns. It reports the first 20 invalid lines.
An export of version 0.1.0 has no checksums, so the command and `Import.finish` fail without `--allow-unverified` or `allow_unverified`. `import_events` checks only that lines are not from another network.

An export, backup or download appears under its name once it is synced to the drive and read back, also on FAT and exFAT. `backup` refuses a damaged store, and writes `device.db.age`.
`restore` creates nothing from a damaged backup or from another user's, and also takes a copied data directory.

A store cannot tell a restart from a snapshot or disk image of its whole directory. It recognizes a copy that only earlier releases have opened by its file's time of birth, which needs Linux
and an earlier send. Otherwise it seals its queued
messages and additions, except those whose cancellation has reached relays, and refuses a reset only once a later message of its original has arrived.
At its upgrade, a store also fails its queued changes if its link date precedes its file, and its drafts too if the files' times suggest an overwrite. `chmod` and `chown` leave
such times in a store of 0.1.0, or on a file system that reports no unwritten blocks.

The file `reserve` has 4 MiB, the space for sealing queued files, and 1 KiB for each queued message. The ancestors of an urgent reply use it too, and those beyond the nearest eight only its first half.
A deleted message keeps about 200 bytes, its state and its feed entries, so that it is not downloaded again.

## Terminal output and bots

- Control characters and bidirectional overrides in other users' text are printed as escapes. On a terminal, a line with
  right-to-left text has directional isolates, which keep phone numbers in order.
- `init` creates nothing if it cannot print the recovery key.
- `.ci/check-bindings` kills `examples/bot.py` repeatedly, erases its position once, and checks that every command has exactly one answer.

## Parsers

The parsers are in `hoska_device::text`.

A checksum decides where the token ends, so these are ignored or undone:

- text before and after it, quotation marks, line breaks and `> ` prefixes;
- a capital letter in the prefix, dashes in place of hyphens, and invisible or full-width characters;
- in a recovery key, letter case, and the letters O, I and L in place of 0 and 1.

A token that is cut short or changed in any other way is an error. Among contacts, so is a code of 64 or more
characters without the prefix.

On the command line, plain words between the group's name and the first contact are an error, because they may be the rest
of a name without quotation marks.

A GROUP argument is compared with the names of groups and of their members together, because other users choose both. A
user's name selects the direct conversation with that user. If it also is the name of another group or user, the error
lists them; pass the group's ID. If both users have started the conversation, it has two groups. A name selects both for `read`, `send --parent`,
`download`, `storage delete-files` and `group leave`, and other changes list their IDs. If it has a successor, the user's name selects both and sends to the successor,
and each group's own name selects only that group. A direct conversation that the other user has left refuses sends, and its drafts fail.

A roster's header is a row with a heading such as "Contact" in the column of contacts, or "Name" in another. Its repetitions are skipped.

## Photo metadata

| Format | Removed |
|---|---|
| JPEG, PNG, WebP | Exif, XMP, IPTC, comments, thumbnails, and anything after the image, such as a motion photo's video or an HDR gain map |
| GIF | XMP and comments |
| HEIF, HEIC, AVIF | Exif, XMP, descriptions, the metadata of JPEG thumbnails, a motion photo's video, and data after the last box |
| TIFF, DNG | The Exif and GPS directories, XMP, IPTC, descriptive tags, an embedded original, and the metadata of previews. A GeoTIFF map stays georeferenced. |
| MP4, QuickTime, 3GP, M4A | The location, other user data, creation times, the names of handlers and compressors, and everything but the video and sound tracks, such as a drone's GPS track or subtitles |

The format is detected from the content. These files can be sent only with their metadata:

- a damaged file of the formats above, a fragmented MP4 with a subtitle or data track, Motion JPEG with Exif data, and H.264 with a camcorder's MDPM records;
- a TIFF file with a maker note, or with data that no directory references, as after an edit with `tiffset`;
- raw photos other than DNG, such as NEF, CR2, CR3, ARW, ORF, RAF and RW2;
- JPEG XL with boxes, JPEG 2000, JPEG XR, BigTIFF, Photoshop and OpenEXR;
- Matroska, WebM, AVI, ASF, FLV, MXF, Ogg video, and MPEG transport and program streams;
- any other file with the signature of Exif data, a GPS directory, an XMP position or a movie, also in Base64 or hexadecimal, such as a PDF, an email or a vCard with a photo;
- a ZIP file, DOCX, XLSX or KMZ with an entry that is not named as text, XML, a font or map data, is encrypted or damaged, or has one of these signatures,
  or with over 256 MiB of entries, also inside an email;
- a TAR file with a photo, a video or one of these archives;
- 7z, RAR, gzip, bzip2, xz and Zstandard files.

Other files are sent unchanged, with their author and other properties. A position stays if it is in the picture itself, in a vendor's own data in the
compressed video stream, or in a part of a document that has none of these signatures or hides them by compression, encryption or another encoding.
Examples are a compressed attachment of a PDF, an encrypted PDF, and a WebM or gzip file in an email.
