# Unsent input is overwritten or hidden

Row N94, rank 2. Status: fixed.

Found by an independent tester (a model) of the web client. A second window erased the first one's text, or sent it
again. A restart on the same port hid text that only the tab had. Two tabs used different groups of one direct
conversation.

**Cause.** Writes had no condition, a new token caused a reload, and the composer chose its group once.

**Fix.** A composition has a `version`, and saves and sends name the one that they expect; a conflict merges. A save
whose response was lost is repeated first, so that it is not taken for another window's. The expired screen shows
unsaved text, and a tab that has some adopts the new token without a reload. An unused composer follows the group whose
composition is in use.

**Rejected and left.** Sending the expected fields instead of a hash depends on floats surviving two JSON round trips.

**Tests.** Three tests in `interruptions.test.js`; `tests/reproductions/web/second_window_*`, `restart_on_same_port_*` and
`direct_conversation_has_two_compositions`.

**Later.** The merge scrambled texts, and is deleted with the token's adoption: see `../separate-compositions.md`.
