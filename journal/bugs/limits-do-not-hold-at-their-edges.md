# Documented limits and notations do not hold at their edges

Row N104, rank 3. Status: fixed.

Found by an independent tester (a model) of the command line and the API. A text of 2,953 bytes had no QR code, a head
of 140,000 bytes was accepted, and `“Camp (north)”` was not found.

**Cause.** The QR library's segments can be longer than the bytes, hyper checks its limit only on an incomplete head,
and the name's own bracket was trimmed.

**Fix.** The encoder falls back to one byte segment, the server measures the head, and a query loses the fewest
enclosing characters that give a match.

**Tests.** `qr_codes::longest_text_is_encoded_whatever_its_characters`,
`request_limits::request_head_above_its_limit_is_refused`,
`lookup::name_keeps_its_own_punctuation_and_a_blank_query_selects_nothing`; three scripts in `tests/reproductions/clients`.
