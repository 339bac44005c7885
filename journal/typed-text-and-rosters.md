# Typed text and rosters

At `9a82dee`, a contact with a greeting before it was refused, `23,81` was sent as 23° N 81° E, and a roster's row with
"no contact yet" passed for the header, which left that person out without a word. The browser had second copies of the
parsers. Each parser is now in the device library once, and the web client calls routes.

## Where a pasted token ends

| Option | Result |
|---|---|
| Stop at the first character outside the alphabet | Breaks wrapped and quoted tokens |
| Remove a list of known decorations | The words after the token are Base64 too, so no list is complete |
| Let the binary decoder find the end | Ties paste tolerance to the payload's version |
| Try each word boundary against the checksum | Chosen. One incremental hash keeps it linear. |

A dash may stand for one, two or three hyphens, so a token with dashes has four readings. Trying all four on every token
took 7.0 s for a damaged token before 4 MiB of words; trying them only if there is a dash takes 1.9 s.

## Coordinates

The parser tries every split of the tokens into two angles, and accepts exactly one reading. The first version read
`23°48'` as 23° N 48° E, because trimming quotation marks removed the minute mark. Text that is one valid angle is now
refused first. Two bare integers are refused too, since phone keyboards put a space after a comma.

## Headers

No rule separates every header from every note, so there are two defenses. A heading must consist of known words, or
stand beside a heading such as "Name". And the result lists every skipped row, so a wrong decision is visible. Requiring
a header would have refused plain lists of contacts, which the manual allows.

Of 136 generated variants of three rosters (separators, encodings, line ends, titles), 119 gave the expected result, none
a different one, and 17 an error. Those had no people, a code fence, a name in place of a contact, or data in a row that
had been blank. The fixtures were saved by LibreOffice Calc and Gnumeric; Excel was not available.

## Who counts as removed

A former member of the target group is not enough, because an old roster also creates new groups. "In none of the user's
groups" fails too: a direct conversation, or another admin's group, outlives `remove-everywhere`. So the rule is a former
member of some group who is in no group that the user administers. The ledger does not tell this query whether the person
left or was removed, and both need `--readmit`. Unchanged members get no new grant, so repeating a roster writes no event.

## The command line

`allow_hyphen_values` on the text would send a mistyped `--urgnet` as a message. The command is therefore parsed strictly
first, then again with hyphens allowed, and the second result is dropped if a value looks like an option.

A left-to-right isolate keeps `+880 1711 234567` in order inside Arabic text. It failed for Arabic-Indic digits, whose
groups the algorithm still reverses, so the isolate also has an override. The test uses the `unicode-bidi` crate; no real
terminal was tried, and one that ignores directional controls is not helped.
