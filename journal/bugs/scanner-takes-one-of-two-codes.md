# The scanner takes one of two codes silently

Row: new, rank 2. Status: fixed.

Found by an independent tester (a model) of the clients, during the round. A picture of two link requests linked one of
the devices.

**Cause.** The scanner took the first matching text.

**Fix.** It asks for one code at a time.

**Rejected and left.** It cannot know of a code that it fails to decode.

**Tests.** "a picture with two link requests links neither"; `tests/reproductions/web/scan_of_two_codes_takes_one_silently`.
