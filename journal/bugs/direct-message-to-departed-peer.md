# A direct message is Saved although its recipient has left

Row N81, rank 1. Status: fixed.

Found by an independent tester (a model) of the web client. An urgent message to Dana, who had left, was Saved.

**Cause.** Only `hoska send` checked for the other user.

**Fix.** The check is in the engine, so it covers the API and the bindings. It also runs at sealing: a draft that was
queued before the leave arrived fails and keeps its text. A dropped user counts as present.

**Left.** A message that is sealed before the leave arrives is Saved and never Delivered.

**Tests.** `compositions::direct_conversation_without_its_peer_refuses_sends_and_fails_drafts`;
`tests/reproductions/web/direct_message_to_departed_peer_is_saved`.
