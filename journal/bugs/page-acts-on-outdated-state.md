# The page acts on outdated or ambiguous state

No row, rank 3. Status: fixed. All were leads that independent testers (models) found by reading.

| Fault | Fix | Test |
|---|---|---|
| A roster added a person who was removed after the file was chosen. | The statuses are read again at submission. | "a roster's statuses are read again when it is submitted" |
| A dropped peer was reported as having left. | A conversation with a dropped user is not abandoned. | "a dropped peer has not left its direct conversation" |
| `33.5138 36.2765` in an Arabic sentence was shown in another order than in the composer. | Decimal numbers are not isolated as one phone number. | "only long numbers are isolated" |
| "Remove NAME?" and "Make NAME an admin?" did not tell namesakes apart. | They show the ID then. | None |
| A stalled read mark or feed stream froze the timeline. | Both time out. | None |
| Dismissing unread messages could cover one that arrived after the click. | The click fixes the sequence. | None |
| A parent whose request had failed stayed "…". | The next refresh repeats the request. | None |
| An export did not say that a dropped user's drafts are not in it. | The page and `hoska export` warn. | None |
