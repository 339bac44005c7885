# Compositions and queued sends

## Problem

A reload erased the composer's text and file, a second file replaced the first, and a file attached during a send was
erased. A queued send showed only its text and could not be cancelled, so a wrong instruction left on reconnection.

## Decisions

- **The device stores the composition.** Browser storage belongs to an origin, whose port changes at each start, and no
  other client could use it. "Draft" already means a queued send, hence the other name.
- **A send states its content.** Sending "what is stored" would race with the last keystroke and with a second tab. A
  revision number would turn those races into errors that each client must handle. With the content and the file IDs in
  the request, the user sends what was on the screen, and a file attached meanwhile stays.
- **One message per file, and one for the location.** A message has one content type, and a new type would be unreadable
  for released devices. The location goes first with the text and the urgency, because it needs no download.
- **Cancelling deletes the operation.** It and sealing are transactions of one writer, so exactly one wins. A state
  `cancelled` would keep a retry with the same key from sending again, but would add a state that released programs
  do not know, and rows that nothing deletes. A sealed send is refused: an export or a LAN peer may have it.
- **Editing is one transaction.** Download, cancel and attach as three calls would lose the file in a crash.

Stored drafts are postcard, so the location's accuracy is a new last field, and the migration appends a zero byte.
