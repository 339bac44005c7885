# People are left out of a group, or added by mistake

Row N87, rank 1. Status: fixed.

Found by an independent tester (a model) of the command line and the API, and one of the web client. A pasted contact
with a damaged prefix was skipped. A second roster replaced a refused one of another name, and not its own earlier
version. A ticked known person was readmitted without the warning.

**Cause.** Text outside tokens was always a greeting. The picker dropped rosters by their error and not by name, and
ticked people bypassed `contacts/parse`.

**Fix.** Outside every contact, 64 or more Base64 characters in long mixed-case words are an error. A roster replaces
the one of the same name, and its card says so. Ticked people are parsed like pasted ones.

**Rejected and left.** Searching the rest for a valid checksum is quadratic, and misses a contact that is damaged at
both ends. A fragment under 64 characters is still ignored.

**Cost.** A pasted message with a very long tracking URL is refused until that is deleted.

**Tests.** `typed_input::pasted_tokens_are_accepted_by_every_command`, two tests in `people.test.js`;
`tests/reproductions/clients/contact_with_damaged_prefix_*`, `tests/reproductions/web/roster_replacement_*` and `known_person_*`.
