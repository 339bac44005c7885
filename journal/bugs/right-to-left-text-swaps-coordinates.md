# A right-to-left message shows latitude and longitude exchanged

Row: new, rank 1. Status: fixed.

Found by an independent tester (a model) of the clients, during the round. After Arabic text, `N 33.51380 E 36.27650`
was displayed as `36.27650 N 33.51380 E`, on the page and on terminals.

**Cause.** Each number of seven digits was isolated as a phone number. An isolate is neutral, so it left the run of the
Latin letter before it.

**Fix.** ASCII digits after a left-to-right letter are not isolated; the Unicode algorithm already keeps them in order.

**Rejected and left.** An override without an isolate would split an Arabic run inside a left-to-right paragraph. `33.5
N 36.2 E` after Arabic text is displayed as the plain algorithm displays it, with the first number on the right.

**Tests.** `bidirectional::numbers_after_latin_letters_stay_in_their_run`, "only long numbers are isolated";
`tests/reproductions/web/right_to_left_message_swaps_coordinates`.
