# The web client's timeline: long histories and late arrivals

## Problem

Display order is by key depth and counter, so a message that was sealed in a dead zone can arrive hours later and belong
thousands of rows above the viewport. The usual messenger design fails twice: "append what the stream delivers" shows a
different order from other devices, and "reaching the bottom marks everything read" hides the message for good.

## Which messages to hold

| Option | Verdict |
|---|---|
| A sliding window with cursors in both directions | Bounded memory. But the API gives no position for one message, and a merged direct conversation needs a cursor per group at both edges. Not built. |
| Sort in the client | Duplicates the ordering rule, which could then diverge. Not built. |
| Hold a suffix of the display order, and render a window of it | Chosen. |

A feed entry only marks an ID as stale. The client then reads again from the newest message until it has passed every
stale ID or the oldest loaded message. One mechanism covers new messages, late arrivals, filled gaps, `after_removal`
and acknowledgments, and the device alone decides the order. A seeded test inserts messages anywhere, also between the
pages of one refresh, and checks that the result is a suffix.

The cost is that a jump loads everything in between: 3 to 6 s and about 125 MB of heap for 100,000 messages. A
position per message in the API would remove that.

## What counts as read

The device has one marker per group, a feed sequence, and a count. The client counts the unread messages that have been
on the screen, and moves the marker only when it has seen as many as the device counts. The difference is the "unread
above" button, so no scan is needed to know that something is missing. The request carries the count as a precondition,
because a message can be applied between the last refresh and the write.

Found by looking at screenshots, not by the tests:

- The device's count keeps messages that a removal collapses later, so the button announced messages that did not exist.
  The client now clears the count when the whole history is loaded and has no unseen message. In a long history the
  button remains until it is clicked.
- With 100,000 unread messages, a conversation opened at the oldest loaded one, an arbitrary row. It now opens at the
  newest if the first unread message is not within 1,000.
- A removed member was told that a message waits for a key which "other members send". That key never comes.
- An own message split a run of unread ones, which put the divider too low.

## Scrolling

Rows have any height and can be inserted anywhere, so estimated heights would drift. About 130 rows are in the DOM, and
each render measures one visible row before and after and scrolls by the difference. The test of that failed by one
pixel: rows had fractional heights, and `scrollTop` is integral. Line heights are now rounded.

Main-thread CPU per frame in ms, from `tests/benchmark.js`: 100,000 messages, 100 pixels per frame, no GPU. Each pair of
versions ran alternately three times on a machine with a load average of 18 to 155.

| Change | Scrolling up, loading pages | All 100,000 loaded |
|---|---|---|
| First version (`75ee6f9`) | 10.9, 9.5, 10.6 | 46.8, 37.0, 37.4 |
| Index of unseen rows, cached row keys, binary search for the viewport | 9.2, 6.7, 8.8 | 13.9, 16.5, 18.3 |
| The same, second series | 8.8, 8.6, 8.4 | 15.5, 16.5, 16.6 |
| An opaque compositor layer for the scroller | 5.7, 5.8, 5.8 | 13.0, 19.3, 13.7 |
| The same, third series | 6.2, 5.4, 4.3 | 14.7, 10.6, 11.4 |
| Writing the buttons only when their counts change | 5.7, 3.5, 4.0 | 16.2, 9.6, 9.3 |

The first version counted the unseen messages below the viewport in every frame, which is linear in what is loaded. After
that fix a profile showed script at about a tenth of the main thread's time or less, so the guess that row building was next
was wrong; the layer removed painting. The last change is within the noise. Why a fully loaded history still costs twice
as much outside script is not known.

With 120 groups of 250 members, the list of conversations appeared in 1.4 s after a start of the device and in 1.2 s
after a reload (one run each).
