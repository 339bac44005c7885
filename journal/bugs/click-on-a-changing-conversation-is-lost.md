# A click on a conversation was lost if its entry changed meanwhile

Rank 3. Status: fixed for the list of conversations.

**Found by** CI: a test of the app in Firefox waited 60 s for a message. Its steps failed once more in about 240 repetitions. The message had arrived, and the conversation had never opened.

**Cause.** `KeyedList` replaces the element of a changed entry. Between the press and the release, that cancels the browser's click.

**Fix.** The list follows a link itself if the release is on the replacement of the pressed one. Deferring all updates during a press would also cover the buttons of
a message, which can still lose a click in this way. But a missed release would then freeze the timeline.

**Test.** `a click opens a conversation that changes during the press`.
