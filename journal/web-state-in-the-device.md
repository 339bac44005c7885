# The web client keeps no state of its own

## Problem

Using `9a82dee` as a coordinator would lost things in many ways that had one cause: the tab's memory held the set of seen
messages, the guess at the last urgent message, and the unsent input. The device had only one read marker per group.
Reading 97 of 180 and reloading gave 180 unread, an urgent message vanished behind 200 others, and a reload erased a draft.

Browser storage was not an option. Each start of the device has a new port, so it is a new origin, and the command line
would not see the state. The device now has all three, and the client only shows and edits them.

## The timeline

A conversation must open at its first unread message, however far up. The old client held a suffix of the display order
([web-timeline.md](web-timeline.md)), so that meant loading everything in between.

| Option | Verdict |
|---|---|
| Keep the suffix, and remove the limit of 1,000 unread | About 4 s for 100,000. Not built. |
| A window with cursors at both edges, updated incrementally | Needs stale IDs, trimming and an overlap search in both directions. Not built. |
| Read 150 rows on each side of the viewport again after every change | Chosen. It has no state, and replaces the history class. |

`tests/benchmark.js`, 100,000 messages, alternately at a load average of 60 to 85. Old is a release build of `9a82dee`,
new is `--profile quick`.

| | Old | New |
|---|---|---|
| Open, ms | 314, 278, 274 | 433, 353, 339 |
| Jump 100,000 messages up, ms | 3,981, 3,875, 4,476 | 774, 713, 469 |
| Scroll up, ms of CPU per frame | 4.8, 5.0, 4.2 | 6.5, 6.0, 6.5 |
| Scroll down, ms of CPU per frame | 13.7, 10.8, 12.7 | 14.5, 15.2, 15.2 |

The jump is six times faster. Opening costs about 90 ms more, and scrolling about 2 ms more per frame.

The earlier entry could not explain why scrolling down cost twice as much, and blamed the loaded history. With 300
messages loaded the difference remained. It is the pointer, which the benchmark's click leaves over the rows, so that
`:hover` paints. With the pointer moved away, one run gave 7.2 ms up and 6.9 ms down.

A direct conversation of several groups still reads a suffix, because its merged order is defined from the ends. Its first
unread message was first chosen by `sent_at_ms`. That has whole seconds, and a test opened in the middle about half of the
time. It now uses the same merge as the timeline.

## Unsent input

Every edit is stored at once, with one request in flight (2.7 ms at the median). A delay of 250 ms would save writes, but
needs a last write during unload that can overtake a send and bring its text back. One queue orders saves, uploads and
sends, so a send takes exactly the files that were attached before it. Text that changes on both sides is merged by keeping both.
Enter during a pending send was first ignored, which joined two messages. It now queues a send without the earlier one's input.

## Dialogs

Aborting the request of a pending Revoke or Create would race with the device's commit. The dialog is disabled instead.
Preventing the `cancel` event is not enough, because browsers ignore that on a second Escape; `closedby="none"` holds.

The urgent bar has no Dismiss button, because a newer message can replace its content during a tap.

The first version showed "uploaded" in the list only if the same tab had seen the import pending. That is the fault
again, so the remark now comes from the device's count alone.

## Numbers in right-to-left text

An isolate with `dir="ltr"` fixes `+880 1711 234567`, but still reverses groups of Arabic-Indic digits, because spaces
between them resolve as right-to-left. The test measures glyph positions and fails with `<bdi>`; `<bdo>` passes. Only runs
of seven or more digits are overridden, so that `10-20` reads in the direction of its sentence.

## Tests

- Firefox: Playwright's `moz-firefox` channel drives Debian's build over WebDriver BiDi, so one suite serves both browsers.
  Puppeteer would have needed a second one. Versions 1.65.2 and 1.66.1 send `emulation.setMediaFeaturesOverride`, which
  Firefox 153 refuses; 1.64.1 does not. Screenshots inject a style that the security policy forbids, and `blob:`
  downloads have no event, so the tests draw QR codes on a canvas and poll the download directory.
- File choosers failed in Firefox. The guess that a detached input was the cause was wrong: the client listened for
  `cancel`, and stopped waiting before the driver set the files.
- Discarding: an extension calls `chrome.tabs.discard`, and the test checks `document.wasDiscarded`. The scroll position was
  first saved on `visibilitychange`, and was lost in this test, so it is now saved as it changes.
- Camera: Chromium plays a Y4M file of a rotated, blurred code through the real `getUserMedia`.
- The QR test caught a new decoder that failed on codes that fill the image.
