# Coordinates are misread by thousands of kilometers

Rows N82 (rank 1) and N124 (rank 2). Status: fixed.

Found by an independent tester (a model) of the command line and the API. `6⁰ 27' N` became 60.45, a soft hyphen as the
minus sign vanished, `-1,36,82` became -1.36, 82, and `23°, 48'` became 23, 48.

**Cause.** Each step before the ambiguity check chose one reading: NFKC made superscripts digits, the soft hyphen was
dropped as invisible, the first comma was always decimal, and a final mark was always a quotation mark.

**Fix.** `normalize_characters` keeps superscripts, fractions and circled numbers, in names and numbers too; `⁰` is a
degree sign. A soft hyphen is an error. Each comma is also tried as the separator, and a second reading is an error. A
`geo:` URI has no decimal comma, and no number has four integer digits, as NMEA's degrees with minutes do. A final `'`
or `"` goes only with an opening one.

**Rejected and left.** Refusing three groups of digits with two commas misses `N10,20 30E`, which trying each comma
finds.

**Cost.** Valid URIs with an altitude or `crs=` are refused.

**Tests.** The two tests of `text::location`; `tests/reproductions/clients/superscript_zero_*`, `soft_hyphen_*`,
`coordinates_with_two_commas_*` and `tests/reproductions/followup/minute_mark_*`.
