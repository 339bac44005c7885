# Each unsent message is its own composition

## Problem

Four cases, each reproduced in Chromium against 74fb5d5:

| Steps | Result |
|---|---|
| Type "The bridge is", pause the device, type " NOT safe", press Enter, kill and start the device | Nothing was sent. The new page had "The bridge is", and the old tab said "Nothing that you sent is lost". |
| With the device down, reply "Yes" and "No" to two questions, and restart it on the same port | One reply "Yes\nNo" to the first question, with the API's error about `Authorization` |
| Edit a queued reply while an urgent reply to another message is half typed | "Two people\nYse", urgent, as a reply to the other message |
| Two windows change one text | "Send 20 boats\nSend 2 trucks" |

They have two causes. A group had one composition, so whenever two inputs met, something had to join them: `joinFields` after a
refusal, `mergeFields` after a conflict, and the device's `edit_operation`. Each was written to lose no text, and each changed
what the text meant. And input that the device had not confirmed was only in the memory of one tab, whose origin ended with the device's port.

## Decisions

**A composition has an ID, and a group has any number.** Send moves the whole object out of the text field. A refused send, an
edited draft and another window's text are cards. If two windows change one composition, the one whose save conflicts continues under a new
ID; the device copies the files and the record of who may read an edited draft. All three joins are deleted. Text behind a pending
send is now stored at once, which was an open lead.

**A stored composition enters the text field only when the conversation opens, or on Open.** The first design returned a refused
send to an empty field, as before. But the field is empty exactly when the user is about to type the next message, so keys would be appended to it.

**The browser keeps what the device has not confirmed, and any tab can finish it.** The entry has the state of the save or send, with its
idempotency key, so a second tab only repeats a request. A Web Lock that is named after the entry and the token tells whether the owner can
still act: it is free for a tab with a newer token, and for any tab once the owner is closed. So the owner need not cooperate, which a throttled
background tab would not. A new link now always reloads the page, and the path that swapped the token is deleted.

**The device derives its port from its ID.** Local storage belongs to an origin, so this is what lets the next page find the entry.
The first range, 49152 and above, overlapped the ports of outgoing connections. A browser test failed once on a busy machine, where I then counted 13% of the overlap as
taken, against 0.2% of the ports from 61000 on, which it uses now. The browser tests pass the port explicitly, because another test's device can still take it.

**The entry is encrypted** with AES-GCM of WebCrypto, under a key that the device derives from its seed. Any later program on
that port can read the storage, and with `ssh -L` the browser is on another machine.

**A recovered send is completed, not offered.** The user has pressed Send, and a queued message also leaves whenever it can. It carries the members
of that moment, and the device's check for edited drafts refuses it if somebody has joined since. A queued addition refuses it too, because nothing shows
whether that was made before the press; the tab then only asks whether the send had already succeeded.

| Rejected | Why |
|---|---|
| Only correct the old tab's words | A closed or crashed tab would still lose the text, and the new page would offer the half sentence. |
| Keep the second input only in the browser | It would be lost with the profile, and invisible to other clients. |
| Give the new token to old tabs by `BroadcastChannel` | A link would no longer open one tab, and a closed tab is not helped. |
| Carry the text to a new port in a cookie or a fragment | Cookies go to every local server, and the history keeps fragments. |
| Store the last port in a file | It is one more write that can fail on a full disk. |
| Let `edit` keep appending for callers without an ID | That is the join. It is a `conflict` now, and nothing changes. |
| Repeat a lost save before a send, as before | After a send whose response was lost, it stores the sent text again. The send now goes first, and reads the composition if it conflicts. |

A request without an ID uses the oldest composition, so that earlier programs see what the web client has stored. The newest would change under a
program between two of its calls.

## Idempotency across a succession

The README said that a composition is sent twice if it is repeated after a direct conversation has got a successor. At 74fb5d5 I could not
make it send twice: the search in `send` found the text. The repetition failed with `not_found` if it had a file, and cleared the
successor's composition if it had none. The composition's own search now covers the conversation. A request whose files are gone is a repetition,
because a send consumes them. One key for the whole conversation, whatever the content, would delete `has_content`, but would silently drop the
messages of a program that numbers its keys per group (`bugs/successor-is-merged-with-its-predecessor.md`).

## Checked

`web/tests/compositions.test.js` has the four cases and their variants; each fails at 74fb5d5. A script that is not kept ran 12 seeds of 45 random steps:
typing and sending in two tabs, pausing, killing and restarting the device, and closing the tabs. Every pressed Send arrived once and unchanged, and no composition was left.

## Cost and limits

- The port is predictable. Another local user could take it while the device is down, as with `--port`. The device then uses another port.
- If the port changes or the browser has no storage, only the old tab has the text. It says so, and has Copy.
- Files that the device had not stored are not kept in the browser. The recovered message names them, and is not sent without them.
- A save that times out can reach the device after the send. That leaves a card with the sent text. It was not observed.
