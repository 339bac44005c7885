# Typing during a send changes a message or its urgency

Row N92, rank 1. Status: fixed.

Found by an independent tester (a model) of the web client. On a slow link, "5 boats too" arrived as "Send 205 boats too
trucks", and a second message lost the urgency that the composer showed.

**Cause.** The sent input stayed editable until the response, and was then subtracted from what the user had made of it.

**Fix.** Send moves the fields and the files out of the composer at once. A send that lasts 300 ms is shown as a card. A
refusal returns it, with the sends behind it, in front of the new input. The device keeps the stored composition until
it has the message.

**Rejected and left.** No better subtraction exists, because the caret can be anywhere. The test that filled the field
with "FirstSecond" during a send now types "Second".

**Cost.** Input behind a pending send is only in the tab until that ends; leaving the page asks first.

**Later.** Returning a refused send to the text field joined messages. It is now a card, and the cost is gone: see `../separate-compositions.md`.

**Tests.** "typing during a send starts a message with the urgency shown"; `tests/reproductions/web/typing_during_send_*` and
`second_urgent_message_*`.
