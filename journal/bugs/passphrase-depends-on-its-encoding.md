# `restore` refused the right passphrase in another Unicode form

A lead of `tests/reproductions/field/LEADS.md`, rank 2. Status: fixed.

Found by an independent tester (a model) of field procedures. Keyboards encode an accent as one character or two, and editors add a byte order mark. `restore` now tries the
passphrase as given, and then its NFC and NFD forms without that mark. Backups are written as before, so the earlier ones benefit too.

Cost: a wrong passphrase takes up to three key derivations.

Test: `backups::passphrase_in_another_normalization_form_restores_a_backup`.
