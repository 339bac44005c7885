# The operator's files

## Versions

Key files were 64 hexadecimal digits, and `relay.toml` had no version, so a later format would have been reported as a typing error.
A key file is now one line that starts with `hoska-secret-key-v1:`. JSON would have matched the other files, but a parser's error
can quote its input. `relay.toml` has `format_version`, which is read before any other field.

Two readers wrote before they checked a version. The
operator's commands replaced a `network.json` of any version, and a relay rewrote the end of its log before it read `format-version`.

I also ran 93 variants of `relay.toml`, a key file, a directory, a network file and an export, as editors and people save them.
64 gave the original's result, 28 were refused with the cause, and an empty export imported nothing. None was misread.

## Revocations that were silently lost

In a trial of the operator's commands, three revocations reported success and left the credential valid.

| Case | Cause | Now |
|---|---|---|
| Six `revoke-credential` at once left one revocation. | Each signed version 2. | A change locks the operator's directory and reads it again. |
| A revocation from a restored backup was confirmed by every relay. | `publish` compared versions, and the relays had another directory with that number. | A relay refuses a published directory that differs from its own, unless it is newer and keeps every revocation. |
| A mistyped ID was revoked. | Nothing recorded the issued IDs. | Each is recorded with a name, and another needs `--unlisted`. |

A chain of hashes between directories would detect every fork, but a relay that missed versions would need all of them. The
comparison of revocations covers the change that must not be undone. It runs only for `publish`: a newer directory that arrives
as a relay's file, or from another relay or a device, is adopted by its version alone.
