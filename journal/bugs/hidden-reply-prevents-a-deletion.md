# A reply without text makes a conversation impossible to delete in the page

No row, rank 3. Status: fixed.

**Found by** an independent tester (a model) of the clients.

**How it showed.** The device refused the deletion because of unsent input, which the page neither showed nor could clear.

**Cause.** The page hid a former member's composer if it had no content. The device also counts a parent, the urgency and white space.

**Fix.** The composer stays visible while it has any input. No cost.

**Tests.** "a former member can clear a reply and delete the conversation", and `tests/reproductions/web/hidden_reply_prevents_deleting_a_conversation`.
